package kestrel.fix;

import static java.util.Objects.requireNonNull;
import static kestrel.state.RecordTable.NONE;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.ExecTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdStatusValues;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import kestrel.client.Report;
import kestrel.protocol.Action;
import kestrel.protocol.Decoder;
import kestrel.protocol.OrderState;
import kestrel.protocol.Side;
import kestrel.protocol.funds.Fate;

/**
 * Reports a reversed trade as a trade cancel. Its order may have ended long ago, so the tape is searched for the fill.
 * Where the tape no longer reaches back to the trade, nothing says which of an account's sessions had it, and each is told.
 */
final class Reversals {
    /** How far a gateway's clock may have been behind the venue's. */
    private static final long CLOCK_MARGIN_MILLIS = Logon.MAX_SKEW_MICROS / 1000;

    /** For funds' word on an order. The session's other reports wait that long too. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private final VenueSession venue;
    private final SessionContext context;
    private final MessageStore store;
    /** In order. All wait while the first does. */
    private final ArrayDeque<Found> waiting = new ArrayDeque<>();

    private final List<Runnable> sequels = new ArrayList<>();
    private final boolean dropCopy;
    private final Execution execution = new Execution();

    /** What is known of a reversal's order, and of its fill. */
    private static final class Found {
        final Report reversal;
        OrderState order = new OrderState("", 0, 0, 0, 0);
        /** Calculated says that an order is over, and not how. */
        char status = OrdStatusValues.Calculated;

        boolean hasOrder;
        /** As funds has said. */
        boolean hasEnded;

        /** The tape shows its end, or a later order with its id, so what goes by the id now may be another. */
        boolean isClosed;

        boolean isOwn;
        boolean hasFill;
        long firstMillis = Long.MAX_VALUE;

        Found(Report reversal) {
            this.reversal = reversal;
        }

        /** An id is free again once its order has ended. Only an order that can have had the fill is taken for this one. */
        boolean mayBe(Side side, OrderState state) {
            return side == reversal.side && state.filled() >= reversal.quantity;
        }
    }

    Reversals(VenueSession venue, SessionContext context, MessageStore store, boolean dropCopy) {
        this.venue = venue;
        this.context = context;
        this.store = store;
        this.dropCopy = dropCopy;
    }

    boolean isWaiting() {
        return !waiting.isEmpty();
    }

    /** Runs the sequel once every reversal so far has been reported. */
    void afterAll(Runnable sequel) {
        sequels.add(sequel);
        tellWhile(found -> found.hasOrder);
    }

    /** Waits for funds no longer. */
    void tellAll() {
        tellWhile(_ -> true);
    }

    void onReversal(Report reversal) {
        Found found = search(reversal);
        if (!dropCopy && !found.hasFill && reachesTrade(found)) {
            return;
        }
        waiting.add(found);
        if (!recall(found)) {
            venue.then(
                    venue.within(PATIENCE, venue.client().fateOfRepeat(reversal.account, reversal.clientOrderId)),
                    answer -> {
                        if (!recall(found) && answer.value() != null) {
                            adopt(found, answer.value());
                        }
                        found.hasOrder = true;
                        tellWhile(each -> each.hasOrder);
                    });
        }
        tellWhile(each -> each.hasOrder);
    }

    /** A tape starts with its session, unless funds dropped an earlier one, or a restore did. */
    private boolean reachesTrade(Found found) {
        long tradeMicros = found.reversal.tradeTimeMicros;
        return (store.tape.start() == 0
                        && !store.tape.mayBeForgotten()
                        && context.markets().listing().historyAt(tradeMicros) == store.history())
                || TimeUnit.MICROSECONDS.toMillis(tradeMicros) - CLOCK_MARGIN_MILLIS > found.firstMillis;
    }

