package kestrel.checker;

import java.math.BigInteger;

/**
 * A pair's price protection. Zero turns a guard off.
 *
 * @param minValue in units of the quote asset
 * @param maxQuantity in lots
 */
public record Guards(int collarBps, long minValue, long maxQuantity, Breaker breaker) {
    public static final Guards NONE = new Guards(0, 0, 0, Breaker.NONE);

    /** Whether an order on this side may not trade or rest at the price. {@code last} is zero before the first trade. */
    boolean isOutsideCollar(Side side, long price, long last) {
        long ticksAway = side == Side.BUY ? price - last : last - price;
        return collarBps != 0
                && last != 0
                && ticksAway > 1
                && product(ticksAway, Money.BPS).compareTo(product(last, collarBps)) > 0;
    }

    /** The worst price from {@code last} to {@code limit} that is inside the collar. */
    long narrow(Side side, long limit, long last) {
        if (!isOutsideCollar(side, limit, last)) {
            return limit;
        }
        long width = Math.max(
                1,
                product(last, collarBps).divide(BigInteger.valueOf(Money.BPS)).longValueExact());
        return side == Side.BUY ? last + width : last - width;
    }

    long mostLots() {
        return maxQuantity == 0 ? Long.MAX_VALUE : maxQuantity;
    }

    boolean isTooLarge(long quantity) {
        return maxQuantity != 0 && quantity > maxQuantity;
    }

    boolean isTooSmall(Pair pair, long price, long quantity) {
        long value = minValue == 0 ? 0 : Money.quote(pair, price, quantity);
        return value != Money.OVERFLOW && value < minValue;
    }

    /** Whether funds must reject an order or a replace. A market order has no price, and is valued on the book. */
    boolean forbid(Pair pair, Request request) {
        return isTooLarge(request.quantity)
                || (request.price != 0 && isTooSmall(pair, request.price, request.quantity));
    }

    private static BigInteger product(long left, long right) {
        return BigInteger.valueOf(left).multiply(BigInteger.valueOf(right));
    }
}
