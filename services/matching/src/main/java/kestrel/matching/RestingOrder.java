package kestrel.matching;

import static kestrel.state.RecordTable.NONE;

import kestrel.protocol.Conditions;
import kestrel.protocol.FeeRates;
import kestrel.protocol.OrderState;
import kestrel.protocol.Pair;
import kestrel.protocol.Side;
import kestrel.protocol.Trade;
import org.jspecify.annotations.Nullable;

/**
 * One order of {@link Books}, read once. It keeps the order's place and its {@link Extras} in step, whatever trades with it or ends
 * it. The object is reused, and its fields tell of the order as it was at the last {@link #read}.
 */
final class RestingOrder {
    int slot;
    long account;
    /** Its key in the books. See {@link #id}. */
    long key;

    int traits;
    long price;
    /** In lots, including what has filled. */
    long total;

    long open;

    int pair;
    private int ladder;

    private final Books books;
    private final Extras extras;
    private final QuotedLevels quoted;

    RestingOrder(Books books, Extras extras, QuotedLevels quoted) {
        this.books = books;
        this.extras = extras;
        this.quoted = quoted;
    }

    /** For reading a second order at the same time. */
    RestingOrder another() {
        return new RestingOrder(books, extras, quoted);
    }

    RestingOrder read(int order) {
        int level = books.level(order);
        slot = order;
        account = books.account(order);
        key = books.clientOrderId(order);
        traits = books.traits(order);
        total = books.total(order);
        open = books.open(order);
        ladder = books.levels().ladderOf(level);
        price = books.levels().price(level);
        pair = Levels.pairOf(ladder);
        return this;
    }

    /** Reads the order if it rests on the pair, and returns null if not. */
    @Nullable
    RestingOrder find(long owner, long id, int onPair, int likelySlot) {
        int order = books.find(owner, id, likelySlot);
        return order != NONE && read(order).pair == onPair ? this : null;
    }

    Side side() {
        return Levels.sideOf(ladder);
    }

    boolean has(int anyTrait) {
        return Traits.has(traits, anyTrait);
    }

    boolean isLevel() {
        return has(Traits.LEVEL);
    }

    /** The id that its owner knows it by, which for a level is its quote's. */
    long id() {
        return isLevel() ? quoted.quoteId(slot) : key;
    }

    /** See {@link kestrel.protocol.LastQuotes}. */
    long lastQuote() {
        return isLevel() ? quoted.lastQuote(account, pair, slot) : 0;
    }

    long rates() {
        return has(Traits.FEE_CLASS) ? books.rates(slot) : FeeRates.OF_PAIR;
    }

    long firm() {
        return has(Traits.FIRM) ? books.firm(slot) : 0;
    }

    /** For the self-trade rule. A firm of zero is none. */
    boolean isOf(long owner, long firm) {
        return account == owner || (firm != 0 && firm() == firm);
    }

    long lock(Pair pair) {
        return has(Traits.OCO)
                ? conditions().lock(pair, side(), price, open, filledValue())
                : pair.paid(side(), price, open);
    }

    Conditions conditions() {
        return extras.conditions(account, key, traits);
    }

    /** What a trade that has yet to be counted frees of its lock, beyond what it pays. */
    long releasedBy(Pair pair, Trade trade) {
        long paid = pair.paid(side(), trade.price, trade.quantity);
        if (!has(Traits.OCO)) {
            return pair.paid(side(), price, trade.quantity) - paid;
        }
        long value = OrderState.addValue(filledValue(), trade.price, trade.quantity);
        return lock(pair) - paid - conditions().lock(pair, side(), price, open - trade.quantity, value);
    }

    long filledValue() {
        return extras.filledValue(account, key, traits, total - open);
    }

    boolean hasTraded() {
        return open < total && extras.keepsTotals();
    }

    /** How many of its open lots can trade at its own price. One that an earlier release left with no room for any can trade them all. */
    long tradableLots() {
        if (open == total || !endsAtOverflow()) {
            return open;
        }
        long room = lotsBeforeOverflow(price);
        return room == 0 ? open : Math.min(open, room);
    }

    long lotsBeforeOverflow(long atPrice) {
        return OrderState.lotsBeforeOverflow(filledValue(), atPrice);
    }

    /** A level's price never changes and it never grows, so its value fits as its lock did. See also {@link UncrossOverflows#endIfFull}. */
    boolean endsAtOverflow() {
        return extras.endsAtOverflow() && !isLevel();
    }

    void describe(TargetState into) {
        extras.describe(account, key, traits, price, total, open, into);
    }

    OrderState describe() {
        return extras.describe(account, key, traits, price, total, open);
    }

    /** As a trade that has been counted will leave it. Null unless it is tracked. */
    @Nullable
    OrderState describeAfter(long lots) {
        return has(Traits.TRACKED) ? extras.describe(account, key, traits, price, total, open - lots) : null;
    }

    /** Names it as a trade's maker. */
    void make(Trade trade) {
        trade.makerAccount = account;
        trade.makerOrder = id();
        trade.makerIsLevel = isLevel();
        trade.lastQuotes.maker = lastQuote();
        trade.makerTotal = total;
        trade.makerRates = rates();
        trade.makerPostOnly = has(Traits.POST_ONLY);
    }

    long filledAfter(long lots) {
        return total - open + lots;
    }

    /** Counts a trade before the order is filled, and returns the value of all its fills. */
    long count(Trade trade, long micros) {
        return extras.addFill(account, key, traits, total - open, trade, micros, open > trade.quantity);
    }

    /** Returns whether that was all of it, so that it has left the book. */
    boolean fill(long lots) {
        if (lots == open) {
            discard();
        } else {
            books.fill(slot, lots);
            if (has(Traits.ICEBERG)) {
                extras.icebergs.fill(account, key, lots);
            }
        }
        return lots == open;
    }

    /** All its open lots, unless it is an iceberg. */
    long shownLots() {
        return has(Traits.ICEBERG) ? extras.icebergs.shownLots(account, key, open) : open;
    }

    /** Whether a trade of so many lots leaves it only hidden ones. */
    boolean usesUpItsPart(long lots) {
        return has(Traits.ICEBERG) && lots < open && lots >= shownLots();
    }

    /** Follows such a fill. It keeps its slot. */
    void showNextPart() {
        long left = books.open(slot);
        books.dequeue(slot);
        books.enqueue(slot, pair, side(), price, total, left, traits);
        extras.icebergs.showNextPart(account, key);
    }

    /** Takes an order that has ended off the book. */
    void discard() {
        if (isLevel()) {
            quoted.unlink(account, pair, side(), slot);
        }
        remove();
    }

    /** As {@link #discard}, but a level stays in its list. */
    void remove() {
        boolean hasTraded = hasTraded();
        if (hasTraded || has(Extras.ANY)) {
            extras.remove(account, key, traits, hasTraded);
        }
        books.remove(slot);
    }
}
