package kestrel.matching;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import kestrel.protocol.Action;
import kestrel.protocol.Breaker;
import kestrel.protocol.Conditions;
import kestrel.protocol.FeeRates;
import kestrel.protocol.Ladder;
import kestrel.protocol.OrderField;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Prompt;
import kestrel.protocol.Protection;
import kestrel.protocol.Quotes;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.SelfTrade;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.ValueLimit;

/** Accepted requests of every kind. Few accounts and narrow prices make the rules' corners common. */
final class RandomFlow {
    private static final int[] FEES = {0, 1, 25, 9_999, 10_000, 20_000};
    private static final int[] RATES = {0, 1, 155, 30_000, FeeRates.WHOLE};
    private static final int[] BANDS = {0, 1, 150, 1_000, 10_000, Integer.MAX_VALUE};

    private static final int[] COLLARS = {0, 0, 0, 1, 200, 5_000, Protection.MAX_COLLAR_BPS};

    private static final int[] BREAKERS = {0, 0, 1, 100, 500, 3_000, Breaker.MAX_BPS};
    private static final int[] MILLIS = {1, 3, 20, 60_000};

    private final Random random;
    private final int accounts;
    private final int priceRange;
    private final long lowestPrice;
    private final int stopsOneIn;
    private final List<Pair> pairs = new ArrayList<>();
    /** Requests for them still come, as from a partition that has yet to hear. */
    private final List<Pair> ended = new ArrayList<>();

    private final List<Request> placed = new ArrayList<>();
    private long lastId;

    RandomFlow(Random random, int accounts, int priceRange) {
        this.random = random;
        this.accounts = accounts;
        this.priceRange = priceRange;
        lowestPrice = new long[] {1, 100, 1_000_000}[random.nextInt(3)];
        stopsOneIn = pick(new int[] {3, 8, 30});
        for (int left = 1 + random.nextInt(3); left > 0; left--) {
            pairs.add(terms(left * 40, 1 + random.nextInt(1000), 1 + random.nextInt(50)));
        }
    }

    List<Pair> pairs() {
        return pairs;
    }

    /** The terms that one action of an operator gives. */
    List<Pair> changedPairs() {
        Pair old = pick(pairs);
        if (random.nextInt(40) > 0) {
            return List.of(changed(old));
        }
        pairs.remove(old);
        ended.add(old);
        if (!pairs.isEmpty() && random.nextInt(4) == 0) {
            return List.of(old.withState(PairState.DELISTED));
        }
        pairs.add(terms(0, 1 + old.lotUnits() * random.nextInt(1, 4) / 2, old.tickLotUnits())
                .succeeding(old, old.id() + 1));
        return List.of(old.withState(PairState.RELISTED), pairs.getLast());
    }

    private Pair anyPair() {
        return pick(ended.isEmpty() || random.nextInt(30) > 0 ? pairs : ended);
    }

    /** With new fees, band and protection, and mostly open. */
    private Pair changed(Pair old) {
        return terms(old.id(), old.lotUnits(), old.tickLotUnits())
                .succeeding(old, old.id())
                .withState(
                        random.nextInt(3) > 0
                                ? PairState.OPEN
                                : pick(List.of(PairState.AUCTION, pick(PairState.SETTABLE))));
    }

    Prompt prompt() {
        long reference = random.nextBoolean() ? 0 : lowestPrice + random.nextInt(priceRange);
        return new Prompt(pick(pairs).id(), random.nextInt(4) == 0, reference);
    }

    ValueLimit valueLimit() {
        return new ValueLimit(
                1L + random.nextInt(accounts),
                0,
                switch (random.nextInt(5)) {
                    case 0 -> ValueLimit.Step.TRIP;
                    case 1 -> ValueLimit.Step.NUMBER;
                    default -> ValueLimit.Step.SET;
                },
                random.nextInt(200) * (lowestPrice + priceRange),
                pick(MILLIS));
    }

