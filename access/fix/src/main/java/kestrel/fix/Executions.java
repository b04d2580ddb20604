package kestrel.fix;

import static java.util.Objects.requireNonNull;
import static kestrel.state.RecordTable.NONE;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.ExecTypeValues;
import java.util.List;
import java.util.stream.Stream;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.protocol.Action;
import kestrel.protocol.Conditions;
import kestrel.protocol.OrderState;
import kestrel.protocol.Outcome;
import kestrel.protocol.PublicIds;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TextIds;
import kestrel.protocol.Words;
import kestrel.protocol.client.MissedFill;
import org.jspecify.annotations.Nullable;

/**
 * Turns the shards' events into execution reports. Even an order's acknowledgement comes from its first event, so the
 * reports depend only on the logs and the store, and not on which gateway sent the request.
 */
final class Executions {
    private static final long NO_REPORT = -1;
    private static final List<String> OUTCOMES =
            Stream.of(Outcome.values()).map(Words::of).toList();

    private final MessageStore store;
    private final OrderTable orders;
    private final Rejects rejects;
    private final Reversals reversals;
    private final boolean dropCopy;
    private final Execution execution = new Execution();

    // Of the event that is being reported: its order, the name that the session had for that, and the one that it has
    // given up.
    private final OrderImage order = new OrderImage();
    private final ClOrdId known = new ClOrdId();
    private final ClOrdId before = new ClOrdId();

    // The request whose events are passing.
    private int pair = -1;
    private long pairSeq;
    private boolean own;
    private boolean announced;
    private long lastReport;

    /** Of the order whose event is being reported. */
    private long firstTrade;

    Executions(MessageStore store, Rejects rejects, Reversals reversals, boolean dropCopy) {
        this.store = store;
        this.orders = store.orders;
        this.rejects = rejects;
        this.reversals = reversals;
        this.dropCopy = dropCopy;
    }

    static OrderState labelled(OrderState state, String label) {
        return label.equals(state.label())
                ? state
                : new OrderState(
                        label, state.price(), state.total(), state.filled(), state.filledValue(), state.conditions());
    }

