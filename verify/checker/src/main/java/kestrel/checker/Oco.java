package kestrel.checker;

import org.jspecify.annotations.Nullable;

/**
 * The checker's model of the stop leg of a one-cancels-the-other order, with the lock that the two legs need together.
 * The resting leg is in the {@link Book}.
 */
final class Oco {
    /** Null once the order has entered again. */
    @Nullable
    Stop stop;

    /** Once it has entered again: the stop price that it had. */
    long passedStopPrice;

    /** Zero if it enters again as a market order. */
    long stopLimitPrice;

    /** For a market buy: what all its fills together may cost. */
    final long maxSpend;

    /** The highest stop limit price that was ever asked for. Funds may lock for it until it hears that it no longer counts. */
    long dearestLimit;

    Oco(Request order) {
        stopLimitPrice = order.stopLimitPrice;
        dearestLimit = stopLimitPrice;
        maxSpend = order.ocoMaxSpend;
    }

    /** A sell's stop price is below its price, and a buy's above. */
    static boolean arePricesInOrder(Side side, long price, long stopPrice) {
        return stopPrice > 0 && (side == Side.SELL ? stopPrice < price : stopPrice > price);
    }

    long lock(Pair pair, Side side, long price, long open, long filledValue) {
        return stop == null
                ? Money.lock(pair, side, price, open)
                : lockFor(stopLimitPrice, pair, side, price, open, filledValue);
    }

    /** The dearer of the two ways. */
    long lockFor(long limit, Pair pair, Side side, long price, long open, long filledValue) {
        long resting = Money.lock(pair, side, price, open);
        if (side == Side.SELL || open == 0) {
            return resting;
        }
        long entering = maxSpend != 0 ? unspent(pair, filledValue) : Money.lock(pair, side, limit, open);
        return resting == Money.OVERFLOW || entering == Money.OVERFLOW ? Money.OVERFLOW : Math.max(resting, entering);
    }

    long unspent(Pair pair, long filledValue) {
        long spent = Money.quote(pair, filledValue, 1);
        return spent == Money.OVERFLOW ? 0 : Math.max(0, maxSpend - spent);
    }
}
