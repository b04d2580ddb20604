package kestrel.checker;

/** The reason of a quote's or a {@code protect}'s own {@code done}, as far as a client can judge it. */
public enum QuoteOutcome {
    APPLIED,
    TOO_LATE,
    PROTECTION_TRIPPED,
    // The rest are failures, which pull the ladder.
    BAD_TERMS,
    /** A level is below the pair's smallest value, or above its largest quantity. */
    SIZE,
    STALE,
    /** As {@link Outcome#STALE}: its shard found it so, after funds had locked for it. */
    LATE,
    /** Likewise, as {@link Outcome#PAIR_ENDED}. */
    PAIR_ENDED,
    INSUFFICIENT_FUNDS,
    /** The key's rate, or its cap on orders. */
    KEY_LIMIT,
    /** Either {@link #STALE} or {@link #LATE}. They look the same for a quote that has a deadline and needed no more money. */
    STALE_OR_LATE
}
