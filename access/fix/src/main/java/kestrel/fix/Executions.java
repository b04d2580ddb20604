package kestrel.fix;

import static java.util.Objects.requireNonNull;
import static kestrel.state.RecordTable.NONE;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.ExecTypeValues;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.protocol.Action;
import kestrel.protocol.OrderState;
import kestrel.protocol.Outcome;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.Words;
import kestrel.protocol.client.MissedFill;
import org.jspecify.annotations.Nullable;

/**
 * Turns the shards' events into execution reports. Even an order's acknowledgement comes from its first event, so the
 * reports depend only on the logs and the store, and not on which gateway sent the request.
 */
final class Executions {
    private static final long NO_REPORT = -1;
    private static final OrderState UNTOUCHED = new OrderState("", 0, 0, 0, 0);

    private final MessageStore store;
    private final OrderTable orders;
    private final Rejects rejects;
    private final Reversals reversals;
    private final boolean dropCopy;
    private final Execution execution = new Execution();

    // The request whose events are passing.
    private int pair = -1;
    private long pairSeq;
    private boolean own;
    private boolean announced;
    private long lastReport;

    Executions(MessageStore store, Rejects rejects, Reversals reversals, boolean dropCopy) {
        this.store = store;
        this.orders = store.orders;
        this.rejects = rejects;
        this.reversals = reversals;
        this.dropCopy = dropCopy;
    }

    /** Zero stands for a value that is not known, and so stays. */
    static long valueAfter(OrderState before, long price, long lots) {
        return before.filled() > 0 && before.filledValue() == 0
                ? 0
                : OrderState.addValue(before.filledValue(), price, lots);
    }

    static OrderState labelled(OrderState state, String label) {
        return label.equals(state.label())
                ? state
                : new OrderState(label, state.price(), state.total(), state.filled(), state.filledValue());
    }

    void onEvent(Report event) {
        if (event.missed != null) {
            onMissed(event, event.missed);
            return;
        }
        Request request = event.request;
        if (request != null && (event.continued || event.pair != pair || event.pairSeq != pairSeq)) {
            begin(event, request);
        }
        Side side = event.side;
        if (request != null && side == null) {
            endRequest(event, request);
            return;
        }
        Request cause = request != null && request.order() == event.clientOrderId ? request : null;
        int row = orders.find(event.account, event.clientOrderId, event.pair);
        if (orders.hasHad(row, event.position)) {
            return;
        }
        if (row == NONE && side != null && wasPlacedInGap(event, cause)) {
            OrderState state = requireNonNull(event.order);
            orders.putOrder(event.account, event.clientOrderId, event.pair, side, state, 0);
            orders.putAlias(event.account, state.label(), event.clientOrderId);
            row = orders.find(event.account, event.clientOrderId, event.pair);
        }
        OrderState state = row != NONE || (cause != null && own) || dropCopy ? stateAfter(event, cause, row) : null;
        if (state != null && side != null) {
            report(event, cause, side, asKnown(state, row), row != NONE);
        }
    }

    /** The shard's label is not the session's name for an order, if the session had that name for another. */
    private OrderState asKnown(OrderState state, int row) {
        return dropCopy || row == NONE || store.tableState() != TableState.EXACT
                ? state
                : labelled(state, orders.nameOf(row));
    }

    /** Whether the event is about an order of this session's whose first events are gone. */
    private boolean wasPlacedInGap(Report event, @Nullable Request cause) {
        return store.tableState() != TableState.EXACT
                && (cause == null || cause.action != Action.NEW)
                && event.order != null
                && !event.order.label().isEmpty()
                && store.sent.labelOf(event.account, event.clientOrderId) != null;
    }

