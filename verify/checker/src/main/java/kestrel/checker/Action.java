package kestrel.checker;

/** What a request asks for. */
public enum Action {
    GTC,
    IOC,
    FOK,
    POST_ONLY,
    MARKET,
    CANCEL,
    REPLACE,
    MASS_CANCEL,
    QUOTE,
    PROTECT,
    /** No request, but the time in which a timer may cancel an account's orders. */
    TIMER,
    /** No request, but the venue's taking one order or ladder off the book, which runs like one. */
    REMOVAL,
    /** No request, but a {@link Phase}, which runs like one. */
    PHASE,
    /** No request, but a triggered stop's entering the book, which runs like one. */
    ENTRY;

    public static Action limit(TimeInForce timeInForce) {
        return switch (timeInForce) {
            case GTC -> GTC;
            case IOC -> IOC;
            case FOK -> FOK;
            case POST_ONLY -> POST_ONLY;
        };
    }

    boolean mayRest() {
        return this == GTC || this == POST_ONLY;
    }

    boolean isOfLadder() {
        return this == QUOTE || this == PROTECT;
    }

    boolean amends() {
        return this == CANCEL || this == REPLACE;
    }
}
