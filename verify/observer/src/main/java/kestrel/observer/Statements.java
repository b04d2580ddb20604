package kestrel.observer;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import kestrel.client.AccountOrders;
import kestrel.client.Client;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.protocol.Action;
import kestrel.protocol.Conditions;
import kestrel.protocol.Detail;
import kestrel.protocol.Ladder;
import kestrel.protocol.OrderState;
import kestrel.protocol.Outcome;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.Fate;
import kestrel.protocol.funds.Fill;
import kestrel.protocol.funds.OpenOrder;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the venue's statements about one client's orders agree with that client's own reports: the state that
 * comes with a tracked order's events, open orders at their cursor, status answers and recent fills. It keeps every
 * report, so it suits runs of up to about a million. The client must have had all its accounts' reports from the start.
 */
public final class Statements {
    private record Id(long account, long clientOrderId) {}

    /** A level also has its price, negated for a bid. */
    private record Place(int pair, Id order, long level) {
        Place(int pair, Id order) {
            this(pair, order, 0);
        }
    }

    private record TradeSide(long account, int pair, long tradeSeq) {}

    private record Listing(long account, int pair, AccountOrders orders) {}

    private record ToldFate(Id request, Fate fate) {}

    private record ToldFills(long account, List<Fill> fills, Set<TradeSide> toldBefore) {}

    /** One order, as its reports show it so far. */
    private static final class Order {
        final boolean tracked;
        final long expiresAt;
        OrderState state;
        long firstTradeSeq;

        Order(Request placed) {
            tracked = placed.isTracked();
            expiresAt = placed.expiresAt();
            state = new OrderState(placed.label().toString(), placed.price, placed.quantity, 0, 0, placed.conditions());
        }
    }

    /** An event of an order, and the order as it rested afterwards, if it did. */
    private record Version(
            int shard, long position, Place place, @Nullable OpenOrder resting) {}

    private final Map<Place, Order> orders = new HashMap<>();
    private final Map<Place, OrderState> levels = new HashMap<>();
    private final List<Version> versions = new ArrayList<>();
    private final Map<Id, Report> endings = new HashMap<>();
    private final Set<Id> onceIds = new HashSet<>();
    private final Map<TradeSide, Report> toldFills = new HashMap<>();
    private final List<Listing> listings = new ArrayList<>();
    private final List<ToldFate> fates = new ArrayList<>();
    private final List<ToldFills> fills = new ArrayList<>();
    private final List<String> problems = new ArrayList<>();
    private final Map<Integer, Integer> origins = new HashMap<>();
    private boolean marksEveryUncross = true;
    private boolean keepsEveryLabel = true;

    /** For a venue that began on 0.6.0, whose lists of fills do not say which were an uncross's, and whose receipts have no labels. */
    public void allowWhatEarlierReleasesLack() {
        marksEveryUncross = false;
        keepsEveryLabel = false;
    }

    /** The open orders of a pair that was relisted can be read under any of its ids. */
    public void firstListedAs(int pair, int origin) {
        origins.put(pair, origin);
    }

    private int originOf(int pair) {
        return origins.getOrDefault(pair, pair);
    }

    public void heard(Report report) {
        Id id = new Id(report.account, report.clientOrderId);
        if (report.level) {
            onLevelEvent(
                    report,
                    new Place(report.pair, id, report.side == Side.BUY ? -report.levelPrice : report.levelPrice));
            return;
        }
        Request request = report.request;
        boolean once = request != null && request.once() && request.clientOrderId == report.clientOrderId;
        if (report.fate != null) {
            fates.add(new ToldFate(id, report.fate));
            require(report.fate.state() != Fate.State.UNKNOWN, report + " repeats a request whose fate is unknown");
        } else if (report.event == Event.ACCEPTED && once) {
            onceIds.add(id);
        } else if (report.event == Event.REJECTED
                && report.reason != Reason.REPEATED
                && once
                && !onceIds.contains(id)) {
            endings.putIfAbsent(id, report.copy());
        } else if (report.event == Event.DONE && onceIds.contains(id)) {
            endings.putIfAbsent(id, report.copy());
        }
        if (report.pairSeq != 0 && report.side != null) {
            onOrderEvent(report, new Place(report.pair, id));
        } else if (report.outcome == Outcome.APPLIED && request != null && request.action == Action.REPLACE) {
            rename(report, request);
        }
    }

