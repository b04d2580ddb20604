package kestrel.matching;

import kestrel.protocol.Side;
import kestrel.protocol.market.Indication;
import kestrel.state.Invariant;
import kestrel.state.LongArray;
import kestrel.state.Memory;
import kestrel.state.Rules;

/** The sums at each price, without the queues, for a copy of the books. A level is a slot, or {@code NONE}. */
public final class PriceLevels {
    private final Levels levels;
    private final LongArray orders;
    private final PriceSearch search;

    /** What a search found, and how many steps of a level or two it took. */
    public record Search(Indication indication, long steps) {}

    public PriceLevels(Memory memory) {
        // No rules are begun, so every level is a record, whose slot also names its count of orders.
        levels = new Levels(memory, new Rules(memory));
        orders = memory.newArray();
        search = new PriceSearch(memory, levels);
    }

    /** A level lasts while it has orders. */
    public void add(int pair, Side side, long price, long lots, int count) {
        int level = levels.findOrInsert(Levels.ladder(pair, side), Levels.rank(side, price));
        levels.addLots(level, lots);
        if (orders.add(level, count) == 0) {
            Invariant.check(levels.lots(level) == 0, "a level without orders has no lots");
            levels.remove(level);
        }
    }

    /** The reference is zero if there is none. */
    public Search searchPrice(int pair, long reference) {
        long steps = 0;
        search.start(pair);
        while (search.step()) {
            steps++;
        }
        return new Search(search.result(reference), steps);
    }

    public int find(int pair, Side side, long price) {
        return levels.find(Levels.ladder(pair, side), Levels.rank(side, price));
    }

    public int best(int pair, Side side) {
        return levels.best(Levels.ladder(pair, side));
    }

    /** The next worse level of the same side. */
    public int after(int level) {
        return levels.after(level);
    }

    /** The best level that is worse than a price, which need not have one. */
    public int after(int pair, Side side, long price) {
        return levels.after(Levels.ladder(pair, side), Levels.rank(side, price));
    }

    public long price(int level) {
        return levels.price(level);
    }

    public long lots(int level) {
        return levels.lots(level);
    }

    public int orders(int level) {
        return (int) orders.get(level);
    }
}
