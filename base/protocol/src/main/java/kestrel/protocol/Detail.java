package kestrel.protocol;

/** Why an order ended as {@link Outcome#EXPIRED}, unless it is an {@code ioc} that has reached its own limit price. Ordinals are stored codes. */
public enum Detail {
    /** The next price lies beyond a market order's band. */
    BAND,
    /** A market buy cannot pay for another lot. */
    BUDGET,
    /** Its expiry time came before it could rest. */
    DEADLINE,
    /** A market order has found nothing more on the other side. */
    EMPTY_BOOK
}