    Request next() {
        int dice = random.nextInt(13);
        Request request = dice >= 10 ? quoteOrProtect() : placed.isEmpty() || dice < 6 ? order() : amendment(dice < 8);
        request.number = lastId;
        if ((request.action == Action.NEW || request.placesLevels()) && random.nextBoolean()) {
            request.with(OrderField.FIRM, random.nextInt(3));
            request.with(
                    OrderField.FEE_RATES,
                    random.nextBoolean()
                            ? FeeRates.OF_PAIR
                            : FeeRates.of(pick(RATES) * (random.nextBoolean() ? 1 : -1), pick(RATES)));
        }
        return request;
    }

    private Request order() {
        Pair pair = anyPair();
        Side side = pick(List.of(Side.values()));
        long account = 1L + random.nextInt(accounts);
        Request order = new Request();
        boolean isStop = random.nextInt(stopsOneIn) == 0;
        if (random.nextInt(isStop ? 3 : 10) == 0) {
            order.market(account, ++lastId, pair.id(), side, quantity() * 3, 0);
            order.locked = side == Side.SELL
                    ? pair.baseUnits(order.quantity)
                    : random.nextLong(pair.cost(lowestPrice + priceRange, order.quantity * 2));
        } else {
            TimeInForce tif = random.nextBoolean() ? TimeInForce.GTC : pick(List.of(TimeInForce.values()));
            order.limit(account, ++lastId, pair.id(), side, tif, price(isStop ? side.opposite() : side), quantity());
            order.locked = pair.paid(side, order.price, order.quantity);
        }
        if (!isStop && !order.market && random.nextInt(40) == 0) {
            // Enough for the parts of one request to outnumber its ids.
            order.quantity = random.nextLong(100, 500);
            order.locked = pair.paid(side, order.price, order.quantity);
        }
        if (isStop && order.market && side == Side.BUY) {
            order.maxSpend = ++order.locked;
        }
        if (!isStop && order.market && side == Side.BUY && random.nextBoolean()) {
            order.quantity = 0;
            order.maxSpend = ++order.locked;
        }
        if (!isStop && order.tif == TimeInForce.GTC && random.nextInt(stopsOneIn) == 0) {
            makeOco(order, pair);
        } else if (!isStop && order.tif.canRest() && random.nextInt(stopsOneIn) == 0) {
            order.withDisplay(1L + random.nextInt(3));
        }
        if (isStop && order.market && random.nextBoolean()) {
            placed.add(withTrail(order));
        } else if (isStop || !order.market) {
            placed.add(isStop ? order.withStop(price(side.opposite())) : order);
        }
        return random.nextInt(4) == 0
                ? order.with(RequestOptions.NONE.withSelfTrade(pick(List.of(SelfTrade.values()))))
                : order;
    }

    private Request withTrail(Request request) {
        long ticks = 1L + random.nextInt(random.nextBoolean() ? 3 : priceRange);
        long bps = Math.clamp(ticks * 10_000 / (lowestPrice + priceRange), 1, Conditions.MAX_TRAIL_BPS);
        return random.nextBoolean() ? request.withTrail(ticks) : request.withTrailBps(bps);
    }

    private void makeOco(Request order, Pair pair) {
        long away = 1L + random.nextInt(priceRange);
        long stopPrice = order.side == Side.BUY ? order.price + away : order.price - away;
        if (stopPrice > 0 && random.nextBoolean()) {
            order.orStopLimit(stopPrice, price(order.side.opposite()));
        } else if (stopPrice > 0) {
            order.orStopMarket(stopPrice, order.side == Side.BUY ? 1 + random.nextLong(2 * order.locked) : 0);
        }
        order.locked = order.lockOn(pair);
    }

    private Request quoteOrProtect() {
        Pair pair = anyPair();
        long account = 1L + random.nextInt(accounts);
        int dice = random.nextInt(20);
        if (dice < 5) {
            return new Request().protect(account, ++lastId, pair.id(), random.nextInt(12), pick(MILLIS));
        }
        Ladder ladder = dice == 5 ? Ladder.EMPTY : ladder();
        Request quote = new Request().quote(account, ++lastId, pair.id(), ladder);
        if (dice < 8) {
            return dice == 5 ? quote : dice == 6 ? Quotes.outdate(quote) : Quotes.fail(quote, Reason.BAD_PRICE);
        }
        quote.locked = ladder.need(pair, Side.BUY) / (random.nextInt(4) == 0 ? 3 : 1);
        return quote.with(OrderField.LOCKED_BASE, ladder.need(pair, Side.SELL) / (random.nextInt(4) == 0 ? 3 : 1));
    }

