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
    AUCTION
}
