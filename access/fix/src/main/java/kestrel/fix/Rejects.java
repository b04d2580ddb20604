package kestrel.fix;

import static java.util.Objects.requireNonNull;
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
import kestrel.protocol.RequestOptions;
import kestrel.protocol.Side;
import kestrel.protocol.UnlistedPair;
import kestrel.protocol.Words;
import kestrel.protocol.funds.Fate;
import org.jspecify.annotations.Nullable;

/** The answers to requests that had no effect. Each one's Text starts with the venue's word for the reason. */
final class Rejects {
    private static final String NO_ORDER = "NONE";

    /** The standard's OrdStatus for an unknown order. */
    private static final char NOT_KNOWN = EndedOrders.UNKNOWN;

    private final SessionContext context;
    private final MessageStore store;
    private final Inquiries inquiries;

    Rejects(SessionContext context, MessageStore store, Inquiries inquiries) {
        this.inquiries = inquiries;
        this.context = context;
        this.store = store;
    }

    /** {@code done} runs once the answer is stored, which may be in a later turn. */
    void deny(Ticket ticket, Reason reason, Runnable done) {
        if (ticket.is(FIX44MsgTypes.NewOrderSingle) && reason == Reason.DUPLICATE_ID) {
            denyDuplicate(ticket, done);
        } else if (!ticket.is(FIX44MsgTypes.OrderCancelRequest)
                && !ticket.is(FIX44MsgTypes.OrderCancelReplaceRequest)) {
            deny(ticket, reason);
            done.run();
        } else if (reason == Reason.BAD_ID
                && ticket.is(FIX44MsgTypes.OrderCancelRequest)
                && RequestOptions.isLabel(ticket.clOrdId)) {
            // The order with the target's id has another name.
            denyChange(ticket, reason, Fate.UNKNOWN);
            done.run();
        } else if (statusOf(ticket) != NOT_KNOWN) {
            denyChange(ticket, reason, null);
            done.run();
        } else {
            inquiries.ask(ticket.account, ticket.target, fate -> {
                denyChange(ticket, reason, fate);
                done.run();
            });
        }
    }

