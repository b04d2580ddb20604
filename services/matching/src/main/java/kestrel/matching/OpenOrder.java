package kestrel.matching;

import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.protocol.Side;

/**
 * A resting order or a waiting stop, as tools see it.
 *
 * @param price in ticks
 * @param total in lots, including what has filled
 * @param open the lots still on the book
 * @param level whether it is a level of the quote that has the id
 * @param stopPrice zero unless it waits
 * @param maxSpend zero unless it is a stop market buy
 */
public record OpenOrder(
        long account,
        long clientOrderId,
        int pair,
        Side side,
        long price,
        long total,
        long open,
        boolean level,
        long stopPrice,
        long maxSpend) {
    public OpenOrder(
            long account, long clientOrderId, int pair, Side side, long price, long total, long open, boolean level) {
        this(account, clientOrderId, pair, side, price, total, open, level, 0, 0);
    }

    OpenOrder(long account, long clientOrderId, int pair, Side side, long price, long total, long open) {
        this(account, clientOrderId, pair, side, price, total, open, false);
    }

    static OpenOrder waiting(Request stop) {
        return new OpenOrder(
                stop.account,
                stop.clientOrderId,
                stop.pair,
                stop.side,
                stop.price,
                stop.quantity,
                stop.quantity,
                false,
                stop.stopPrice(),
                stop.maxSpend);
    }

    /** What it must have locked. */
    public long need(Pair terms) {
        return maxSpend != 0 ? maxSpend : terms.paid(side, price, open);
    }
}
