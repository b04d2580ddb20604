package kestrel.checker;

/** The reason of a {@code rejected} report, as far as a client can judge it. */
public enum Rejection {
    INSUFFICIENT_FUNDS,
    DUPLICATE_ID,
    STALE,
    REPEATED,
    /** Below the pair's smallest value, or above its largest quantity. */
    SIZE,
    OVERTAKEN,
    NOT_RECEIVED,
    AUCTION,
    /** A price, quantity or option that no pair takes. */
    TERMS,
    PROTECTION_TRIPPED,
    OTHER
}