    /** An order without a row has had no fill before the gap, unless it is not this session's. */
    private void onMissed(Report event, MissedFill fill) {
        long account = fill.account();
        long id = fill.clientOrderId();
        int row = orders.find(account, id, event.pair);
        // An order that has ended in the gap leaves its id free for another.
        boolean known = row != NONE
                && orders.side(row) == fill.side()
                && orders.state(row).filled() + fill.quantity() <= fill.total();
        String sentAs = store.sent.labelOf(account, id);
        if (!known && !dropCopy && sentAs == null) {
            return;
        }
        OrderState before = known ? orders.state(row) : labelled(UNTOUCHED, sentAs == null ? "" : sentAs);
        OrderState after = new OrderState(
                before.label(),
                fill.limit(),
                fill.total(),
                before.filled() + fill.quantity(),
                valueAfter(before, fill.price(), fill.quantity()));
        startFill(event, fill.side(), after.label().isEmpty() ? labelled(after, Ids.textOf(id)) : after).reason =
                Execution.MISSED;
        send(event);
        orders.putOrder(account, id, event.pair, fill.side(), after, 0);
        orders.doubtTerms(orders.find(account, id, event.pair));
        if (after.filled() == after.total()) {
            orders.removeOrder(account, id, event.pair);
        }
    }

    private void begin(Report event, Request request) {
        pair = event.pair;
        pairSeq = event.pairSeq;
        own = !dropCopy && (event.own || store.isOwn(request, event.continued));
        announced = event.continued;
        lastReport = NO_REPORT;
        if (event.continued
                || request.action != Action.NEW
                || !(own || dropCopy)
                || orders.hasHad(orders.find(request.account, request.clientOrderId, pair), event.position)) {
            return;
        }
        OrderState state = new OrderState(request.options.label(), request.price, request.quantity, 0, 0);
        if (own || !request.options.isTracked()) {
            orders.putPlaced(request, state);
        }
        execution.start(ExecTypeValues.New, request.account, request.clientOrderId, pair, request.side, state);
        execution.locked = request.locked;
        lastReport = send(event);
    }

    /** Null for a plain order that ended before a drop copy began. */
    private @Nullable OrderState stateAfter(Report event, @Nullable Request cause, int row) {
        OrderState told = event.order;
        if (!dropCopy || (told != null && (row == NONE || !told.label().isEmpty()))) {
            // The venue keeps no value for a plain order, and one from a gap has no row yet.
            boolean isFirstFill = told != null && event.event == Event.FILL && told.filled() == event.quantity;
            return (told != null && isFirstFill && told.filledValue() == 0)
                    ? new OrderState(
                            told.label(),
                            told.price(),
                            told.total(),
                            told.filled(),
                            valueAfter(UNTOUCHED, event.price, event.quantity))
                    : told;
        }
        if (row == NONE && !store.tableState().isGap()) {
            return null;
        }
        // Without a row it was placed in the gap, and has had no fill.
        OrderState before = row == NONE ? UNTOUCHED : orders.state(row);
        long lots = event.event == Event.FILL ? event.quantity : 0;
        if (store.tableState().isGap() && told != null && told.filled() != before.filled() + lots) {
            // The row has counted the fills of an earlier order with the id.
            return told;
        }
        boolean endsLater = event.event == Event.DONE && (cause == null || cause.action != Action.NEW);
        if (event.makerTotal != 0) {
            before = new OrderState("", event.price, event.makerTotal, before.filled(), before.filledValue());
        } else if (endsLater && store.tableState().isGap() && row != NONE && !orders.hasCurrentTerms(row)) {
            // It may have been replaced in the gap, and a plain order's end does not give its terms.
            OrderState terms = told == null ? UNTOUCHED : told;
            before = new OrderState("", terms.price(), terms.total(), before.filled(), before.filledValue());
        }
        boolean amended = cause != null && cause.action == Action.REPLACE && event.outcome != Outcome.CANCELLED;
        return new OrderState(
                "",
                cause != null && amended ? cause.price : before.price(),
                cause != null && amended ? cause.quantity : before.total(),
                before.filled() + lots,
                valueAfter(before, event.price, lots));
    }

