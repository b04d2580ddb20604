package kestrel.funds.orders;

import static kestrel.state.RecordTable.NONE;

import kestrel.funds.FundsState;
import kestrel.funds.Prefetch;
import kestrel.funds.balances.Balances;
import kestrel.funds.results.Lanes;
import kestrel.funds.sessions.Sessions;
import kestrel.protocol.Action;
import kestrel.protocol.Outcome;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.funds.Fill;

/** The changes in an order's life that span tables, from its acceptance to its end. Nothing here decides anything. */
public final class OrderChanges {
    private final FundsState state;
    private final Orders orders;
    private final Balances balances;
    private final Stakes stakes;
    private final Lanes lanes;
    private final OrderCounts counts;

    /** The state must have made its tables. */
    public OrderChanges(FundsState state) {
        this.state = state;
        orders = state.orders;
        balances = state.balances;
        stakes = state.stakes;
        lanes = state.lanes;
        counts = state.orderCounts;
        orders.onUndo(this::count);
    }

    /** The one lookup that {@link #accept} needs: a new order's paid balance, or another request's target. May be NONE. */
    public int subjectOf(Request request) {
        return subjectOf(request, NONE);
    }

    /** With a guess from {@link Prefetch#likelySubject}. */
    public int subjectOf(Request request, int likely) {
        return switch (request.action) {
            case NEW -> balances.find(request.account, state.pair(request.pair).paidAsset(request.side), likely);
            case REPLACE, REMOVE -> orders.findTarget(request.account, request.target, request.pair, likely);
            case CANCEL, MASS_CANCEL, QUOTE, PROTECT -> NONE;
        };
    }

    /** Returns the slot of a new order. The caller has its session remember the answer, unless it is a removal. */
    public int accept(Request request, int subject) {
        int shard = state.pair(request.pair).shard();
        long ticket = lanes.send(shard);
        int order = NONE;
        if (request.action == Action.NEW) {
            order = addOrder(request, subject, request.locked, ticket);
        } else if (request.action == Action.REMOVE) {
            startRemoving(request, subject);
            return NONE;
        } else if (request.isOfLadder()) {
            order = state.quotes.accept(request, ticket);
        } else if (subject != NONE) {
            startReplace(request, subject, shard);
        }
        if (!request.isPlain()) {
            keepOptions(request, order);
        }
        return order;
    }

    public int addOrder(Request request, int balance, long locked, long ticket) {
        long row = balances.edit(balance);
        balances.lock(balance, row, locked);
        int stake =
                stakes.addOrder(request.account, row, state.pair(request.pair).shard());
        int order = orders.add(request, balance, stake, ticket, keyNumberOf(request));
        if (request.hasConditions()) {
            state.conditions.add(order, request.conditions());
        }
        count(order, 1);
        return order;
    }

    public int keyNumberOf(Request request) {
        return state.keyNumbers.ofSession(Sessions.slotOf(request.session));
    }

    public void charge(int order, long keyTag) {
        state.shares.charge(order, keyTag, state.pairOf(order).shard(), orders.hasNote(order));
    }

    /** Whether the order has just had its first fill, of these lots, and may have more. */
    public boolean beginsToFill(int order, long lots) {
        return orders.filledLots(order) == lots && orders.mayFillMore(order) && state.rules.keepTotals();
    }

    /** Follows the fill of an order that is tracked and has no row, or {@link #beginsToFill}. */
    public void noteFill(int order, long timeMicros, long tradeSeq, boolean maker, long price, long lots, long fee) {
        if (orders.isTracked(order) && !state.tracked.hasRow(order)) {
            state.tracked.addFillToNote(order, price, lots);
        }
        if (beginsToFill(order, lots)) {
            state.partFills.setFirstTrade(orders.account(order), orders.clientOrderId(order), tradeSeq);
        }
        if (!state.rules.leaveFillsToTheLedger()) {
            state.fills.add(
                    orders.account(order),
                    new Fill(
                            timeMicros,
                            orders.clientOrderId(order),
                            orders.pair(order),
                            tradeSeq,
                            orders.side(order),
                            maker,
                            price,
                            lots,
                            fee,
                            0,
                            false,
                            false));
        }
    }

