package kestrel.matching;

import kestrel.protocol.Pair;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Side;
import kestrel.state.LongArray;
import kestrel.state.Memory;
import kestrel.state.PairRegistry;
import kestrel.state.Rules;

/** How far an order may move a pair's price: the band of market orders, and the collar around the last trade. */
final class PriceLimits {
    private static final int REFERENCE = 0;
    private static final int AFTER_TRADE = 1;

    private final PairRegistry pairs;
    private final Rules rules;
    /** By pair. Zero until its first trade under the rules of 0.3.0. */
    private final LongArray lastPrices;

    /** By pair: an operator's reference price, and the pair's last trade when it was given. */
    private final LongArray references;

    PriceLimits(Memory memory, PairRegistry pairs, Rules rules) {
        this.pairs = pairs;
        references = memory.addedIn(Rulebook.V0_6).newArray(AFTER_TRADE + 1);
        this.rules = rules;
        lastPrices = memory.addedIn(Rulebook.V0_3).newArray();
    }

    void onTrade(int pair, long price) {
        if (rules.keepLastPrices()) {
            lastPrices.set(pair, price);
        }
    }

    /** Zero before the pair's first trade. */
    long lastPrice(int pair) {
        return lastPrices.get(pair);
    }

    void setReference(int pair, long price) {
        references.set(pair, REFERENCE, price);
        references.set(pair, AFTER_TRADE, pairs.lastTradeSeq(pair));
    }

    void forget(int pair) {
        lastPrices.set(pair, 0);
        setReference(pair, 0);
    }

    void handOver(Pair earlier, Pair next) {
        lastPrices.set(next.id(), next.ticksOf(earlier, lastPrices.get(earlier.id())));
        setReference(next.id(), next.ticksOf(earlier, reference(earlier.id())));
    }

    /** For auctions and the breaker: the last trade, or an operator's price if that is later. Zero if there is neither. */
    long reference(int pair) {
        long given = references.get(pair, REFERENCE);
        return given != 0 && references.get(pair, AFTER_TRADE) == pairs.lastTradeSeq(pair)
                ? given
                : lastPrices.get(pair);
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

    static long furthest(long from, Side side, long bps, long leastTicks) {
        long room = side == Side.BUY ? Long.MAX_VALUE - from : from;
        long wholes = from / Pair.BPS;
        long rest = from % Pair.BPS * bps / Pair.BPS;
        boolean beyondRoom = Math.max(rest, leastTicks) > room || (bps > 0 && wholes > (room - rest) / bps);
        long ticks = beyondRoom ? room : Math.max(leastTicks, wholes * bps + rest);
        return side == Side.BUY ? from + ticks : from - ticks;
    }
}
