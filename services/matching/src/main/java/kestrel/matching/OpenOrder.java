package kestrel.matching;

import kestrel.protocol.Side;

/**
 * A resting order, as tools see it.
 *
 * @param price in ticks
 * @param total in lots, including what has filled
 * @param open the lots still on the book
 * @param level whether it is a level of the quote that has the id
 */
public record OpenOrder(
        long account, long clientOrderId, int pair, Side side, long price, long total, long open, boolean level) {
    OpenOrder(long account, long clientOrderId, int pair, Side side, long price, long total, long open) {
        this(account, clientOrderId, pair, side, price, total, open, false);
    }
}
