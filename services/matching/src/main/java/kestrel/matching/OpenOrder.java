package kestrel.matching;

import kestrel.protocol.Conditions;
import kestrel.protocol.Request;
import kestrel.protocol.Side;

/**
 * A resting order or a waiting stop, as tools see it.
 *
 * @param price in ticks
 * @param total in lots, including what has filled
 * @param open the lots still on the book
 * @param level whether it is a level of the quote that has the id
 * @param lock the units that it must have locked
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
        Conditions conditions,
        long lock) {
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
                stop.conditions(),
                stop.locked);
    }
}
