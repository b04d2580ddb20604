package kestrel.fix;

import static java.util.Objects.requireNonNull;
import static kestrel.state.RecordTable.NONE;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.BusinessRejectReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import kestrel.client.ClientException;
import kestrel.client.Markets;
import kestrel.client.Report;
import kestrel.fix.wire.Fields;
import kestrel.fix.wire.InvalidField;
import kestrel.protocol.Action;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.SelfTrade;
import kestrel.protocol.UnlistedPair;
import kestrel.protocol.funds.Fate;
import org.jspecify.annotations.Nullable;

/**
 * Takes a session's requests to funds, and answers those that it turns down.
 *
 * <p>After a failover the client resends all that the store does not show as decided. Every request is marked
 * {@code once}, so funds takes no second copy, and one that is resent is valid only while funds is sure to remember the
 * first.
 */
final class OrderEntry {
    /**
     * Beyond this the connection is not read. It is enough for a million requests a second, and a longer backlog is better
     * kept in the socket: here it would be copied by each collection, and the tape's appends would queue behind it in funds.
     */
    private static final int MAX_UNDECIDED = 1 << 13;

    /** The same for those that wait for a shard, or were answered ahead of an undecided one. */
    private static final int MAX_UNFINISHED = 1 << 16;

    private static final int MAX_MASS_ACCOUNTS = 1 << 14;
    /** Leaves a margin for the drift of the client's clock, and for the Logon's time on its way. */
    private static final long RESEND_WINDOW_MICROS = TimeUnit.SECONDS.toMicros(Fate.MIN_WINDOW.toSeconds() - 10);

    final CancelOnDisconnect cancelOnDisconnect;
    final WriteAhead writeAhead;
    private final VenueSession venue;
    private final SessionContext context;
    private final Logon logon;
    private final MessageStore store;
    private final Rejects rejects;
    private final StatusRequests statusRequests;
    private final Undecided undecided = new Undecided();
    private final Request request = new Request();
    private boolean arming;

    OrderEntry(
            VenueSession venue,
            SessionContext context,
            Logon logon,
            MessageStore store,
            Rejects rejects,
            StatusRequests statusRequests) {
        this.venue = venue;
        this.context = context;
        this.logon = logon;
        this.store = store;
        this.rejects = rejects;
        this.statusRequests = statusRequests;
        writeAhead = new WriteAhead(store.tape, this::send);
        cancelOnDisconnect = new CancelOnDisconnect(venue, logon, store.orders);
    }

    boolean hasRoom() {
        return !arming
                && undecided.size() < MAX_UNDECIDED
                && undecided.size() + store.answeredAhead() < MAX_UNFINISHED
                && venue.client().outstanding() + undecided.size() < MAX_UNFINISHED
                && statusRequests.hasRoom();
    }

    boolean isIdle() {
        return undecided.size() == 0;
    }

    long decidedSeq(long expected) {
        Ticket first = undecided.first();
        return (first == null ? expected : first.seq) - 1;
    }

    void onRequest(Fields message, long seq) {
        Ticket ticket = new Ticket(seq, message.typeText(), message.flag(FIX44Tags.PossDupFlag));
        try {
            if (ticket.is(FIX44MsgTypes.OrderStatusRequest)
                    || ticket.type.equals(FIX44MsgTypes.OrderMassStatusRequest)) {
                statusRequests.ask(message, ticket, () -> finish(ticket, true));
                undecided.add(ticket);
            } else if (ticket.type.length() == 1 && "DFGq".contains(ticket.type)) {
                onOrder(message, ticket);
            } else {
                rejects.business(ticket, BusinessRejectReasonValues.UnsupportedMessageType, "unsupported");
                finish(ticket, true);
            }
        } catch (ClientException e) {
            deny(ticket, requireNonNull(e.reason()));
        } catch (Denied e) {
            deny(ticket, e.reason);
        }
    }

    /** Takes funds' answer to a request. */
    void onAnswer(Report answer) {
        Ticket ticket = answer.own ? undecided.find(answer.tag) : null;
        if (ticket == null) {
            return;
        }
        context.wake();
        switch (answer.event) {
            case ACCEPTED -> {
                ticket.accepted = true;
                onDecided(ticket, null);
            }
            case REFUSED, REJECTED -> {
                if (answer.fate != null && ticket.possDup) {
                    onResentDenied(ticket, Reason.REPEATED, answer.fate);
                } else {
                    onDenied(ticket, answer.account, requireNonNull(answer.reason));
                }
            }
            // The client has failed, or soon will. The request stays undecided, for the next connection.
            default -> {}
        }
    }

