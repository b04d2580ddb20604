package kestrel.matching;

import static kestrel.state.RecordTable.NONE;
import static kestrel.state.RecordTable.setField;

import java.util.function.IntConsumer;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Side;
import kestrel.state.Invariant;
import kestrel.state.Lookahead;
import kestrel.state.Memory;
import kestrel.state.RecordTable;
import kestrel.state.Rules;

/**
 * The resting orders of a shard's pairs. An order is named by its slot, is found by account and client order id, and
 * waits in its level's doubly linked queue.
 */
final class Books {
    /** The previous and the next order in the queue. */
    private static final int NEIGHBOURS = 0;
    /** The order's {@link Traits}, and its level. */
    private static final int PLACE = 1;

    private static final int TOTAL = 2;
    private static final int OPEN = 3;
    private static final int FIELDS = 4;

    /** Beside an order's traits: it is in {@link OwnOrders}. */
    private static final int INDEXED = 1 << 30;

    private final RecordTable orders;
    private final OwnOrders own;
    private final OwnOrders ofFirms;
    private final OrderTerms terms;
    private final Levels levels;

    Books(Memory memory, Rules rules) {
        orders = memory.newTable(FIELDS);
        levels = new Levels(memory, rules);
        own = new OwnOrders(memory.addedIn(Rulebook.V0_6));
        ofFirms = new OwnOrders(memory.addedIn(Rulebook.V0_7));
        terms = new OrderTerms(memory.addedIn(Rulebook.V0_7));
    }

    Levels levels() {
        return levels;
    }

    Lookahead lookahead() {
        return new Lookahead(orders);
    }

    /** Loads what {@link #cameBefore} and a removal need of the fetched orders, if they have been indexed. */
    void fetchIndexed(Lookahead fetched) {
        own.fetch(fetched);
    }

    int size() {
        return orders.size();
    }

    int places() {
        return orders.slotLimit() - 1;
    }

    void forEach(IntConsumer action) {
        forEach(1, Integer.MAX_VALUE, action);
    }

    /** Visits the orders in a range of slots. Returns the slot after it, or NONE if no order has a higher one. */
    int forEach(int firstSlot, int slots, IntConsumer action) {
        int end = (int) Math.min((long) firstSlot + slots, orders.slotLimit());
        for (int order = firstSlot; order < end; order++) {
            if (orders.inUse(order)) {
                action.accept(order);
            }
        }
        return end < orders.slotLimit() ? end : NONE;
    }

    int find(long account, long clientOrderId) {
        return orders.find(account, clientOrderId);
    }

    /** With a guess from {@link Prefetch#likelyTarget}. */
    int find(long account, long clientOrderId, int likely) {
        return orders.find(account, clientOrderId, likely);
    }

    long account(int order) {
        return orders.keyA(order);
    }

    long clientOrderId(int order) {
        return orders.keyB(order);
    }

    int pair(int order) {
        return levels.pair(level(order));
    }

    Side side(int order) {
        return levels.side(level(order));
    }

    long price(int order) {
        return levels.price(level(order));
    }

    int traits(int order) {
        return IntPair.high(orders.get(order, PLACE)) & ~INDEXED;
    }

    /** Whether it is a quote's. */
    boolean isLevel(int order) {
        return Traits.has(traits(order), Traits.LEVEL);
    }

    long rates(int order) {
        return terms.rates(order, traits(order));
    }

    long firm(int order) {
        return terms.firm(order, traits(order));
    }

    /** For the self-trade rule. A firm of zero is none. */
    boolean isOf(int order, long account, long firm) {
        return account(order) == account || (firm != 0 && firm(order) == firm);
    }

    /** Follows {@link #add} or {@link #enqueue} at once. */
    void setTerms(int order, int traits, long rates, long firm) {
        terms.set(order, traits, rates, firm);
    }

    /** In lots, including what has filled. */
    long total(int order) {
        return orders.get(order, TOTAL);
    }

    long open(int order) {
        return orders.get(order, OPEN);
    }

    /** The order with priority among those on {@code side} whose price is {@code limit} or better, if any. */
    int front(int pair, Side side, long limit) {
        int level = levels.best(Levels.ladder(pair, side));
        return level != NONE && levels.rank(level) <= Levels.rank(side, limit) ? levels.first(level) : NONE;
    }

    /** Zero if the side is empty. */
    long bestPrice(int pair, Side side) {
        int level = levels.best(Levels.ladder(pair, side));
        return level == NONE ? 0 : levels.price(level);
    }

    /** The order with priority on a side, if any. */
    int first(int pair, Side side) {
        return firstOf(levels.best(Levels.ladder(pair, side)));
    }

    /** The next in priority on the order's side, if any. */
    int behind(int order) {
        int next = next(order);
        return next != NONE ? next : firstOf(levels.after(level(order)));
    }

