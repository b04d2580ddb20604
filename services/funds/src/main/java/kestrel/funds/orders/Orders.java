package kestrel.funds.orders;

import static kestrel.state.RecordTable.NONE;
import static kestrel.state.RecordTable.field;
import static kestrel.state.RecordTable.setField;

import kestrel.funds.quotes.Ladders;
import kestrel.protocol.Conditions;
import kestrel.protocol.OrderState;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.funds.OpenOrder;
import kestrel.state.BookPlaces;
import kestrel.state.Invariant;
import kestrel.state.Lookahead;
import kestrel.state.Memory;
import kestrel.state.PartFills;
import kestrel.state.RecordTable;

/**
 * Funds' table of open orders, by account and client order id, with the terms from which each one's lock is worked out.
 * An order is here from its acceptance until its shard's {@code done} has been fed back, so this is a superset of the
 * books.
 */
public final class Orders {
    /** The slots of the paid asset's balance (high half) and of its {@link Stakes} (low half). See {@link Lookahead#addSlotsNamedBy}. */
    private static final int SLOTS = 0;
    /** From the high bit: its key's number (16 bits), the pair (16), whether it came with {@link Conditions} (1), the number of replaces in flight, and the flags. */
    private static final int KIND = 1;
    /** Its place among the requests that this partition has sent to the shard. */
    private static final int TICKET = 2;

    private static final int FILLED = 3;
    // The terms that the shard last confirmed, and those of the last accepted replace.
    private static final int PRICE = 4;
    private static final int TOTAL = 5;
    private static final int ASKED_PRICE = 6;
    private static final int ASKED_TOTAL = 7;

    /** The size of a venue keeps its pairs far below 2^16. */
    private static final int KEY_SHIFT = Long.SIZE - KeyNumbers.BITS;

    private static final Side[] SIDES = {Side.BUY, Side.SELL};
    private static final int SELL = 1;
    private static final int CAN_REST = 2;
    private static final int RESERVE_USED = 4;
    private static final int TRACKED = 8;
    private static final int ONCE = 16;
    private static final int EXPIRES = 32;
    private static final int REMOVING = 64;
    private static final int ONE_REPLACE = 128;
    private static final int CAME_AS_STOP = 1 << 30;

    /** At most. */
    public static final int BYTES = RecordTable.bytesPerRecord(ASKED_TOTAL + 1);

    private final RecordTable orders;

    public Orders(Memory memory) {
        orders = memory.newTable(ASKED_TOTAL + 1);
    }

    public Lookahead lookahead() {
        return new Lookahead(orders);
    }

    public void onUndo(RecordTable.Counter counter) {
        orders.onUndo(counter);
    }

    public int size() {
        return orders.size();
    }

    public int slotLimit() {
        return orders.slotLimit();
    }

    public boolean inUse(int slot) {
        return orders.inUse(slot);
    }

    public int find(long account, long clientOrderId) {
        return orders.find(account, clientOrderId);
    }

    /** See {@link RecordTable#find(long, long, int)}. */
    public int find(long account, long clientOrderId, int likelySlot) {
        return orders.find(account, clientOrderId, likelySlot);
    }

    /** The order that a cancel or replace could still act on, or {@code NONE} if it is bound to be too late. */
    public int findTarget(Request request) {
        return findTarget(request.account, request.target, request.pair, NONE);
    }

    public int findTarget(long account, long clientOrderId, int pair, int likelySlot) {
        int slot = find(account, clientOrderId, likelySlot);
        return slot != NONE && pair(slot) == pair && has(slot, CAN_REST) ? slot : NONE;
    }

