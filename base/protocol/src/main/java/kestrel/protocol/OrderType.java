package kestrel.protocol;

/** Whether an order has a limit price, and whether it first waits for a trade at its stop price. */
public enum OrderType {
    LIMIT,
    MARKET,
    STOP_LIMIT,
    STOP_MARKET,
    /** One cancels the other: it rests at its price, and enters again once a trade reaches its stop price. */
    OCO;

    public static OrderType of(boolean market, boolean stop) {
        return stop ? (market ? STOP_MARKET : STOP_LIMIT) : market ? MARKET : LIMIT;
    }

    public boolean isMarket() {
        return this == MARKET || this == STOP_MARKET;
    }

    public boolean isStop() {
        return this == STOP_LIMIT || this == STOP_MARKET;
    }
}