    long lots(int pair, Side side) {
        return levels.ladderLots(Levels.ladder(pair, side));
    }

    /** Puts an order at the back of its price's queue, and returns it. */
    int add(long account, long clientOrderId, int pair, Side side, long price, long total, long open, int traits) {
        int known = orders.size();
        int order = orders.findOrInsert(account, clientOrderId);
        Invariant.check(orders.size() > known, "an account's open orders have different ids");
        enqueue(order, pair, side, price, total, open, traits);
        return order;
    }

    /** Puts an order that is in no queue at the back of its price's. */
    void enqueue(int order, int pair, Side side, long price, long total, long open, int traits) {
        int ladder = Levels.ladder(pair, side);
        int level = levels.findOrInsert(ladder, Levels.rank(side, price));
        int last = levels.append(level, ladder, order, open);
        long row = orders.edit(order);
        setField(row, NEIGHBOURS, IntPair.of(last, NONE));
        setField(row, PLACE, IntPair.of(traits, level));
        setField(row, TOTAL, total);
        setField(row, OPEN, open);
        setNext(last, order);
    }

    /** Has {@link #ownFront} and {@link #cameBefore} know of the order, for as long as it keeps its place. */
    void index(int order) {
        int ladder = Levels.ladder(pair(order), side(order));
        if (isIndexed(order)) {
            if (!own.isAbandoned(order, ladder)) {
                return;
            }
            unindex(order);
        }
        IntPair.setHigh(orders, order, PLACE, traits(order) | INDEXED);
        own.add(order, account(order), ladder, rank(order));
        if (firm(order) != 0) {
            ofFirms.add(order, firm(order), ladder, rank(order));
        }
    }

    /** For a pair whose auction is over. Only {@link #cameBefore} still knows its orders, until they are indexed again. */
    void abandonIndex(int pair) {
        for (Side side : Side.values()) {
            own.abandon(Levels.ladder(pair, side));
            ofFirms.abandon(Levels.ladder(pair, side));
        }
    }

    /** As {@link #front}, among the orders of an account, and of its firm if it has one, that have been indexed. */
    int ownFront(long account, long firm, int pair, Side side, long limit) {
        int order = own.best(account, Levels.ladder(pair, side));
        int ofFirm = firm == 0 ? NONE : ofFirms.best(firm, Levels.ladder(pair, side));
        order = order == NONE || (ofFirm != NONE && own.isAhead(ofFirm, order)) ? ofFirm : order;
        return order != NONE && rank(order) <= Levels.rank(side, limit) ? order : NONE;
    }

    /** For two orders that cross. See {@link Overlap}. */
    boolean cameBefore(int order, int other) {
        return own.cameBefore(order, other);
    }

    /** Takes fewer lots than are open. */
    void fill(int order, long lots) {
        orders.add(order, OPEN, -lots);
        levels.addLots(level(order), -lots);
    }

    /** Lowers an order's total by fewer lots than are open. It keeps its place. */
    void shrink(int order, long lots) {
        orders.add(order, TOTAL, -lots);
        fill(order, lots);
    }

    void remove(int order) {
        dequeue(order);
        forget(order);
    }

    /** For an order that is in no queue. */
    void forget(int order) {
        orders.remove(order);
    }

    /** It keeps its slot and its key, and must next be given to {@link #enqueue} or {@link #forget}. */
    void dequeue(int order) {
        int level = level(order);
        int previous = previous(order);
        int next = next(order);
        long open = open(order);
        if (isIndexed(order)) {
            unindex(order);
        }
        levels.leave(level, previous, next, open);
        setNext(previous, next);
        setPrevious(next, previous);
    }

    // These two take NONE too, whose record stays zero.

    private void setNext(int order, int next) {
        IntPair.setLow(orders, order, NEIGHBOURS, next & ~IntPair.ifNone(order));
    }

    private void setPrevious(int order, int previous) {
        IntPair.setHigh(orders, order, NEIGHBOURS, previous & ~IntPair.ifNone(order));
    }

    private void unindex(int order) {
        int ladder = Levels.ladder(pair(order), side(order));
        own.remove(order, account(order), ladder);
        if (firm(order) != 0) {
            ofFirms.remove(order, firm(order), ladder);
        }
    }

    private long rank(int order) {
        return levels.rank(level(order));
    }

    private boolean isIndexed(int order) {
        return (IntPair.high(orders.get(order, PLACE)) & INDEXED) != 0;
    }

    private int firstOf(int level) {
        return level == NONE ? NONE : levels.first(level);
    }

    int level(int order) {
        return IntPair.low(orders.get(order, PLACE));
    }

    int previous(int order) {
        return IntPair.high(orders.get(order, NEIGHBOURS));
    }

    int next(int order) {
        return IntPair.low(orders.get(order, NEIGHBOURS));
    }
}
