package kestrel.checker;

/** Whether a fill's order was resting on the book, or took from it. */
public enum Liquidity {
    MAKER,
    TAKER
}
