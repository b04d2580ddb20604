package kestrel.fix;

import static kestrel.state.RecordTable.NONE;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.BusinessRejectReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.CxlRejReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.ExecTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdRejReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdStatusValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import kestrel.client.Report;
import kestrel.protocol.Action;
import kestrel.protocol.OrderState;
import kestrel.protocol.Outcome;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Words;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The answers to requests that had no effect. Each one's Text starts with the venue's word for the reason. */
final class Rejects {
    private static final String NO_ORDER = "NONE";
    private static final int RECENT_ORDERS = 2048;
    private static final int MAX_AMENDMENTS = 1 << 17;

    private final SessionContext context;
    private final MessageStore store;
    // How some recent orders ended, for the cancels that raced with that. Each place holds the latest to hash there.
    private final long[] endedAccounts = new long[RECENT_ORDERS];
    private final long[] endedNames = new long[RECENT_ORDERS];
    private final long[] endedIds = new long[RECENT_ORDERS];
    private final char[] endedAs = new char[RECENT_ORDERS];
    private final Long2ObjectHashMap<Ticket> amendments = new Long2ObjectHashMap<>();

    Rejects(SessionContext context, MessageStore store) {
        this.context = context;
        this.store = store;
    }

    void noteEnded(long account, long id, String label, char status) {
        noteEnded(account, id, id, status);
        long name = label.isEmpty() ? id : Ids.of(label);
        if (name != id) {
            noteEnded(account, name, id, status);
        }
    }

    /** The shard's log does not say how a client named a target. */
    void noteTarget(Ticket ticket) {
        if (amendments.size() == MAX_AMENDMENTS) {
            // Far fewer can be on their way, so these are nearly all of requests whose outcome never came.
            amendments.clear();
        }
        amendments.put(ticket.id, ticket);
    }

    /** Call it once a cancel or replace has had its outcome. */
    void forgetTarget(long requestId) {
        amendments.remove(requestId);
    }

    void deny(Ticket ticket, Reason reason) {
        String text = Words.of(reason) + (reason.retryable() ? " retry=Y" : "");
        if (ticket.is(FIX44MsgTypes.NewOrderSingle)) {
            store.send(noOrder(ticket, ExecTypeValues.Rejected, orderReason(reason), text));
        } else if (ticket.is(FIX44MsgTypes.OrderMassCancelRequest)) {
            PlainMessage report = massReport(ticket, '0').put(FIX44Tags.Text, text);
            store.send(reason == Reason.UNKNOWN_PAIR ? report.put(FIX44Tags.MassCancelRejectReason, '1') : report);
        } else if (ticket.is(FIX44MsgTypes.OrderCancelRequest) || ticket.is(FIX44MsgTypes.OrderCancelReplaceRequest)) {
            int code = reason == Reason.DUPLICATE_ID ? CxlRejReasonValues.DuplicateClOrdID : CxlRejReasonValues.Other;
            cancelReject(ticket, null, code, text);
        } else {
            business(
                    ticket,
                    switch (reason) {
                        case FORBIDDEN -> BusinessRejectReasonValues.NotAuthorized;
                        case UNKNOWN_PAIR -> BusinessRejectReasonValues.UnknownSecurity;
                        default -> BusinessRejectReasonValues.Other;
                    },
                    text);
        }
    }

    void business(Ticket ticket, int code, String text) {
        store.send(new PlainMessage(FIX44MsgTypes.BusinessMessageReject)
                .put(FIX44Tags.RefSeqNum, ticket.seq)
                .put(FIX44Tags.RefMsgType, ticket.type)
                .put(FIX44Tags.BusinessRejectRefID, ticket.clOrdId)
                .put(FIX44Tags.BusinessRejectReason, (long) code)
                .put(FIX44Tags.Text, text));
    }

    /** For a cancel or replace that was accepted, and then could not be applied. */
    void onFailed(Report done, Request request) {
        boolean replace = request.action == Action.REPLACE;
        Ticket ticket = new Ticket(0, replace ? "G" : "F", false);
        ticket.clOrdId = request.options.label();
        ticket.account = request.account;
        ticket.target = request.target;
        ticket.symbol = context.markets().pair(done.pair).name();
        int place = placeOf(request.account, request.target);
        boolean ended = isAt(place, request.account, request.target);
        ticket.origClOrdId = origClOrdId(request, done.order);
        int code = done.outcome != Outcome.TOO_LATE
                ? CxlRejReasonValues.Other
                : ended ? CxlRejReasonValues.TooLateToCancel : CxlRejReasonValues.UnknownOrder;
        String text = done.reasonText() + " pair_seq=" + done.pairSeq;
        if (replace && request.locked != 0) {
            int asset = context.markets().pair(done.pair).paidAsset(request.side);
            text += " locked=" + context.markets().amountText(asset, request.locked) + " asset="
                    + context.markets().asset(asset).name();
        }
        cancelReject(ticket, done.order, code, text);
    }

