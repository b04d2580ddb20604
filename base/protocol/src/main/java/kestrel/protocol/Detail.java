package kestrel.protocol;

/** Why an order ended as {@link Outcome#WORK_LIMIT} or {@link Outcome#EXPIRED}, unless it is an {@code ioc} that has reached its own limit price, or why a level was cut down. Ordinals are stored codes. */
public enum Detail {
    /** The next price lies beyond a market order's band. */
    BAND,
    /** A market buy cannot pay for another lot. */
    BUDGET,
    /** Its expiry time came before it could rest. */
    DEADLINE,
    /** A market order has found nothing more on the other side. */
    EMPTY_BOOK,
    /** It has made as many trades as one request may. */
    TRADES,
    /** It has passed over as many of its own orders as one request may. */
    OWN_ORDERS,
    /** A resting order's expiry time came while it ran, or might have for a {@code fok}. */
    MAKER_EXPIRY,
    /** On a level's {@code resting}: it has fewer lots than were quoted, since the lock pays for no more. */
    SHORT_LOCK
}
