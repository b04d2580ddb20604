package kestrel.matching;

import kestrel.protocol.Pair;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Side;
import kestrel.state.LongArray;
import kestrel.state.Memory;
import kestrel.state.Rules;

/** How far an order may move a pair's price: the band of market orders, and the collar around the last trade. */
final class PriceLimits {
    private final Rules rules;
    /** By pair. Zero until its first trade under the rules of 0.3.0. */
    private final LongArray lastPrices;

    PriceLimits(Memory memory, Rules rules) {
        this.rules = rules;
        lastPrices = memory.addedIn(Rulebook.V0_3).newArray();
    }

    void onTrade(int pair, long price) {
        if (rules.keepLastPrices()) {
            lastPrices.set(pair, price);
        }
    }

    /** The highest price at which a buy may trade or rest, or the lowest for a sell. */
    long collar(Pair pair, Side side) {
        int bps = pair.protection().collarBps();
        long last = bps == 0 ? 0 : lastPrices.get(pair.id());
        if (last == 0) {
            return side == Side.BUY ? Long.MAX_VALUE : 0;
        }
        // With less than a tick of room, a cheap pair's price could never move again.
        return furthest(last, side, bps, 1);
    }

    /** The furthest price within the pair's band of the best opposite price. */
    static long band(Pair pair, Side side, long best) {
        return furthest(best, side, pair.marketBandBps(), 0);
    }

    static boolean isBeyond(Side side, long price, long limit) {
        return side == Side.BUY ? price > limit : price < limit;
    }

    private static long furthest(long from, Side side, long bps, long leastTicks) {
        long room = side == Side.BUY ? Long.MAX_VALUE - from : from;
        long wholes = from / Pair.BPS;
        long rest = from % Pair.BPS * bps / Pair.BPS;
        boolean beyondRoom = Math.max(rest, leastTicks) > room || (bps > 0 && wholes > (room - rest) / bps);
        long ticks = beyondRoom ? room : Math.max(leastTicks, wholes * bps + rest);
        return side == Side.BUY ? from + ticks : from - ticks;
    }
}
