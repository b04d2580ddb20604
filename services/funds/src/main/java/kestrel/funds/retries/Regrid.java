package kestrel.funds.retries;

import kestrel.protocol.Action;
import kestrel.protocol.Conditions;
import kestrel.protocol.Fields;
import kestrel.protocol.Ladder;
import kestrel.protocol.MalformedException;
import kestrel.protocol.OrderField;
import kestrel.protocol.Pair;
import kestrel.protocol.Quotes;
import kestrel.protocol.Request;
import kestrel.protocol.Side;

/**
 * Converts a request's prices and quantities to the ticks and lots of another listing of its pair. A retry that arrives
 * after a relisting can then be given the fingerprint that its first copy had. The request's terms may be unchecked.
 */
final class Regrid {
    private Regrid() {}

    /** Returns false if no request under that listing can have had these amounts. */
    static boolean move(Request request, Pair from, Pair to) {
        request.pair = to.id();
        if (request.action == Action.QUOTE) {
            return moveLadder(request, from, to);
        }
        long price = request.price;
        Conditions terms = request.conditions();
        long quantity = request.quantity;
        request.price = ticks(price, from, to);
        if (request.get(OrderField.BY_VALUE) == 0) {
            request.quantity = lots(quantity, from, to);
        }
        if (!terms.isNone()) {
            withoutFields(request).with(terms);
            if (terms.stopPrice() != 0) {
                request.withStop(ticks(terms.stopPrice(), from, to));
            }
            if (terms.trail() != 0) {
                request.withTrail(ticks(terms.trail(), from, to));
            }
            if (terms.displayLots() != 0) {
                request.withDisplay(lots(terms.displayLots(), from, to));
            }
            if (terms.stopLimitPrice() != 0) {
                request.withStopLimit(ticks(terms.stopLimitPrice(), from, to));
            }
        }
        return (request.price > 0 || price == 0) && (request.quantity > 0 || quantity == 0);
    }

    /** A quote that was off its grid has a receipt too, with zero for each such amount. */
    private static boolean moveLadder(Request quote, Pair from, Pair to) {
        Ladder ladder;
        try {
            ladder = Ladder.of(quote);
        } catch (MalformedException _) {
            return false;
        }
        Ladder.Builder moved = Ladder.builder();
        for (Side side : Side.values()) {
            for (int i = 0; i < ladder.count(side); i++) {
                moved.add(side, ticks(ladder.price(side, i), from, to), lots(ladder.lots(side, i), from, to));
            }
        }
        Quotes.withLadder(withoutFields(quote), moved.build());
        return true;
    }

    /** A client may have filled the block, and longer amounts must fit. */
    private static Request withoutFields(Request request) {
        return request.withFields(Fields.NONE);
    }

    private static long ticks(long ticks, Pair from, Pair to) {
        return ticks > 0 && to.isOnTick(from, ticks) ? to.ticksOf(from, ticks) : 0;
    }

    private static long lots(long lots, Pair from, Pair to) {
        return lots > 0 && to.isOnLot(from, lots) ? to.lotsOf(from, lots) : 0;
    }
}
