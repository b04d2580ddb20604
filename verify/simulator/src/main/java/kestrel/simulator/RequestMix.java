package kestrel.simulator;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.protocol.Action;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import org.jspecify.annotations.Nullable;

/** Random requests of every kind for some accounts, at prices close enough that many trade. */
final class RequestMix {
    static final long MIDDLE_TICKS = 100;
    static final long MOST_LOTS = 12;
    private static final int SPREAD_TICKS = 4;
    private static final int RECENT_ORDERS = 12;
    private static final List<TimeInForce> TIFS = List.of(
            TimeInForce.GTC, TimeInForce.GTC, TimeInForce.GTC, TimeInForce.POST_ONLY, TimeInForce.IOC, TimeInForce.FOK);

    private record Order(long account, long id, int pair) {}

    private final RandomGenerator random;
    private final long firstAccount;
    private final int accounts;
    private final int pairs;

    /** Orders that may be open, including those still on their way, so that cancels race with them. */
    private final List<Order> targets = new ArrayList<>();

    /** The latest orders, open or not, whose ids may be used again. */
    private final List<Order> recent = new ArrayList<>();

    /** Reports name a request by its id alone, so an id is used again only once its last use has been answered. */
    private final Set<Long> unanswered = new HashSet<>();

    private final Set<Long> reserved = new HashSet<>();
    private final boolean reusesIds;
    private final boolean quotes;
    private final boolean stops;
    private final boolean ocos;
    private final boolean icebergs;
    private final boolean trails;
    private final boolean amounts;
    private final boolean limitsValue;
    private final boolean sharesExpiries;
    private @Nullable Request ocoToMove;
    private long lastId;

    RequestMix(RandomGenerator random, long firstAccount, int accounts, int pairs, Controls controls) {
        reusesIds = controls.used();
        quotes = controls.has(Feature.QUOTES);
        stops = controls.has(Feature.STOPS);
        ocos = controls.has(Feature.OCO);
        trails = controls.has(Feature.TRAILS);
        icebergs = controls.has(Feature.ICEBERGS);
        amounts = controls.has(Feature.AMOUNTS);
        limitsValue = controls.has(Feature.TERMS);
        sharesExpiries = controls.has(Feature.EXPIRIES);
        this.random = random;
        this.firstAccount = firstAccount;
        this.accounts = accounts;
        this.pairs = pairs;
    }

    long nextId() {
        return ++lastId;
    }

    /** Keeps the newest id from being used again. False for any other, which has been. */
    boolean reserve(long id) {
        return id == lastId && reserved.add(id);
    }

    Request next() {
        if (sharesExpiries && random.nextInt(3) == 0) {
            return rareTaker();
        }
        Request request = draw();
        if (icebergs && request.isPriced() && random.nextInt(request.action == Action.NEW ? 3 : 10) == 0) {
            return request.withDisplay(random.nextInt(1, 4));
        }
        if (trails && request.isPriced() && random.nextInt(4) == 0) {
            return withTrail(request);
        }
        if (ocos && request.isPriced() && !request.market && request.tif == TimeInForce.GTC && random.nextBoolean()) {
            return request.action == Action.NEW ? asOco(request) : withPricesOfOco(request);
        }
        if (!stops || !request.isPriced() || random.nextInt(3) > 0) {
            return request;
        }
        if (request.action == Action.REPLACE && random.nextInt(3) == 0) {
            request.price = 0;
        } else if (request.market) {
            targets.add(new Order(request.account, request.clientOrderId, request.pair));
        }
        return request.withStop(price());
    }

    /** The takers that chance seldom makes: a fillable {@code fok} stop, and an {@code oco} that its replace moves across the book. */
    private Request rareTaker() {
        Request oco = ocoToMove;
        ocoToMove = null;
        if (oco != null) {
            long across = MIDDLE_TICKS + (oco.side == Side.BUY ? SPREAD_TICKS : -SPREAD_TICKS);
            return new Request()
                    .replace(oco.account, nextId(), oco.pair, oco.clientOrderId, across, oco.quantity)
                    .withStop(oco.stopPrice());
        }
        Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
        long away = side == Side.BUY ? SPREAD_TICKS : -SPREAD_TICKS;
        long account = firstAccount + random.nextInt(accounts);
        Request order = new Request()
                .limit(account, nextId(), random.nextInt(pairs), side, TimeInForce.FOK, MIDDLE_TICKS + away, lots());
        targets.add(new Order(account, order.clientOrderId, order.pair));
        if (random.nextBoolean()) {
            return order.withStop(price());
        }
        order.tif = TimeInForce.GTC;
        order.price = MIDDLE_TICKS - away;
        ocoToMove = order.orStopLimit(MIDDLE_TICKS + 2 * away, MIDDLE_TICKS + away);
        return order;
    }

