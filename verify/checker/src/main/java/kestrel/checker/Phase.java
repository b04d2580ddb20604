package kestrel.checker;

/** A step of a pair's book that is no client's request. It takes a {@code pair_seq}. */
public enum Phase {
    UNCROSS,
    AUCTION,
    BREAKER,
    /** A halt puts the uncross off. */
    SUSPENDED,
    /** The operator gives a reference price, and the phase stays. */
    REFERENCE,
    /** The next listing begins, with the reference price on its grid. */
    RELISTED,
    DELISTED
}
