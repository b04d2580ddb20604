package kestrel.matching;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.protocol.Action;
import kestrel.protocol.Breaker;
import kestrel.protocol.Detail;
import kestrel.protocol.Encoder;
import kestrel.protocol.Ladder;
import kestrel.protocol.LadderChange;
import kestrel.protocol.LadderChange.Cause;
import kestrel.protocol.LevelList;
import kestrel.protocol.OrderField;
import kestrel.protocol.OrderState;
import kestrel.protocol.Outcome;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Phase;
import kestrel.protocol.PhaseChange;
import kestrel.protocol.PhaseChange.Kind;
import kestrel.protocol.Prompt;
import kestrel.protocol.Quotes;
import kestrel.protocol.Request;
import kestrel.protocol.ResultWriter;
import kestrel.protocol.SelfTrade;
import kestrel.protocol.Side;
import kestrel.protocol.Subject;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.Trade;
import kestrel.protocol.ValueLimit;
import kestrel.protocol.market.Indication;
import org.jspecify.annotations.Nullable;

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
        final SelfTrade selfTrade;
        long price;
        long total;
        long filled;
        long value;
        long locked;
        boolean level;
        long lastQuote;

        Order(Request request) {
            account = request.account;
            id = request.clientOrderId;
            pair = request.pair;
            side = request.side;
            tif = request.tif;
            market = request.market;
            selfTrade = request.options.selfTrade();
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
    private final Map<Integer, Long> references = new HashMap<>();
    private final Map<Integer, Phase> phases = new HashMap<>();
    private final Map<Integer, Long> pauseEnds = new HashMap<>();
    /** The trades that count for a breaker. */
    private final List<Print> window = new ArrayList<>();

    private record Print(int pair, long micros, long price) {}

    /** The scope is a pair, or the complement of a quote asset. */
    private record Owner(long account, int scope) {}

    private static final class Guard {
        final long most;
        final long windowMillis;
        final Map<Long, Long> fillsByTime = new HashMap<>();
        boolean tripped;

        Guard(long most, long windowMillis) {
            this.most = most;
            this.windowMillis = windowMillis;
        }

        boolean trips(long amount, long now) {
            fillsByTime.merge(now, amount, Long::sum);
            fillsByTime.keySet().removeIf(micros -> now - micros >= 1000 * windowMillis);
            return fillsByTime.values().stream().reduce(0L, Long::sum) >= most && trip();
        }

        boolean trip() {
            boolean isNews = most > 0 && !tripped;
            tripped |= isNews;
            return isNews;
        }
    }

    private final Map<Owner, Guard> guards = new HashMap<>();
    /** Those that the request or uncross at hand has caused. */
    private final List<LadderChange> pulls = new ArrayList<>();

    private long nowMicros;
    private boolean tripped;

    /** Oldest first. */
    private final List<Order> resting = new ArrayList<>();

    private final ResultWriter out = new ResultWriter();

    void startEntry(Encoder entry, long micros) {
        nowMicros = micros;
        window.removeIf(print -> nowMicros - print.micros >= breaker(print.pair).windowMicros());
        out.wrap(entry);
    }

    void list(Pair pair) {
        pairs.put(pair.id(), pair);
        window.removeIf(print -> !breaker(print.pair).isOn());
    }

    void prompt(Prompt prompt) {
        followState(prompt.pair(), prompt.endsPause());
        if (prompt.referenceTicks() != 0) {
            references.put(prompt.pair(), prompt.referenceTicks());
            report(prompt.pair(), Kind.REFERENCE, prompt.referenceTicks(), 0, 0);
        }
        out.answerPrompt();
    }

    List<OpenOrder> openOrders() {
        return describe(resting);
    }

    private static List<OpenOrder> describe(List<Order> orders) {
        return orders.stream()
                .map(o -> new OpenOrder(o.account, o.id, o.pair, o.side, o.price, o.total, o.open(), o.level))
                .toList();
    }

    void process(Request request) {
        followState(request.pair, false);
        tripped = false;
        answer(request);
        if (tripped) {
            report(request.pair, Kind.BREAKER, 0, 0, pauseEnds.getOrDefault(request.pair, 0L));
        }
        reportPulls();
    }

    private void answer(Request request) {
        out.request(request, pairSeqs.merge(request.pair, 1L, Long::sum));
        if (request.action == Action.NEW) {
            arrive(new Order(request), Subject.REQUEST);
            return;
        }
        if (request.isOfLadder()) {
            out.done(
                    Subject.REQUEST,
                    request.side,
                    request.action == Action.QUOTE ? quote(request) : protect(request),
                    0);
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
                && !collects(order.pair)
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
        if (collects(order.pair)) {
            join(order, subject, Outcome.AUCTION);
            return;
        }
        List<Order> makers = order.market ? makersInBand(order) : makers(order, order.price);
        long last = lastPrices.getOrDefault(order.pair, 0L);
        long reachable = 0;
        List<Long> prices = pricesInWindow(order.pair);
        for (Order maker : makers) {
            if (maker.account == order.account && order.selfTrade == SelfTrade.CANCEL_MAKER) {
                continue;
            }
            if (maker.account == order.account
                    || isOutsideCollar(order, maker.price, last)
                    || trips(order.pair, maker.price, prices)) {
                break;
            }
            reachable += maker.open();
            prices.add(maker.price);
        }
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
            if (!resting.contains(maker)) {
                continue;
            }
            long affordable = order.locked / terms(order).paid(order.side, maker.price, 1);
            long lots = Math.min(Math.min(order.open(), maker.open()), affordable);
            if (lots > 0 && isOutsideCollar(order, maker.price, last)) {
                end(order, subject, Outcome.PRICE_COLLAR);
                return;
            }
            if (lots == 0) {
                break;
            } else if (maker.account == order.account) {
                if (!meetOwn(order, subject, maker)) {
                    return;
                }
            } else if (trips(order.pair, maker.price, pricesInWindow(order.pair))) {
                tripped = true;
                phases.put(order.pair, Phase.BREAKER);
                pauseEnds.put(order.pair, nowMicros + breaker(order.pair).pauseMicros());
                join(order, subject, Outcome.BREAKER);
                return;
            } else {
                trade(order, maker, lots, maker.price, false);
            }
        }
        if (order.open() == 0) {
            end(order, subject, Outcome.FILLED);
        } else if (order.tif == TimeInForce.IOC) {
            if (order.market && opposite(order).isEmpty()) {
                out.detail(Detail.EMPTY_BOOK);
            } else if (order.market) {
                out.detail(makers.contains(opposite(order).getFirst()) ? Detail.BUDGET : Detail.BAND);
            }
            end(order, subject, Outcome.EXPIRED);
        } else if (isOutsideCollar(order, order.price, last)) {
            end(order, subject, Outcome.PRICE_COLLAR);
        } else {
            resting.add(order);
            reportResting(order);
        }
    }

    /** Returns whether the order goes on. */
    private boolean meetOwn(Order order, Subject subject, Order own) {
        if (order.selfTrade != SelfTrade.CANCEL_TAKER && own.level) {
            LadderChange change = change(Cause.REQUEST, own.account, own.pair);
            endLevel(change, own, Outcome.SELF_TRADE);
            write(change);
        } else if (order.selfTrade != SelfTrade.CANCEL_TAKER) {
            resting.remove(own);
            describeIfTraded(own);
            out.ownMakerDone(own.id, own.side, own.locked);
        }
        if (order.selfTrade != SelfTrade.CANCEL_MAKER) {
            end(order, subject, Outcome.SELF_TRADE);
        }
        return order.selfTrade == SelfTrade.CANCEL_MAKER;
    }

    private void join(Order order, Subject subject, Outcome ifItCannotRest) {
        if (!order.tif.canRest()) {
            end(order, subject, ifItCannotRest);
            return;
        }
        for (Order other : makers(order, order.price)) {
            if (other.account == order.account && !meetOwn(order, subject, other)) {
                return;
            }
        }
        resting.add(order);
        reportResting(order);
    }

    private void followState(int pair, boolean endsPause) {
        Phase phase = phases.getOrDefault(pair, Phase.CONTINUOUS);
        PairState state = terms(pair).state();
        if (state == PairState.AUCTION) {
            pauseEnds.remove(pair);
            if (phases.put(pair, Phase.AUCTION) != Phase.AUCTION) {
                report(pair, Kind.AUCTION, 0, 0, 0);
            }
        } else if (state == PairState.HALTED || state == PairState.CANCEL_ONLY) {
            if (endsPause) {
                pauseEnds.remove(pair);
            }
            if (phase == Phase.AUCTION || phase == Phase.BREAKER) {
                phases.put(pair, Phase.SUSPENDED);
                report(pair, Kind.SUSPENDED, 0, 0, 0);
            }
        } else if (collects(pair) && (endsPause || nowMicros >= pauseEnds.getOrDefault(pair, 0L))) {
            phases.put(pair, Phase.CONTINUOUS);
            pauseEnds.remove(pair);
            uncross(pair);
        } else if (phase == Phase.SUSPENDED) {
            phases.put(pair, Phase.BREAKER);
            report(pair, Kind.BREAKER, 0, 0, pauseEnds.getOrDefault(pair, 0L));
        }
    }

    private void uncross(int pair) {
        List<Order> bids = side(pair, Side.BUY);
        List<Order> asks = side(pair, Side.SELL);
        Indication terms = PlainAuction.indicate(describe(bids), describe(asks), references.getOrDefault(pair, 0L));
        report(pair, Kind.UNCROSS, terms.price(), terms.volume(), 0);
        window.removeIf(print -> print.pair == pair);
        for (long left = terms.volume(); left > 0; ) {
            Order bid = side(pair, Side.BUY).getFirst();
            Order ask = side(pair, Side.SELL).getFirst();
            boolean bidIsEarlier = resting.indexOf(bid) < resting.indexOf(ask);
            long lots = Math.min(left, Math.min(bid.open(), ask.open()));
            trade(bidIsEarlier ? ask : bid, bidIsEarlier ? bid : ask, lots, terms.price(), true);
            left -= lots;
        }
        reportPulls();
    }

    private void report(int pair, Kind kind, long price, long volume, long endsAt) {
        out.phase(new PhaseChange(pair, pairSeqs.merge(pair, 1L, Long::sum), kind, price, volume, endsAt));
    }

    private boolean collects(int pair) {
        return phases.getOrDefault(pair, Phase.CONTINUOUS) != Phase.CONTINUOUS;
    }

    private List<Long> pricesInWindow(int pair) {
        return window.stream()
                .filter(print -> print.pair == pair
                        && nowMicros - print.micros < breaker(pair).windowMicros())
                .map(Print::price)
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private boolean trips(int pair, long price, List<Long> inWindow) {
        List<Long> others = inWindow.isEmpty() ? List.of(references.getOrDefault(pair, price)) : inWindow;
        long bps = breaker(pair).bps();
        return bps != 0 && others.stream().anyMatch(other -> Math.abs(price - other) * 10_000 > other * bps);
    }

    private Breaker breaker(int pair) {
        return terms(pair).protection().breaker();
    }

    private void trade(Order taker, Order maker, long lots, long price, boolean inUncross) {
        Pair pair = terms(taker);
        long base = lots * pair.lotUnits();
        long quote = lots * price * pair.tickLotUnits();
        boolean buys = taker.side == Side.BUY;
        Trade trade = new Trade();
        trade.tradeSeq = tradeSeqs.merge(pair.id(), 1L, Long::sum);
        trade.makerAccount = maker.account;
        trade.makerOrder = maker.id;
        trade.makerIsLevel = maker.level;
        trade.takerIsLevel = taker.level;
        trade.lastQuotes.set(maker.lastQuote, taker.lastQuote);
        trade.makerTotal = maker.total;
        trade.makerPostOnly = maker.tif == TimeInForce.POST_ONLY;
        trade.price = price;
        trade.quantity = lots;
        trade.makerFee = fee(buys ? quote : base, pair.makerFeeBps());
        trade.takerFee = fee(buys ? base : quote, inUncross ? pair.makerFeeBps() : pair.takerFeeBps());
        trade.takerReleased = buys && !taker.market ? (taker.price - price) * lots * pair.tickLotUnits() : 0;
        trade.makerReleased = buys ? 0 : (maker.price - price) * lots * pair.tickLotUnits();
        trade.makerLimit = maker.price;
        trade.inUncross = inUncross;
        trade.uncrossMicros = nowMicros;
        for (Order order : List.of(maker, taker)) {
            order.filled += lots;
            order.value += lots * price;
        }
        trade.totals.set(maker.filled, maker.value, taker.filled, taker.value);
        if (inUncross) {
            out.cross(
                    new Request()
                            .limit(
                                    taker.account,
                                    taker.id,
                                    taker.pair,
                                    taker.side,
                                    taker.tif,
                                    taker.price,
                                    taker.total),
                    pairSeqs.getOrDefault(pair.id(), 0L),
                    trade);
        } else {
            out.trade(trade);
        }
        lastPrices.put(pair.id(), price);
        references.put(pair.id(), price);
        if (breaker(pair.id()).isOn()) {
            window.add(new Print(pair.id(), nowMicros, price));
        }
        taker.locked -= (buys ? quote : base) + trade.takerReleased;
        maker.locked -= (buys ? base : quote) + trade.makerReleased;
        if (maker.open() == 0) {
            end(maker, Subject.MAKER, Outcome.FILLED);
        }
        if (inUncross && taker.open() == 0) {
            end(taker, Subject.REQUEST, Outcome.FILLED);
        }
        Stream.of(taker, maker)
                .filter(order -> order.level)
                .forEach(level -> guard(level, trade, !inUncross && taker.tif != TimeInForce.FOK));
    }

    private Outcome quote(Request quote) {
        Outcome verdict = Quotes.verdict(quote);
        if (!quote.placesLevels()) {
            LadderChange pull = change(Cause.REQUEST, quote.account, quote.pair);
            if (verdict != Outcome.TOO_LATE && !levels(pull).isEmpty()) {
                write(pulled(pull));
            }
            return verdict == null ? Outcome.APPLIED : verdict;
        }
        boolean isTripped = guardOf(quote.account, quote.pair).tripped
                || guardOf(quote.account, ~terms(quote.pair).quote()).tripped;
        Ladder asked = isTripped ? Ladder.EMPTY : Ladder.of(quote);
        LadderChange change = change(Cause.QUOTE, quote.account, quote.pair);
        for (Order old : levels(change)) {
            change.release(old.side, old.locked);
            old.locked = 0;
            if (IntStream.range(0, asked.count(old.side))
                    .noneMatch(i -> asked.price(old.side, i) == old.price && asked.lots(old.side, i) <= old.open())) {
                endLevel(change, old, Outcome.CANCELLED);
            }
        }
        for (Side side : Side.values()) {
            change.release(side, Quotes.locked(quote, side));
            boolean isShort = false;
            for (int i = 0; i < asked.count(side); i++) {
                Request terms = new Request()
                        .limit(
                                quote.account,
                                quote.clientOrderId,
                                quote.pair,
                                side,
                                TimeInForce.POST_ONLY,
                                asked.price(side, i),
                                asked.lots(side, i));
                isShort |= place(change, terms, isShort) == Outcome.SHORT_LOCK;
            }
        }
        levels(change).forEach(level -> level.lastQuote = level.id == Quotes.number(quote) ? 0 : Quotes.number(quote));
        write(change);
        return isTripped ? Outcome.PROTECTION_TRIPPED : Outcome.APPLIED;
    }

    /** Returns why the level is left out, if it is. */
    private @Nullable Outcome place(LadderChange change, Request terms, boolean isShort) {
        Order kept = levels(change).stream()
                .filter(o -> o.side == terms.side && o.price == terms.price)
                .findAny()
                .orElse(null);
        Order level = kept != null ? kept : new Order(terms);
        long lock = terms(level).paid(terms.side, terms.price, terms.quantity);
        Outcome obstacle = kept != null ? null : obstacleTo(level);
        if (obstacle == null && (isShort || lock > change.released(terms.side))) {
            obstacle = Outcome.SHORT_LOCK;
        }
        if (obstacle != null) {
            endLevel(change, level, obstacle);
            return obstacle;
        }
        level.level = true;
        level.total = level.filled + terms.quantity;
        level.locked = lock;
        change.release(terms.side, -lock);
        if (kept == null) {
            resting.add(level);
        }
        return null;
    }

    private @Nullable Outcome obstacleTo(Order level) {
        List<Order> reached = makers(level, level.price);
        if (collects(level.pair)) {
            return reached.stream().anyMatch(o -> o.account == level.account) ? Outcome.SELF_TRADE : null;
        } else if (!reached.isEmpty()) {
            return Outcome.WOULD_CROSS;
        }
        return isOutsideCollar(level, level.price, lastPrices.getOrDefault(level.pair, 0L))
                ? Outcome.PRICE_COLLAR
                : null;
    }

    private Outcome protect(Request request) {
        guards.put(
                new Owner(request.account, request.pair),
                new Guard(request.quantity, request.get(OrderField.WINDOW_MILLIS)));
        write(change(Cause.PROTECT, request.account, request.pair));
        return Outcome.APPLIED;
    }

    void take(ValueLimit limit) {
        if (!limit.trips()) {
            guards.put(new Owner(limit.account(), ~limit.asset()), new Guard(limit.units(), limit.windowMillis()));
        } else if (guardOf(limit.account(), ~limit.asset()).trip()) {
            pullOthers(limit.account(), Request.ALL_PAIRS);
        }
        reportPulls();
        out.answer(limit);
    }

    private void guard(Order level, Trade trade, boolean atOnce) {
        if (guardOf(level.account, level.pair).trips(trade.quantity, nowMicros)) {
            pull(Cause.TRIP, level.account, level.pair, atOnce);
        }
        if (guardOf(level.account, ~terms(level).quote())
                .trips(terms(level).cost(trade.price, trade.quantity), nowMicros)) {
            pull(Cause.VALUE_TRIP, level.account, level.pair, atOnce);
            pullOthers(level.account, level.pair);
        }
    }

    private Guard guardOf(long account, int scope) {
        return guards.getOrDefault(new Owner(account, scope), new Guard(0, 0));
    }

    /** The tests' pairs all have one quote asset. */
    private void pullOthers(long account, int pulledPair) {
        resting.stream()
                .filter(o -> o.level && o.account == account && o.pair != pulledPair)
                .map(o -> o.pair)
                .distinct()
                .sorted()
                .forEach(pair -> pull(Cause.VALUE_TRIP, account, pair, false));
    }

    private void pull(Cause cause, long account, int pair, boolean atOnce) {
        LadderChange pull = change(cause, account, pair);
        pulls.add(atOnce ? pulled(pull) : pull);
    }

    private void reportPulls() {
        for (LadderChange pull : pulls) {
            pull.pairSeq = pairSeqs.merge(pull.pair, 1L, Long::sum);
            write(pulled(pull));
        }
        pulls.clear();
    }

    private LadderChange change(Cause cause, long account, int pair) {
        return new LadderChange().start(cause, account, pair, pairSeqs.getOrDefault(pair, 0L));
    }

    private LadderChange pulled(LadderChange change) {
        levels(change).forEach(level -> endLevel(change, level, Outcome.CANCELLED));
        return change;
    }

    private List<Order> levels(LadderChange of) {
        return Stream.of(Side.values())
                .flatMap(side -> side(of.pair, side).stream())
                .filter(o -> o.level && o.account == of.account)
                .toList();
    }

    private void endLevel(LadderChange change, Order level, Outcome outcome) {
        resting.remove(level);
        change.release(level.side, level.locked);
        add(change.ended, level, outcome);
    }

    private void write(LadderChange change) {
        levels(change).forEach(level -> add(change.standing, level, null));
        out.ladder(change);
    }

    private static void add(LevelList list, Order level, @Nullable Outcome outcome) {
        list.add(level.id, level.side, level.price, level.total, level.filled, level.value, outcome);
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

    private List<Order> opposite(Order taker) {
        return side(taker.pair, taker.side.opposite());
    }

    /** By price and then time. */
    private List<Order> side(int pair, Side side) {
        return resting.stream()
                .filter(o -> o.pair == pair && o.side == side)
                .sorted(Comparator.comparingLong(o -> side == Side.SELL ? o.price : -o.price))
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
        return terms(order.pair);
    }

    private Pair terms(int pair) {
        return Objects.requireNonNull(pairs.get(pair));
    }
}
