package kestrel.matching;

import static kestrel.state.RecordTable.NONE;

import kestrel.protocol.Side;
import kestrel.state.LongArray;
import kestrel.state.Memory;

/**
 * Supports self-trade prevention in an auction. It tracks the part of each side of the book that crosses the other
 * side, and indexes only those orders by account, in {@link OwnOrders}. So an auction costs nothing for the depth that
 * nobody crosses, and continuous trading nothing at all.
 *
 * <p>An order is put there before any that crosses it joins, and after those ahead of it in its queue. So of two orders that
 * cross or share a price, the earlier is always the first to have arrived there.
 */
final class Overlap {
    private final Books books;
    private final Levels levels;
    private final WorkBudget budget;

    /** By ladder, the furthest price that has been reached, or zero. */
    private final LongArray edges;

    /** The order at which an entry was full. */
    private final LongArray next;

    Overlap(Memory memory, Books books, WorkBudget budget) {
        this.books = books;
        this.budget = budget;
        levels = books.levels();
        edges = memory.newArray();
        next = memory.newArray();
    }

    /**
     * Takes in a side's orders as far as a price. Returns false if the entry is full first.
     *
     * @param goesOn whether a call for the same request has returned false
     */
    boolean extend(int pair, Side side, long price, boolean goesOn) {
        if (holds(pair, side, price)) {
            return true;
        }
        int ladder = Levels.ladder(pair, side);
        int order = goesOn && next.get(0) != NONE ? (int) next.get(0) : firstBeyondEdge(ladder, side);
        while (order != NONE && !PriceLimits.isBeyond(side.opposite(), books.price(order), price)) {
            if (budget.isSpent()) {
                next.set(0, order);
                return false;
            }
            budget.spend(WorkBudget.REQUEST);
            books.index(order);
            order = books.behind(order);
        }
        next.set(0, NONE);
        edges.set(ladder, price);
        return true;
    }

    void onJoined(int order) {
        if (holds(books.pair(order), books.side(order), books.price(order))) {
            books.index(order);
        }
    }

    /** Ahead of an uncross's trades, which then need not keep each account's orders sorted. */
    void abandon(int pair) {
        books.abandonIndex(pair);
    }

    /** After an uncross. The next auction takes in what it reaches afresh. */
    void clear(int pair) {
        for (Side side : Side.values()) {
            edges.set(Levels.ladder(pair, side), 0);
        }
    }

    private boolean holds(int pair, Side side, long price) {
        long edge = edges.get(Levels.ladder(pair, side));
        return edge != 0 && Levels.rank(side, price) <= Levels.rank(side, edge);
    }

    private int firstBeyondEdge(int ladder, Side side) {
        long edge = edges.get(ladder);
        int level = edge == 0 ? levels.best(ladder) : levels.after(ladder, Levels.rank(side, edge));
        return level == NONE ? NONE : levels.first(level);
    }
}
