package kestrel.protocol;

/** Why an order ended as {@link Outcome#EXPIRED}, if not for want of orders within its price. Ordinals are stored codes. */
public enum Detail {
    /** The next price lies beyond a market order's band. */
    BAND,
    /** A market buy cannot pay for another lot. */
    BUDGET,
    /** Its expiry time came before it could rest. */
    DEADLINE
}