    public int add(Request request, int balance, int stake, long ticket, int keyNumber) {
        boolean canRest = request.mayStayOpen();
        int flags = (request.side == Side.SELL ? SELL : 0) | (canRest ? CAN_REST : 0);
        if (!request.isPlain()) {
            flags |= (request.isTracked() ? TRACKED : 0)
                    | (request.once() ? ONCE : 0)
                    | (request.expiresAt() != 0 ? EXPIRES : 0)
                    | (request.hasConditions() ? CAME_AS_STOP : 0);
        }
        int slot = orders.insert(request.account, request.clientOrderId);
        long row = orders.edit(slot);
        setField(row, SLOTS, (long) balance << 32 | stake);
        setField(row, KIND, (long) keyNumber << KEY_SHIFT | (long) request.pair << 32 | flags);
        setField(row, TICKET, ticket);
        setField(row, PRICE, request.price);
        setField(row, TOTAL, request.quantity);
        return slot;
    }

    public void remove(int slot) {
        orders.remove(slot);
    }

    public long account(int slot) {
        return orders.keyA(slot);
    }

    public int balance(int slot) {
        return (int) (orders.get(slot, SLOTS) >>> 32);
    }

    public int pair(int slot) {
        return (char) (orders.get(slot, KIND) >>> 32);
    }

    /** See {@link KeyNumbers}. */
    public int keyNumber(int slot) {
        return (int) (orders.get(slot, KIND) >>> KEY_SHIFT);
    }

    public Side side(int slot) {
        return SIDES[(int) orders.get(slot, KIND) & SELL];
    }

    /** As the shard last confirmed it. */
    public long price(int slot) {
        return orders.get(slot, PRICE);
    }

    public long total(int slot) {
        return orders.get(slot, TOTAL);
    }

    public long openLots(int slot) {
        return orders.get(slot, TOTAL) - orders.get(slot, FILLED);
    }

    public long ticket(int slot) {
        return orders.get(slot, TICKET);
    }

    public long clientOrderId(int slot) {
        return orders.keyB(slot);
    }

    public long filledLots(int slot) {
        return orders.get(slot, FILLED);
    }

    /** Whether it can have another fill. */
    public boolean mayFillMore(int slot) {
        return openLots(slot) > 0 || hasReplacesInFlight(slot);
    }

    public OpenOrder describe(int slot, TrackedOrders tracked, PartFills partFills, Conditions conditions) {
        long total = orders.get(slot, TOTAL);
        long filled = filledLots(slot);
        OrderState state = isTracked(slot)
                ? new OrderState(tracked.label(slot), price(slot), total, filled, tracked.filledValue(slot))
                : new OrderState(
                        "", price(slot), total, filled, partFills.value(account(slot), clientOrderId(slot), filled));
        if (!conditions.isNone()) {
            state = state.with(conditions);
        }
        long firstTrade = partFills.firstTrade(account(slot), clientOrderId(slot), filled);
        return new OpenOrder(
                account(slot), clientOrderId(slot), pair(slot), side(slot), state, tracked.expiresAt(slot), firstTrade);
    }

    /** Whether it stands in for one of the {@link Ladders}. */
    public boolean isLadder(int slot) {
        return clientOrderId(slot) < 0;
    }

    /** How many orders it counts as toward the venue's capacity. */
    public int places(int slot) {
        return isLadder(slot) ? Ladders.PLACES : has(slot, CAME_AS_STOP) ? BookPlaces.OF_STOP : 1;
    }

    /** For a ladder that has a new quote: it belongs to that quote's key, and no removal so far covers it. */
    public void renew(int slot, int keyNumber) {
        orders.set(slot, KIND, (long) keyNumber << KEY_SHIFT | (long) pair(slot) << 32 | CAN_REST);
    }

    public boolean canRest(int slot) {
        return has(slot, CAN_REST);
    }

    public boolean hasNote(int slot) {
        return has(slot, TRACKED | EXPIRES);
    }

    public boolean isTracked(int slot) {
        return has(slot, TRACKED);
    }

    public boolean isOnce(int slot) {
        return has(slot, ONCE);
    }

    public boolean expires(int slot) {
        return has(slot, EXPIRES);
    }