    /** There are so few trails that a replace often has its order's. */
    private Request withTrail(Request request) {
        if (request.action == Action.NEW) {
            long maxSpend = request.side == Side.BUY ? MIDDLE_TICKS * lots() : 0;
            request.market(request.account, request.clientOrderId, request.pair, request.side, lots(), maxSpend);
        }
        request.price = 0;
        return random.nextBoolean() ? request.withTrail(random.nextInt(2, 5)) : request.withTrailBps(250);
    }

    /** Its stop price is mostly on the side that it must be on. */
    private Request asOco(Request order) {
        long away = random.nextInt(20) == 0 ? 0 : random.nextInt(1, 2 * SPREAD_TICKS);
        long stopPrice = order.side == Side.BUY ? order.price + away : order.price - away;
        return random.nextBoolean()
                ? order.orStopLimit(stopPrice, price())
                : order.orStopMarket(stopPrice, order.side == Side.BUY ? MIDDLE_TICKS * lots() : 0);
    }

    private Request withPricesOfOco(Request replace) {
        if (random.nextBoolean()) {
            replace.withStopLimit(price());
        }
        return random.nextBoolean() ? replace.withStop(price()) : replace;
    }

    private Request draw() {
        if (quotes && random.nextInt(3) == 0) {
            return QuoteMix.next(
                    random, firstAccount + random.nextInt(accounts), nextId(), random.nextInt(pairs), limitsValue);
        }
        int roll = random.nextInt(100);
        if (roll < 40 && !targets.isEmpty()) {
            Order target = random.nextInt(4) == 0 ? targets.getLast() : Dice.pick(random, targets);
            return roll < 25
                    ? new Request().cancel(target.account, nextId(), target.pair, target.id)
                    : new Request().replace(target.account, nextId(), target.pair, target.id, price(), lots());
        }
        Order order = new Order(firstAccount + random.nextInt(accounts), nextId(), random.nextInt(pairs));
        if (reusesIds) {
            order = perhapsWithUsedId(order);
        }
        Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
        if (amounts && roll >= 80 && roll < 90) {
            return new Request()
                    .buyFor(order.account, order.id, order.pair, random.nextLong(1, 2 * MIDDLE_TICKS * MOST_LOTS));
        }
        if (roll >= 92) {
            long maxSpend = side == Side.BUY && random.nextInt(3) > 0 ? MIDDLE_TICKS * lots() : 0;
            return new Request().market(order.account, order.id, order.pair, side, lots(), maxSpend);
        }
        if (roll == 91) {
            return new Request().cancel(order.account, order.id, order.pair, random.nextLong(1, lastId + 1));
        }
        targets.add(order);
        long lots = roll == 90 ? Long.MAX_VALUE / 2 : lots();
        return new Request().limit(order.account, order.id, order.pair, side, Dice.pick(random, TIFS), price(), lots);
    }

    void heard(Report report, int pair) {
        if (report.pairSeq == 0 && report.event != Event.UNKNOWN) {
            unanswered.remove(report.clientOrderId);
        }
        if (report.event == Event.DONE || report.event == Event.REJECTED || report.event == Event.REFUSED) {
            targets.remove(new Order(report.account, report.clientOrderId, pair));
        }
    }

    private Order perhapsWithUsedId(Order fresh) {
        Order order = fresh;
        if (random.nextInt(6) == 0 && !recent.isEmpty()) {
            Order used = Dice.pick(random, recent);
            if (!unanswered.contains(used.id) && !reserved.contains(used.id)) {
                order = new Order(used.account, used.id, random.nextBoolean() ? used.pair : fresh.pair);
            }
        }
        unanswered.add(order.id);
        recent.add(order);
        if (recent.size() > RECENT_ORDERS) {
            recent.removeFirst();
        }
        return order;
    }

    private long price() {
        return MIDDLE_TICKS + random.nextInt(-SPREAD_TICKS, SPREAD_TICKS + 1);
    }

    private long lots() {
        return 1 + random.nextLong(MOST_LOTS);
    }
}
