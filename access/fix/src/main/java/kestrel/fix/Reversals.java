package kestrel.fix;

import static java.util.Objects.requireNonNull;
import static kestrel.state.RecordTable.NONE;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.ExecTypeValues;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import kestrel.client.Report;
import kestrel.protocol.Decoder;
import kestrel.protocol.OrderState;
import org.jspecify.annotations.Nullable;

/**
 * Reports a reversed trade as a trade cancel. Its order may have ended long ago, so the tape is searched for the fill.
 * Where the tape no longer reaches back to the trade, nothing says which of an account's sessions had it, and each is told.
 */
final class Reversals {
    /** How far a gateway's clock may have been behind the venue's. */
    private static final long CLOCK_MARGIN_MILLIS = Logon.MAX_SKEW_MICROS / 1000;

    /** For funds' and the ledger's word on an order. The session's other reports wait that long too. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private static final int MAX_FILLS = 32_000;

    /** The key pays one call for 64 fills, so this takes a sixteenth of its calls for one second. */
    private static final int FILLS_FOR_EACH_CALL_A_SECOND = 4;

    private final VenueSession venue;
    private final SessionContext context;
    private final MessageStore store;
    /** In order. All wait while the first does. */
    private final ArrayDeque<Inquiry> waiting = new ArrayDeque<>();

    private final List<Runnable> sequels = new ArrayList<>();
    private final boolean dropCopy;
    private final Execution execution = new Execution();

    private static final class Inquiry {
        final ReversedOrder order;
        long firstMillis = Long.MAX_VALUE;
        boolean isOwn;
        boolean awaitsFunds;
        boolean isOver;

        @Nullable
        FillCount count;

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

    /** Runs the sequel once every reversal so far has been reported. */
    void afterAll(Runnable sequel) {
        sequels.add(sequel);
        advance();
    }

    /** Waits for funds and the ledger no longer. */
    void tellAll() {
        waiting.forEach(inquiry -> inquiry.isOver = true);
        advance();
    }

    /** Takes the report of each event, since an order goes on while its trade cancel waits. */
    void onReport(Execution report) {
        if (!waiting.isEmpty()) {
            waiting.forEach(inquiry -> inquiry.order.onReport(report));
        }
    }

    void onReversal(Report reversal) {
        Inquiry inquiry = search(reversal);
        ReversedOrder order = inquiry.order;
        if (!dropCopy && !order.hasFill() && reachesTrade(inquiry)) {
            return;
        }
        int row = exactRow(reversal);
        if (row == NONE) {
            order.loseTrack();
        } else if (order.isUnknown() && store.orders.hasHadTrade(row, reversal.tradeSeq)) {
            order.follow(store.orders.state(row));
            inquiry.isOwn = true;
        }
        waiting.add(inquiry);
        if (order.isUnknown()) {
            askFunds(inquiry);
        }
        advance();
        if (!inquiry.isOver) {
            venue.then(venue.pause(PATIENCE), _ -> giveUp(inquiry));
        }
    }

    /** A tape starts with its session, unless funds dropped an earlier one, or a restore did. */
    private boolean reachesTrade(Inquiry inquiry) {
        long tradeMicros = inquiry.order.reversal.tradeTimeMicros;
        return (store.tape.start() == 0
                        && !store.tape.mayBeForgotten()
                        && context.markets().listing().historyAt(tradeMicros) == store.history())
                || TimeUnit.MICROSECONDS.toMillis(tradeMicros) - CLOCK_MARGIN_MILLIS > inquiry.firstMillis;
    }

    /** Of the open order that has the id, or {@code NONE} if there is none or it may have ended unannounced. */
    private int exactRow(Report reversal) {
        return store.tableState() == TableState.EXACT
                ? store.orders.find(reversal.account, reversal.clientOrderId, reversal.pair)
                : NONE;
    }

    private void askFunds(Inquiry inquiry) {
        Report reversal = inquiry.order.reversal;
        inquiry.awaitsFunds = true;
        venue.then(Answer.ofRead(venue.client().fate(reversal.account, reversal.clientOrderId)), answer -> {
            inquiry.awaitsFunds = false;
            if (answer.value() != null) {
                inquiry.order.onFate(answer.value());
            }
            advance();
        });
    }

    private void askLedger(Inquiry inquiry, ReversedOrder.Candidate candidate) {
        ReversedOrder order = inquiry.order;
        long affordable = context.rate() == 0 ? MAX_FILLS : (long) context.rate() * FILLS_FOR_EACH_CALL_A_SECOND;
        inquiry.count = new FillCount(venue, order.reversal, (int) Math.min(MAX_FILLS, affordable), lots -> {
            inquiry.count = null;
            if (lots == null) {
                giveUp(inquiry);
                return;
            }
            order.weigh(candidate, lots);
            int row = exactRow(order.reversal);
            if (order.isUnknown()) {
                askFunds(inquiry);
            } else if (order.isOpen() && row != NONE) {
                // Funds may be ahead of the session's reports, or behind them by now.
                order.follow(store.orders.state(row));
                inquiry.isOwn = true;
            }
            advance();
        });
        inquiry.count.start();
    }

    private void giveUp(Inquiry inquiry) {
        inquiry.isOver = true;
        advance();
    }

    /** Only the first asks the ledger, which serves few at once. */
    private void advance() {
        while (!waiting.isEmpty()) {
            Inquiry first = waiting.element();
            ReversedOrder.Candidate candidate = first.order.candidate();
            if (!first.isOver && (candidate != null || (first.awaitsFunds && first.order.isUnknown()))) {
                if (candidate != null && first.count == null) {
                    askLedger(first, candidate);
                }
                return;
            }
            tell(waiting.remove());
        }
        while (waiting.isEmpty() && !sequels.isEmpty()) {
            sequels.removeFirst().run();
        }
    }

    private void tell(Inquiry inquiry) {
        inquiry.isOver = true;
        if (inquiry.count != null) {
            inquiry.count.abandon();
        }
        ReversedOrder order = inquiry.order;
        Report reversal = order.reversal;
        OrderState state = order.state();
        execution.start(
                ExecTypeValues.TradeCancel,
                reversal.account,
                reversal.clientOrderId,
                reversal.pair,
                requireNonNull(reversal.side),
                state.label().isEmpty() ? Executions.labelled(state, Ids.textOf(reversal.clientOrderId)) : state);
        execution.status = order.status();
        execution.reason = "reversed"
                + (order.isUnknown() ? " order=unknown" : "")
                + (dropCopy || order.hasFill() || inquiry.isOwn ? "" : " own=unknown");
        execution.setTrade(reversal);
        execution.tradeTimeMicros = reversal.tradeTimeMicros;
        execution.setCause(reversal);
        store.send(execution);
    }

    private Inquiry search(Report reversal) {
        Inquiry inquiry = new Inquiry(reversal.copy());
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
            inquiry.firstMillis = Math.min(inquiry.firstMillis, madeMillis);
            if (kind == TapeRecord.EXECUTION) {
                execution.read(in, madeMillis);
                inquiry.order.onReport(execution);
            } else if (inquiry.order.isOpen() && StatusMessages.tellsOfLostReports(in)) {
                inquiry.order.loseTrack();
            }
        }
        return inquiry;
    }
}