    /** Takes what the session knows of the order now, and returns whether that is enough. */
    private boolean recall(Found found) {
        if (found.isClosed) {
            return true;
        }
        Report reversal = found.reversal;
        int row = store.orders.find(reversal.account, reversal.clientOrderId, reversal.pair);
        EndedOrders.Ended ended = store.ended.find(reversal.account, reversal.clientOrderId);
        if (row != NONE && found.mayBe(store.orders.side(row), store.orders.state(row))) {
            found.isOwn = true;
            found.order = store.orders.state(row);
            found.status = found.hasEnded ? found.status : Execution.openStatus(found.order);
            if (store.tableState() != TableState.EXACT) {
                // Only funds knows whether it ended in the gap.
                return found.hasOrder && found.hasEnded;
            }
        } else if (ended != null && ended.pair() == reversal.pair && found.mayBe(ended.side(), ended.state())) {
            found.order = ended.state();
            found.status = ended.status();
        } else {
            return found.hasOrder;
        }
        found.hasOrder = true;
        return true;
    }

    private static void adopt(Found found, Fate fate) {
        boolean isOrder = fate.action() == Action.NEW && fate.reason() == null && fate.state() != Fate.State.ACCEPTED;
        boolean isIts = isOrder && fate.pair() == found.reversal.pair && found.mayBe(fate.side(), fate.order());
        if (fate.outcome() != null || (isOrder && !isIts)) {
            found.hasEnded = true;
            found.status = Execution.isFinal(found.status) ? found.status : OrdStatusValues.Calculated;
        }
        if (isIts) {
            if (fate.outcome() != null) {
                found.status = Execution.finalStatus(fate.outcome());
            } else if (fate.state() == Fate.State.OPEN) {
                found.status = OrdStatusValues.PartiallyFilled;
                found.order = fate.order();
            }
        }
    }

    private void tellWhile(Predicate<Found> isReady) {
        while (!waiting.isEmpty() && isReady.test(waiting.element())) {
            tell(waiting.remove());
        }
        while (waiting.isEmpty() && !sequels.isEmpty()) {
            sequels.removeFirst().run();
        }
    }

    private void tell(Found found) {
        recall(found);
        Report reversal = found.reversal;
        OrderState order = found.order;
        execution.start(
                ExecTypeValues.TradeCancel,
                reversal.account,
                reversal.clientOrderId,
                reversal.pair,
                requireNonNull(reversal.side),
                order.label().isEmpty() ? Executions.labelled(order, Ids.textOf(reversal.clientOrderId)) : order);
        execution.status = found.status;
        execution.reason = dropCopy || found.hasFill || found.isOwn ? "reversed" : "reversed own=unknown";
        execution.setTrade(reversal);
        execution.tradeTimeMicros = reversal.tradeTimeMicros;
        execution.setCause(reversal);
        store.send(execution);
    }

    private Found search(Report reversal) {
        Found found = new Found(reversal.copy());
        Tape tape = store.tape;
        Decoder in = new Decoder();
        for (long at = tape.start(); at < tape.end(); ) {
            TapeRecord kind = tape.kindAt(at);
            at = tape.read(at, in);
            if (!kind.isMessage()) {
                continue;
            }
            in.varint();
            long madeMillis = in.varint();
            found.firstMillis = Math.min(found.firstMillis, madeMillis);
            if (kind == TapeRecord.EXECUTION) {
                execution.read(in, madeMillis);
                note(reversal, found);
            }
        }
        return found;
    }

    private void note(Report reversal, Found found) {
        if (!execution.isOfEvent()
                || execution.account != reversal.account
                || execution.orderId != reversal.clientOrderId
                || execution.pair != reversal.pair
                || execution.pairSeq < reversal.pairSeq) {
            return;
        }
        found.hasFill |= execution.type == ExecTypeValues.Trade && execution.tradeSeq == reversal.tradeSeq;
        if (found.isClosed) {
            return;
        }
        // The trade's own request may have had earlier fills, and has placed no other order.
        if (execution.pairSeq > reversal.pairSeq
                && (execution.type == ExecTypeValues.New || !found.mayBe(execution.side, execution.order))) {
            found.isClosed = true;
        } else {
            found.order = execution.order;
            found.isClosed = Execution.isFinal(execution.status);
            found.status = found.isClosed ? execution.status : OrdStatusValues.Calculated;
        }
        found.hasOrder = found.isClosed;
    }
}
