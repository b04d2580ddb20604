package kestrel.checker;

/** What a request asks for. */
enum Action {
    GTC,
    IOC,
    FOK,
    POST_ONLY,
    MARKET,
    CANCEL,
    REPLACE;

    static Action limit(TimeInForce timeInForce) {
        return switch (timeInForce) {
            case GTC -> GTC;
            case IOC -> IOC;
            case FOK -> FOK;
            case POST_ONLY -> POST_ONLY;
        };
    }

    boolean amends() {
        return this == CANCEL || this == REPLACE;
    }
}