    /** For any request but a cancel or replace. */
    void deny(Ticket ticket, Reason reason) {
        String text = textOf(reason);
        if (ticket.is(FIX44MsgTypes.NewOrderSingle)) {
            store.send(noOrder(ticket, ExecTypeValues.Rejected, orderReason(reason), text));
        } else if (ticket.isOfQuotes()) {
            store.send(QuoteReports.acknowledgement(ticket, reason));
        } else if (ticket.is(FIX44MsgTypes.OrderMassCancelRequest)) {
            PlainMessage report = massReport(ticket, '0').put(FIX44Tags.Text, text);
            store.send(reason == Reason.UNKNOWN_PAIR ? report.put(FIX44Tags.MassCancelRejectReason, '1') : report);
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
        Ticket ticket = Ticket.of(0, request, context.markets());
        String text = done.reasonText() + " pair_seq=" + done.pairSeq;
        if (replace && request.locked != 0) {
            int asset = context.markets().pair(done.pair).paidAsset(request.side);
            text += " locked=" + context.markets().amountText(asset, request.locked) + " asset="
                    + context.markets().asset(asset).name();
        }
        if (done.outcome != Outcome.TOO_LATE) {
            char status = done.order == null ? statusOf(ticket) : Execution.openStatus(done.order);
            cancelReject(ticket, status, CxlRejReasonValues.Other, text);
        } else {
            tooLate(ticket, text);
        }
    }

    void tooLate(Ticket ticket, String text) {
        boolean ended = store.ended.statusOf(ticket.account, ticket.target) != NOT_KNOWN;
        int code = ended ? CxlRejReasonValues.TooLateToCancel : CxlRejReasonValues.UnknownOrder;
        cancelReject(ticket, statusOf(ticket), code, text);
    }

    /** A report that is about no accepted order. */
    PlainMessage noOrder(Ticket ticket, char execType, int code, String text) {
        return withoutFills(ticket, execType, NO_ORDER, OrdStatusValues.Rejected, "0")
                .put(FIX44Tags.OrdRejReason, (long) code)
                .put(FIX44Tags.Text, text);
    }

    /** A report about an order of the session's that has had none of its own yet. */
    PlainMessage pendingNew(Ticket ticket, char execType) {
        int row = store.orders.findOnItsWay(ticket.account, ticket.target);
        int pair = store.orders.pair(row);
        ticket.side = Execution.code(store.orders.side(row));
        String leaves = "0";
        if (!UnlistedPair.isCode(pair)) {
            ticket.symbol = context.markets().pair(pair).name();
            leaves = context.markets().quantityText(pair, store.orders.total(row));
        }
        return withoutFills(ticket, execType, Long.toString(ticket.target), OrdStatusValues.PendingNew, leaves);
    }

    private PlainMessage withoutFills(Ticket ticket, char execType, String orderId, char ordStatus, String leaves) {
        boolean status = execType == ExecTypeValues.OrderStatus;
        return new PlainMessage(FIX44MsgTypes.ExecutionReport)
                .put(FIX44Tags.OrderID, orderId)
                .put(FIX44Tags.ClOrdID, ticket.clOrdId)
                .put(FIX44Tags.ExecID, status ? "0" : "R" + context.nowMicros() + "." + store.nextSeq())
                .put(FIX44Tags.ExecType, execType)
                .put(FIX44Tags.OrdStatus, ordStatus)
                .put(FIX44Tags.Account, accountOf(ticket))
                .put(FIX44Tags.Symbol, ticket.symbol.isEmpty() ? "[N/A]" : ticket.symbol)
                .put(FIX44Tags.Side, ticket.side)
                .put(FIX44Tags.LeavesQty, leaves)
                .put(FIX44Tags.CumQty, 0L)
                .put(FIX44Tags.AvgPx, 0L);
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

    /** As the standard asks, the report has the state of the order that goes by the ClOrdID, if that is the session's. */
    private void denyDuplicate(Ticket ticket, Runnable done) {
        ticket.target = store.orders.named(ticket.account, ticket.clOrdId);
        int row = store.orders.find(ticket.account, ticket.target);
        if (row != NONE && store.orders.pair(row) >= 0) {
            store.send(duplicate(ticket, store.orders.pair(row), store.orders.side(row), store.orders.state(row)));
        } else if (store.ended.statusOf(ticket.account, ticket.target) == NOT_KNOWN) {
            denyUnreportedDuplicate(ticket);
        } else {
            inquiries.ask(ticket.account, ticket.target, fate -> {
                if (fate == null || fate.action() != Action.NEW || fate.outcome() == null) {
                    denyUnreportedDuplicate(ticket);
                } else {
                    Execution report = duplicate(ticket, fate.pair(), fate.side(), fate.order());
                    report.status = statusOf(fate);
                    store.send(report);
                }
                done.run();
            });
            return;
        }
        done.run();
    }

    private void denyUnreportedDuplicate(Ticket ticket) {
        String text = textOf(Reason.DUPLICATE_ID);
        store.send(
                store.orders.isAccepted(ticket.account, ticket.target)
                        ? pendingNew(ticket, ExecTypeValues.Rejected)
                                .put(FIX44Tags.OrdRejReason, (long) OrdRejReasonValues.DuplicateOrder)
                                .put(FIX44Tags.Text, text)
                        : noOrder(ticket, ExecTypeValues.Rejected, OrdRejReasonValues.DuplicateOrder, text));
    }

    private Execution duplicate(Ticket ticket, int pair, Side side, OrderState order) {
        Execution report = new Execution()
                .start(
                        ExecTypeValues.Rejected,
                        ticket.account,
                        ticket.target,
                        pair,
                        side,
                        Executions.labelled(order, ticket.clOrdId));
        report.pairSeq = store.nextSeq();
        report.reason = textOf(Reason.DUPLICATE_ID);
        return report;
    }

    /** An OrderCancelReject must state the order's status, so where nobody can tell it, another message says no. */
    private void denyChange(Ticket ticket, Reason reason, @Nullable Fate ofTarget) {
        char status = statusOf(ticket);
        if (status == NOT_KNOWN && ofTarget == null) {
            business(ticket, BusinessRejectReasonValues.Other, textOf(reason));
            return;
        }
        status = status == NOT_KNOWN && ofTarget != null ? statusOf(ofTarget) : status;
        int code = reason == Reason.DUPLICATE_ID
                ? CxlRejReasonValues.DuplicateClOrdID
                : status == NOT_KNOWN ? CxlRejReasonValues.UnknownOrder : CxlRejReasonValues.Other;
        cancelReject(ticket, status, code, textOf(reason));
    }

    /** Of the ticket's target, as far as the session knows. */
    private char statusOf(Ticket ticket) {
        if (!store.accounts().contains(ticket.account)) {
            return NOT_KNOWN;
        }
        int row = store.orders.find(ticket.account, ticket.target);
        if (row != NONE) {
            return store.orders.state(row).filled() == 0 ? OrdStatusValues.New : OrdStatusValues.PartiallyFilled;
        }
        char ended = store.ended.statusOf(ticket.account, ticket.target);
        return ended == NOT_KNOWN && store.orders.isSent(ticket.account, ticket.target)
                ? OrdStatusValues.PendingNew
                : ended;
    }

    private static char statusOf(Fate fate) {
        if (fate.action() != Action.NEW) {
            return NOT_KNOWN;
        }
        return switch (fate.state()) {
            case UNKNOWN, REJECTED -> NOT_KNOWN;
            case PENDING, ACCEPTED -> OrdStatusValues.PendingNew;
            case OPEN -> Execution.openStatus(fate.order());
            case DONE -> Execution.finalStatus(requireNonNull(fate.outcome()));
        };
    }

    static String textOf(Reason reason) {
        return Words.of(reason) + (reason.retryable() ? " retry=Y" : "");
    }

    private void cancelReject(Ticket ticket, char status, int code, String text) {
        String orderId = status == NOT_KNOWN ? NO_ORDER : Long.toString(ticket.target);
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

    private static String accountOf(Ticket ticket) {
        return ticket.account == 0 ? "" : Long.toString(ticket.account);
    }
}
