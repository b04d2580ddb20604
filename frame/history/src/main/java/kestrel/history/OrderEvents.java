package kestrel.history;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import kestrel.protocol.Action;
import kestrel.protocol.Decoder;
import kestrel.protocol.LadderChange;
import kestrel.protocol.LaneRecord;
import kestrel.protocol.LevelList;
import kestrel.protocol.MalformedException;
import kestrel.protocol.OrderField;
import kestrel.protocol.OrderState;
import kestrel.protocol.Outcome;
import kestrel.protocol.Request;
import kestrel.protocol.ResultReader;
import kestrel.protocol.Stamp;
import kestrel.protocol.Subject;
import kestrel.protocol.Trade;
import org.jspecify.annotations.Nullable;

/** Reads the entries of a shard's log as {@link OrderEvent}s. It leaves each payload as it was. */
public final class OrderEvents {
    /** Is asked about each order or request, by its account and id, that an entry has events of. */
    public interface Filter {
        boolean wants(long account, long clientOrderId);
    }

    private final ResultReader result = new ResultReader();
    private final Decoder view = new Decoder();
    private Filter filter = (_, _) -> false;
    private List<OrderEvent> events = List.of();
    private long stamp;

    /** It allocates nothing for what the filter does not want. */
    public List<OrderEvent> of(long entryStamp, Decoder payload, Filter wanted) {
        stamp = entryStamp;
        filter = wanted;
        events = List.of();
        for (wrap(payload); result.hasNext(); ) {
            LaneRecord kind = result.next();
            switch (kind) {
                case REQUEST -> accepted(result.request);
                case RESTING -> resting(result.request);
                case TRADE -> {
                    fill(result.request.account, result.request.order(), false);
                    fill(result.trade.makerAccount, result.trade.makerOrder, true);
                }
                case DONE -> done();
                case LADDER -> {
                    levels(OrderEvent.Kind.DONE, result.ladder.ended);
                    if (result.ladder.cause == LadderChange.Cause.QUOTE) {
                        levels(OrderEvent.Kind.RESTING, result.ladder.standing);
                    }
                }
                case PHASE, PROMPT -> {}
                default -> throw new MalformedException("the record of orders has no events for " + kind);
            }
        }
        return events;
    }

    /** Quick, and false only if the entry has no event of the accounts. */
    boolean mayConcern(Decoder payload, LongPredicate accounts) {
        for (wrap(payload); result.hasNext(); ) {
            boolean concerns = result.nextPlain()
                    ? accounts.test(result.plain.account)
                    : switch (result.next()) {
                        case REQUEST -> accounts.test(result.request.account);
                        case TRADE -> accounts.test(result.request.account) || accounts.test(result.trade.makerAccount);
                        case RESTING, DONE -> accounts.test(result.account);
                        case LADDER -> accounts.test(result.ladder.account);
                        default -> true;
                    };
            if (concerns) {
                return true;
            }
        }
        return false;
    }

    private void wrap(Decoder payload) {
        result.wrap(view.wrap(payload.array(), payload.offset(), payload.remaining()));
    }

    /** A cancel or replace belongs to its target's history too. */
    private boolean wantsRequest(Request request) {
        boolean byTarget = request.order() != request.clientOrderId && filter.wants(request.account, request.order());
        return filter.wants(request.account, request.clientOrderId) || byTarget;
    }

    private void accepted(Request request) {
        // A removal that finds its order gone takes no number. That of a ladder has an id which no client knows.
        boolean isRemoval = request.action == Action.REMOVE;
        if (!(isRemoval && result.pairSeq == 0) && wantsRequest(request)) {
            long id = isRemoval ? Math.max(0, request.clientOrderId) : request.clientOrderId;
            OrderEvent event = add(
                    request.isTriggered() ? OrderEvent.Kind.TRIGGERED : OrderEvent.Kind.ACCEPTED, request.account, id);
            event.price = request.price;
            long filled = request.get(OrderField.FILLED_LOTS);
            event.quantity = request.quantity - filled;
            event.request = new Request().copyFrom(request);
            event.isOfOrder = request.action == Action.NEW;
            event.side = event.isOfOrder || request.action == Action.REPLACE ? request.side : null;
            event.order = event.isOfOrder ? state(null, request.price, request.quantity, filled) : null;
        }
    }

