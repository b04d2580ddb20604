package kestrel.fix;

import static java.util.Objects.requireNonNull;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.ExecTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdStatusValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import kestrel.client.Event;
import kestrel.client.Markets;
import kestrel.client.Report;
import kestrel.protocol.Action;
import kestrel.protocol.OrderState;
import kestrel.protocol.Outcome;
import kestrel.protocol.Pair;
import kestrel.protocol.Quotes;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.Words;
import org.jspecify.annotations.Nullable;

/**
 * Turns the events of ladders into messages. One QuoteStatusReport stands for all the levels that a quote or a pull places and
 * cancels as asked. A level has ExecutionReports of its own only for its fills, and if it is cut down, is left out or ends alone.
 */
final class QuoteReports {
    // Values of QuoteStatus.
    private static final long ACCEPTED = 0;
    private static final long CANCELLED = 1;
    private static final long REJECTED = 5;
    private static final long REMOVED = 6;

    private final SessionContext context;
    private final MessageStore store;
    private final boolean dropCopy;
    private final Execution execution = new Execution();

    // Of the last removal, whose levels come one by one.
    private int removedPair;
    private long removedPairSeq;

    /** The levels that the quote whose events are coming leaves standing. */
    private int standing;

    QuoteReports(SessionContext context, MessageStore store, boolean dropCopy) {
        this.context = context;
        this.store = store;
        this.dropCopy = dropCopy;
    }

    static boolean takes(Report event) {
        return event.level || event.event == Event.PULLED || (event.request != null && event.request.isOfLadder());
    }

    static PlainMessage acknowledgement(Ticket ticket, @Nullable Reason denial) {
        return new PlainMessage(FIX44MsgTypes.MassQuoteAcknowledgement)
                .put(FIX44Tags.QuoteID, ticket.clOrdId)
                .put(FIX44Tags.QuoteStatus, denial == null ? ACCEPTED : REJECTED)
                .put(FIX44Tags.Account, ticket.account)
                .put(FIX44Tags.Text, denial == null ? "" : textOf(ticket, denial));
    }

    static PlainMessage denial(Ticket ticket, QuoteMessage.Part part, Reason reason) {
        return status(
                ticket.account,
                ticket.id,
                part.symbol(),
                REJECTED,
                textOf(ticket, reason) + " action=" + Words.of(part.request().action));
    }

    /** A level that has not traded has no state in its reports, and its end has no quantity either. */
    static OrderState stateOf(Report level) {
        return level.order != null ? level.order : new OrderState("", level.levelPrice, level.quantity, 0, 0);
    }

    void onEvent(Report event) {
        Request request = event.request;
        if (event.level && (request == null || request.action != Action.QUOTE)) {
            store.quoted.onLevel(event);
        }
        boolean isOwn = store.quoted.isOwn(event.account, event.pair);
        if (request != null && request.action == Action.QUOTE) {
            isOwn = store.quoted.has(event.account, event.pair) || request.isPull();
            isOwn = isOwn && !dropCopy && (event.own || store.isOwn(request, false));
        }
        if (event.level && event.event == Event.RESTING) {
            standing++;
        }
        if (!event.level && request != null) {
            onRequestDone(event, request, isOwn);
        } else if (isTold(event, isOwn) && event.removal != null) {
            onRemoved(event);
        } else if (isTold(event, isOwn)
                && (event.event != Event.RESTING || event.detail != null)
                && event.outcome != Outcome.CANCELLED
                && event.outcome != Outcome.FILLED) {
            onLevel(event);
        }
    }

    private void onRequestDone(Report done, Request request, boolean isOwn) {
        if (request.action != Action.QUOTE) {
            return;
        }
        Outcome outcome = requireNonNull(done.outcome);
        boolean hasActed = outcome != Outcome.TOO_LATE && outcome != Outcome.PROTECTION_TRIPPED;
        if (isTold(done, isOwn)) {
            long status = !hasActed
                    ? REJECTED
                    : standing > 0 ? ACCEPTED : outcome == Outcome.APPLIED && request.isPull() ? CANCELLED : REMOVED;
            tell(done, request.clientOrderId, status, Words.of(outcome), locks(request));
        } else if (hasActed && isTold(done, store.quoted.isOwn(done.account, done.pair))) {
            tell(done, 0, REMOVED, "replaced", "");
        }
        if (hasActed) {
            store.quoted.onReplaced(request, isOwn && request.placesLevels(), standing);
        }
        store.quoted.onReported(request);
        standing = 0;
    }

    private void onRemoved(Report event) {
        if (event.pair != removedPair || event.pairSeq != removedPairSeq) {
            removedPair = event.pair;
            removedPairSeq = event.pairSeq;
            tell(event, 0, REMOVED, Words.of(requireNonNull(event.removal)), "");
        }
    }

    private void onLevel(Report event) {
        char type = event.event == Event.RESTING
                ? ExecTypeValues.Restated
                : event.outcome == null ? ExecTypeValues.Trade : ExecTypeValues.Canceled;
        execution.start(
                type, event.account, event.clientOrderId, event.pair, requireNonNull(event.side), stateOf(event));
        execution.setCause(event);
        execution.setTrade(event);
        execution.level = true;
        if (event.outcome != null) {
            execution.status = OrdStatusValues.Canceled;
            execution.reason = Words.of(event.outcome);
        } else if (event.detail != null) {
            execution.reason = Words.of(event.detail);
        } else if (event.missed != null) {
            execution.reason = Execution.MISSED;
            execution.order.set(Executions.named(execution.order.toState(), event.clientOrderId, true));
        }
        store.send(execution);
    }

    private boolean isTold(Report event, boolean isOwn) {
        return (isOwn || dropCopy)
                && (event.missed != null || !store.cursor.predatesReports(event.shard, event.position));
    }

    private String locks(Request quote) {
        Markets markets = context.markets();
        Pair pair = markets.pair(quote.pair);
        return " locked=" + markets.amountText(pair.quote(), quote.locked) + " locked_base="
                + markets.amountText(pair.base(), Quotes.locked(quote, Side.SELL));
    }

    private void tell(Report event, long quoteId, long status, String word, String more) {
        String symbol = context.markets().pair(event.pair).name();
        store.send(status(event.account, quoteId, symbol, status, word + " pair_seq=" + event.pairSeq + more)
                .putTime(FIX44Tags.TransactTime, event.timeMicros));
    }

    private static PlainMessage status(long account, long quoteId, String symbol, long status, String text) {
        return new PlainMessage(FIX44MsgTypes.QuoteStatusReport)
                .put(FIX44Tags.QuoteID, quoteId)
                .put(FIX44Tags.Symbol, symbol)
                .put(FIX44Tags.Account, account)
                .put(FIX44Tags.QuoteStatus, status)
                .put(FIX44Tags.Text, text);
    }

    /** Of a copy, only that copy is known to have had no effect. */
    private static String textOf(Ticket ticket, Reason denial) {
        return Rejects.textOf(denial) + (ticket.possDup ? " copy=Y" : "");
    }
}