    /** The terms are the shard's, since a replace can end its order before funds hears that it applied. */
    public void finishOrder(int order, Outcome outcome, long price, long total) {
        long filled = orders.filledLots(order);
        state.receipts.finishOrder(
                order,
                outcome,
                price,
                total,
                filled,
                state.conditions.waits(order)
                        ? state.conditions.of(order).trigger()
                        : state.tracked.filledValue(order));
    }

    /** One side of a trade. In the fee account's partition it also collects that side's fee. */
    public void fill(int order, long price, long lots, long fee) {
        Pair pair = state.pairOf(order);
        Side side = orders.side(order);
        int balance = orders.balance(order);
        long account = orders.account(order);
        orders.fill(order, lots);
        if (orders.isTracked(order)) {
            state.tracked.addFill(order, price, lots);
        }
        if (orders.mayFillMore(order) && state.rules.keepTotals()) {
            state.partFills.addFill(account, orders.clientOrderId(order), orders.filledLots(order) - lots, price, lots);
        }
        state.movements.trade(account, balance, pair, side, price, lots, fee);
    }

    public void release(int order, long units) {
        balances.release(orders.balance(order), units);
    }

    /** What most orders release when they end, which therefore need not be logged. */
    public long usualRelease(int order) {
        return orders.confirmedNeed(order, state.pairOf(order));
    }

    public void end(int order, long released) {
        // Reads that stand together resolve the row once.
        int balance = orders.balance(order);
        int stake = orders.stake(order);
        boolean hasExtras = orders.hasExtras(order);
        count(order, -1);
        long row = balances.edit(balance);
        balances.lock(balance, row, -released);
        stakes.dropOrder(row, stake);
        if (hasExtras || state.shares.chargesAny()) {
            dropExtras(order);
        }
        orders.remove(order);
    }

    public void endReplace(int order, boolean heldLock, long price, long total) {
        orders.endReplace(order, price, total);
        if (heldLock) {
            stakes.dropReplace(orders.balance(order), state.pairOf(order).shard());
        }
    }

    /** Ends a replace that held a lock and whose order is gone. */
    public void endOrphanedReplace(int shard, int balance, long released) {
        balances.release(balance, released);
        stakes.dropReplace(balance, shard);
    }

    private void startRemoving(Request removal, int order) {
        orders.startRemoving(order);
        dropExpiry(order);
        if (orders.isLadder(order)) {
            state.quotes.onPulling(removal.account, removal.pair);
        }
    }

    private void startReplace(Request replace, int order, int shard) {
        state.conditions.startReplace(order, replace);
        orders.startReplace(order, replace);
        if (replace.locked > 0) {
            int balance = orders.balance(order);
            balances.lock(balance, replace.locked);
            stakes.addReplace(balance, shard);
        }
    }

    /** For an order that has come or is about to go, also by an undo. */
    private void count(int order, int sign) {
        long account = orders.account(order);
        int pair = orders.pair(order);
        int notes = orders.hasNote(order) ? sign : 0;
        counts.add(state.pair(pair).shard(), sign * orders.places(order), notes);
        stakes.countInGroup(account, sign);
    }

    private void dropExtras(int order) {
        boolean noted = orders.hasNote(order);
        state.shares.onEnded(order, state.pairOf(order).shard(), noted);
        if (noted) {
            state.tracked.remove(order);
            dropExpiry(order);
        }
        if (orders.filledLots(order) > 0) {
            state.partFills.remove(orders.account(order), orders.clientOrderId(order));
        }
        if (orders.hasHadReplace(order)) {
            state.receipts.earlierNotes.onOrderEnded(order);
        }
        state.conditions.remove(order);
        if (orders.isLadder(order)) {
            state.quotes.onEnded(order);
        }
    }

    private void keepOptions(Request request, int order) {
        if (request.once()) {
            state.receipts.open(request);
        }
        if (order != NONE && orders.hasNote(order)) {
            state.tracked.add(order, request, request.once() ? state.receipts.fingerprint(request) : 0);
            if (orders.expires(order)) {
                state.expiries.set(request.account, request.clientOrderId, request.expiresAt());
            }
        }
    }

    private void dropExpiry(int order) {
        if (orders.expires(order)) {
            state.expiries.remove(orders.account(order), orders.clientOrderId(order));
        }
    }
}
