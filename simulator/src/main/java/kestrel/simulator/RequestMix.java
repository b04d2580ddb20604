package kestrel.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;

/** Random requests of every kind for some accounts, at prices close enough that many trade. */
final class RequestMix {
    static final long MIDDLE_TICKS = 100;
    static final long MOST_LOTS = 12;
    private static final int SPREAD_TICKS = 4;
    private static final List<TimeInForce> TIFS = List.of(
            TimeInForce.GTC, TimeInForce.GTC, TimeInForce.GTC, TimeInForce.POST_ONLY, TimeInForce.IOC, TimeInForce.FOK);

    private record Order(long account, long id, int pair) {}

    private final RandomGenerator random;
    private final long firstAccount;
    private final int accounts;
    private final int pairs;

    /** Orders that may be open, including those still on their way, so that cancels race with them. */
    private final List<Order> targets = new ArrayList<>();

    private long lastId;

    RequestMix(RandomGenerator random, long firstAccount, int accounts, int pairs) {
        this.random = random;
        this.firstAccount = firstAccount;
        this.accounts = accounts;
        this.pairs = pairs;
    }

    long nextId() {
        return ++lastId;
    }

    Request next() {
        int roll = random.nextInt(100);
        if (roll < 40 && !targets.isEmpty()) {
            Order target = random.nextInt(4) == 0 ? targets.getLast() : Dice.pick(random, targets);
            return roll < 25
                    ? new Request().cancel(target.account, nextId(), target.pair, target.id)
                    : new Request().replace(target.account, nextId(), target.pair, target.id, price(), lots());
        }
        Order order = new Order(firstAccount + random.nextInt(accounts), nextId(), random.nextInt(pairs));
        Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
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

    void heard(Report report) {
        if (report.event == Event.DONE || report.event == Event.REJECTED || report.event == Event.REFUSED) {
            targets.remove(new Order(report.account, report.clientOrderId, report.pair));
        }
    }

    private long price() {
        return MIDDLE_TICKS + random.nextInt(-SPREAD_TICKS, SPREAD_TICKS + 1);
    }

    private long lots() {
        return 1 + random.nextLong(MOST_LOTS);
    }
}