    /** {@code cause} is the request if the event is about that request's own order. */
    private void report(Report event, @Nullable Request cause, Side side, OrderState state, boolean held) {
        long account = event.account;
        long id = event.clientOrderId;
        boolean amends = cause != null && cause.action != Action.NEW;
        // A cancel from elsewhere comes unasked, under the name by which this session knows the order.
        boolean renames = cause != null && amends && (own || dropCopy || cause.action == Action.REPLACE);
        String given = cause != null && renames ? cause.options.label() : "";
        boolean takesName = !given.isEmpty() && (own || dropCopy || orders.mayBeCalled(account, id, given));
        String label = takesName ? given : state.label();
        String before = !renames ? "" : state.label().isEmpty() ? Long.toString(id) : state.label();
        OrderState named = labelled(state, label);
        boolean cancelled = event.outcome == Outcome.CANCELLED;
        if (cause != null && amends && !cancelled && !announced) {
            announceReplace(event, cause, side, named, before);
        }
        long position = NO_REPORT;
        if (event.event == Event.FILL) {
            startFill(event, side, named);
            position = send(event);
        } else if (event.event == Event.DONE) {
            execution.locked = cause != null && cancelled ? cause.locked : 0;
            reportEnd(event, side, named, cancelled ? before : "");
            orders.removeOrder(account, id, event.pair);
            if (!dropCopy) {
                store.ended.note(execution);
            }
        } else if (lastReport != NO_REPORT) {
            store.markWorking(lastReport);
        }
        boolean changed = event.event == Event.FILL || (amends && event.event == Event.RESTING);
        if (changed
                && (held || (dropCopy && (state.filled() > 0 || state.label().isEmpty())))) {
            // A replace does not give a plain order a label.
            OrderState kept = state.label().isEmpty() ? state : named;
            orders.putOrder(account, id, event.pair, side, kept, event.event == Event.FILL ? event.tradeSeq : 0);
        }
        if (cause != null && position != NO_REPORT) {
            lastReport = position;
        }
    }

    private void announceReplace(Report event, Request replace, Side side, OrderState after, String before) {
        announced = true;
        long lots = event.event == Event.FILL ? event.quantity : 0;
        long value = after.filledValue() == Long.MAX_VALUE ? 0 : Math.max(0, after.filledValue() - lots * event.price);
        OrderState state = new OrderState(after.label(), after.price(), after.total(), after.filled() - lots, value);
        execution.start(ExecTypeValues.Replaced, event.account, event.clientOrderId, pair, side, state);
        execution.origClOrdId = before;
        execution.locked = replace.locked;
        lastReport = send(event);
    }

    private Execution startFill(Report fill, Side side, OrderState state) {
        execution.start(ExecTypeValues.Trade, fill.account, fill.clientOrderId, fill.pair, side, state);
        execution.setTrade(fill);
        return execution;
    }

    /** The last fill has already said that an order is filled. */
    private void reportEnd(Report done, Side side, OrderState state, String before) {
        Outcome outcome = requireNonNull(done.outcome);
        // The two fields share their codes for cancelled and expired.
        char status = Execution.finalStatus(outcome);
        execution.start(status, done.account, done.clientOrderId, done.pair, side, state).status = status;
        if (outcome != Outcome.FILLED) {
            execution.origClOrdId = before;
            execution.reason = Words.of(done.removal != null ? done.removal : outcome);
            send(done);
        }
    }

    private void endRequest(Report done, Request request) {
        if (!own) {
            return;
        }
        if (done.outcome != Outcome.APPLIED) {
            rejects.onFailed(done, request);
        }
        store.targets.remove(request.account, request.clientOrderId);
        if (request.action == Action.REPLACE && store.names.isPending(request.account, request.clientOrderId)) {
            store.names.retire(request.account, request.clientOrderId, request.target);
        }
    }

    private long send(Report event) {
        execution.setCause(event);
        reversals.onReport(execution);
        if (event.missed == null && store.predatesReports(event.shard, event.position)) {
            return NO_REPORT;
        }
        return store.send(execution);
    }
}