    /** Whether a removal has been sent for it. */
    public boolean isRemoving(int slot) {
        return has(slot, REMOVING);
    }

    public void startRemoving(int slot) {
        orders.set(slot, KIND, orders.get(slot, KIND) | REMOVING);
    }

    public void fill(int slot, long lots) {
        orders.add(slot, FILLED, lots);
    }

    /** What the rest of the order locks under its confirmed terms. */
    public long confirmedNeed(int slot, Pair pair) {
        return need(slot, pair, orders.get(slot, PRICE), orders.get(slot, TOTAL));
    }

    /** What a replace must add to the lock, if those before it all succeed. */
    public long extraNeed(int slot, Pair pair, Request replace) {
        long before = hasReplacesInFlight(slot)
                ? need(slot, pair, orders.get(slot, ASKED_PRICE), orders.get(slot, ASKED_TOTAL))
                : confirmedNeed(slot, pair);
        return Math.max(0, need(slot, pair, replace.price, replace.quantity) - before);
    }

    boolean cameWithConditions(int slot) {
        return has(slot, CAME_AS_STOP);
    }

    /** For an {@code oco} that has been triggered. Zero makes it a market order. */
    void setPrice(int slot, long price) {
        orders.set(slot, PRICE, price);
    }

    /** If the replaces in flight all succeed. */
    long askedPrice(int slot) {
        return orders.get(slot, hasReplacesInFlight(slot) ? ASKED_PRICE : PRICE);
    }

    long askedTotal(int slot) {
        return orders.get(slot, hasReplacesInFlight(slot) ? ASKED_TOTAL : TOTAL);
    }

    public boolean hasHadReplace(int slot) {
        return orders.get(slot, ASKED_TOTAL) != 0;
    }

    /** Whether other tables may hold something of it: it has a note or conditions, has traded, has had a replace, or is a ladder. */
    public boolean hasExtras(int slot) {
        long ofLadder = clientOrderId(slot) & Long.MIN_VALUE;
        return ((orders.get(slot, KIND) & (TRACKED | EXPIRES | CAME_AS_STOP))
                        | filledLots(slot)
                        | orders.get(slot, ASKED_TOTAL)
                        | ofLadder)
                != 0;
    }

    public void startReplace(int slot, Request replace) {
        long row = orders.edit(slot);
        setField(row, KIND, field(row, KIND) + ONE_REPLACE);
        setField(row, ASKED_PRICE, replace.price);
        setField(row, ASKED_TOTAL, replace.quantity);
    }

    /**
     * The total is zero if the replace failed. With none left in flight the confirmed terms count again, which undoes
     * it.
     */
    public void endReplace(int slot, long price, long total) {
        Invariant.check(hasReplacesInFlight(slot), "a replace that reached its order was in flight");
        long row = orders.edit(slot);
        setField(row, KIND, field(row, KIND) - ONE_REPLACE);
        if (total != 0) {
            setField(row, PRICE, price);
            setField(row, TOTAL, total);
        }
    }

    /** Whether the order has had the one cancel that is admitted when everything else is refused. */
    public boolean isReserveUsed(int slot) {
        return has(slot, RESERVE_USED);
    }

    public void useReserve(int slot) {
        orders.set(slot, KIND, orders.get(slot, KIND) | RESERVE_USED);
    }

    private long need(int slot, Pair pair, long price, long total) {
        return pair.paid(side(slot), price, Math.max(0, total - orders.get(slot, FILLED)));
    }

    public int stake(int slot) {
        return (int) orders.get(slot, SLOTS);
    }

    boolean hasReplacesInFlight(int slot) {
        return (orders.get(slot, KIND) & (CAME_AS_STOP - 1)) >= ONE_REPLACE;
    }

    private boolean has(int slot, int flag) {
        return (orders.get(slot, KIND) & flag) != 0;
    }
}
