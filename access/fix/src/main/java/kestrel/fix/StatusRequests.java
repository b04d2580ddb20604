package kestrel.fix;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static kestrel.state.RecordTable.NONE;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.BusinessRejectReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.ExecTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdRejReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdStatusValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import kestrel.client.AccountOrders;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.fix.wire.Fields;
import kestrel.fix.wire.Support;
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
import kestrel.protocol.funds.OpenOrder;
import org.jspecify.annotations.Nullable;

/**
 * Answers status requests from funds. Reports go on meanwhile, so each question collects the latest event of the orders
 * that it is about, and its answer never takes an order back to before a report that the client already has.
 */
final class StatusRequests {
    private static final int MAX_OPEN = 256;
    private static final int MAX_TRIES = 3;
    private static final Duration DECISION_WAIT = Duration.ofSeconds(2);

    /** {@code events} is by order id, or by {@link Level}. */
    private record Watch(long account, long sinceNanos, Map<Object, Report> events) {}

    private record Level(int pair, Side side, long price, long quoteId) {}

    private final VenueSession venue;
    private final Logon logon;
    private final MessageStore store;
    private final Rejects rejects;
    private final SessionContext context;
    private final Execution execution = new Execution();
    private final SequencedMap<Ticket, Watch> watches = new LinkedHashMap<>();

    /** For the sent orders whose status is asked for. Each completes with the next answer to a message that sent it. */
    private final Map<OrderTable.Id, CompletableFuture<Boolean>> decisions = new HashMap<>();

    private boolean listing;

    StatusRequests(VenueSession venue, Logon logon, MessageStore store, Rejects rejects, SessionContext context) {
        this.venue = venue;
        this.logon = logon;
        this.store = store;
        this.rejects = rejects;
        this.context = context;
    }

    /** A burst is paced, but questions that wait for a shard must not keep the session's other messages from being read. */
    boolean hasRoom() {
        return watches.size() < MAX_OPEN
                || context.nanos() - watches.firstEntry().getValue().sinceNanos > VenueSession.PACE_NANOS;
    }

    /** The account that a message names, or else the session's only one. */
    long account(Fields message) {
        return logon.onlyAccount() != 0 && !message.has(FIX44Tags.Account)
                ? logon.onlyAccount()
                : message.number(FIX44Tags.Account, 1, Long.MAX_VALUE);
    }

    /** {@code done} runs in a later turn, unless this throws. */
    void ask(Fields message, Ticket ticket, Runnable done) {
        Support.check(message);
        boolean single = ticket.is(FIX44MsgTypes.OrderStatusRequest);
        if (single) {
            ticket.clOrdId = message.text(FIX44Tags.ClOrdID);
            ticket.symbol = message.text(FIX44Tags.Symbol, "");
            ticket.side = message.has(FIX44Tags.Side) ? message.choice(FIX44Tags.Side, "12") : '1';
            ticket.statusRequestId = message.text(FIX44Tags.OrdStatusReqID, "");
        } else {
            ticket.statusRequestId = message.text(FIX44Tags.MassStatusReqID);
            ticket.symbol = message.choice(FIX44Tags.MassStatusReqType, "17") == '1'
                    ? message.text(FIX44Tags.Symbol)
                    : Support.symbolOf(message);
            ticket.listsOneSide = message.has(FIX44Tags.Side);
            ticket.side = ticket.listsOneSide ? message.choice(FIX44Tags.Side, "12") : '1';
        }
        if (ticket.statusRequestId.length() > RequestOptions.MAX_LABEL_CHARS) {
            throw new Denied(Reason.BAD_ID);
        }
        ticket.account = account(message);
        if (!logon.accounts().contains(ticket.account)) {
            throw new Denied(Reason.FORBIDDEN);
        }
        if (watches.size() >= MAX_OPEN) {
            throw new Denied(Reason.RESULTS_PENDING);
        }
        if (single && Execution.namesLevel(message.asSent(FIX44Tags.OrderID))) {
            ticket.levelName = message.text(FIX44Tags.OrderID);
            ticket.symbol = message.text(FIX44Tags.Symbol);
            listOrders(ticket, done);
        } else if (single) {
            ticket.id = store.orders.idOf(ticket.account, ticket.clOrdId);
            tellStatus(ticket, done);
        } else {
            listOrders(ticket, done);
        }
    }

