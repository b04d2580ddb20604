package kestrel.funds;

import kestrel.funds.tables.Sending;
import kestrel.funds.tables.Successors;
import kestrel.protocol.Action;
import kestrel.protocol.OrderField;
import kestrel.protocol.Request;
import kestrel.protocol.Stamp;
import kestrel.protocol.funds.Fate;
import kestrel.state.LeaderContext;
import kestrel.state.RecordTable;

/** The leader's side of {@link Successors}: tells which of two requests marked once was first sent first. */
final class Precedence {
    private final FundsState state;
    private final LeaderContext context;
    private final Recorder recorder;
    private final Refusals refusals;

    Precedence(FundsState state, LeaderContext context, Recorder recorder) {
        this.state = state;
        this.context = context;
        this.recorder = recorder;
        refusals = new Refusals(state);
    }

    /** When the request says that it was first sent, or zero if it does not, or cannot be right. */
    long datedMicros(Request request) {
        return request.firstSentMicros > 0 && request.firstSentMicros - context.micros() <= Fate.SKEW_MICROS
                ? request.firstSentMicros
                : 0;
    }

    /** Whether the copy is shown to be later than every mass cancel and replace that covers it. */
    boolean isLatest(Attachment from, Request copy) {
        Successors successors = state.receipts.successors;
        Sending sending = sendingOf(from, copy, copy.clientOrderId, earliestMicros(copy));
        boolean follows = switch (copy.action) {
            case NEW -> successors.followsMassCancels(copy, sending);
            case REPLACE -> successors.followsReplaces(state.orders.findTarget(copy), sending);
            default -> true;
        };
        boolean followsUpgrade = copy.cancels() || successors.followsUpgrade(sending);
        return (follows && followsUpgrade) || refusals.showLatest(copy);
    }

    /** Those of the orders that a mass cancel's first copy would have taken, as far as that is known. */
    int[] scopeOf(Attachment from, Request massCancel, int[] orders) {
        return massCancel.options.once() && massCancel.resent
                ? refusals.withoutLaterOrders(from, massCancel, orders)
                : orders;
    }

    void onRefused(Attachment from, Request request) {
        if (request.options.once() && request.action != Action.CANCEL) {
            refusals.add(from, request);
        }
    }

    void onAccepted(Attachment from, Request request, int subject) {
        if (request.action == Action.NEW) {
            refusals.onOrderAccepted(from, request);
        } else if (request.action == Action.REPLACE && request.options.once() && subject != RecordTable.NONE) {
            recorder.noteReplace(subject, accepted(from, request, 0), isNewest(request));
        }
    }

    void onMassCancel(Attachment from, Request request, int[] orders, long date) {
        long highestId = 0;
        for (int order : orders) {
            highestId = Math.max(highestId, state.orders.clientOrderId(order));
        }
        recorder.noteMassCancel(
                request.account, request.pair, accepted(from, request, highestId), isNewest(request), date);
    }

    /** Earlier releases noted no mass cancel or replace, so any account may have had one in their last batch. */
    void onUpgrade(long date) {
        Sending last = new Sending(0, 0, 0, 0, Stamp.micros(context.stampFloor()));
        recorder.noteMassCancel(Successors.EVERY_ACCOUNT, Request.ALL_PAIRS, last, false, date);
    }

    /** An id that is below an earlier request's is from another counter. */
    private Sending accepted(Attachment from, Request request, long earlierId) {
        long highestId = Math.max(earlierId, refusals.highestIdBefore(request));
        return sendingOf(
                from,
                request,
                highestId > request.clientOrderId ? -highestId : request.clientOrderId,
                context.micros());
    }

    private Sending sendingOf(Attachment from, Request request, long id, long micros) {
        boolean isNumbered = request.get(OrderField.SEQUENCE) != 0;
        int source = 31 * Long.hashCode(from.throttle.keyTag) + (isNumbered ? 1 + from.shortNumber : 0);
        return new Sending(
                Integer.toUnsignedLong(source),
                request.isStreamed ? from.shortNumber : 0,
                isNumbered ? request.get(OrderField.SEQUENCE) : datedMicros(request),
                id,
                micros);
    }

    /** An undated copy that is older than the window is judged by its id alone, as once its receipt has gone. */
    private long earliestMicros(Request copy) {
        long dated = datedMicros(copy);
        long micros = dated == 0
                ? context.micros() - Fate.MIN_WINDOW_MICROS
                : copy.get(OrderField.SEQUENCE) != 0 ? dated : dated - Fate.SKEW_MICROS;
        return Math.max(1, micros);
    }

    /** A FIX session's numbers can start again. */
    private static boolean isNewest(Request request) {
        return request.get(OrderField.SEQUENCE) != 0 && !request.resent;
    }
}
