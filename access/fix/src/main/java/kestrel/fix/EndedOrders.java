package kestrel.fix;

import java.util.Arrays;
import kestrel.protocol.OrderState;
import kestrel.protocol.Side;
import org.jspecify.annotations.Nullable;

/** How some recent orders ended, for the cancels that raced with that. It is read from the reports, and so survives a move. */
final class EndedOrders {
    private static final int PLACES = 2048;

    /** The state's label is the last name of the order itself, or empty if that is its number. */
    record Ended(long account, long id, int pair, Side side, OrderState state, char status) {}

    /** Each place holds the latest to hash there. */
    private final @Nullable Ended[] places = new Ended[PLACES];

    /** Takes any report. */
    void note(Execution report) {
        if (Execution.isFinal(report.status) && report.isOfEvent()) {
            String label = report.origClOrdId.isEmpty() ? report.order.label() : report.origClOrdId;
            places[placeOf(report.account, report.orderId)] = new Ended(
                    report.account,
                    report.orderId,
                    report.pair,
                    report.side,
                    Executions.labelled(report.order, label),
                    report.status);
        }
    }

    @Nullable
    Ended find(long account, long id) {
        Ended ended = places[placeOf(account, id)];
        return ended != null && ended.account == account && ended.id == id ? ended : null;
    }

    void clear() {
        Arrays.fill(places, null);
    }

    private static int placeOf(long account, long id) {
        return Long.hashCode(id + account * 31) & (PLACES - 1);
    }
}