    /** Reports on the order that the ticket's ClOrdID placed, replaced or cancelled. */
    void tellStatus(Ticket ticket, Runnable done) {
        ticket.target = store.orders.named(ticket.account, ticket.clOrdId);
        watches.put(ticket, new Watch(ticket.account, context.nanos(), new HashMap<>()));
        venue.writeAhead.inTurn(() -> askFate(ticket, MAX_TRIES, done));
    }

    void onOrderDecided(long account, long id) {
        CompletableFuture<Boolean> awaited =
                decisions.isEmpty() ? null : decisions.remove(new OrderTable.Id(account, id));
        if (awaited != null) {
            awaited.complete(true);
        }
    }

    void onEvent(Report event) {
        if (watches.isEmpty() || event.side == null || event.missed != null) {
            return;
        }
        watches.forEach((ticket, watch) -> {
            if (watch.account == event.account
                    && (ticket.target == 0 || (ticket.target == event.clientOrderId && !event.level))) {
                Report latest = event.copy();
                Report before = watch.events.put(
                        event.level
                                ? new Level(
                                        event.pair, requireNonNull(event.side), event.levelPrice, event.clientOrderId)
                                : event.clientOrderId,
                        latest);
                if (latest.order == null && latest.outcome == Outcome.FILLED && before != null) {
                    latest.order = before.order;
                }
            }
        });
    }

    private void askFate(Ticket ticket, int triesLeft, Runnable done) {
        watches.put(ticket, new Watch(ticket.account, context.nanos(), new HashMap<>()));
        venue.then(Answer.ofRead(fateOf(ticket)), answer -> {
            Report latest = requireNonNull(watches.remove(ticket)).events.get(ticket.target);
            Fate fate = answer.value();
            if (fate == null || fate.state() == Fate.State.ACCEPTED) {
                rejects.deny(ticket, requireNonNullElse(answer.denial(), Reason.RESULTS_PENDING));
            } else if (triesLeft > 0 && fate.target() != 0 && fate.state() != Fate.State.REJECTED) {
                ticket.target = fate.target();
                askFate(ticket, triesLeft - 1, done);
                return;
            } else if (latest != null && (triesLeft > 0 || (fate.state() == Fate.State.UNKNOWN && triesLeft == 0))) {
                askFate(ticket, triesLeft - 1, done);
                return;
            } else if (fate.state() == Fate.State.UNKNOWN
                    && store.orders.findOnItsWay(ticket.account, ticket.target) != NONE) {
                tellOnceDecided(ticket, triesLeft, done);
                return;
            } else {
                tell(ticket, fate, latest);
            }
            done.run();
        });
    }

    /** A plain order may have taken the id of one that has ended. A repeat, and that one's own session, still mean the first. */
    private CompletableFuture<Fate> fateOf(Ticket ticket) {
        boolean meansFirst = !ticket.is(FIX44MsgTypes.OrderStatusRequest)
                || store.ended.statusOf(ticket.account, ticket.target) != EndedOrders.UNKNOWN;
        return meansFirst
                ? venue.client().fateOfRepeat(ticket.account, ticket.target)
                : venue.client().fate(ticket.account, ticket.target);
    }

    /** Funds does not know an order that waits in it. Pending New says that an order is accepted, which this one may never be. */
    private void tellOnceDecided(Ticket ticket, int triesLeft, Runnable done) {
        if (store.orders.isAccepted(ticket.account, ticket.target)) {
            store.send(rejects.pendingNew(ticket, ExecTypeValues.OrderStatus)
                    .put(FIX44Tags.OrdStatusReqID, ticket.statusRequestId));
            done.run();
            return;
        }
        watches.put(ticket, new Watch(ticket.account, context.nanos(), new HashMap<>()));
        CompletableFuture<Boolean> decision = decisions.computeIfAbsent(
                new OrderTable.Id(ticket.account, ticket.target), _ -> new CompletableFuture<>());
        venue.then(venue.within(DECISION_WAIT, decision), answer -> {
            watches.remove(ticket);
            if (answer.denial() != null) {
                rejects.deny(ticket, answer.denial());
                done.run();
            } else if (store.orders.isAccepted(ticket.account, ticket.target)) {
                tellOnceDecided(ticket, triesLeft, done);
            } else {
                askFate(ticket, triesLeft, done);
            }
        });
    }