    public CompletableFuture<Void> askOpenOrders(Client client, long account, int pair) {
        return client.openOrders(account, pair).thenAccept(told -> listings.add(new Listing(account, pair, told)));
    }

    /** For a request marked once, whose id no other request has used. */
    public CompletableFuture<Void> askFate(Client client, long account, long clientOrderId) {
        Id id = new Id(account, clientOrderId);
        boolean accepted = onceIds.contains(id);
        return client.fate(account, clientOrderId).thenAccept(fate -> {
            fates.add(new ToldFate(id, fate));
            require(!accepted || fate.state() != Fate.State.UNKNOWN, id + " was accepted, and then unknown");
            require(fate.state() != Fate.State.ACCEPTED, id + " had a fate that only a copy's answer may have");
        });
    }

    public CompletableFuture<Void> askFills(Client client, long account) {
        Set<TradeSide> told = new HashSet<>(toldFills.keySet());
        return client.fills(account, AccountCall.ReadFills.MAX_ROWS)
                .thenAccept(rows -> fills.add(new ToldFills(account, rows, told)));
    }

    /** How many listings, fates and lists of fills have been told. */
    public int count() {
        return listings.size() + fates.size() + fills.size();
    }

    /** Call it once, when the client has had every report and no request is unfinished. */
    public List<String> problems() {
        listings.forEach(this::check);
        fates.forEach(this::check);
        fills.forEach(this::check);
        return problems;
    }

    private void onOrderEvent(Report report, Place place) {
        Request request = report.request;
        boolean ofRequest = request != null && request.order() == report.clientOrderId;
        if (request != null && ofRequest && request.action == Action.NEW && !orders.containsKey(place)) {
            orders.put(place, new Order(request));
        }
        Order order = orders.get(place);
        if (order == null) {
            problems.add(report + " is about no open order");
            return;
        }
        OrderState was = order.state;
        long price = was.price();
        long total = was.total();
        Conditions conditions = was.conditions();
        if (report.event == Event.TRIGGERED) {
            price = conditions.isOco() ? conditions.stopLimitPrice() : price;
            conditions = Conditions.NONE;
        }
        if (request != null && ofRequest && request.action == Action.REPLACE && report.outcome != Outcome.CANCELLED) {
            price = request.price;
            total = request.quantity;
            conditions = conditions.amendedBy(request);
        }
        long lots = report.event == Event.FILL ? report.quantity : 0;
        long value = was.filledValue() + lots * report.price;
        order.state = new OrderState(was.label(), price, total, was.filled() + lots, value, conditions);
        boolean stated = order.tracked
                || was.waits()
                || (order.state.filled() > 0 && report.outcome != Outcome.FILLED)
                || (request != null && ofRequest && request.isTracked());
        require(
                Objects.equals(report.order, stated ? order.state : null),
                report + " has " + report.order + ", not " + order.state);
        if (lots != 0) {
            order.firstTradeSeq = was.filled() == 0 ? report.tradeSeq : order.firstTradeSeq;
            toldFills.put(new TradeSide(report.account, report.pair, report.tradeSeq), report.copy());
        }
        if (report.event == Event.DONE) {
            orders.remove(place);
        }
        addVersion(report, place, report.event == Event.DONE ? null : order, Objects.requireNonNull(report.side));
    }

    private void onLevelEvent(Report report, Place place) {
        if (report.event == Event.RESTING && report.request != null) {
            boolean isCut = report.quantity < quotedLots(report, Ladder.of(report.request));
            require(
                    report.detail == (isCut ? Detail.SHORT_LOCK : null),
                    report + " is not marked as its quote's lots say");
        }
        OrderState was = levels.getOrDefault(place, OrderState.NONE);
        long lots = report.event == Event.FILL ? report.quantity : 0;
        long total = report.event == Event.RESTING ? was.filled() + report.quantity : was.total();
        OrderState state = new OrderState(
                "", report.levelPrice, total, was.filled() + lots, was.filledValue() + lots * report.price);
        boolean stated = state.filled() > 0 && report.outcome != Outcome.FILLED;
        require(
                Objects.equals(report.order, stated ? state : null),
                report + " has " + report.order + ", not " + state);
        if (lots != 0) {
            toldFills.put(new TradeSide(report.account, report.pair, report.tradeSeq), report.copy());
        }
        OpenOrder resting = null;
        if (report.event == Event.DONE) {
            levels.remove(place);
        } else {
            levels.put(place, state);
            resting = new OpenOrder(
                    report.account,
                    report.clientOrderId,
                    report.pair,
                    Objects.requireNonNull(report.side),
                    state,
                    0,
                    0,
                    true);
        }
        versions.add(new Version(report.shard, report.position, place, resting));
    }

