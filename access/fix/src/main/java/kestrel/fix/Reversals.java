package kestrel.fix;

import static java.util.Objects.requireNonNull;
import static kestrel.state.RecordTable.NONE;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.ExecTypeValues;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import kestrel.client.Report;
import kestrel.protocol.OrderState;
import kestrel.protocol.Rulebook;
import kestrel.protocol.funds.Fate;

/**
 * Reports a reversed trade as a trade cancel. Its order may have ended long ago, so the session store is searched for the fill.
 * Where the session store no longer reaches back to the trade, nothing says which of an account's sessions had it, and each is told.
 */
final class Reversals {
    /** How far a gateway's clock may have been behind the venue's. */
    private static final long CLOCK_MARGIN_MILLIS = Logon.MAX_SKEW_MICROS / 1000;

    private static final Duration RETRY_DELAY = Duration.ofMillis(50);

    private final VenueSession venue;
    private final SessionContext context;
    private final MessageStore store;
    /** In order. Each also waits for the earlier ones of its account's partition. */
    private final ArrayDeque<Inquiry> waiting = new ArrayDeque<>();

    private final List<Runnable> sequels = new ArrayList<>();
    private final boolean dropCopy;
    private final Execution execution = new Execution();

    private static final class Inquiry {
        final ReversedOrder order;
        long firstMillis = Long.MAX_VALUE;
        boolean isOwn;
        boolean mayBeAnother;

