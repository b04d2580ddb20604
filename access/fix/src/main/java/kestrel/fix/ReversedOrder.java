package kestrel.fix;

import static java.util.Objects.requireNonNull;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.ExecTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdStatusValues;
import kestrel.client.Report;
import kestrel.protocol.OrderState;

/**
 * Pieces together, from a FIX session's stored reports, the state of the order whose trade an operator has reversed,
 * for the trade cancel report. An id is free again once its order has ended, so an order with the id is this one only
 * if it had begun to fill by that trade, and had not ended.
 */
final class ReversedOrder {
    final Report reversal;

    /** Of a reversal that an earlier release stored, only the session's report of the trade says so. */
    boolean isLevel;

    private OrderState state;
    /** Calculated says that an order is over, and not how. */
    private char endStatus = OrdStatusValues.Calculated;

    private boolean isOpen;
    private boolean hasEnded;
    private boolean hasFill;
    private boolean isLabelKnown;

    ReversedOrder(Report reversal) {
        this.reversal = reversal;
        isLevel = reversal.level;
        state = requireNonNull(reversal.orderAtTrade);
        if (hasTotals()) {
            endIfFinal(Execution.openStatus(state));
        }
    }

    /** The latest that is known. */
    OrderState state() {
        return state;
    }

    char status() {
        return isOpen ? Execution.openStatus(state) : endStatus;
    }

    /** Whether it may be open or over. */
    boolean isUnknown() {
        return !isOpen && !hasEnded;
    }

    /** Whether the session has reported the trade. */
    boolean hasFill() {
        return hasFill;
    }

    /** Whether the state has the order's label, if it has one. A level has none. */
    boolean isLabelKnown() {
        return isLevel || isLabelKnown;
    }

    /** Releases before 0.6.0 kept none with a trade. */
    boolean hasTotals() {
        return requireNonNull(reversal.orderAtTrade).filled() != 0;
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
        isLevel |= isTheFill && report.level;
        if (!isTheFill && (isLevel || report.level)) {
            return;
        }
        // The trade's own request may have had earlier fills.
        boolean isLater = !(isTrade && report.tradeSeq < reversal.tradeSeq) && report.order.filled >= state.filled();
        if (isTheFill || (isLater && !hasEnded && report.firstTrade != 0 && report.firstTrade <= reversal.tradeSeq)) {
            state = report.order.toState();
            isLabelKnown = !report.reason.equals(Execution.MISSED);
            endIfFinal(report.status);
        }
    }

    /** For the present state of what is known to be this order. */
    void follow(OrderState present) {
        state = present.label().isEmpty() ? Executions.labelled(present, state.label()) : present;
        isLabelKnown = true;
        isOpen = true;
    }

    void end() {
        isOpen = false;
        hasEnded = true;
    }

    private void endIfFinal(char status) {
        if (Execution.isFinal(status)) {
            end();
            endStatus = status;
        }
    }
}
