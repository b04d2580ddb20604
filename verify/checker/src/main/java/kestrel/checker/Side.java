package kestrel.checker;

/** Whether an order buys or sells. The checker has its own types, so that it shares no code with the venue. */
public enum Side {
    BUY,
    SELL
}