    /** {@code latest} is the order's last event since funds was asked. */
    private void tell(Ticket ticket, Fate fate, @Nullable Report latest) {
        Reason rejection = fate.reason();
        if (fate.state() == Fate.State.UNKNOWN || rejection != null || fate.action() != Action.NEW) {
            int code = rejection == null ? OrdRejReasonValues.UnknownOrder : Rejects.orderReason(rejection);
            String text = rejection == null ? "unknown" : Words.of(rejection);
            store.send(rejects.noOrder(ticket, ExecTypeValues.OrderStatus, code, text)
                    .put(FIX44Tags.OrdStatusReqID, ticket.statusRequestId));
            return;
        }
        boolean overtaken = latest != null && fate.outcome() == null;
        OrderState order = latest != null && overtaken ? notBefore(fate.order(), latest) : fate.order();
        String label = RequestOptions.isLabel(ticket.clOrdId) ? ticket.clOrdId : order.label();
        start(ticket, ticket.target, fate.pair(), fate.side(), label, order);
        Outcome outcome = latest != null && overtaken && latest.event == Event.DONE ? latest.outcome : fate.outcome();
        if (outcome != null) {
            execution.status = Execution.finalStatus(outcome);
            execution.reason = Words.of(outcome);
        } else if (fate.state() == Fate.State.PENDING && !overtaken) {
            execution.status = OrdStatusValues.PendingNew;
        }
        store.send(execution);
    }

    /** A plain order's end as filled has no state, but the fill before it had. Its other events have none until it trades. */
    private OrderState notBefore(OrderState state, Report event) {
        int row = store.orders.find(event.account, event.clientOrderId, event.pair);
        OrderState told = row != NONE ? store.orders.state(row) : event.order;
        if (told == null || told.filled() < state.filled()) {
            return state;
        }
        // A row has no room for an oco's conditions, but each of its events has them.
        return event.order == null ? told : told.with(event.order.conditions());
    }

    /** One at a time, since an answer can take a good part of the session store. */
    private void listOrders(Ticket ticket, Runnable done) {
        if (listing) {
            throw new Denied(Reason.OVERLOADED);
        }
        listing = true;
        int pair =
                ticket.symbol.isEmpty() ? Request.ALL_PAIRS : context.markets().pairOrCode(ticket.symbol);
        venue.writeAhead.inTurn(() -> {
            if (UnlistedPair.isCode(pair)) {
                findPair(ticket, done);
            } else {
                askForOrders(ticket, pair, done);
            }
        });
    }

    /** This gateway may not have heard of the pair yet. */
    private void findPair(Ticket ticket, Runnable done) {
        venue.then(Answer.ofRead(venue.client().latestMarkets()), answer -> {
            int pair = answer.value() == null ? 0 : answer.value().pairOrCode(ticket.symbol);
            if (answer.value() != null && !UnlistedPair.isCode(pair)) {
                context.learn(answer.value());
                askForOrders(ticket, pair, done);
            } else {
                listing = false;
                rejects.deny(ticket, answer.denial() == null ? Reason.UNKNOWN_PAIR : answer.denial());
                done.run();
            }
        });
    }

    private void askForOrders(Ticket ticket, int pair, Runnable done) {
        watches.put(ticket, new Watch(ticket.account, context.nanos(), new HashMap<>()));
        venue.then(Answer.ofRead(venue.client().openOrders(ticket.account, pair)), answer -> {
            listing = false;
            Watch watch = requireNonNull(watches.remove(ticket));
            if (answer.value() == null) {
                rejects.deny(ticket, requireNonNull(answer.denial()));
            } else {
                List<OpenOrder> open = upToDate(answer.value(), watch);
                open.removeIf(order -> (ticket.listsOneSide && order.side() != Terms.side(ticket))
                        || (pair != Request.ALL_PAIRS && order.pair() != pair));
                if (ticket.levelName.isEmpty()) {
                    tell(ticket, open);
                } else {
                    tellOfLevel(ticket, open);
                }
            }
            done.run();
        });
    }

