package kestrel.fix;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.ExecTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdStatusValues;
import kestrel.client.Report;
import kestrel.protocol.Action;
import kestrel.protocol.OrderState;
import kestrel.protocol.Side;
import kestrel.protocol.funds.Fate;
import org.jspecify.annotations.Nullable;

/**
 * What is known of the order that had a reversed trade. An id is free again once its order has ended, so a state counts as this
 * order's only if the session has followed it since the trade, or the ledger shows that no other order has come between.
 */
final class ReversedOrder {
    private static final OrderState NOT_KNOWN = new OrderState("", 0, 0, 0, 0);

    /**
     * The state of an order with the id, which the ledger has yet to confirm.
     *
     * @param mayBeEarlier funds keeps the receipt of an order when a plain one takes its id
     */
    record Candidate(OrderState state, char status, boolean mayBeEarlier) {}

    final Report reversal;

    private OrderState state = NOT_KNOWN;
    /** Calculated says that an order is over, and not how. */
    private char endStatus = OrdStatusValues.Calculated;

    private @Nullable Candidate candidate;
    /** What the order must have filled, if it is open. */
    private long leastFilled;

    /** No report on the order has been missed since {@link #state}. */
    private boolean isFollowed;

    private boolean hasEnded;
    private boolean hasFill;

    ReversedOrder(Report reversal) {
        this.reversal = reversal;
        leastFilled = reversal.quantity;
    }

    OrderState state() {
        return state;
    }

    char status() {
        return isOpen() ? Execution.openStatus(state) : endStatus;
    }

    /** Whether it may be open or over. */
    boolean isUnknown() {
        return !isFollowed && !hasEnded;
    }

    boolean isOpen() {
        return isFollowed && !hasEnded;
    }

    /** Whether the session has reported the trade. */
    boolean hasFill() {
        return hasFill;
    }

    @Nullable
    Candidate candidate() {
        return candidate;
    }

    /** Takes each of the session's reports, in order. */
    void onReport(Execution report) {
        if (!report.isOfEvent()
                || report.account != reversal.account
                || report.orderId != reversal.clientOrderId
                || report.pair != reversal.pair
                || report.pairSeq < reversal.pairSeq) {
            return;
        }
        boolean isTrade = report.type == ExecTypeValues.Trade;
        boolean isTheFill = isTrade && report.tradeSeq == reversal.tradeSeq;
        hasFill |= isTheFill;
        // The trade's own request may have placed the order, and had earlier fills.
        if (hasEnded || (!hasFill && report.pairSeq == reversal.pairSeq && !Execution.isFinal(report.status))) {
            return;
        }
        boolean isMissed = report.reason.equals(Execution.MISSED);
        long filled = state.filled() + (isTrade ? report.lastQuantity : 0);
        if (report.type == ExecTypeValues.New) {
            hasEnded = true;
        } else if (isTheFill || (isFollowed && !isMissed && report.order.filled() == filled)) {
            state = report.order;
            // A reset keeps a message that may not have been sent, and drops later ones that were.
            isFollowed = !isMissed && !report.isPossResend();
            endIfFinal(report.status);
        } else {
            isFollowed = false;
            state = Executions.labelled(NOT_KNOWN, state.label());
            hasEnded = Execution.isFinal(report.status);
            // The session counts a gap's fills by their id, so it may have added up two orders'.
            if (hasEnded && !isMissed && mayBe(report.side, report.order)) {
                candidate = new Candidate(report.order, report.status, false);
            }
        }
    }

    /** The order may have ended unannounced. */
    void loseTrack() {
        isFollowed = false;
    }

    /** For the present state of what is known to be this order. */
    void follow(OrderState present) {
        state = present;
        isFollowed = true;
    }

    /** Funds knows every open order, so any answer but one that can be this order says that it is over. */
    void onFate(Fate fate) {
        if (hasEnded) {
            return;
        }
        boolean isLike = fate.action() == Action.NEW
                && fate.reason() == null
                && fate.pair() == reversal.pair
                && mayBe(fate.side(), fate.order());
        hasEnded = !isLike || fate.outcome() != null;
        if (isLike) {
            char status =
                    fate.outcome() == null ? Execution.openStatus(fate.order()) : Execution.finalStatus(fate.outcome());
            candidate = new Candidate(fate.order(), status, hasEnded);
        }
    }

    /**
     * A later order has filled less than its id has since the trade, and an earlier one no more than its id had before. An open one
     * may only have filled again since funds spoke of it, so it stays unknown until funds is asked once more.
     */
    void weigh(Candidate counted, FillCount.Lots lots) {
        if (!counted.equals(candidate)) {
            return;
        }
        candidate = null;
        OrderState its = counted.state;
        if (lots.since() > its.filled() || (counted.mayBeEarlier && lots.mostBefore() >= its.filled())) {
            leastFilled = lots.since();
        } else if (!hasEnded || Execution.isFinal(counted.status)) {
            follow(its.label().isEmpty() ? Executions.labelled(its, state.label()) : its);
            endIfFinal(counted.status);
        }
    }

    private void endIfFinal(char status) {
        if (Execution.isFinal(status)) {
            hasEnded = true;
            endStatus = status;
        }
    }

    private boolean mayBe(Side side, OrderState other) {
        return side == reversal.side && other.filled() >= leastFilled;
    }
}
