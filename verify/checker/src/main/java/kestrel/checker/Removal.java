package kestrel.checker;

/** Why the venue says that it took an order off its book. */
public enum Removal {
    MASS_CANCEL,
    TIMER,
    EXPIRY,
    PROTECTION,
    VALUE_LIMIT,
    PAIR_ENDED,
    OVERFLOW
}