    private void resting(Request request) {
        if (filter.wants(result.account, result.clientOrderId)) {
            OrderEvent event = add(
                    result.waits() ? OrderEvent.Kind.WAITING : OrderEvent.Kind.RESTING,
                    result.account,
                    result.clientOrderId);
            event.side = result.side;
            event.price = request.price;
            event.quantity = result.quantity;
            event.publicId = result.waits() ? 0 : result.publicId;
            event.order =
                    state(result.states.requester, request.price, request.quantity, request.quantity - result.quantity);
        }
    }

    private void fill(long account, long order, boolean maker) {
        if (!filter.wants(account, order)) {
            return;
        }
        Trade trade = result.trade;
        Request taker = result.request;
        OrderEvent event = add(OrderEvent.Kind.FILL, account, order);
        event.timeMicros = trade.timeMicros(stamp);
        event.inUncross = trade.inUncross;
        event.side = maker ? taker.side.opposite() : taker.side;
        event.price = trade.price;
        event.quantity = trade.quantity;
        event.tradeSeq = trade.tradeSeq;
        event.maker = maker;
        event.publicId = trade.nextPartIdOf(maker);
        if (maker ? trade.makerIsLevel : trade.takerIsLevel) {
            event.levelPrice = maker ? trade.makerPrice() : taker.price;
        }
        event.fee = maker ? trade.makerFee : trade.takerFee;
        event.rebate = maker ? trade.rebate : 0;
        event.order = maker ? result.states.maker : result.states.requester;
        if (trade.totals.areKnown()) {
            event.order = maker
                    ? state(event.order, trade.makerPrice(), trade.makerTotal, trade.totals.makerFilled)
                    : state(event.order, taker.price, taker.quantity, trade.totals.takerFilled);
        }
    }

    private void done() {
        if (result.endsOrder() ? filter.wants(result.account, result.clientOrderId) : wantsRequest(result.request)) {
            OrderEvent event = add(OrderEvent.Kind.DONE, result.account, result.clientOrderId);
            event.isOfOrder = result.endsOrder();
            event.outcome = result.outcome;
            event.detail = result.detail;
            if (result.isUnrequested() && result.trade.inUncross) {
                event.inUncross = true;
                event.timeMicros = result.trade.timeMicros(stamp);
            }
            if (result.outcome == Outcome.APPLIED && result.request.action == Action.REPLACE) {
                event.request = new Request().copyFrom(result.request);
            }
            if (result.outcome == Outcome.TOO_LATE && events.size() > 1) {
                // A replace takes its side from its target. With none, its acceptance has only a default.
                events.get(events.size() - 2).side = null;
            }
            if (event.isOfOrder) {
                event.side = result.side;
                event.order = result.subject == Subject.MAKER ? result.states.maker : result.states.requester;
            }
            if (result.subject == Subject.REQUEST && result.request.isByAmount()) {
                event.maxSpend = result.request.maxSpend;
            }
            if (result.endsLevel()) {
                boolean maker = result.subject == Subject.MAKER;
                long total = maker ? result.trade.makerTotal : result.request.quantity;
                event.levelPrice = maker ? result.trade.makerPrice() : result.request.price;
                event.order = state(event.order, event.levelPrice, total, total);
            }
        }
    }

    private void levels(OrderEvent.Kind kind, LevelList level) {
        LadderChange change = result.ladder;
        for (level.rewind(); level.next(); ) {
            if (filter.wants(change.account, level.quoteId)) {
                OrderEvent event = add(kind, change.account, level.quoteId);
                event.pair = change.pair;
                event.pairSeq = change.pairSeq;
                event.trip = change.trip();
                event.side = level.side;
                event.levelPrice = level.price;
                event.price = level.price;
                event.quantity = level.open();
                event.outcome = level.outcome;
                event.detail = level.detail();
                event.publicId = level.outcome == null ? level.publicId(change.pairSeq) : 0;
                event.order = level.state();
            }
        }
    }

    private OrderEvent add(OrderEvent.Kind kind, long account, long clientOrderId) {
        OrderEvent event = new OrderEvent(kind, account, clientOrderId);
        event.timeMicros = Stamp.micros(stamp);
        event.pair = result.request.pair;
        event.pairSeq = result.pairSeq;
        events = events.isEmpty() ? new ArrayList<>() : events;
        events.add(event);
        return event;
    }

    private static OrderState state(@Nullable OrderState logged, long price, long total, long filled) {
        return logged != null ? logged : new OrderState("", price, total, filled, 0);
    }
}
