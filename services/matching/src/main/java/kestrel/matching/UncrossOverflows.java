package kestrel.matching;

import static kestrel.state.RecordTable.NONE;

import kestrel.protocol.Quotes;
import kestrel.protocol.Removal;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.state.LongArray;
import kestrel.state.Memory;

/**
 * Keeps an uncross from taking the value of an order's fills past 63 bits. The price and volume are announced before the first trade, and
 * must leave no crossed book. So such an order ends whole beforehand, as a removal, and the price is then found without it.
 */
final class UncrossOverflows {
    enum Finding {
        ALL_FIT,
        ENDED_ONE,
        ENTRY_FULL
    }

    // For each side: the next order to look at, and the lots that it and those behind it would trade.
    private static final int NEXT = 0;
    private static final int LOTS_LEFT = 1;

    private final Books books;
    private final RestingOrder resting;
    private final Matcher matcher;
    private final WorkBudget budget;
    private final LongArray sides;
    private final UpcomingOrders ahead;
    private final Request removal = new Request();

    UncrossOverflows(Memory memory, Books books, RestingOrder resting, Matcher matcher, WorkBudget budget) {
        this.books = books;
        this.resting = resting.another();
        this.matcher = matcher;
        this.budget = budget;
        ahead = new UpcomingOrders(books, UpcomingOrders.Use.READING);
        sides = memory.newArray(LOTS_LEFT + 1);
    }

    void start(int pair, long volume) {
        for (Side side : Side.values()) {
            sides.set(side.ordinal(), NEXT, books.first(pair, side));
            sides.set(side.ordinal(), LOTS_LEFT, volume);
        }
    }

    /** Goes on through the bids that would trade, and then the asks, up to the first that overflows. */
    Finding check(long price) {
        for (Side side : Side.values()) {
            int order = (int) sides.get(side.ordinal(), NEXT);
            long left = sides.get(side.ordinal(), LOTS_LEFT);
            for (; left > 0 && !budget.isSpent(); order = books.behind(order)) {
                budget.spend(1);
                ahead.onMeeting(order, left, Levels.rank(side, price));
                long lots = Math.min(left, books.open(order));
                boolean hasTraded = books.open(order) < books.total(order);
                if (lots > (hasTraded ? resting.read(order).lotsBeforeOverflow(price) : Long.MAX_VALUE / price)) {
                    end(resting.read(order));
                    return Finding.ENDED_ONE;
                }
                left -= lots;
            }
            sides.set(side.ordinal(), NEXT, order);
            sides.set(side.ordinal(), LOTS_LEFT, left);
            if (left > 0) {
                return Finding.ENTRY_FULL;
            }
        }
        return Finding.ALL_FIT;
    }

    /**
     * After the trades. An order that they filled in part is now the first of its side, and needs room for one more lot at its own price.
     * A level needs room for all its lots, since continuous trading does not check levels.
     */
    void endIfFull(int pair) {
        for (Side side : Side.values()) {
            int order = books.first(pair, side);
            if (order != NONE
                    && resting.read(order).hasTraded()
                    && resting.lotsBeforeOverflow(resting.price) < (resting.isLevel() ? resting.open : 1)) {
                end(resting);
            }
        }
    }

    /** A level takes its whole ladder with it, as in any removal. */
    private void end(RestingOrder order) {
        budget.spend(WorkBudget.MAKER);
        long id = order.isLevel() ? Quotes.ladderId(order.pair) : order.key;
        matcher.process(removal.remove(order.account, order.pair, id, Removal.OVERFLOW), NONE);
    }
}