    /** A report that is about no accepted order. */
    PlainMessage noOrder(Ticket ticket, char execType, int code, String text) {
        boolean status = execType == ExecTypeValues.OrderStatus;
        return new PlainMessage(FIX44MsgTypes.ExecutionReport)
                .put(FIX44Tags.OrderID, NO_ORDER)
                .put(FIX44Tags.ClOrdID, ticket.clOrdId)
                .put(FIX44Tags.ExecID, status ? "0" : "R" + context.nowMicros() + "." + store.nextSeq())
                .put(FIX44Tags.ExecType, execType)
                .put(FIX44Tags.OrdStatus, OrdStatusValues.Rejected)
                .put(FIX44Tags.OrdRejReason, (long) code)
                .put(FIX44Tags.Account, accountOf(ticket))
                .put(FIX44Tags.Symbol, ticket.symbol.isEmpty() ? "[N/A]" : ticket.symbol)
                .put(FIX44Tags.Side, ticket.side)
                .put(FIX44Tags.LeavesQty, 0L)
                .put(FIX44Tags.CumQty, 0L)
                .put(FIX44Tags.AvgPx, 0L)
                .put(FIX44Tags.Text, text);
    }

    static PlainMessage massReport(Ticket ticket, char response) {
        return new PlainMessage(FIX44MsgTypes.OrderMassCancelReport)
                .put(FIX44Tags.ClOrdID, ticket.clOrdId)
                .put(FIX44Tags.OrderID, response == '0' ? NO_ORDER : Long.toString(ticket.id))
                .put(FIX44Tags.MassCancelRequestType, ticket.massType)
                .put(FIX44Tags.MassCancelResponse, response)
                .put(FIX44Tags.Symbol, ticket.symbol);
    }

    static int orderReason(Reason reason) {
        return switch (reason) {
            case UNKNOWN_PAIR -> OrdRejReasonValues.UnknownSymbol;
            case PAIR_HALTED, PAIR_CANCEL_ONLY -> OrdRejReasonValues.ExchangeClosed;
            case INSUFFICIENT_FUNDS, ABOVE_MAX_QUANTITY, TOO_MANY_ORDERS, RATE_LIMITED ->
                OrdRejReasonValues.OrderExceedsLimit;
            case DUPLICATE_ID -> OrdRejReasonValues.DuplicateOrder;
            case STALE -> OrdRejReasonValues.StaleOrder;
            case BAD_QUANTITY, OFF_LOT, BELOW_MIN_VALUE -> OrdRejReasonValues.IncorrectQuantity;
            case UNKNOWN_ACCOUNT -> OrdRejReasonValues.UnknownAccount;
            default -> OrdRejReasonValues.Other;
        };
    }

    private String origClOrdId(Request request, @Nullable OrderState order) {
        Ticket sent = amendments.get(request.clientOrderId);
        if (sent != null && sent.account == request.account) {
            return sent.origClOrdId;
        }
        return order == null ? "" : order.label();
    }

    private void cancelReject(Ticket ticket, @Nullable OrderState order, int code, String text) {
        int row = store.orders.find(ticket.account, ticket.target);
        int place = placeOf(ticket.account, ticket.target);
        char status = OrdStatusValues.Rejected;
        String orderId = Long.toString(ticket.target);
        if (order != null) {
            status = Execution.openStatus(order);
        } else if (row != NONE) {
            status = store.orders.state(row).filled() == 0 ? OrdStatusValues.New : OrdStatusValues.PartiallyFilled;
        } else if (isAt(place, ticket.account, ticket.target)) {
            status = endedAs[place];
            orderId = Long.toString(endedIds[place]);
        } else {
            orderId = NO_ORDER;
        }
        store.send(new PlainMessage(FIX44MsgTypes.OrderCancelReject)
                .put(FIX44Tags.OrderID, orderId)
                .put(FIX44Tags.ClOrdID, ticket.clOrdId)
                .put(
                        FIX44Tags.OrigClOrdID,
                        ticket.origClOrdId.isEmpty() ? Long.toString(ticket.target) : ticket.origClOrdId)
                .put(FIX44Tags.OrdStatus, status)
                .put(FIX44Tags.Account, accountOf(ticket))
                .put(FIX44Tags.CxlRejResponseTo, ticket.is(FIX44MsgTypes.OrderCancelRequest) ? '1' : '2')
                .put(FIX44Tags.CxlRejReason, (long) code)
                .put(FIX44Tags.Text, text + " symbol=" + ticket.symbol));
    }

    private void noteEnded(long account, long name, long id, char status) {
        int place = placeOf(account, name);
        endedAccounts[place] = account;
        endedNames[place] = name;
        endedIds[place] = id;
        endedAs[place] = status;
    }

    private boolean isAt(int place, long account, long name) {
        return endedAs[place] != 0 && endedAccounts[place] == account && endedNames[place] == name;
    }

    private static int placeOf(long account, long name) {
        return Long.hashCode(name + account * 31) & (RECENT_ORDERS - 1);
    }

    private static String accountOf(Ticket ticket) {
        return ticket.account == 0 ? "" : Long.toString(ticket.account);
    }
}
