package kestrel.checker;

/** One price of a quote, with the quantity that is to be open there. */
public record Level(Side side, long price, long quantity) {}
