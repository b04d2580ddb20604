package kestrel.protocol;

/** What a {@code done} event ends. */
public enum Subject {
    /** The request itself: a new order, a cancel or a replace. */
    REQUEST,
    /** The order that a cancel or replace acts on. */
    TARGET,
    /** The maker of the trade just before. */
    MAKER,
    /** A resting order of the request's own account or firm, which self-trade prevention ends. The event names it. */
    OWN_MAKER
}
