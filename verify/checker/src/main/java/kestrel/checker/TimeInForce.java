package kestrel.checker;

/** How long an order may stay. The checker has its own types, so that it shares no code with the venue. */
public enum TimeInForce {
    GTC,
    IOC,
    FOK,
    POST_ONLY
}
