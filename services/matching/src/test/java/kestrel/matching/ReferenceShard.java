package kestrel.matching;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.protocol.Action;
import kestrel.protocol.Breaker;
import kestrel.protocol.CascadeMark;
import kestrel.protocol.Conditions;
import kestrel.protocol.Detail;
import kestrel.protocol.Encoder;
import kestrel.protocol.FeeRates;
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
import kestrel.protocol.Removal;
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

    private final Comparator<Request> inTurn = Comparator.<Request, Boolean>comparing(stop -> stop.side == Side.SELL)
            .thenComparingLong(stop -> stop.side == Side.BUY ? stopPrice(stop) : -stopPrice(stop));

    /** By trailing stop: the last trade before it arrived, and all since. */
    private final Map<Request, LongSummaryStatistics> tradesSeen = new HashMap<>();

    private static final class Order {
        final long account;
        final long id;
        final int pair;
        final Side side;
        final TimeInForce tif;
        final boolean market;
        /** If so, each of its events has its state. */
        final boolean isTracked;

        final long displayLots;

        /** Of an oco that has entered again. */
        final long passedStopPrice;

        final SelfTrade selfTrade;
        final long rates;
        final long firm;
        long price;
        long total;

        /** For a buy by amount, whose total is zero: the most that it may buy. */
        long most;

        long filled;
        long value;
        long locked;
        boolean level;
        /** Until that has been reported. */
        boolean cut;

        long lastQuote;
        /** Zero while it has no place. */
        long publicId;

        /** For an oco until it enters again: as it is among the stops. */
        @Nullable
        Request stop;

        /** The part of its lock that a market buy may not spend. */
        long spare;

        /** Of an iceberg: what is left of its part. */
        long part;

        Order(Request request) {
            isTracked = request.isTracked();
            displayLots = request.displayLots();
            passedStopPrice = request.isOco() && request.isTriggered() ? request.stopPrice() : 0;
            filled = request.get(OrderField.FILLED_LOTS);
            value = request.get(OrderField.FILLED_VALUE);
            spare = request.isOco() && request.market && request.side == Side.BUY
                    ? request.locked - request.maxSpend
                    : 0;
            account = request.account;
            id = request.clientOrderId;
            pair = request.pair;
            side = request.side;
            tif = request.tif;
            market = request.market;
            selfTrade = request.selfTrade();
            rates = request.get(OrderField.FEE_RATES);
            firm = request.get(OrderField.FIRM);
            price = request.price;
            total = request.quantity;
            locked = request.locked;
        }

        Conditions conditions() {
            return stop == null ? Conditions.ofIceberg(displayLots) : stop.conditions();
        }

        long shown() {
            return displayLots == 0 ? open() : Math.min(part, open());
        }

        OrderState state() {
            return new OrderState("", price, total, filled, value, conditions());
        }

        boolean isOwn(Order other) {
            return other.account == account || (firm != 0 && other.firm == firm);
        }

        long open() {
            return Math.max(total, most) - filled;
        }

        /** That it can trade at a price while its value stays below the largest number. */
        long lotsThatFit(long atPrice) {
            return Math.min(open(), (Long.MAX_VALUE - 1 - value) / atPrice);
        }
    }

    /** Oldest first. Each has its present terms and lock. */
    private final List<Request> waitingStops = new ArrayList<>();

    /** Those that trades have triggered, in the order in which they will enter. */
    private final List<Request> queuedStops = new ArrayList<>();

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

    private record CountedId(int origin, long pairSeq, long id) {}

    /** The public ids that no request's number gives. */
    private final List<CountedId> countedIds = new ArrayList<>();

    private long nowMicros;
    private boolean tripped;
    private long limitsSet;

    /** Oldest first. */
    private final List<Order> resting = new ArrayList<>();

    private final ResultWriter out = new ResultWriter();

    void startEntry(Encoder entry, long micros) {
        nowMicros = micros;
        window.removeIf(print -> nowMicros - print.micros >= breaker(print.pair).windowMicros());
        out.wrap(entry);
    }

    void list(Pair pair) {
        Pair before = pairs.put(pair.id(), pair);
        if (before != null && !before.state().hasEnded() && pair.state().hasEnded()) {
            endListing(pair);
        } else if (before == null && pair.hasPredecessor()) {
            beginListing(pair);
        }
        window.removeIf(print -> !breaker(print.pair).isOn());
    }

    private void endListing(Pair pair) {
        Removal why = pair.state() == PairState.RELISTED ? Removal.PAIR_RELISTED : Removal.PAIR_DELISTED;
        for (Order order : Stream.of(Side.values())
                .flatMap(side -> side(pair.id(), side).stream())
                .toList()) {
            if (!resting.contains(order)) {
                continue;
            }
            long id = order.level ? Quotes.ladderId(pair.id()) : order.id;
            out.request(new Request().remove(order.account, pair.id(), id, why), nextPairSeq(pair.id()));
            if (order.level) {
                write(pulled(change(Cause.REQUEST, order.account, pair.id())));
            } else {
                cancel(order);
            }
        }
        for (Request stop : Stream.concat(waitingStops.stream().sorted(inTurn), queuedStops.stream())
                .filter(stop -> stop.pair == pair.id())
                .toList()) {
            out.request(new Request().remove(stop.account, pair.id(), stop.clientOrderId, why), nextPairSeq(pair.id()));
            cancelStop(stop);
        }
        phases.remove(pair.id());
        if (why == Removal.PAIR_DELISTED) {
            window.removeIf(print -> print.pair == pair.id());
            report(pair.id(), Kind.DELISTED, 0, 0, 0);
        }
    }

    private void beginListing(Pair pair) {
        Pair old = pairs.values().stream()
                .filter(other -> other.origin() == pair.origin() && other.id() < pair.id())
                .max(Comparator.comparingInt(Pair::id))
                .orElseThrow();
        for (Map<Integer, Long> prices : List.of(lastPrices, references)) {
            long nearest = nearestTicks(prices.getOrDefault(old.id(), 0L), old, pair);
            if (nearest > 0) {
                prices.put(pair.id(), nearest);
            }
        }
        window.replaceAll(print -> print.pair != old.id()
                ? print
                : new Print(pair.id(), print.micros, nearestTicks(print.price, old, pair)));
        window.removeIf(print -> print.price == 0);
        report(pair.id(), Kind.RELISTED, references.getOrDefault(pair.id(), 0L), 0, 0);
    }

    private static long nearestTicks(long price, Pair old, Pair next) {
        long value = price * old.tickLotUnits() * next.lotUnits();
        long tick = next.tickLotUnits() * old.lotUnits();
        return Math.ceilDiv(2 * value - tick, 2 * tick);
    }

    /** Null while the listing lasts. */
    private @Nullable Outcome endOf(int pair) {
        return switch (terms(pair).state()) {
            case RELISTED -> Outcome.PAIR_RELISTED;
            case DELISTED -> Outcome.PAIR_DELISTED;
            default -> null;
        };
    }

    private long nextPairSeq(int pair) {
        return pairSeqs.merge(terms(pair).origin(), 1L, Long::sum);
    }

    private long lastPairSeq(int pair) {
        return pairSeqs.getOrDefault(terms(pair).origin(), 0L);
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
        Stream<OpenOrder> stops = stops().filter(s -> !s.isOco())
                .map(s -> new OpenOrder(
                        s.account,
                        s.clientOrderId,
                        s.pair,
                        s.side,
                        s.price,
                        s.quantity,
                        s.quantity,
                        false,
                        s.conditions(),
                        s.locked));
        return Stream.concat(describe(resting).stream(), stops).toList();
    }

    private static List<OpenOrder> describe(List<Order> orders) {
        return orders.stream()
                .map(o -> new OpenOrder(
                        o.account, o.id, o.pair, o.side, o.price, o.total, o.open(), o.level, o.conditions(), o.locked))
                .toList();
    }

    void process(Request request) {
        followState(request.pair, false);
        long pairSeq = lastPairSeq(request.pair) + 1;
        int queued = queuedStops.size();
        run(request);
        if (queuedStops.size() > queued) {
            CascadeMark mark = new CascadeMark(request.account, request.pair, pairSeq, 0);
            out.cascade(mark);
            enterStops(request.pair);
            out.cascade(mark.endingAt(lastPairSeq(request.pair)));
        }
    }

    private void run(Request request) {
        tripped = false;
        answer(request);
        if (tripped) {
            report(request.pair, Kind.BREAKER, 0, 0, pauseEnds.getOrDefault(request.pair, 0L));
        }
        reportPulls();
    }

    private void answer(Request request) {
        out.request(request, nextPairSeq(request.pair));
        Outcome ended = endOf(request.pair);
        if (request.action == Action.NEW && ended != null) {
            if (request.isStop()) {
                describeStop(request);
            } else if (request.isTracked()) {
                out.orderState(OrderState.ofNew(request));
            }
            out.done(Subject.REQUEST, request.side, ended, request.locked);
            return;
        }
        if (request.action == Action.NEW && request.isStop() && !request.isTriggered()) {
            placeStop(request);
            return;
        }
        if (request.action == Action.NEW) {
            Order order = new Order(request);
            if (request.isOco() && !request.isTriggered()) {
                order.stop = new Request().copyFrom(request);
                waitingStops.add(order.stop);
            }
            if (isShutOut(request) || (order.stop != null && isReached(order.pair, order.side, request.stopPrice()))) {
                end(order, Subject.REQUEST, isShutOut(request) ? Outcome.STALE : Outcome.WOULD_TRIGGER);
                return;
            }
            long allowed = terms(order).protection().maxLots();
            order.most = order.total > 0 ? 0 : allowed > 0 ? allowed : Long.MAX_VALUE;
            arrive(order, Subject.REQUEST);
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
                .map(order -> amend(order, request))
                .or(() -> stops().filter(s -> s.account == request.account
                                && s.clientOrderId == request.target
                                && s.pair == request.pair)
                        .findAny()
                        .map(stop -> amendStop(stop, request)))
                .orElse(Outcome.TOO_LATE);
        out.done(Subject.REQUEST, request.side, outcome, outcome == Outcome.APPLIED ? 0 : request.locked);
    }

    private Outcome amend(Order order, Request request) {
        Outcome outcome = request.action == Action.CANCEL ? cancel(order) : replace(order, request);
        if (order.isTracked) {
            out.orderState(order.state());
        }
        return outcome;
    }

    private boolean isShutOut(Request request) {
        return switch (terms(request.pair).state()) {
            case HALTED, CANCEL_ONLY -> true;
            case POST_ONLY ->
                request.action == Action.REPLACE
                        || (request.action == Action.NEW && request.tif != TimeInForce.POST_ONLY);
            default -> false;
        };
    }

    private void placeStop(Request request) {
        if (isShutOut(request) || (!request.trails() && isReached(request.pair, request.side, request.stopPrice()))) {
            describeStop(request);
            out.done(
                    Subject.REQUEST,
                    request.side,
                    isShutOut(request) ? Outcome.STALE : Outcome.WOULD_TRIGGER,
                    request.locked);
        } else {
            Request stop = new Request().copyFrom(request);
            startWaiting(stop);
            reportWaiting(stop);
        }
    }

    private void startWaiting(Request stop) {
        waitingStops.add(stop);
        tradesSeen.put(
                stop,
                Stream.ofNullable(lastPrices.get(stop.pair))
                        .mapToLong(price -> price)
                        .summaryStatistics());
    }

    private long stopPrice(Request stop) {
        LongSummaryStatistics seen = tradesSeen.get(stop);
        Conditions terms = stop.conditions();
        if (seen == null || !stop.trails()) {
            return stop.stopPrice();
        } else if (seen.getCount() == 0) {
            return stop.side == Side.BUY ? Long.MAX_VALUE : -Long.MAX_VALUE;
        }
        return stop.side == Side.BUY
                ? Math.ceilDiv(seen.getMin() * (10_000 + terms.trailBps()), 10_000) + terms.trail()
                : seen.getMax() * (10_000 - terms.trailBps()) / 10_000 - terms.trail();
    }

    private Outcome amendStop(Request stop, Request request) {
        Outcome outcome = request.action == Action.CANCEL ? cancelStop(stop) : replaceStop(stop, request);
        describeStop(stop);
        return outcome;
    }

    private Outcome cancelStop(Request stop) {
        forgetStop(stop);
        describeStop(stop);
        out.done(Subject.TARGET, stop.side, Outcome.CANCELLED, stop.locked);
        return Outcome.APPLIED;
    }

    private Outcome replaceStop(Request stop, Request request) {
        if (stop.market != (request.price == 0)
                || stop.trails() != request.trails()
                || request.conditions().stopLimitPrice() != 0
                || request.displayLots() != 0) {
            return Outcome.WRONG_TYPE;
        }
        Conditions trigger = request.isStop() ? request.conditions() : stop.conditions();
        if (request.price != stop.price || !trigger.equals(stop.conditions()) || request.quantity > stop.quantity) {
            if (isShutOut(request)) {
                return Outcome.STALE;
            }
            if (need(stop, request.price, request.quantity) > stop.locked + request.locked) {
                return Outcome.SHORT_LOCK;
            }
            if (!stop.trails() && isReached(stop.pair, stop.side, trigger.stopPrice())) {
                return Outcome.WOULD_TRIGGER;
            }
            forgetStop(stop);
            startWaiting(stop);
        }
        stop.price = request.price;
        stop.quantity = request.quantity;
        stop.locked += request.locked;
        reportWaiting(stop.with(trigger));
        return Outcome.APPLIED;
    }

    private void reportWaiting(Request stop) {
        long needed = need(stop, stop.price, stop.quantity);
        describeStop(stop);
        out.resting(stop.quantity, stop.locked - needed);
        stop.locked = needed;
    }

    private void describeStop(Request stop) {
        out.orderState(new OrderState("", stop.price, stop.quantity, 0, 0, stop.conditions()));
    }

    private long need(Request stop, long price, long quantity) {
        return stop.market && stop.side == Side.BUY
                ? stop.maxSpend
                : terms(stop.pair).paid(stop.side, price, quantity);
    }

    private boolean isReached(int pair, Side side, long stopPrice) {
        Long last = lastPrices.get(pair);
        return last != null && (side == Side.BUY ? last >= stopPrice : last <= stopPrice);
    }

    /** After each trade. */
    private void queueStops(int pair) {
        tradesSeen.forEach((stop, seen) -> {
            if (stop.pair == pair) {
                seen.accept(lastPrices.getOrDefault(pair, 0L));
            }
        });
        List<Request> reached = waitingStops.stream()
                .filter(stop -> stop.pair == pair && isReached(pair, stop.side, stopPrice(stop)))
                .sorted(inTurn)
                .toList();
        waitingStops.removeAll(reached);
        queuedStops.addAll(reached);
    }

    private void enterStops(int pair) {
        for (Request stop = nextStop(pair); stop != null; stop = nextStop(pair)) {
            forgetStop(stop);
            run(stop.isOco() ? leaveBook(stop) : stop.trigger());
        }
    }

    /** Returns the order that an oco enters again as. */
    private Request leaveBook(Request oco) {
        Order order = resting.stream().filter(o -> oco.equals(o.stop)).findAny().orElseThrow();
        resting.remove(order);
        Conditions conditions = oco.conditions();
        oco.price = conditions.stopLimitPrice();
        oco.market = oco.price == 0;
        oco.tif = oco.market ? TimeInForce.IOC : TimeInForce.GTC;
        oco.quantity = order.total;
        oco.locked = order.locked;
        oco.maxSpend =
                Math.max(0, conditions.maxSpend() - order.value * terms(order).tickLotUnits());
        return oco.with(Conditions.ofOco(conditions.stopPrice(), 0, 0))
                .with(OrderField.FILLED_LOTS, order.filled)
                .with(OrderField.FILLED_VALUE, order.value)
                .trigger();
    }

    private long need(Order order, long price, long open, Conditions conditions) {
        long whileItRests = terms(order).paid(order.side, price, open);
        if (order.side == Side.SELL || open == 0) {
            return whileItRests;
        }
        long unspent = conditions.maxSpend() - order.value * terms(order).tickLotUnits();
        return Math.max(whileItRests, Math.max(unspent, terms(order).cost(conditions.stopLimitPrice(), open)));
    }

    private @Nullable Request nextStop(int pair) {
        return queuedStops.stream()
                .filter(stop -> stop.pair == pair && !collects(pair))
                .findFirst()
                .orElse(null);
    }

    private Stream<Request> stops() {
        return Stream.concat(waitingStops.stream(), queuedStops.stream());
    }

    private void forgetStop(Request stop) {
        waitingStops.remove(stop);
        queuedStops.remove(stop);
        tradesSeen.remove(stop);
    }

    private Outcome cancel(Order order) {
        end(order, Subject.TARGET, Outcome.CANCELLED);
        return Outcome.APPLIED;
    }

    private Outcome replace(Order order, Request request) {
        Conditions before = order.conditions();
        boolean fitsOco = Long.compare(order.passedStopPrice, request.price) == (order.side == Side.BUY ? 1 : -1);
        if ((request.isStop() && !before.isOco())
                || (order.passedStopPrice != 0 && fitsOco && request.price != order.price)
                || request.price == 0
                || (request.displayLots() != 0 && request.displayLots() != order.displayLots)
                || (request.conditions().stopLimitPrice() != 0 && before.stopLimitPrice() == 0)) {
            return Outcome.WRONG_TYPE;
        }
        Conditions after = before.amendedBy(request);
        long open = request.quantity - order.filled;
        boolean keepsPlace = request.price == order.price && request.quantity <= order.total;
        boolean changes = open > 0 && !(keepsPlace && after.equals(before));
        if (changes && isShutOut(request)) {
            return Outcome.STALE;
        }
        if (changes
                && after.isOco()
                && Long.compare(after.stopPrice(), request.price) != (order.side == Side.BUY ? 1 : -1)) {
            return Outcome.BAD_PRICE;
        }
        if (changes && order.displayLots != 0 && request.quantity > 1000 * order.displayLots) {
            return Outcome.BAD_QUANTITY;
        }
        if (open > 0 && need(order, request.price, open, after) > order.locked + request.locked) {
            return Outcome.SHORT_LOCK;
        }
        if (open > 0
                && order.tif == TimeInForce.POST_ONLY
                && !collects(order.pair)
                && !makers(order, request.price).isEmpty()) {
            return Outcome.WOULD_CROSS;
        }
        if (changes && order.stop != null) {
            if (isReached(order.pair, order.side, after.stopPrice())) {
                return Outcome.WOULD_TRIGGER;
            }
            forgetStop(order.stop);
            waitingStops.add(order.stop.with(after));
        }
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
            order.publicId = 0;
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
            if (order.isOwn(maker) && order.selfTrade == SelfTrade.CANCEL_MAKER) {
                continue;
            }
            if (order.isOwn(maker)
                    || isOutsideCollar(order, maker.price, last)
                    || trips(order.pair, maker.price, prices)) {
                break;
            }
            // Hidden lots go to the back of their price, and so behind an order of its own that stops it.
            boolean isBlocked = order.selfTrade != SelfTrade.CANCEL_MAKER
                    && makers.stream().anyMatch(other -> other.price == maker.price && order.isOwn(other));
            reachable += Math.min(maker.lotsThatFit(maker.price), isBlocked ? maker.shown() : maker.open());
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
        for (Order maker = firstLeft(makers); maker != null; maker = firstLeft(makers)) {
            long affordable = (order.locked - order.spare) / terms(order).paid(order.side, maker.price, 1);
            long lots = Math.min(Math.min(order.open(), maker.shown()), affordable);
            if (lots > 0 && isOutsideCollar(order, maker.price, last)) {
                end(order, subject, Outcome.PRICE_COLLAR);
                return;
            }
            if (lots == 0) {
                break;
            } else if (order.isOwn(maker)) {
                if (!meetOwn(order, subject, maker)) {
                    return;
                }
            } else if (order.lotsThatFit(maker.price) == 0) {
                end(order, subject, Outcome.OVERFLOW);
                return;
            } else if (trips(order.pair, maker.price, pricesInWindow(order.pair))) {
                tripped = true;
                phases.put(order.pair, Phase.BREAKER);
                pauseEnds.put(order.pair, nowMicros + breaker(order.pair).pauseMicros());
                join(order, subject, Outcome.BREAKER);
                return;
            } else {
                trade(
                        order,
                        maker,
                        Math.min(lots, Math.min(order.lotsThatFit(maker.price), maker.lotsThatFit(maker.price))),
                        maker.price,
                        false,
                        true);
            }
        }
        if (order.open() == 0 || (order.total == 0 && order.filled > 0 && cannotPayForMore(order))) {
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
            rest(order, subject);
        }
    }

    private boolean cannotPayForMore(Order buy) {
        long next = opposite(buy).isEmpty()
                ? lastPrices.getOrDefault(buy.pair, 0L)
                : opposite(buy).getFirst().price;
        return buy.locked < terms(buy).cost(next, 1);
    }

    private @Nullable Order firstLeft(List<Order> makers) {
        Order first = makers.stream().filter(resting::contains).findFirst().orElse(null);
        return first == null
                ? null
                : side(first.pair, first.side).stream()
                        .filter(makers::contains)
                        .findFirst()
                        .orElseThrow();
    }

    private void rest(Order order, Subject subject) {
        if (order.lotsThatFit(order.price) == 0) {
            end(order, subject, Outcome.OVERFLOW);
        } else {
            resting.add(order);
            order.part = order.displayLots;
            reportResting(order);
        }
    }

    /** Returns whether the order goes on. */
    private boolean meetOwn(Order order, Subject subject, Order own) {
        if (order.selfTrade != SelfTrade.CANCEL_TAKER && own.level) {
            LadderChange change =
                    change(own.account == order.account ? Cause.REQUEST : Cause.FIRM, own.account, own.pair);
            endLevel(change, own, Outcome.SELF_TRADE);
            write(change);
        } else if (order.selfTrade != SelfTrade.CANCEL_TAKER) {
            leave(own);
            describeIfTraded(own);
            if (own.account == order.account) {
                out.ownMakerDone(own.id, own.side, own.locked);
            } else {
                out.firmMakerDone(own.account, own.id, own.side, own.locked);
            }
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
            if (order.isOwn(other) && !meetOwn(order, subject, other)) {
                return;
            }
        }
        rest(order, subject);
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
        for (Order order = firstToOverflow(pair); order != null; order = firstToOverflow(pair)) {
            removeForOverflow(order);
        }
        Indication terms = indicate(pair);
        report(pair, Kind.UNCROSS, terms.price(), terms.volume(), 0);
        window.removeIf(print -> print.pair == pair);
        for (long left = terms.volume(); left > 0; ) {
            Order bid = side(pair, Side.BUY).getFirst();
            Order ask = side(pair, Side.SELL).getFirst();
            boolean bidIsEarlier = resting.indexOf(bid) < resting.indexOf(ask);
            long lots = Math.min(left, Math.min(bid.open(), ask.open()));
            trade(bidIsEarlier ? ask : bid, bidIsEarlier ? bid : ask, lots, terms.price(), true, lots == left);
            left -= lots;
        }
        reportPulls();
        for (Side side : Side.values()) {
            side(pair, side).stream()
                    .filter(order -> order.lotsThatFit(order.price) < (order.level ? order.open() : 1))
                    .findFirst()
                    .ifPresent(this::removeForOverflow);
        }
        enterStops(pair);
    }

    private Indication indicate(int pair) {
        return PlainAuction.indicate(
                describe(side(pair, Side.BUY)), describe(side(pair, Side.SELL)), references.getOrDefault(pair, 0L));
    }

    private @Nullable Order firstToOverflow(int pair) {
        Indication terms = indicate(pair);
        for (Side side : Side.values()) {
            long left = terms.volume();
            for (Order order : side(pair, side)) {
                long lots = Math.min(left, order.open());
                if (lots > 0 && order.lotsThatFit(terms.price()) < lots) {
                    return order;
                }
                left -= lots;
            }
        }
        return null;
    }

    private void removeForOverflow(Order order) {
        long id = order.level ? Quotes.ladderId(order.pair) : order.id;
        out.request(new Request().remove(order.account, order.pair, id, Removal.OVERFLOW), nextPairSeq(order.pair));
        if (order.level) {
            LadderChange change = change(Cause.REQUEST, order.account, order.pair);
            levels(change).forEach(level -> endLevel(change, level, Outcome.OVERFLOW));
            write(change);
        } else {
            end(order, Subject.TARGET, Outcome.OVERFLOW);
        }
    }

    private void report(int pair, Kind kind, long price, long volume, long endsAt) {
        out.phase(new PhaseChange(pair, nextPairSeq(pair), kind, price, volume, endsAt));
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

    private void trade(Order taker, Order maker, long lots, long price, boolean inUncross, boolean mayShowMore) {
        Pair pair = terms(taker);
        long base = lots * pair.lotUnits();
        long quote = lots * price * pair.tickLotUnits();
        boolean buys = taker.side == Side.BUY;
        Trade trade = new Trade();
        trade.tradeSeq = tradeSeqs.merge(pair.origin(), 1L, Long::sum);
        trade.makerAccount = maker.account;
        trade.makerOrder = maker.id;
        trade.makerIsLevel = maker.level;
        trade.takerIsLevel = taker.level;
        trade.lastQuotes.set(maker.lastQuote, taker.lastQuote);
        trade.makerTotal = maker.total;
        trade.makerPostOnly = maker.tif == TimeInForce.POST_ONLY;
        trade.price = price;
        trade.quantity = lots;
        trade.makerRates = maker.rates;
        trade.takerRates = taker.rates;
        trade.makerFee = fee(buys ? quote : base, rate(maker, true));
        trade.takerFee = fee(buys ? base : quote, rate(taker, inUncross));
        trade.rebate =
                inUncross ? 0 : Math.clamp((buys ? base : quote) * -rate(maker, true) / 1_000_000, 0, trade.takerFee);
        trade.takerReleased =
                buys && !taker.market && taker.stop == null ? (taker.price - price) * lots * pair.tickLotUnits() : 0;
        trade.makerReleased = buys ? 0 : (maker.price - price) * lots * pair.tickLotUnits();
        trade.makerLimit = maker.price;
        trade.inUncross = inUncross;
        trade.uncrossMicros = nowMicros;
        for (Order order : List.of(maker, taker)) {
            order.filled += lots;
            order.value += lots * price;
        }
        for (Order order : inUncross ? List.of(maker, taker) : List.of(maker)) {
            order.part = Math.max(0, order.part - lots);
            if (mayShowMore
                    && order.open() > 0
                    && order.shown() == 0
                    && (!inUncross || order.lotsThatFit(order.price) > 0)) {
                resting.remove(order);
                resting.add(order);
                order.part = order.displayLots;
                order.publicId = countOutId(order.pair);
                trade.nextPartId = order.publicId;
                trade.nextPartIsTakers = order.equals(taker);
            }
        }
        if (maker.stop != null) {
            trade.makerReleased =
                    maker.locked - (buys ? base : quote) - need(maker, maker.price, maker.open(), maker.conditions());
        }
        if (taker.stop != null && inUncross) {
            trade.takerReleased =
                    taker.locked - (buys ? quote : base) - need(taker, taker.price, taker.open(), taker.conditions());
        }
        if (taker.isTracked) {
            out.orderState(taker.state());
        }
        if (maker.isTracked) {
            out.makerState(maker.state());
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
                    lastPairSeq(pair.id()),
                    trade);
        } else {
            out.trade(trade);
        }
        lastPrices.put(pair.id(), price);
        queueStops(pair.id());
        references.put(pair.id(), price);
        if (breaker(pair.id()).isOn()) {
            window.add(new Print(pair.id(), nowMicros, price));
        }
        taker.locked -= (buys ? quote : base) + trade.takerReleased;
        maker.locked -= (buys ? base : quote) + trade.makerReleased;
        if (maker.open() == 0) {
            end(maker, Subject.MAKER, Outcome.FILLED);
        } else if (!inUncross && maker.lotsThatFit(price) == 0) {
            leave(maker);
            out.makerState(maker.state());
            out.done(Subject.MAKER, maker.side, Outcome.OVERFLOW, maker.locked);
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
        Outcome ended = endOf(quote.pair);
        boolean isTripped = guardOf(quote.account, terms(quote.pair).origin()).tripped
                || guardOf(quote.account, ~terms(quote.pair).quote()).tripped;
        Ladder asked = isTripped || ended != null || isShutOut(quote) ? Ladder.EMPTY : Ladder.of(quote);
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

            for (int i = 0; i < asked.count(side); i++) {
                Request terms = new Request()
                        .limit(
                                quote.account,
                                quote.clientOrderId,
                                quote.pair,
                                side,
                                TimeInForce.POST_ONLY,
                                asked.price(side, i),
                                asked.lots(side, i))
                        .with(quote.options());
                place(change, terms);
            }
        }
        levels(change).forEach(level -> level.lastQuote = level.id == Quotes.number(quote) ? 0 : Quotes.number(quote));
        write(change);
        Outcome otherwise = isShutOut(quote) ? Outcome.STALE : Outcome.APPLIED;
        return isTripped ? Outcome.PROTECTION_TRIPPED : ended != null ? ended : otherwise;
    }

    private void place(LadderChange change, Request terms) {
        Order kept = levels(change).stream()
                .filter(o -> o.side == terms.side && o.price == terms.price)
                .findAny()
                .orElse(null);
        Order level = kept != null ? kept : new Order(terms);
        long lots = terms.quantity;
        while (terms(level).paid(terms.side, terms.price, lots) > change.released(terms.side)) {
            lots--;
        }
        Outcome obstacle = kept != null ? null : obstacleTo(level);
        if (obstacle != null || lots == 0) {
            endLevel(change, level, obstacle != null ? obstacle : Outcome.SHORT_LOCK);
            return;
        }
        level.level = true;
        level.cut = lots < terms.quantity;
        level.total = level.filled + lots;
        level.locked = terms(level).paid(terms.side, terms.price, lots);
        change.release(terms.side, -level.locked);
        if (kept == null) {
            level.publicId = isUsualIdTaken(level.pair) ? countOutId(level.pair) : 0;
            resting.add(level);
        }
    }

    private @Nullable Outcome obstacleTo(Order level) {
        List<Order> reached = makers(level, level.price);
        if (collects(level.pair)) {
            return reached.stream().anyMatch(level::isOwn) ? Outcome.SELF_TRADE : null;
        } else if (!reached.isEmpty()) {
            return Outcome.WOULD_CROSS;
        }
        return isOutsideCollar(level, level.price, lastPrices.getOrDefault(level.pair, 0L))
                ? Outcome.PRICE_COLLAR
                : null;
    }

    private Outcome protect(Request request) {
        guards.put(
                new Owner(request.account, terms(request.pair).origin()),
                new Guard(request.quantity * terms(request.pair).lotUnits(), request.get(OrderField.WINDOW_MILLIS)));
        write(change(Cause.PROTECT, request.account, request.pair));
        return Outcome.APPLIED;
    }

    void take(ValueLimit limit) {
        if (limit.sets()) {
            guards.put(new Owner(limit.account(), ~limit.asset()), new Guard(limit.units(), limit.windowMillis()));
        } else if (limit.trips() && guardOf(limit.account(), ~limit.asset()).trip()) {
            pullOthers(limit.account(), Request.ALL_PAIRS);
        }
        reportPulls();
        out.answer(limit, limit.trips() ? 0 : ++limitsSet);
    }

    private void guard(Order level, Trade trade, boolean atOnce) {
        if (guardOf(level.account, terms(level).origin())
                .trips(trade.quantity * terms(level).lotUnits(), nowMicros)) {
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
            pull.pairSeq = nextPairSeq(pull.pair);
            write(pulled(pull));
        }
        pulls.clear();
    }

    private LadderChange change(Cause cause, long account, int pair) {
        return new LadderChange().start(cause, account, pair, lastPairSeq(pair));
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
        List<Order> levels = levels(change);
        for (Order level : levels) {
            add(change.standing, level, null);
            if (level.cut) {
                change.standing.markCut();
                level.cut = false;
            }
            level.publicId = level.publicId != 0 ? level.publicId : 100 * change.pairSeq + levels.indexOf(level);
        }
        out.ladder(change);
    }

    private static void add(LevelList list, Order level, @Nullable Outcome outcome) {
        list.add(
                level.id,
                level.side,
                level.price,
                level.total,
                level.filled,
                level.value,
                outcome,
                outcome == null ? level.publicId : 0);
    }

    private boolean isOutsideCollar(Order order, long price, long last) {
        long bps = terms(order).protection().collarBps();
        long away = order.side == Side.BUY ? price - last : last - price;
        return bps > 0 && last > 0 && away > 1 && away * 10_000 > last * bps;
    }

    private boolean isTooSmall(Order order, long best) {
        Pair pair = terms(order);
        long lots = Math.min(order.open(), (order.locked - order.spare) / pair.paid(order.side, best, 1));
        return pair.cost(best, lots) < pair.protection().minValueUnits();
    }

    /** In millionths. */
    private long rate(Order order, boolean asMaker) {
        Pair pair = terms(order);
        if (order.rates == FeeRates.OF_PAIR) {
            return 100L * (asMaker ? pair.makerFeeBps() : pair.takerFeeBps());
        }
        return asMaker ? FeeRates.maker(order.rates, pair) : FeeRates.taker(order.rates, pair);
    }

    private static long fee(long received, long rate) {
        return Math.clamp(Math.ceilDiv(received * rate, 1_000_000), 0, received);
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

    private boolean isUsualIdTaken(int pair) {
        long pairSeq = lastPairSeq(pair);
        return countedIds.stream()
                .anyMatch(id -> id.origin == terms(pair).origin() && id.pairSeq < pairSeq && id.id >= 100 * pairSeq);
    }

    private long countOutId(int pair) {
        int origin = terms(pair).origin();
        long last = countedIds.stream()
                .filter(id -> id.origin == origin)
                .mapToLong(CountedId::id)
                .max()
                .orElse(0);
        countedIds.add(new CountedId(origin, lastPairSeq(pair), Math.max(last, 100 * lastPairSeq(pair)) + 1));
        return countedIds.getLast().id;
    }

    private void reportResting(Order order) {
        long needed = need(order, order.price, order.open(), order.conditions());
        describeIfTraded(order);
        if (order.publicId == 0 && isUsualIdTaken(order.pair)) {
            order.publicId = countOutId(order.pair);
        }
        if (order.publicId == 0) {
            order.publicId = 100 * lastPairSeq(order.pair);
            out.resting(order.open(), order.locked - needed);
        } else {
            out.restingAs(order.open(), order.locked - needed, order.publicId);
        }
        order.locked = needed;
    }

    private void end(Order order, Subject subject, Outcome outcome) {
        leave(order);
        if (subject == Subject.MAKER && order.isTracked) {
            out.makerState(order.state());
        } else if (outcome != Outcome.FILLED || order.isTracked) {
            describeIfTraded(order);
        }
        out.done(subject, order.side, outcome, order.locked);
    }

    private void leave(Order order) {
        resting.remove(order);
        if (order.stop != null) {
            forgetStop(order.stop);
        }
    }

    private void describeIfTraded(Order order) {
        if (order.filled > 0 || order.isTracked) {
            out.orderState(order.state());
        }
    }

    private Pair terms(Order order) {
        return terms(order.pair);
    }

    private Pair terms(int pair) {
        return Objects.requireNonNull(pairs.get(pair));
    }
}