    private void onOrder(Fields message, Ticket ticket) {
        boolean mass = ticket.is(FIX44MsgTypes.OrderMassCancelRequest);
        ticket.clOrdId = message.text(FIX44Tags.ClOrdID);
        ticket.possResend = message.flag(FIX44Tags.PossResend);
        if (mass) {
            ticket.massType = message.choice(FIX44Tags.MassCancelRequestType, "17");
            if (message.has(FIX44Tags.Side)) {
                throw new InvalidField(FIX44Tags.Side, InvalidField.Fault.VALUE);
            }
        }
        ticket.symbol = mass && ticket.massType == '7' ? "" : message.text(FIX44Tags.Symbol);
        if (ticket.is(FIX44MsgTypes.NewOrderSingle)
                || (ticket.is(FIX44MsgTypes.OrderCancelReplaceRequest) && message.has(FIX44Tags.Side))) {
            ticket.side = message.choice(FIX44Tags.Side, "12");
        }
        ticket.account =
                mass && !message.has(FIX44Tags.Account) ? logon.onlyAccount() : statusRequests.account(message);
        // Funds knows a copy for one only under the id that the first was given.
        ticket.id = store.predatesUpgrade(ticket.seq)
                ? Ids.wideOf(ticket.clOrdId)
                : store.orders.idOf(ticket.account, ticket.clOrdId);
        if (!mass && !ticket.is(FIX44MsgTypes.NewOrderSingle)) {
            readTarget(message, ticket);
        }
        if (logon.isDropCopy() || (ticket.account != 0 && !logon.accounts().contains(ticket.account))) {
            throw new Denied(Reason.FORBIDDEN);
        }
        if (!RequestOptions.isLabel(ticket.clOrdId)) {
            throw new Denied(Reason.BAD_ID);
        }
        RequestOptions options =
                new RequestOptions(true, ticket.clOrdId, validUntil(message, ticket), 0, SelfTrade.CANCEL_TAKER);
        Markets markets = context.markets();
        switch (ticket.type.charAt(0)) {
            case FIX44MsgTypes.NewOrderSingle -> {
                Terms.readOrder(message, ticket, markets, request, options);
                place(ticket);
            }
            case FIX44MsgTypes.OrderCancelRequest -> {
                request.cancel(ticket.account, ticket.id, markets.pairOrCode(ticket.symbol), ticket.target);
                offer(ticket, request.with(options));
            }
            case FIX44MsgTypes.OrderCancelReplaceRequest -> replace(message, ticket, options);
            default -> massCancel(ticket, options);
        }
    }

    private void readTarget(Fields message, Ticket ticket) {
        if (!message.has(FIX44Tags.OrigClOrdID) && message.has(FIX44Tags.OrderID)) {
            ticket.target = message.number(FIX44Tags.OrderID, 1, Long.MAX_VALUE);
        } else {
            ticket.origClOrdId = message.text(FIX44Tags.OrigClOrdID);
            ticket.target = store.orders.resolve(ticket.account, store.orders.idOf(ticket.account, ticket.origClOrdId));
        }
        rejects.noteTarget(ticket);
    }

    private long validUntil(Fields message, Ticket ticket) {
        long asked = message.has(FIX44Tags.ValidUntilTime) ? Math.max(1, message.micros(FIX44Tags.ValidUntilTime)) : 0;
        if (!ticket.possDup) {
            return asked;
        }
        ticket.rememberedUntil =
                Math.max(1, message.micros(FIX44Tags.OrigSendingTime) + logon.skewMicros() + RESEND_WINDOW_MICROS);
        return asked == 0 ? ticket.rememberedUntil : Math.min(asked, ticket.rememberedUntil);
    }

    private void place(Ticket ticket) {
        if (!ticket.possDup && store.orders.size() >= OrderTable.MAX_ROWS - MAX_UNFINISHED * 2) {
            throw new Denied(Reason.TOO_MANY_ORDERS);
        }
        if (!cancelOnDisconnect.isMissing(ticket.account)) {
            offer(ticket, request);
            return;
        }
        // No other message is read meanwhile, so the request stays as it is, and nothing overtakes it.
        arming = true;
        undecided.add(ticket);
        cancelOnDisconnect.arm(ticket.account, denial -> {
            arming = false;
            if (denial == null) {
                offer(ticket, request);
            } else {
                onDenied(ticket, ticket.account, denial);
            }
        });
    }

    private void replace(Fields message, Ticket ticket, RequestOptions options) {
        int row = store.orders.find(ticket.account, ticket.target);
        if (row != NONE && message.has(FIX44Tags.Side) && store.orders.side(row) != Terms.side(ticket)) {
            throw new InvalidField(FIX44Tags.Side, InvalidField.Fault.VALUE);
        }
        Terms.readReplace(message, ticket, context.markets(), request);
        ticket.madeAlias = store.orders.putAlias(ticket.account, ticket.id, ticket.target);
        offer(ticket, request.with(options));
    }