    private static long quotedLots(Report level, Ladder quoted) {
        Side side = Objects.requireNonNull(level.side);
        return IntStream.range(0, quoted.count(side))
                .filter(at -> quoted.price(side, at) == level.levelPrice)
                .mapToLong(at -> quoted.lots(side, at))
                .sum();
    }

    private void rename(Report done, Request replace) {
        Place place = new Place(done.pair, new Id(done.account, replace.target));
        Order order = orders.get(place);
        if (order != null && order.tracked && !replace.label().isEmpty()) {
            OrderState was = order.state;
            order.state = new OrderState(
                    replace.label().toString(),
                    was.price(),
                    was.total(),
                    was.filled(),
                    was.filledValue(),
                    was.conditions());
            addVersion(done, place, order, replace.side);
        }
    }

    private void addVersion(Report report, Place place, @Nullable Order order, Side side) {
        OpenOrder resting = order == null
                ? null
                : new OpenOrder(
                        place.order.account,
                        place.order.clientOrderId,
                        place.pair,
                        side,
                        order.state,
                        order.expiresAt,
                        order.firstTradeSeq);
        versions.add(new Version(report.shard, report.position, place, resting));
    }

    private void check(Listing listing) {
        Map<Place, @Nullable OpenOrder> then = new HashMap<>();
        for (Version version : versions) {
            if (version.place.order.account == listing.account
                    && (listing.pair == Request.ALL_PAIRS || originOf(listing.pair) == originOf(version.place.pair))
                    && listing.orders.cursor().covers(version.shard, version.position)) {
                then.put(version.place, version.resting);
            }
        }
        Set<@Nullable OpenOrder> expected = new HashSet<>(then.values());
        expected.remove(null);
        require(
                expected.equals(new HashSet<>(listing.orders.rows())),
                "open orders were " + listing.orders.rows() + " where the reports up to their cursor give " + expected);
    }

    private void check(ToldFate told) {
        Report ending = endings.get(told.request);
        Fate fate = told.fate;
        boolean right = switch (fate.state()) {
            case UNKNOWN -> true;
            case PENDING, OPEN, ACCEPTED -> onceIds.contains(told.request);
            case REJECTED -> ending != null && ending.reason == fate.reason();
            case DONE ->
                ending != null
                        && ending.outcome == fate.outcome()
                        && (fate.action() != Action.NEW || isSameEnd(ending.order, fate.order()));
        };
        require(right, told.request + " had the fate " + fate + ", but ended as " + ending);
    }

    private boolean isSameEnd(@Nullable OrderState reported, OrderState told) {
        return reported != null
                && told.equals(new OrderState(
                        told.label().isEmpty() && !keepsEveryLabel ? "" : reported.label(),
                        reported.price(),
                        reported.total(),
                        reported.filled(),
                        reported.filledValue(),
                        // A receipt has room only for those of a waiting stop.
                        reported.waits() ? reported.conditions() : Conditions.NONE));
    }

    private void check(ToldFills told) {
        Set<TradeSide> listed = new HashSet<>();
        for (Fill fill : told.fills) {
            TradeSide key = new TradeSide(told.account, fill.pair(), fill.tradeSeq());
            Report report = toldFills.get(key);
            require(
                    listed.add(key)
                            && report != null
                            && report.side != null
                            && fill.equals(new Fill(
                                    report.timeMicros,
                                    report.clientOrderId,
                                    report.pair,
                                    report.tradeSeq,
                                    report.side,
                                    report.maker,
                                    report.price,
                                    report.quantity,
                                    report.fee,
                                    report.rebate,
                                    fill.reversed(),
                                    report.inUncross && (marksEveryUncross || fill.inUncross()))),
                    fill + " is listed twice, or was reported as " + report);
        }
        if (told.fills.size() < AccountCall.ReadFills.MAX_ROWS) {
            told.toldBefore.forEach(key -> require(
                    key.account != told.account || listed.contains(key), key + " was reported, and then not listed"));
        }
    }

    private void require(boolean holds, String problem) {
        if (!holds) {
            problems.add(problem);
        }
    }
}
