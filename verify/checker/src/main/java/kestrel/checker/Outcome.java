package kestrel.checker;

/** The reason of a {@code done} report. */
public enum Outcome {
    FILLED,
    CANCELLED,
    EXPIRED,
    WOULD_CROSS,
    NOT_FILLABLE,
    SELF_TRADE,
    APPLIED,
    TOO_LATE,
    SHORT_LOCK,
    PRICE_COLLAR,
    BELOW_MIN_VALUE,
    WORK_LIMIT,
    BREAKER,
    AUCTION,
    /** Whoever records it has seen the request wait a second, in a venue of several partitions. */
    STALE,
    WOULD_TRIGGER,
    WRONG_TYPE,
    OVERFLOW,
    /** The listing that it was made for has been relisted or delisted. */
    PAIR_ENDED,
    /** Of a replace that would leave an {@code oco} with its prices out of order. */
    BAD_PRICE,
    /** Of a replace that would have an iceberg show less than a thousandth. */
    BAD_QUANTITY
}
