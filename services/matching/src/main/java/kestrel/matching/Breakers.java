package kestrel.matching;

import static kestrel.state.RecordTable.NONE;

import kestrel.protocol.Breaker;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Side;
import kestrel.state.LongArray;
import kestrel.state.Memory;
import kestrel.state.RecordTable;
import kestrel.state.Rules;

/**
 * Says which prices a pair's breaker allows. Buys are bounded by the lowest trade in the window, and sells by the highest. For
 * each it keeps a queue of the trades that may yet become that, so the first is the one that counts.
 */
final class Breakers {
    private static final int TIME = 0;
    /** The earlier and the later trade in the queue. */
    private static final int NEIGHBOURS = 1;

    private static final Side[] SIDES = Side.values();

    /** No count of orders bounds the prices that have traded, so beyond this many a queue grows by one for each part of its window. */
    private static final int EXACT_TRADES = 1 << 14;

    private static final int WINDOW_PARTS = 256;

    private final PriceLimits limits;
    private final Rules rules;

    /** By ladder and price. */
    private final RecordTable trades;

    /** By ladder, its queue's first and last. */
    private final LongArray queues;

    private long nowMicros;

    Breakers(Memory memory, PriceLimits limits, Rules rules) {
        this.limits = limits;
        this.rules = rules;
        trades = memory.newTable(NEIGHBOURS + 1);
        queues = memory.newArray();
    }

    void setTime(long micros) {
        nowMicros = micros;
    }

    /** Whether the pair may trade at this price now. If so, the trade is counted. */
    boolean admit(Pair pair, long price) {
        if (!pair.protection().breaker().isOn()) {
            return true;
        }
        boolean allowed = allows(pair, price);
        if (allowed) {
            onTrade(pair, price, nowMicros);
        }
        return allowed;
    }

    /**
     * The same for a sweep that is only foreseen. Its prices run one way, so of its own trades only the first can bound it.
     *
     * @param firstPrice zero if this would be the first
     */
    boolean wouldAdmit(Pair pair, long firstPrice, long price) {
        return !pair.protection().breaker().isOn()
                || (firstPrice == 0
                        ? allows(pair, price)
                        : isNear(pair, firstPrice, price) && isNearWindow(pair, price));
    }

    void onTrade(Pair pair, long price, long micros) {
        for (Side side : SIDES) {
            add(pair, side, price, micros);
        }
    }

    /** For a listing that has ended. The next one takes its window over. */
    void onEnded(Pair pair) {
        if (pair.state() != PairState.RELISTED || !rules.handOverBreakers()) {
            clear(pair);
        }
    }

    /** Each price is rounded to the new tick, as the last price is. */
    void handOver(Pair earlier, Pair next) {
        for (Side side : SIDES) {
            int ladder = Levels.ladder(earlier.id(), side);
            for (int trade; (trade = first(ladder)) != NONE; remove(ladder, trade)) {
                long price = next.ticksOf(earlier, trades.keyB(trade));
                if (price > 0 && next.protection().breaker().isOn()) {
                    add(next, side, price, trades.get(trade, TIME));
                }
            }
        }
    }

    private void add(Pair pair, Side side, long price, long micros) {
        int ladder = Levels.ladder(pair.id(), side);
        while (last(ladder) != NONE && PriceLimits.isBeyond(side, trades.keyB(last(ladder)), price)) {
            remove(ladder, last(ladder));
        }
        int last = last(ladder);
        boolean merges = last != NONE && (trades.keyB(last) == price || mayStandIn(last, pair, micros));
        trades.set(merges ? last : append(ladder, price), TIME, micros);
    }

    /** The last of a queue is the stricter bound, so to keep it for the new trade's window allows nothing more. */
    private boolean mayStandIn(int last, Pair pair, long micros) {
        long part = Math.max(1, pair.protection().breaker().windowMicros() / WINDOW_PARTS);
        return trades.size() >= EXACT_TRADES && rules.boundBreakers() && trades.get(last, TIME) / part == micros / part;
    }

    /** Goes before a pair gets new terms. A longer window must not depend on when the last one was looked at. */
    void onChanging(Pair before, Breaker next) {
        long windowStart = nowMicros - before.protection().breaker().windowMicros();
        forget(before, next.isOn() ? windowStart : Long.MAX_VALUE);
    }

    void clear(Pair pair) {
        forget(pair, Long.MAX_VALUE);
    }

    private boolean allows(Pair pair, long price) {
        forget(pair, nowMicros - pair.protection().breaker().windowMicros());
        if (first(Levels.ladder(pair.id(), Side.BUY)) != NONE) {
            return isNearWindow(pair, price);
        }
        long reference = limits.reference(pair.id());
        return reference == 0 || isNear(pair, reference, price);
    }

    private boolean isNearWindow(Pair pair, long price) {
        for (Side side : SIDES) {
            int extreme = first(Levels.ladder(pair.id(), side));
            if (extreme != NONE && isTooFar(pair, side, trades.keyB(extreme), price)) {
                return false;
            }
        }
        return true;
    }

    private static boolean isNear(Pair pair, long from, long price) {
        return !isTooFar(pair, price > from ? Side.BUY : Side.SELL, from, price);
    }

    private static boolean isTooFar(Pair pair, Side direction, long from, long price) {
        long furthest = PriceLimits.furthest(
                from, direction, pair.protection().breaker().bps(), 0);
        return PriceLimits.isBeyond(direction, price, furthest);
    }

    private void forget(Pair pair, long upToMicros) {
        for (Side side : SIDES) {
            int ladder = Levels.ladder(pair.id(), side);
            while (first(ladder) != NONE && trades.get(first(ladder), TIME) <= upToMicros) {
                remove(ladder, first(ladder));
            }
        }
    }

    private int append(int ladder, long price) {
        int last = last(ladder);
        int trade = trades.insert(ladder, price);
        trades.set(trade, NEIGHBOURS, IntPair.of(last, NONE));
        if (last != NONE) {
            IntPair.setLow(trades, last, NEIGHBOURS, trade);
        }
        queues.set(ladder, IntPair.of(last == NONE ? trade : first(ladder), trade));
        return trade;
    }

    /** It is at one end of its queue. */
    private void remove(int ladder, int trade) {
        int earlier = IntPair.high(trades.get(trade, NEIGHBOURS));
        int later = IntPair.low(trades.get(trade, NEIGHBOURS));
        trades.remove(trade);
        if (earlier != NONE) {
            IntPair.setLow(trades, earlier, NEIGHBOURS, NONE);
        }
        if (later != NONE) {
            IntPair.setHigh(trades, later, NEIGHBOURS, NONE);
        }
        queues.set(ladder, IntPair.of(earlier == NONE ? later : first(ladder), later == NONE ? earlier : last(ladder)));
    }

    private int first(int ladder) {
        return IntPair.high(queues.get(ladder));
    }

    private int last(int ladder) {
        return IntPair.low(queues.get(ladder));
    }
}