    /** Applies all the events since the listing. To leave out what they placed would show half of a quote. */
    private List<OpenOrder> upToDate(AccountOrders listed, Watch watch) {
        List<OpenOrder> open = new ArrayList<>();
        for (OpenOrder row : listed.rows()) {
            Report event = watch.events.remove(
                    row.level()
                            ? new Level(row.pair(), row.side(), row.price(), row.clientOrderId())
                            : row.clientOrderId());
            if (event == null || listed.cursor().covers(event.shard, event.position)) {
                open.add(row);
            } else if (event.event != Event.DONE && row.level()) {
                open.add(new OpenOrder(
                        row.account(),
                        row.clientOrderId(),
                        row.pair(),
                        row.side(),
                        QuoteReports.stateOf(event),
                        0,
                        0,
                        true));
            } else if (event.event != Event.DONE) {
                OrderState state = asOf(row.state(), event);
                open.add(new OpenOrder(
                        row.account(), row.clientOrderId(), row.pair(), row.side(), state, row.expiresAt()));
            }
        }
        watch.events.values().stream()
                .filter(event -> event.event != Event.DONE && !listed.cursor().covers(event.shard, event.position))
                .sorted(Comparator.<Report>comparingLong(event -> event.clientOrderId)
                        .thenComparingInt(event -> event.pair)
                        .thenComparingLong(event -> event.price))
                .forEach(event -> addPlaced(event, open));
        return open;
    }

    /** An order that is still taking does not rest yet. */
    private void addPlaced(Report event, List<OpenOrder> open) {
        if (event.event != Event.RESTING && event.event != Event.WAITING && event.request != null) {
            return;
        }
        OrderState state = requireNonNullElse(event.order, new OrderState("", event.price, event.quantity, 0, 0));
        if (!event.level) {
            state = asOf(state, event);
        }
        open.add(new OpenOrder(
                event.account, event.clientOrderId, event.pair, requireNonNull(event.side), state, 0, 0, event.level));
    }

    private OrderState asOf(OrderState listed, Report event) {
        OrderState state = notBefore(listed, event);
        String label = event.request == null ? "" : event.request.label().toString();
        return Executions.labelled(state, label.isEmpty() ? state.label() : label);
    }

    /** Funds has a level only while it stands. */
    private void tellOfLevel(Ticket ticket, List<OpenOrder> open) {
        for (OpenOrder order : open) {
            start(ticket, order);
            if (order.level() && execution.isNamed(ticket.levelName)) {
                store.send(execution);
                return;
            }
        }
        rejects.business(ticket, BusinessRejectReasonValues.UnknownID, "too_late: no such level stands");
    }

    private void start(Ticket ticket, OpenOrder order) {
        start(ticket, order.clientOrderId(), order.pair(), order.side(), nameOf(order), order.state());
        if (order.level()) {
            execution.level = true;
            execution.order.set(order.state());
        }
    }

    private void tell(Ticket ticket, List<OpenOrder> open) {
        if (open.isEmpty()) {
            store.send(rejects.noOrder(ticket, ExecTypeValues.OrderStatus, OrdRejReasonValues.UnknownOrder, "none")
                    .put(FIX44Tags.MassStatusReqID, ticket.statusRequestId)
                    .put(FIX44Tags.TotNumReports, 0L)
                    .put(FIX44Tags.LastRptRequested, 'Y'));
        }
        for (int i = 0; i < open.size(); i++) {
            start(ticket, open.get(i));
            execution.index = i + 1;
            execution.count = open.size();
            store.send(execution);
        }
    }

    /** An order is not listed under a name that the session has for another, nor its own under one that it had no room for. */
    private String nameOf(OpenOrder order) {
        String label = order.state().label();
        long account = order.account();
        long id = order.clientOrderId();
        int row = store.orders.find(account, id, order.pair());
        boolean isUntaken = row != NONE
                && !order.level()
                && !label.isEmpty()
                && store.tableState() == TableState.EXACT
                && store.orders.resolve(account, store.orders.idOf(account, label)) != id;
        if (logon.isDropCopy() || (!isUntaken && store.orders.mayBeCalled(account, id, label))) {
            return label;
        }
        return row == NONE ? "" : store.orders.nameOf(row);
    }

    private void start(Ticket ticket, long id, int pair, Side side, String label, OrderState order) {
        int row = store.orders.find(ticket.account, id, pair);
        OrderState state = Executions.labelled(row == NONE ? order : store.orders.valued(order, row, 0, 0), label);
        execution.start(ExecTypeValues.OrderStatus, ticket.account, id, pair, side, state);
        execution.statusRequestId = ticket.statusRequestId;
        execution.count = 0;
    }
}