        Inquiry(Report reversal) {
            order = new ReversedOrder(reversal);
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

    /** Whether the session store has all that wait, which it cannot before the venue has the rules of 0.8.0. */
    boolean areStored() {
        return waiting.isEmpty()
                || waiting.stream().allMatch(inquiry -> store.owedReversals.contains(inquiry.order.reversal));
    }

    /** For when the client that was asking funds has stopped. They must all be stored. */
    void suspend() {
        waiting.clear();
    }

    /** Takes up those that an earlier client has left in the session store. */
    void resume() {
        for (Report reversal : store.owedReversals.all().reversed()) {
            if (!store.accounts().contains(reversal.account)) {
                store.owedReversals.remove(reversal);
            } else if (waiting.stream().noneMatch(inquiry -> inquiry.order.reversal.equals(reversal))) {
                Inquiry inquiry = search(reversal);
                waiting.addFirst(inquiry);
                findOrder(inquiry);
            }
        }
        advance();
    }

    /** Runs the sequel once every reversal so far has been reported. */
    void afterAll(Runnable sequel) {
        sequels.add(sequel);
        advance();
    }

    /** Takes the report of each event, since an order goes on while its trade cancel waits. */
    void onReport(Execution report) {
        if (!waiting.isEmpty()) {
            waiting.forEach(inquiry -> inquiry.order.onReport(report));
        }
    }

    void onReversal(Report reversal) {
        Inquiry inquiry = search(reversal.copy());
        if (!dropCopy && !inquiry.order.hasFill() && reachesTrade(inquiry)) {
            return;
        }
        waiting.add(inquiry);
        findOrder(inquiry);
        advance();
        if (inquiry.equals(waiting.peekLast()) && context.isActive(Rulebook.V0_8)) {
            store.owedReversals.add(inquiry.order.reversal);
        }
    }

    private void findOrder(Inquiry inquiry) {
        ReversedOrder order = inquiry.order;
        Report reversal = order.reversal;
        if (order.isLevel) {
            // What the table or funds has under its id is another order.
            order.end();
        } else if (order.isUnknown() && store.tableState() == TableState.EXACT) {
            int row = store.orders.find(reversal.account, reversal.clientOrderId, reversal.pair);
            if (row != NONE && store.orders.hasHadTrade(row, reversal.tradeSeq)) {
                follow(inquiry, row);
            } else if (row == NONE && !dropCopy && order.hasFill()) {
                order.end();
            }
        }
        if (order.isUnknown()) {
            askFunds(inquiry);
        }
    }

    /** A session store starts with its session, unless funds dropped an earlier one, or a restore did. */
    private boolean reachesTrade(Inquiry inquiry) {
        long tradeMicros = inquiry.order.reversal.tradeTimeMicros;
        return (store.sessionStore.start() == 0
                        && !store.sessionStore.mayBeForgotten()
                        && context.markets().listing().historyAt(tradeMicros) == store.history())
                || TimeUnit.MICROSECONDS.toMillis(tradeMicros) - CLOCK_MARGIN_MILLIS > inquiry.firstMillis;
    }

    private void follow(Inquiry inquiry, int row) {
        inquiry.order.follow(store.orders.state(row));
        inquiry.isOwn = true;
    }

    /** The trade cancel waits for the answer, since no report could be true both of an open order and of one that is over. */
    private void askFunds(Inquiry inquiry) {
        Report reversal = inquiry.order.reversal;
        var call = venue.client().orderThatHad(reversal.account, reversal.clientOrderId, reversal.tradeSeq);
        venue.then(Answer.ofRead(call), answer -> {
            if (answer.value() != null) {
                onFate(inquiry, answer.value());
                advance();
            } else {
                venue.then(venue.pause(RETRY_DELAY), _ -> askFunds(inquiry));
            }
        });
    }

    private void onFate(Inquiry inquiry, Fate fate) {
        ReversedOrder order = inquiry.order;
        Report reversal = order.reversal;
        if (!order.isUnknown()) {
            return;
        }
        if (fate.state() == Fate.State.UNKNOWN || fate.pair() != reversal.pair || fate.side() != reversal.side) {
            order.end();
            return;
        }
        inquiry.mayBeAnother = !order.hasTotals();
        int row = store.orders.find(reversal.account, reversal.clientOrderId, reversal.pair);
        if (row != NONE && store.tableState() == TableState.EXACT) {
            // Funds may be ahead of the session's reports, or behind them by now.
            follow(inquiry, row);
        } else {
            order.follow(order.state().filled() > fate.order().filled() ? order.state() : fate.order());
        }
    }

    private void advance() {
        BitSet heldUp = new BitSet();
        for (int left = waiting.size(); left > 0; left--) {
            Inquiry inquiry = waiting.remove();
            int partition = context.markets().listing().partitionOf(inquiry.order.reversal.account);
            if (inquiry.order.isUnknown() || heldUp.get(partition)) {
                heldUp.set(partition);
                waiting.add(inquiry);
            } else {
                tell(inquiry);
            }
        }
        while (waiting.isEmpty() && !sequels.isEmpty()) {
            sequels.removeFirst().run();
        }
    }

    private void tell(Inquiry inquiry) {
        ReversedOrder order = inquiry.order;
        Report reversal = order.reversal;
        OrderState state = order.state();
        execution.start(
                ExecTypeValues.TradeCancel,
                reversal.account,
                reversal.clientOrderId,
                reversal.pair,
                requireNonNull(reversal.side),
                Executions.named(state, reversal.clientOrderId, order.isLabelKnown()));
        execution.status = order.status();
        execution.level = order.isLevel;
        execution.reason = "reversed"
                + (inquiry.mayBeAnother ? " order=unknown" : "")
                + (dropCopy || order.hasFill() || inquiry.isOwn ? "" : " own=unknown");
        execution.setTrade(reversal);
        execution.tradeTimeMicros = reversal.tradeTimeMicros;
        execution.setCause(reversal);
        store.send(execution);
        store.owedReversals.remove(reversal);
    }

    private Inquiry search(Report reversal) {
        Inquiry inquiry = new Inquiry(reversal);
        for (StoreReader record = new StoreReader(store.sessionStore, store.sessionStore.start()); record.next(); ) {
            if (record.kind.isMessage()) {
                inquiry.firstMillis = Math.min(inquiry.firstMillis, record.madeMillis);
            }
            if (record.kind == SessionStoreRecord.EXECUTION) {
                inquiry.order.onReport(record.execution());
            }
        }
        return inquiry;
    }
}
