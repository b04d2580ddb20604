package kestrel.matching;

import kestrel.protocol.Side;
import kestrel.protocol.market.Indication;
import kestrel.state.Invariant;
import kestrel.state.LongArray;
import kestrel.state.Memory;
import kestrel.state.RecordTable;
import kestrel.state.Rules;

/** The sums at each price, without the queues, for a copy of the books. A level is a slot, or {@code NONE}. */
public final class PriceLevels {
    private final Levels levels;
    private final LongArray orders;

    /** The part of each level's lots that icebergs hide. An uncross trades them, so the search counts them. */
    private final LongArray hidden;

    private final PriceSearch search;

    /** What a search found, and how many steps of a level or two it took. */
    public record Search(Indication indication, long steps) {}

    public PriceLevels(Memory memory) {
        // No rules are begun, so every level is a record, whose slot also names its count of orders.
        levels = new Levels(memory, new Rules(memory));
        orders = memory.newArray();
        hidden = memory.newArray();
        search = new PriceSearch(memory, levels);
    }

    /** A level lasts while it has orders or hidden lots. The count is of the orders that show. */
    public void add(int pair, Side side, long price, long shownLots, long hiddenLots, int count) {
        int level = levels.findOrInsert(Levels.ladder(pair, side), Levels.rank(side, price));
        levels.addLots(level, shownLots + hiddenLots);
        if (hiddenLots != 0) {
            hidden.add(level, hiddenLots);
        }
        if (orders.add(level, count) == 0 && hidden.get(level) == 0) {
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
        return shown(levels.best(Levels.ladder(pair, side)));
    }

    /** The next worse level of the same side. */
    public int after(int level) {
        return shown(levels.after(level));
    }

    /** The best level that is worse than a price, which need not have one. */
    public int after(int pair, Side side, long price) {
        return shown(levels.after(Levels.ladder(pair, side), Levels.rank(side, price)));
    }

    public long price(int level) {
        return levels.price(level);
    }

    /** Those that show. */
    public long lots(int level) {
        return levels.lots(level) - hidden.get(level);
    }

    public int orders(int level) {
        return (int) orders.get(level);
    }

    /** Amid an uncross, the iceberg that is trading may be all that its price has, and show nothing. */
    private int shown(int level) {
        return level != RecordTable.NONE && orders(level) == 0 ? levels.after(level) : level;
    }
}