    /**
     * For a report that is made from the ledger, which has no labels.
     *
     * @param isLabelKnown whether an empty label means that the order has none, so that its id is its ClOrdID, and no text's hash
     */
    static OrderState named(OrderState state, long id, boolean isLabelKnown) {
        return state.label().isEmpty() ? labelled(state, isLabelKnown ? Long.toString(id) : TextIds.textOf(id)) : state;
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
            firstTrade = orders.firstTradeAfter(row, event, state);
            report(event, cause, side, state, row);
        }
    }

    /**
     * The shard's label is not the session's name for an order, if the session had that name for another. And the shard keeps none for an
     * untracked order, to which a drop copy has given the label of a replace.
     */
    private void findKnownName(OrderState state, int row) {
        if (row == NONE || store.tableState() != TableState.EXACT) {
            known.set(state.label());
        } else if (dropCopy) {
            var _ = state.label().isEmpty() ? known.set(orders.labelOf(row)) : known.set(state.label());
        } else {
            orders.copyName(row, known);
        }
    }

    /** Whether the event is about an order of this session's whose first events are gone. */
    private boolean wasPlacedInGap(Report event, @Nullable Request cause) {
        return store.tableState() != TableState.EXACT
                && (cause == null || cause.action != Action.NEW || cause.isTriggered())
                && event.order != null
                && !event.order.label().isEmpty()
                && store.orders.isSent(event.account, event.clientOrderId);
    }

    private void onMissed(Report event, MissedFill fill) {
        long account = fill.account();
        long id = fill.clientOrderId();
        int row = orders.find(account, id, event.pair);
        if (row != NONE && !mayBeOf(fill, row)) {
            // Its order has ended in the gap, and left its id to another.
            orders.removeOrder(account, id, event.pair);
            row = NONE;
        }
        String sentAs = store.orders.sentLabel(account, id);
        if (row == NONE && !dropCopy && sentAs == null) {
            return;
        }
        OrderState held = row == NONE ? labelled(OrderState.NONE, sentAs == null ? "" : sentAs) : orders.state(row);
        OrderState told = event.order == null ? counted(held, fill.limit(), fill.total(), event) : event.order;
        OrderState after = labelled(valued(told, row, event), held.label());
        firstTrade = orders.firstTradeAfter(row, event, after);
        // A drop copy's row may be from an earlier missed fill, and so lack a label that its order has.
        order.set(named(after, id, !dropCopy));
        startFill(event, fill.side()).reason = Execution.MISSED;
        send(event);
        orders.putOrder(account, id, event.pair, fill.side(), after, firstTrade);
        orders.doubtTerms(orders.find(account, id, event.pair));
        if (after.filled() == after.total()) {
            orders.removeOrder(account, id, event.pair);
        }
    }

    private boolean mayBeOf(MissedFill fill, int row) {
        long filled = fill.filled() == 0 ? fill.total() : fill.filled();
        return orders.side(row) == fill.side() && orders.state(row).filled() + fill.quantity() <= filled;
    }

    private void begin(Report event, Request request) {
        pair = event.pair;
        pairSeq = event.pairSeq;
        announced = event.continued && wasAnnounced(event, request);
        // A stop that enters is known by its row, as a maker is.
        own = !dropCopy && !request.isTriggered() && (event.own || store.isOwn(request, announced));
        lastReport = NO_REPORT;
        if (announced || request.action != Action.NEW || request.isTriggered() || !(own || dropCopy)) {
            return;
        }
        int row = orders.find(request.account, request.clientOrderId, pair);
        if (orders.hasHad(row, event.position)) {
            return;
        }
        noteId(execution.order.setNew(request).label, event, request);
        execution.start(ExecTypeValues.New, request.account, request.clientOrderId, pair, request.side);
        execution.locked = request.locked;
        firstTrade = 0;
        lastReport = send(event);
        // If this event is another order's end, only the row can tell a later piece that the order has been announced.
        if (own || !request.isTracked() || event.clientOrderId != request.clientOrderId) {
            orders.putPlaced(request, execution.order, row);
        }
    }

    /** This connection has hashed the labels of its own requests already. Another API's label need not give its request's id. */
    private static void noteId(ClOrdId label, Report event, Request request) {
        if (event.own) {
            label.wasGiven(request.clientOrderId);
        }
    }

    /**
     * For a later piece of a request. The earlier ones may only have ended other orders, and another gateway may have reported them, so
     * the table must tell. A replace that comes in pieces has changed its order's price or quantity.
     */
    private boolean wasAnnounced(Report event, Request request) {
        int row = orders.find(request.account, request.order(), pair);
        if (row == NONE) {
            return event.clientOrderId == request.order()
                    && event.order != null
                    && event.order.filled() > lotsOf(event);
        }
        OrderState held = orders.state(row);
        return request.action == Action.NEW || (held.price() == request.price && held.total() == request.quantity);
    }

    /** Null for a plain order that has not traded, which is none of a trading session's. */
    private @Nullable OrderState stateAfter(Report event, @Nullable Request cause, int row) {
        if (event.order != null) {
            return valued(event.order, row, event);
        }
        boolean inGap = store.tableState().isGap();
        if (!dropCopy) {
            return null;
        }
        // An event without a state is of a plain order that has not traded, whose terms only its requests give. In a
        // gap it may
        // have been replaced, or have taken another's id.
        OrderState held = row == NONE || (inGap && !orders.hasCurrentTerms(row)) ? OrderState.NONE : orders.state(row);
        if (cause != null && cause.action == Action.REPLACE && event.outcome != Outcome.CANCELLED) {
            return counted(held, cause.price, cause.quantity, event);
        }
        return counted(held, held.price(), held.total(), event);
    }

    /** Only the fills of releases before 0.6.0 lack their totals, and have to be added up. */
    private static OrderState counted(OrderState before, long price, long total, Report event) {
        long lots = lotsOf(event);
        long value = OrderState.valueAfter(before.filled(), before.filledValue(), event.price, lots);
        return new OrderState("", price, total, before.filled() + lots, value);
    }

    private OrderState valued(OrderState state, int row, Report event) {
        return row == NONE ? state : orders.valued(state, row, event.price, lotsOf(event));
    }

    private static long lotsOf(Report event) {
        return event.event == Event.FILL ? event.quantity : 0;
    }

    /** {@code cause} is the request if the event is about that request's own order. */
    private void report(Report event, @Nullable Request cause, Side side, OrderState state, int row) {
        long account = event.account;
        long id = event.clientOrderId;
        boolean amends = cause != null && cause.action != Action.NEW;
        boolean cancelled = event.outcome == Outcome.CANCELLED;
        boolean announces = amends && !cancelled && !announced;
        boolean rests = event.event == Event.RESTING;
        boolean hasOwnPlace =
                rests && !announces && event.publicId != 0 && event.publicId != PublicIds.ofOrder(event.pairSeq);
        // The usual order comes to rest with no report of its own, and no change to its row.
        if (!rests || amends || hasOwnPlace) {
            describe(event, amends ? cause : null, state, row);
        }
        if (cause != null && announces) {
            announceReplace(event, cause, side);
        }
        long position = NO_REPORT;
        if (event.event == Event.FILL) {
            startFill(event, side);
            position = send(event);
        } else if (event.event == Event.DONE) {
            execution.locked = cause != null && cancelled ? cause.locked : 0;
            reportEnd(event, side);
            orders.removeOrder(row);
            if (!dropCopy) {
                store.ended.note(execution);
            }
        } else if (event.event == Event.TRIGGERED) {
            start(ExecTypeValues.Restated, event, side).reason = Words.of(event.event);
            position = send(event);
        } else if (lastReport != NO_REPORT && rests) {
            if (hasOwnPlace) {
                // The report that has been stored has no room for an id of its own.
                start(ExecTypeValues.Restated, event, side).reason = Words.of(event.event);
                execution.keptPublicId = event.publicId;
                lastReport = send(event);
            }
            store.markWorking(lastReport);
        }
        boolean changed =
                event.event == Event.FILL || event.event == Event.TRIGGERED || (amends && event.event != Event.DONE);
        if (changed && (row != NONE || (dropCopy && (state.filled() > 0 || known.isEmpty())))) {
            if (known.isEmpty() && !dropCopy) {
                order.label.clear();
            }
            orders.putOrder(account, id, event.pair, side, order, firstTrade);
        }
        if (cause != null && position != NO_REPORT) {
            lastReport = position;
        }
    }

    /** Sets {@link #order} and its names. {@code amendment} is the cancel or replace that acts on it, if any. */
    private void describe(Report event, @Nullable Request amendment, OrderState state, int row) {
        findKnownName(state, row);
        ClOrdId label = order.setAllButLabel(state).label;
        // A cancel from elsewhere comes unasked, under the name by which this session knows the order.
        if (amendment == null || !(own || dropCopy || amendment.action == Action.REPLACE)) {
            label.set(known);
            before.clear();
            return;
        }
        noteId(label.set(amendment.label()), event, amendment);
        if (label.isEmpty() || !(own || dropCopy || mayTakeLabel(event.account, event.clientOrderId, label))) {
            label.set(known);
        }
        var _ = known.isEmpty() ? before.setNumber(event.clientOrderId) : before.set(known);
    }

    /**
     * Another's replace cannot be refused, but an order can do without its label. The replace's first event settles that. A table that
     * is not exact goes by the shards' labels in any case.
     */
    private boolean mayTakeLabel(long account, long id, ClOrdId label) {
        return orders.mayBeCalled(account, id, label)
                && (store.tableState() != TableState.EXACT || (!announced && orders.hasRoomToRename(account, id)));
    }

    private void announceReplace(Report event, Request replace, Side side) {
        announced = true;
        long lots = lotsOf(event);
        OrderImage replaced = execution.order.set(order);
        replaced.filled -= lots;
        replaced.filledValue =
                order.filledValue == Long.MAX_VALUE ? 0 : Math.max(0, order.filledValue - lots * event.price);
        execution.start(ExecTypeValues.Replaced, event.account, event.clientOrderId, pair, side);
        execution.origClOrdId.set(before);
        execution.locked = replace.locked;
        execution.keptPublicId = event.publicId == PublicIds.ofOrder(event.pairSeq) ? 0 : event.publicId;
        lastReport = send(event);
    }

    private Execution start(char type, Report event, Side side) {
        execution.order.set(order);
        return execution.start(type, event.account, event.clientOrderId, event.pair, side);
    }

    private Execution startFill(Report fill, Side side) {
        start(ExecTypeValues.Trade, fill, side).setTrade(fill);
        return execution;
    }

    /** The last fill has already said that an order is filled, unless it buys by amount. That is restated with the quantity that it got. */
    private void reportEnd(Report done, Side side) {
        Outcome outcome = requireNonNull(done.outcome);
        // The two fields share their codes for cancelled and expired.
        char status = Execution.finalStatus(outcome);
        start(status, done, side).status = status;
        if (outcome != Outcome.FILLED) {
            if (outcome == Outcome.CANCELLED) {
                execution.origClOrdId.set(before);
            }
            execution.reason = done.removal != null ? Words.of(done.removal) : OUTCOMES.get(outcome.ordinal());
            send(done);
        } else if (order.total == 0 && order.filled > 0) {
            execution.type = ExecTypeValues.Restated;
            execution.order.price = 0;
            execution.order.total = order.filled;
            execution.order.conditions = Conditions.NONE;
            execution.reason = Words.of(outcome);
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
        if (request.action == Action.REPLACE && store.names.isPending(request.account, request.clientOrderId)) {
            store.names.retire(request.account, request.clientOrderId, request.target);
        }
    }

    private long send(Report event) {
        execution.setCause(event);
        execution.firstTrade = execution.order.filled == 0 ? 0 : firstTrade;
        reversals.onReport(execution);
        if (event.missed == null && store.cursor.predatesReports(event.shard, event.position)) {
            return NO_REPORT;
        }
        return store.send(execution);
    }
}
