package kestrel.matching;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import kestrel.protocol.Action;
import kestrel.protocol.Encoder;
import kestrel.protocol.OrderState;
import kestrel.protocol.Outcome;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.protocol.ResultWriter;
import kestrel.protocol.Side;
import kestrel.protocol.Subject;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.Trade;

/** The trading rules as plainly as they can be written: one list of orders, sorted whenever it is needed. */
final class ReferenceShard {
    private static final BigInteger BPS = BigInteger.valueOf(10_000);

    private static final class Order {
        final long account;
        final long id;
        final int pair;
        final Side side;
        final TimeInForce tif;
        final boolean market;
        long price;
        long total;
        long filled;
        long value;
        long locked;

        Order(Request request) {
            account = request.account;
            id = request.clientOrderId;
            pair = request.pair;
            side = request.side;
            tif = request.tif;
            market = request.market;
            price = request.price;
            total = request.quantity;
            locked = request.locked;
        }

        long open() {
            return total - filled;
        }
    }

    private final Map<Integer, Pair> pairs = new HashMap<>();
    private final Map<Integer, Long> pairSeqs = new HashMap<>();
    private final Map<Integer, Long> tradeSeqs = new HashMap<>();
    private final Map<Integer, Long> lastPrices = new HashMap<>();
    /** Oldest first. */
    private final List<Order> resting = new ArrayList<>();

    private final ResultWriter out = new ResultWriter();

    void startEntry(Encoder entry) {
        out.wrap(entry);
    }

    void list(Pair pair) {
        pairs.put(pair.id(), pair);
    }

    List<OpenOrder> openOrders() {
        return resting.stream()
                .map(o -> new OpenOrder(o.account, o.id, o.pair, o.side, o.price, o.total, o.open()))
                .toList();
    }

    void process(Request request) {
        out.request(request, pairSeqs.merge(request.pair, 1L, Long::sum));
        if (request.action == Action.NEW) {
            arrive(new Order(request), Subject.REQUEST);
            return;
        }
        Outcome outcome = resting.stream()
                .filter(o -> o.account == request.account && o.id == request.target && o.pair == request.pair)
                .findAny()
                .map(order -> request.action == Action.CANCEL ? cancel(order) : replace(order, request))
                .orElse(Outcome.TOO_LATE);
        out.done(Subject.REQUEST, request.side, outcome, outcome == Outcome.APPLIED ? 0 : request.locked);
    }

    private Outcome cancel(Order order) {
        end(order, Subject.TARGET, Outcome.CANCELLED);
        return Outcome.APPLIED;
    }

    private Outcome replace(Order order, Request request) {
        long open = request.quantity - order.filled;
        if (open > 0 && terms(order).paid(order.side, request.price, open) > order.locked + request.locked) {
            return Outcome.SHORT_LOCK;
        }
        if (open > 0
                && order.tif == TimeInForce.POST_ONLY
                && !makers(order, request.price).isEmpty()) {
            return Outcome.WOULD_CROSS;
        }
        boolean keepsPlace = request.price == order.price && request.quantity <= order.total;
        order.locked += request.locked;
        if (open <= 0) {
            end(order, Subject.TARGET, Outcome.CANCELLED);
            return Outcome.APPLIED;
        }
        order.price = request.price;
        order.total = request.quantity;
        if (keepsPlace) {
            reportResting(order);
        } else {
            resting.remove(order);
            arrive(order, Subject.TARGET);
        }
        return Outcome.APPLIED;
    }

    private void arrive(Order order, Subject subject) {
        List<Order> makers = order.market ? makersInBand(order) : makers(order, order.price);
        long last = lastPrices.getOrDefault(order.pair, 0L);
        long reachable = makers.stream()
                .takeWhile(maker -> maker.account != order.account && !isOutsideCollar(order, maker.price, last))
                .mapToLong(Order::open)
                .sum();
        if (order.tif == TimeInForce.POST_ONLY && !makers.isEmpty()) {
            end(order, subject, Outcome.WOULD_CROSS);
            return;
        }
        if (order.tif == TimeInForce.FOK && reachable < order.open()) {
            end(order, subject, Outcome.NOT_FILLABLE);
            return;
        }
        if (order.market && !makers.isEmpty() && isTooSmall(order, makers.getFirst().price)) {
            end(order, subject, Outcome.BELOW_MIN_VALUE);
            return;
        }
        for (Order maker : makers) {
            long affordable = order.locked / terms(order).paid(order.side, maker.price, 1);
            long lots = Math.min(Math.min(order.open(), maker.open()), affordable);
            if (lots > 0 && isOutsideCollar(order, maker.price, last)) {
                end(order, subject, Outcome.PRICE_COLLAR);
                return;
            }
            if (lots > 0 && maker.account == order.account) {
                end(order, subject, Outcome.SELF_TRADE);
                return;
            }
            if (lots > 0) {
                trade(order, maker, lots);
            }
        }
        if (order.open() == 0) {
            end(order, subject, Outcome.FILLED);
        } else if (order.tif == TimeInForce.IOC) {
            end(order, subject, Outcome.EXPIRED);
        } else if (isOutsideCollar(order, order.price, last)) {
            end(order, subject, Outcome.PRICE_COLLAR);
        } else {
            resting.add(order);
            reportResting(order);
        }
    }