    private void massCancel(Ticket ticket, RequestOptions options) {
        int pair =
                ticket.symbol.isEmpty() ? Request.ALL_PAIRS : context.markets().pairOrCode(ticket.symbol);
        Set<Long> accounts = ticket.account != 0 ? Set.of(ticket.account) : accountsInUse();
        if (accounts.size() > MAX_MASS_ACCOUNTS) {
            throw new Denied(Reason.TOO_MANY_ORDERS);
        }
        if (accounts.isEmpty() && UnlistedPair.isCode(pair)) {
            // Only funds can judge the pair, and it needs a request for that.
            accounts = Set.of(Math.max(1, logon.login().key().firstAccount()));
        }
        ticket.partsLeft += accounts.size();
        accounts.forEach(account ->
                offer(ticket, request.massCancel(account, ticket.id, pair).with(options)));
        onDecided(ticket, null);
    }

    /** Those with orders of this session that are open, or have not had their first report. */
    private Set<Long> accountsInUse() {
        Set<Long> accounts = store.orders.accountsWithOrders();
        accounts.addAll(store.sent.accounts());
        return accounts;
    }

    private void offer(Ticket ticket, Request next) {
        undecided.add(ticket);
        next.resent = ticket.possDup;
        next.firstSentMicros = ticket.possDup ? Math.max(1, ticket.rememberedUntil - RESEND_WINDOW_MICROS) : 0;
        if (next.action == Action.NEW) {
            ticket.sent = store.sent.add(next.account, next.clientOrderId, ticket.clOrdId);
            context.wake();
        }
        writeAhead.send(ticket, next);
    }

    private void send(Ticket ticket, Request next) {
        if (next.action != Action.MASS_CANCEL
                && !UnlistedPair.isCode(next.pair)
                && !store.isStarted(context.markets().pair(next.pair).shard())) {
            onDenied(ticket, next.account, Reason.SHARD_RECOVERING);
        } else if (!venue.client().offer(next, ticket.seq)) {
            onDenied(ticket, next.account, Reason.OVERLOADED);
        }
    }

    /** What is said of a resent request must also be true of its first copy. */
    private void onDenied(Ticket ticket, long account, Reason reason) {
        if (ticket.possDup || (ticket.possResend && reason == Reason.REPEATED)) {
            venue.then(
                    Answer.of(venue.client().fate(account, ticket.id)),
                    answer -> onResentDenied(ticket, reason, answer.value() == null ? Fate.UNKNOWN : answer.value()));
        } else {
            onDecided(ticket, reason == Reason.REPEATED ? Reason.DUPLICATE_ID : reason);
        }
    }

    private void onResentDenied(Ticket ticket, Reason reason, Fate first) {
        Action action = switch (ticket.type.charAt(0)) {
            case FIX44MsgTypes.NewOrderSingle -> Action.NEW;
            case FIX44MsgTypes.OrderCancelRequest -> Action.CANCEL;
            case FIX44MsgTypes.OrderCancelReplaceRequest -> Action.REPLACE;
            default -> Action.MASS_CANCEL;
        };
        // The first copy of a cancel or replace may have had another target, if its alias has gone since.
        boolean same = first.action() == action && (reason != Reason.DUPLICATE_ID || action != Action.NEW);
        boolean noTrace = first.state() == Fate.State.UNKNOWN || first.reason() == Reason.STALE;
        if (noTrace && ticket.possDup && context.nowMicros() > ticket.rememberedUntil) {
            rejects.business(
                    ticket,
                    BusinessRejectReasonValues.Other,
                    "stale: this copy was not acted on; if an earlier one was, its reports stand");
            release(ticket);
            finish(ticket, true);
        } else if (first.state() == Fate.State.UNKNOWN || !same) {
            onDecided(ticket, reason == Reason.REPEATED ? Reason.DUPLICATE_ID : reason);
        } else if (first.state() == Fate.State.REJECTED || ticket.possDup || action == Action.MASS_CANCEL) {
            onDecided(ticket, first.reason());
        } else {
            statusRequests.tellStatus(ticket, () -> finish(ticket, true));
        }
    }

    private void onDecided(Ticket ticket, @Nullable Reason denial) {
        ticket.denial = denial == null ? ticket.denial : denial;
        if (--ticket.partsLeft > 0) {
            return;
        }
        if (ticket.denial != null) {
            deny(ticket, ticket.denial);
        } else if (ticket.is(FIX44MsgTypes.OrderMassCancelRequest)) {
            store.send(Rejects.massReport(ticket, ticket.massType));
            finish(ticket, true);
        } else {
            finish(ticket, false);
        }
    }

    private void deny(Ticket ticket, Reason reason) {
        rejects.deny(ticket, reason);
        release(ticket);
        finish(ticket, true);
    }

    private void release(Ticket ticket) {
        rejects.forgetTarget(ticket.id);
        if (ticket.madeAlias) {
            store.orders.removeAlias(ticket.account, ticket.id, ticket.target);
        }
    }

    private void finish(Ticket ticket, boolean answered) {
        undecided.remove(ticket);
        if (ticket.sent != null) {
            store.sent.onDecided(ticket.sent, ticket.accepted);
        }
        if (answered) {
            store.noteAnswered(ticket.seq);
        }
    }
}
