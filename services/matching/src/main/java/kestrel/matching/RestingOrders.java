package kestrel.matching;

import kestrel.protocol.OrderState;
import kestrel.protocol.Pair;
import kestrel.protocol.Trade;
import kestrel.state.Rules;
import org.jspecify.annotations.Nullable;

/** Keeps a resting order's place in {@link Books} and its {@link Extras} in step, whatever trades with it or ends it. */
final class RestingOrders {
    private final Books books;
    private final Extras extras;
    private final Rules rules;

    final QuotedLevels levels;

    RestingOrders(Books books, Extras extras, QuotedLevels levels, Rules rules) {
        this.levels = levels;
        this.books = books;
        this.extras = extras;
        this.rules = rules;
    }

    boolean isLevel(int order) {
        return Traits.has(books.traits(order), Traits.LEVEL);
    }

    /** The id that its owner knows it by, which for a level is its quote's. */
    long id(int order) {
        return isLevel(order) ? levels.quoteId(order) : books.clientOrderId(order);
    }

    /** See {@link kestrel.protocol.LastQuotes}. */
    long lastQuote(int order) {
        return isLevel(order) ? levels.lastQuote(books.account(order), books.pair(order), order) : 0;
    }

    long lockOf(Pair pair, int order) {
        return pair.paid(books.side(order), books.price(order), books.open(order));
    }

    boolean hasTraded(int order) {
        return books.open(order) < books.total(order) && rules.keepTotals();
    }

    /**
     * How many of its open lots can trade before its value overflows. One that has no room for any, as after an uncross, trades as if
     * it had, since a maker can end only after a trade.
     */
    long tradableLots(int order) {
        long open = books.open(order);
        long filled = books.total(order) - open;
        if (filled == 0 || !endsAtOverflow(order)) {
            return open;
        }
        long value = extras.filledValue(books.account(order), books.clientOrderId(order), books.traits(order), filled);
        long room = OrderState.lotsBeforeOverflow(value, books.price(order));
        return room == 0 ? open : Math.min(open, room);
    }

    /** A level's price never changes and it never grows, so its value fits as its lock did. */
    boolean endsAtOverflow(int order) {
        return rules.endAtOverflow() && !isLevel(order);
    }

    OrderState describe(int order) {
        return describe(order, books.open(order));
    }

    /** As a trade that has been counted will leave it. Null unless it is tracked. */
    @Nullable
    OrderState describeAfter(int order, long lots) {
        return Traits.has(books.traits(order), Traits.TRACKED) ? describe(order, books.open(order) - lots) : null;
    }

    /** Names the order as a trade's maker, before it is filled. */
    void setMaker(Trade trade, int maker) {
        trade.makerAccount = books.account(maker);
        trade.makerOrder = id(maker);
        trade.makerIsLevel = isLevel(maker);
        trade.lastQuotes.maker = lastQuote(maker);
        trade.makerTotal = books.total(maker);
        trade.makerPostOnly = Traits.has(books.traits(maker), Traits.POST_ONLY);
    }

    long filledAfter(int order, long lots) {
        return books.total(order) - books.open(order) + lots;
    }

    /** Counts a trade for one of its orders, before that is filled, and returns the value of all its fills. */
    long count(Trade trade, int order) {
        return count(
                trade,
                books.account(order),
                books.clientOrderId(order),
                books.traits(order),
                filledAfter(order, trade.quantity),
                books.open(order) > trade.quantity);
    }

    /**
     * The same for an order that need not be on the book.
     *
     * @param filled with this trade
     * @param goesOn whether the order may be described again
     */
    long count(Trade trade, long account, long id, int traits, long filled, boolean goesOn) {
        if (Traits.has(traits, Traits.TRACKED)) {
            return extras.addFill(account, id, trade.price, trade.quantity);
        }
        return rules.keepTotals()
                ? extras.addPlainFill(account, id, filled - trade.quantity, trade.price, trade.quantity, goesOn)
                : 0;
    }

    /** Returns whether that was all of it, so that it has left the book. */
    boolean fill(int order, long lots) {
        boolean isAll = books.open(order) == lots;
        if (isAll) {
            discard(order);
        } else {
            books.fill(order, lots);
        }
        return isAll;
    }

    /** Takes an order that has ended off the book. */
    void discard(int order) {
        if (isLevel(order)) {
            levels.unlink(books.account(order), books.pair(order), books.side(order), order);
        }
        remove(order);
    }

    /** As {@link #discard}, but a level stays in its list. */
    void remove(int order) {
        boolean hasTraded = hasTraded(order);
        if (hasTraded || Traits.has(books.traits(order), Extras.ANY)) {
            extras.remove(books.account(order), books.clientOrderId(order), books.traits(order), hasTraded);
        }
        books.remove(order);
    }

    private OrderState describe(int order, long open) {
        return extras.describe(
                books.account(order), books.clientOrderId(order), books.price(order), books.total(order), open);
    }
}