    private Ladder ladder() {
        Ladder.Builder levels = Ladder.builder();
        long middle = lowestPrice + (random.nextInt(4) == 0 ? random.nextInt(priceRange) : priceRange / 2);
        boolean isFull = random.nextInt(20) == 0;
        for (int step = isFull ? Ladder.MAX_LEVELS : random.nextInt(6); step > 0; step--) {
            if (middle > step && (isFull || random.nextInt(4) > 0)) {
                levels.bid(middle - step, 1L + random.nextInt(4));
            }
            if (isFull || random.nextInt(4) > 0) {
                levels.ask(middle + step - 1, 1L + random.nextInt(4));
            }
        }
        return levels.build();
    }

    private Request amendment(boolean cancel) {
        int reach = random.nextBoolean() ? placed.size() : Math.min(8, placed.size());
        Request target = placed.get(placed.size() - 1 - random.nextInt(reach));
        long account = random.nextInt(20) == 0 ? 1 + random.nextInt(accounts) : target.account;
        int pair = random.nextInt(20) == 0 ? pick(pairs).id() : target.pair;
        if (cancel) {
            return new Request().cancel(account, ++lastId, pair, target.clientOrderId);
        }
        long price = random.nextBoolean() ? target.price : price(target.side);
        Request replace = new Request().replace(account, ++lastId, pair, target.clientOrderId, price, quantity());
        if (price == 0 && random.nextInt(4) < (target.trails() ? 3 : 1)) {
            var _ = target.trails() && random.nextBoolean() ? replace.with(target.conditions()) : withTrail(replace);
        } else if (price == 0 || random.nextInt(target.stopPrice() != 0 ? 2 : 30) == 0) {
            replace.withStop(
                    target.stopPrice() != 0 && random.nextBoolean()
                            ? target.stopPrice()
                            : price(target.side.opposite()));
        }
        if (!replace.trails() && random.nextInt(target.conditions().stopLimitPrice() != 0 ? 3 : 40) == 0) {
            replace.withStopLimit(price(target.side.opposite()));
        }
        if (!replace.hasConditions() && random.nextInt(target.displayLots() != 0 ? 3 : 40) == 0) {
            replace.with(Conditions.ofIceberg(1L + random.nextInt(3)));
        }
        replace.side = target.side;
        Pair terms = Stream.concat(pairs.stream(), ended.stream())
                .filter(p -> p.id() == pair)
                .findAny()
                .orElseThrow();
        long whole = terms.paid(target.side, price, replace.quantity);
        replace.locked = switch (random.nextInt(4)) {
            case 0 -> 0;
            case 1 -> whole;
            default -> Math.max(0, whole - target.locked);
        };
        return replace;
    }

    /** Mostly on its own side of the middle, so that books grow deep. */
    private long price(Side side) {
        int offset = random.nextInt(priceRange);
        if (random.nextInt(4) > 0) {
            offset = offset / 2 + (side == Side.SELL ? priceRange / 2 : 0);
        }
        return lowestPrice + offset;
    }

    private long quantity() {
        return 1L + random.nextInt(random.nextInt(8) == 0 ? 60 : 10);
    }

    private Pair terms(int id, long lotUnits, long tickLotUnits) {
        int bps = pick(BREAKERS);
        Breaker breaker = bps == 0 ? Breaker.NONE : new Breaker(bps, pick(MILLIS), pick(MILLIS));
        return new Pair(id, "P" + id, 1, 0, lotUnits, tickLotUnits, pick(FEES), pick(FEES), pick(BANDS), 0)
                .withProtection(new Protection(
                        pick(COLLARS),
                        random.nextInt(3) == 0 ? 5 * lowestPrice * tickLotUnits : 0,
                        random.nextInt(3) == 0 ? 12 : 0,
                        breaker));
    }

    private int pick(int[] values) {
        return values[random.nextInt(values.length)];
    }

    private <T> T pick(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }
}
