package kestrel.checker;

/** The trading rules' arithmetic. */
public final class Money {
    static final long OVERFLOW = -1;

    static final long BPS = 10_000;
    private static final long WHOLE_RATE = 1_000_000;

    private Money() {}

    /** What an order must hold: quote units for a buy, base units for a sell. */
    public static long lock(Pair pair, Side side, long price, long quantity) {
        return side == Side.BUY ? quote(pair, price, quantity) : base(pair, quantity);
    }

    public static long received(Pair pair, Side side, long price, long quantity) {
        return side == Side.BUY ? base(pair, quantity) : quote(pair, price, quantity);
    }

    static long quote(Pair pair, long price, long quantity) {
        return product(product(price, quantity), pair.quotePerTickLot());
    }

    static long base(Pair pair, long quantity) {
        return product(quantity, pair.basePerLot());
    }

    /** That an order with fills of this value can still trade at a price. The value stays below the largest number. */
    static long lotsThatFit(long filledValue, long price) {
        return filledValue == 0 ? Long.MAX_VALUE / price : Math.max(0, Long.MAX_VALUE - 1 - filledValue) / price;
    }

    /** For one of the {@link Rates}. */
    static long fee(long received, long rate) {
        long part = Math.clamp(rate, 0, WHOLE_RATE);
        return received / WHOLE_RATE * part + Math.ceilDiv(received % WHOLE_RATE * part, WHOLE_RATE);
    }

    /** In the asset that the taker receives. */
    static long rebate(long takerReceived, long makerRate, long takerFee) {
        long part = Math.clamp(-makerRate, 0, WHOLE_RATE);
        return Math.min(takerFee, takerReceived / WHOLE_RATE * part + takerReceived % WHOLE_RATE * part / WHOLE_RATE);
    }

    /** The worst price that a market order takes when the best that it meets is {@code best}. */
    static long bandLimit(Pair pair, Side side, long best) {
        long width = share(best, pair.marketBandBps());
        return side == Side.BUY ? best + Math.min(width, Long.MAX_VALUE - best) : best - width;
    }

    /** Rounded down, and at most the largest number. */
    static long share(long price, int bps) {
        long whole = product(price / BPS, bps);
        long share = whole + price % BPS * bps / BPS;
        return whole == OVERFLOW || share < 0 ? Long.MAX_VALUE : share;
    }

    private static long product(long left, long right) {
        long product = left * right;
        return (left | right | product) < 0 || Math.multiplyHigh(left, right) != 0 ? OVERFLOW : product;
    }
}