    private void trade(Order taker, Order maker, long lots) {
        Pair pair = terms(taker);
        long base = lots * pair.lotUnits();
        long quote = lots * maker.price * pair.tickLotUnits();
        boolean buys = taker.side == Side.BUY;
        Trade trade = new Trade();
        trade.tradeSeq = tradeSeqs.merge(pair.id(), 1L, Long::sum);
        trade.makerAccount = maker.account;
        trade.makerOrder = maker.id;
        trade.makerTotal = maker.total;
        trade.makerPostOnly = maker.tif == TimeInForce.POST_ONLY;
        trade.price = maker.price;
        trade.quantity = lots;
        trade.makerFee = fee(buys ? quote : base, pair.makerFeeBps());
        trade.takerFee = fee(buys ? base : quote, pair.takerFeeBps());
        trade.takerReleased = buys && !taker.market ? (taker.price - maker.price) * lots * pair.tickLotUnits() : 0;
        for (Order order : List.of(maker, taker)) {
            order.filled += lots;
            order.value += lots * maker.price;
        }
        trade.totals.set(maker.filled, maker.value, taker.filled, taker.value);
        out.trade(trade);
        lastPrices.put(pair.id(), maker.price);
        taker.locked -= (buys ? quote : base) + trade.takerReleased;
        maker.locked -= buys ? base : quote;
        if (maker.open() == 0) {
            end(maker, Subject.MAKER, Outcome.FILLED);
        }
    }

    private boolean isOutsideCollar(Order order, long price, long last) {
        long bps = terms(order).protection().collarBps();
        long away = order.side == Side.BUY ? price - last : last - price;
        return bps > 0 && last > 0 && away > 1 && away * 10_000 > last * bps;
    }

    private boolean isTooSmall(Order order, long best) {
        Pair pair = terms(order);
        long lots = Math.min(order.open(), order.locked / pair.paid(order.side, best, 1));
        return pair.cost(best, lots) < pair.protection().minValueUnits();
    }

    private static long fee(long received, int bps) {
        return Math.min(received, Math.ceilDiv(received * bps, 10_000));
    }

    /** All opposite orders, by price and then time. */
    private List<Order> opposite(Order taker) {
        return resting.stream()
                .filter(o -> o.pair == taker.pair && o.side != taker.side)
                .sorted(Comparator.comparingLong(o -> taker.side == Side.BUY ? o.price : -o.price))
                .toList();
    }

    private List<Order> makers(Order taker, long limit) {
        return opposite(taker).stream()
                .filter(o -> taker.side == Side.BUY ? o.price <= limit : o.price >= limit)
                .toList();
    }

    private List<Order> makersInBand(Order taker) {
        List<Order> all = opposite(taker);
        BigInteger band = BigInteger.valueOf(terms(taker).marketBandBps());
        return all.stream()
                .filter(o -> BigInteger.valueOf(Math.abs(o.price - all.getFirst().price))
                                .multiply(BPS)
                                .compareTo(
                                        BigInteger.valueOf(all.getFirst().price).multiply(band))
                        <= 0)
                .toList();
    }

    private void reportResting(Order order) {
        long needed = terms(order).paid(order.side, order.price, order.open());
        describeIfTraded(order);
        out.resting(order.open(), order.locked - needed);
        order.locked = needed;
    }

    private void end(Order order, Subject subject, Outcome outcome) {
        resting.remove(order);
        if (outcome != Outcome.FILLED) {
            describeIfTraded(order);
        }
        out.done(subject, order.side, outcome, order.locked);
    }

    private void describeIfTraded(Order order) {
        if (order.filled > 0) {
            out.orderState(new OrderState("", order.price, order.total, order.filled, order.value));
        }
    }

    private Pair terms(Order order) {
        return Objects.requireNonNull(pairs.get(order.pair));
    }
}
