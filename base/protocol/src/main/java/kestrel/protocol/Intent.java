package kestrel.protocol;

/**
 * What a request would do to its book. Whatever prepares for a request's trades switches over this, with no default, so that a new
 * kind of request cannot be overlooked.
 */
public enum Intent {
    /** It trades nothing now: a stop that has not been triggered, a replace of one, or a protect. */
    WAITS,
    /** It may trade up to its quantity. */
    TAKES_LOTS,
    /** It has no quantity, and may trade what its money pays for. */
    TAKES_BY_AMOUNT,
    /** It places levels, which never take. */
    QUOTES,
    REMOVES;

    /**
     * What a request does to the book.
     *
     * @param targetWaits for a replace: whether its order is off the book. The replace does not say, since a stop price may be for an
     *     {@code oco}, and a stop's replace may have none
     */
    public static Intent of(Request request, boolean targetWaits) {
        return switch (request.action) {
            case NEW -> {
                if (request.isStop() && !request.isTriggered()) {
                    yield WAITS;
                }
                yield request.isByAmount() ? TAKES_BY_AMOUNT : TAKES_LOTS;
            }
            case REPLACE -> targetWaits ? WAITS : TAKES_LOTS;
            case QUOTE -> request.placesLevels() ? QUOTES : REMOVES;
            case PROTECT -> WAITS;
            case CANCEL, MASS_CANCEL, REMOVE -> REMOVES;
        };
    }
}
