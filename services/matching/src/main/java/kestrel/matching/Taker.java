package kestrel.matching;

import static kestrel.state.RecordTable.NONE;

import kestrel.protocol.Action;
import kestrel.protocol.Conditions;
import kestrel.protocol.Decoder;
import kestrel.protocol.Detail;
import kestrel.protocol.Encoder;
import kestrel.protocol.LadderChange.Cause;
import kestrel.protocol.OrderField;
import kestrel.protocol.OrderState;
import kestrel.protocol.Outcome;
import kestrel.protocol.Pair;
import kestrel.protocol.PublicIds;
import kestrel.protocol.Request;
import kestrel.protocol.ResultWriter;
import kestrel.protocol.SelfTrade;
import kestrel.protocol.Side;
import kestrel.protocol.Subject;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.Trade;
import kestrel.protocol.TradeExtract;
import kestrel.state.Invariant;
import kestrel.state.PairRegistry;
import kestrel.state.Rules;
import org.jspecify.annotations.Nullable;

/**
 * The order that is being matched: a new one, or one that a replace has moved. It trades what it can, and then rests or ends.
 *
 * <p>A resting order's lock is always exactly what {@link RestingOrder#lock} computes, because any excess is
 * released as it comes to rest. So only this order needs a running account of its lock.
 */
final class Taker {
    /** The trades of the entry that is being written. */
    final TradeExtract forSettlement = new TradeExtract();

    final TargetState targetState = new TargetState();

    private final PairRegistry pairs;
    private final Books books;
    private final Extras extras;
    private final Quoting quoting;
    private final MakerProtection protection;
    private final StopOrders stops;
    private final FailedFokBudget failedFoks;
    private final PlaceNames publicIds;
    private final PriceLimits limits;
    private final Breakers breakers;
    private final Phases phases;
    private final Overlap overlap;
    private final Rules rules;
    private final WorkBudget budget;
    private final ResultWriter results;
    private final SweepPrefetch ahead;
    private final RestingOrder makers;
    private final Trade trade = new Trade();
    private final HiddenParts hidden = new HiddenParts();

    // The order, and what it has left. They mean nothing between requests.
    private int traits;
    private long rates;
    private long firm;
    private long openLots;
    private long lockedUnits;
    /** The part of the lock that an {@code oco} had for its other way, and may not spend as a market buy. */
    private long unspendableUnits;

    private long limit;
    private long collar;
    private int trades;
    private int ownOrders;
    private boolean cutShort;

    private long nowMicros;

    Taker(
            PairRegistry pairs,
            Books books,
            Extras extras,
            Quoting quoting,
            MakerProtection protection,
            StopOrders stops,
            FailedFokBudget failedFoks,
            PlaceNames publicIds,
            PriceLimits limits,
            Breakers breakers,
            Phases phases,
            Overlap overlap,
            Rules rules,
            WorkBudget budget,
            ResultWriter results,
            RestingOrder resting) {
        this.pairs = pairs;
        this.books = books;
        this.extras = extras;
        this.quoting = quoting;
        this.protection = protection;
        this.stops = stops;
        this.failedFoks = failedFoks;
        this.publicIds = publicIds;
        this.limits = limits;
        this.breakers = breakers;
        this.phases = phases;
        this.overlap = overlap;
        this.rules = rules;
        this.budget = budget;
        this.results = results;
        ahead = new SweepPrefetch(books);
        makers = resting.another();
    }

    void setTime(long micros) {
        nowMicros = micros;
    }

    /** Whether the entry was full before the order was done. */
    boolean isCutShort() {
        return cutShort;
    }

    long openLots() {
        return openLots;
    }

    long lockedUnits() {
        return lockedUnits;
    }

    /** For a request that is cut short after its order has rested or ended. */
    void forgetLock() {
        lockedUnits = 0;
    }

    void save(Encoder out) {
        out.varint(traits).varint(openLots).varint(lockedUnits);
        out.varint(limit).varint(collar).varint(trades).varint(ownOrders);
        if (Traits.has(traits, Traits.ANY_TERMS)) {
            out.varint(rates).varint(firm);
        }
    }

    void load(Decoder in) {
        traits = in.count();
        openLots = in.varint();
        lockedUnits = in.varint();
        limit = in.varint();
        collar = in.varint();
        trades = in.count();
        ownOrders = in.count();
        rates = Traits.has(traits, Traits.ANY_TERMS) ? in.varint() : 0;
        firm = Traits.has(traits, Traits.ANY_TERMS) ? in.varint() : 0;
    }

    /** @param isStale whether the order comes too late, or its pair no longer takes its kind */
    void place(Pair pair, Request request, boolean isStale) {
        Invariant.check(
                (request.quantity > 0 || request.isByAmount()) && (request.market || request.price > 0),
                "an order's terms are positive");
        cutShort = false;
        traits = Traits.of(request);
        rates = request.get(OrderField.FEE_RATES);
        firm = request.get(OrderField.FIRM);
        openLots = mostLots(request);
        lockedUnits = request.locked;
        unspendableUnits = unspendableUnits(request);
        if (entersAgain(request)) {
            openLots -= request.get(OrderField.FILLED_LOTS);
            traits = extras.addTriggered(request, traits);
        } else if (Traits.has(traits, Extras.ANY)) {
            extras.add(request, traits);
        }
        TimeInForce tif = request.market ? TimeInForce.IOC : request.tif;
        if (Traits.has(traits, Traits.EXPIRES) && request.expiresAt() <= nowMicros) {
            expire(request, Detail.DEADLINE);
        } else if (pair.state().hasEnded()) {
            endOrder(request, Relisting.outcomeOn(pair));
        } else if (isStale) {
            endOrder(request, Outcome.STALE);
        } else if (Traits.has(traits, Traits.OCO) && stops.wouldTrigger(pair, request.side, request.stopPrice())) {
            endOrder(request, Outcome.WOULD_TRIGGER);
        } else if (!tif.canRest() && phases.collects(pair.id())) {
            endOrder(request, Outcome.AUCTION);
        } else if (tif == TimeInForce.POST_ONLY && crosses(request)) {
            endOrder(request, Outcome.WOULD_CROSS);
        } else if (tif == TimeInForce.FOK) {
            fillOrKill(pair, request);
        } else if (request.market && isTooSmall(pair, request.side)) {
            endOrder(request, Outcome.BELOW_MIN_VALUE);
        } else {
            match(pair, request);
        }
    }

    /** Starts on a resting order under a replace's terms. The replace's lock becomes part of the order's. */
    void takeOver(Pair pair, Request replace, RestingOrder order) {
        cutShort = false;
        traits = order.traits;
        rates = order.rates();
        firm = order.firm();
        openLots = replace.quantity - (order.total - order.open);
        lockedUnits = Math.addExact(order.lock(pair), replace.locked);
        unspendableUnits = 0;
    }

    /** Whether the lock would pay for the order under a replace's terms. */
    boolean canAfford(Pair pair, Request replace, Conditions conditions) {
        return conditions.isOco()
                ? lockOfOco(pair, replace, conditions) <= Math.min(lockedUnits, Long.MAX_VALUE - 1)
                : lotsPaidFor(pair, replace.side, replace.price) >= openLots;
    }

    /** Goes on with the order that was cut short. */
    void resume(Pair pair, Request request) {
        cutShort = false;
        unspendableUnits = unspendableUnits(request);
        // A fok cannot stop halfway, and was only begun if neither it nor anything that it needs later can expire.
        boolean watchesExpiries = rules.expireBetweenPieces() && !isFok(request);
        if (watchesExpiries && extras.isDue(request.account, request.order(), traits, nowMicros)) {
            expire(request, Detail.DEADLINE);
        } else if (phases.collects(request.pair)) {
            join(pair, request, true);
        } else {
            sweep(pair, request, watchesExpiries);
        }
    }

    void match(Pair pair, Request request) {
        Side side = request.side;
        limit = request.market
                ? PriceLimits.band(pair, side, books.bestPrice(pair.id(), side.opposite()))
                : request.price;
        collar = limits.collar(pair, side);
        trades = 0;
        ownOrders = 0;
        if (phases.collects(pair.id())) {
            join(pair, request, false);
        } else {
            sweep(pair, request, false);
        }
    }

    /**
     * Trades what it can of the order, and then rests or ends it, unless the entry is full first.
     *
     * <p>A removal cannot come amid a request's events, so a maker that has expired ends the order. {@link Expiries} has cleared the
     * way, so that is one whose time has come since the first piece.
     *
     * @param isLaterPiece of an order that may stop halfway. The rules before 0.8 looked at expiry times only then
     */
    private void sweep(Pair pair, Request request, boolean isLaterPiece) {
        boolean watchesExpiries = isLaterPiece || rules.checkExpiryAtEveryFill();
        Side side = request.side;
        int tradesBefore = trades;
        for (int met = 0; openLots > 0; met++) {
            int front = books.front(pair.id(), side.opposite(), limit);
            if (front == NONE) {
                break;
            }
            RestingOrder maker = makers.read(front);
            long lots = Math.min(openLots, maker.open);
            if (request.market) {
                lots = Math.min(lots, lotsPaidFor(pair, side, maker.price));
            }
            if (lots == 0) {
                break;
            }
            if (PriceLimits.isBeyond(side, maker.price, collar)) {
                endOrder(request, Outcome.PRICE_COLLAR);
                return;
            }
            // A firm's order may so far have ended only other accounts' orders. Its own reports must show each piece.
            if (budget.mayEndPiece(met) && (firm == 0 || trades > tradesBefore)) {
                cutShort = true;
                return;
            }
            if (met >= SweepPrefetch.UNFETCHED) {
                ahead.onMeeting(front, met, openLots, Levels.rank(side.opposite(), limit));
            }
            boolean own = maker.isOf(request.account, firm);
            if (!countMaker(own) || (watchesExpiries && extras.isDue(books, front, nowMicros))) {
                endAtWorkLimit(request, whyWorkStopped());
                return;
            }
            budget.spend(WorkBudget.MAKER);
            if (own) {
                if (!passOwnOrder(pair, request, maker)) {
                    endOrder(request, Outcome.SELF_TRADE);
                    return;
                }
                continue;
            }
            lots = Math.min(lots, Math.min(maker.tradableLots(), maker.shownLots()));
            // A new order trades at most once with all the money that there is, and that fits.
            if (request.action == Action.REPLACE || entersAgain(request)) {
                lots = Math.min(lots, lotsBeforeOverflow(request, maker.price));
            }
            if (lots == 0) {
                endOrder(request, Outcome.OVERFLOW);
                return;
            } else if (breakers.admit(pair, maker.price)) {
                fill(pair, request, maker, lots);
            } else {
                trip(pair, request);
                return;
            }
        }
        boolean mayRest = mayRest(request);
        if (openLots == 0 || (request.isByAmount() && hasSpentItsAmount(pair, request))) {
            endOrder(request, Outcome.FILLED);
        } else if (mayRest && PriceLimits.isBeyond(side, limit, collar)) {
            endOrder(request, Outcome.PRICE_COLLAR);
        } else if (mayRest && lotsBeforeOverflow(request, limit) == 0) {
            endOrder(request, Outcome.OVERFLOW);
        } else if (mayRest) {
            rest(pair, request);
        } else {
            expire(request, request.market ? whyMarketStopped(pair, side) : null);
        }
    }

    private void trip(Pair pair, Request request) {
        Invariant.check(!isFok(request), "a fok was begun only if all of it lies inside the breaker");
        phases.trip(pair.id(), nowMicros + pair.protection().breaker().pauseMicros());
        if (mayRest(request)) {
            join(pair, request, false);
        } else {
            endOrder(request, Outcome.BREAKER);
        }
    }

    /** Puts the order on a book that collects, unless the entry is full first. Its account's orders must not cross. */
    private void join(Pair pair, Request request, boolean goesOn) {
        Side opposite = request.side.opposite();
        if (!overlap.extend(pair.id(), opposite, limit, goesOn)) {
            cutShort = true;
            return;
        }
        for (int own; (own = books.ownFront(request.account, firm, pair.id(), opposite, limit)) != NONE; ) {
            if (!countMaker(true) || extras.isDue(books, own, nowMicros)) {
                endAtWorkLimit(request, whyWorkStopped());
                return;
            }
            budget.spend(WorkBudget.MAKER);
            if (!passOwnOrder(pair, request, makers.read(own))) {
                endOrder(request, Outcome.SELF_TRADE);
                return;
            }
        }
        if (lotsBeforeOverflow(request, limit) == 0) {
            endOrder(request, Outcome.OVERFLOW);
        } else {
            overlap.onJoined(rest(pair, request));
        }
    }

    /** For the order being matched. */
    private long lotsBeforeOverflow(Request request, long price) {
        if (!hasTraded(request) || !rules.endAtOverflow()) {
            return Long.MAX_VALUE;
        }
        long value = extras.filledValue(request.account, request.order(), traits, filledLots(request));
        return OrderState.lotsBeforeOverflow(value, price);
    }

    private int rest(Pair pair, Request request) {
        int order = books.add(
                request.account, request.order(), pair.id(), request.side, limit, request.quantity, openLots, traits);
        books.setTerms(order, traits, rates, firm);
        if (Traits.has(traits, Traits.ICEBERG)) {
            extras.icebergs.showNextPart(request.account, request.order());
        }
        long pairSeq = pairs.lastPairSeq(pair.id());
        long publicId = publicIds.ofNewPlace(pair, pairSeq, PublicIds.ofOrder(pairSeq));
        publicIds.set(order, publicId);
        results.restingAs(openLots, beginResting(pair, request), publicId == PublicIds.ofOrder(pairSeq) ? 0 : publicId);
        return order;
    }

    private void expire(Request request, @Nullable Detail detail) {
        if (detail != null && rules.giveDetails()) {
            results.detail(detail);
        }
        endOrder(request, Outcome.EXPIRED);
    }

    private void endAtWorkLimit(Request request, Detail why) {
        if (rules.explainWorkLimits()) {
            results.detail(why);
        }
        endOrder(request, Outcome.WORK_LIMIT);
    }

    /** The counts include the resting order at which it stopped. */
    private Detail whyWorkStopped() {
        if (trades > WorkBudget.MAX_TRADES) {
            return Detail.TRADES;
        }
        return ownOrders > WorkBudget.MAX_OWN_ORDERS ? Detail.OWN_ORDERS : Detail.MAKER_EXPIRY;
    }

    private Detail whyMarketStopped(Pair pair, Side side) {
        long best = books.bestPrice(pair.id(), side.opposite());
        return best == 0 ? Detail.EMPTY_BOOK : PriceLimits.isBeyond(side, best, limit) ? Detail.BAND : Detail.BUDGET;
    }

    /** Returns false if the order being matched may meet no more makers of this kind. */
    private boolean countMaker(boolean own) {
        return own
                ? !budget.reaches(ownOrders++, WorkBudget.MAX_OWN_ORDERS)
                : !budget.reaches(trades++, WorkBudget.MAX_TRADES);
    }

    /** Prevents a self-trade, and returns whether the order being matched goes on. */
    private boolean passOwnOrder(Pair pair, Request request, RestingOrder maker) {
        SelfTrade choice = Traits.selfTrade(traits);
        boolean sameAccount = maker.account == request.account;
        if (choice != SelfTrade.CANCEL_TAKER && maker.isLevel()) {
            results.ladder(quoting.end(sameAccount ? Cause.REQUEST : Cause.FIRM, pair, maker.slot, Outcome.SELF_TRADE));
        } else if (choice != SelfTrade.CANCEL_TAKER) {
            if (maker.has(Traits.TRACKED) || maker.hasTraded()) {
                results.orderState(maker.describe());
            }
            if (sameAccount) {
                results.ownMakerDone(maker.key, maker.side(), maker.lock(pair));
            } else {
                results.firmMakerDone(maker.account, maker.key, maker.side(), maker.lock(pair));
            }
            maker.discard();
        }
        return choice == SelfTrade.CANCEL_MAKER;
    }

    private void fill(Pair pair, Request request, RestingOrder maker, long lots) {
        Side side = request.side;
        long price = maker.price;
        long paid = pair.paid(side, price, lots);
        trade.tradeSeq = pairs.nextTradeSeq(pair.id());
        maker.make(trade);
        trade.price = price;
        limits.onTrade(pair.id(), price);
        stops.onTrade(pair.id(), price);
        trade.quantity = lots;
        trade.takerRates = rates;
        trade.charge(pair, paid, pair.received(side, price, lots));
        // What an oco does not need for either way is known, and released, as it rests or ends.
        boolean keepsSavings = request.market || Traits.has(traits, Traits.OCO);
        trade.takerReleased = keepsSavings ? 0 : pair.paid(side, request.price, lots) - paid;
        trade.makerReleased = maker.has(Traits.OCO) ? maker.releasedBy(pair, trade) : 0;
        trade.nextPartId = maker.usesUpItsPart(lots) ? publicIds.countOut(pair, pairs.lastPairSeq(pair.id())) : 0;
        openLots -= lots;
        lockedUnits -= paid + trade.takerReleased;
        Invariant.check(lockedUnits >= 0, "an order's lock pays for its fills");
        long takerFilled = filledLots(request);
        long makerValue = maker.count(trade, nowMicros);
        long takerValue = extras.addFill(
                request.account,
                request.order(),
                traits,
                takerFilled - lots,
                trade,
                nowMicros,
                openLots > 0 || targetState.wanted);
        if (rules.keepTotals()) {
            trade.totals.set(maker.filledAfter(lots), makerValue, takerFilled, takerValue);
        }
        reportState(request, false);
        OrderState makerState = maker.describeAfter(lots);
        if (makerState != null) {
            results.makerState(makerState);
        }
        results.trade(trade);
        forSettlement.addLastOf(results, request, pairs.lastPairSeq(pair.id()));
        if (maker.fill(lots)) {
            if (makerState != null) {
                results.makerState(makerState);
            }
            results.done(Subject.MAKER, side.opposite(), Outcome.FILLED, 0);
        } else if (OrderState.lotsBeforeOverflow(makerValue, price) == 0 && maker.endsAtOverflow()) {
            results.makerState(maker.read(maker.slot).describe());
            results.done(Subject.MAKER, side.opposite(), Outcome.OVERFLOW, maker.lock(pair));
            maker.discard();
        } else if (trade.nextPartId != 0) {
            maker.showNextPart();
            publicIds.set(maker.slot, trade.nextPartId);
        }
        if (trade.makerIsLevel) {
            protection.onFill(trade.makerAccount, pair, trade, nowMicros, !isFok(request));
        }
    }

    /** Writes what goes before the event, and returns what that releases. */
    long beginResting(Pair pair, Request request) {
        long needed = Traits.has(traits, Traits.OCO)
                ? lockOfOco(pair, request, extras.conditions(request.account, request.order(), traits))
                : pair.paid(request.side, request.price, openLots);
        long excess = lockedUnits - needed;
        Invariant.check(excess >= 0, "a resting order's lock pays for it");
        reportState(request, hasTraded(request));
        return excess;
    }

    private long lockOfOco(Pair pair, Request request, Conditions conditions) {
        long value = extras.filledValue(request.account, request.order(), traits, filledLots(request));
        return conditions.lock(pair, request.side, request.price, openLots, value);
    }

    /** Whether it is an {@code oco} that has been triggered. It has kept its {@link Extras}, and may have fills. */
    private static boolean entersAgain(Request request) {
        return request.isOco() && request.isTriggered();
    }

    private static long unspendableUnits(Request request) {
        return request.market && request.side == Side.BUY && entersAgain(request)
                ? request.locked - request.maxSpend
                : 0;
    }

    /** Ends the order being matched, which is not on the book. */
    private void endOrder(Request request, Outcome outcome) {
        boolean hasTraded = hasTraded(request);
        reportState(request, hasTraded && outcome != Outcome.FILLED);
        if (hasTraded || Traits.has(traits, Extras.ANY)) {
            extras.remove(request.account, request.order(), traits, hasTraded);
        }
        results.done(
                request.action == Action.NEW ? Subject.REQUEST : Subject.TARGET, request.side, outcome, lockedUnits);
    }

    /** A plain order is described only if its totals would otherwise have to be counted from its fills. */
    private void reportState(Request request, boolean evenIfPlain) {
        boolean tracked = targetState.wanted || Traits.has(traits, Traits.TRACKED);
        if (tracked || evenIfPlain) {
            extras.describe(
                    request.account,
                    request.order(),
                    traits,
                    request.price,
                    request.quantity,
                    request.quantity - filledLots(request),
                    targetState);
            targetState.report(results);
            targetState.isRepeated = tracked;
        }
    }

    /** A buy by amount has no quantity of its own, and starts with the most that its pair allows. */
    private long mostLots(Request request) {
        if (request.quantity != 0) {
            return request.quantity;
        }
        long most = pairs.get(request.pair).protection().maxLots();
        return most == 0 ? Long.MAX_VALUE : most;
    }

    private long filledLots(Request request) {
        return mostLots(request) - openLots;
    }

    /** With no ask left, the next price would be no lower than the last. */
    private boolean hasSpentItsAmount(Pair pair, Request buy) {
        long next = books.bestPrice(pair.id(), Side.SELL);
        return filledLots(buy) > 0 && lotsPaidFor(pair, Side.BUY, next != 0 ? next : limits.lastPrice(pair.id())) == 0;
    }

    private boolean hasTraded(Request request) {
        return filledLots(request) > 0 && rules.keepTotals();
    }

    private void fillOrKill(Pair pair, Request request) {
        boolean sharesAllowance = request.isTriggered() && request.get(OrderField.KEY) == 0;
        int mostVisits = sharesAllowance ? failedFoks.allowed(nowMicros) : Integer.MAX_VALUE;
        Outcome outcome = foresee(pair, request, mostVisits);
        if (outcome == Outcome.FILLED) {
            match(pair, request);
            return;
        }
        if (budget.isChargeable(trades + ownOrders)) {
            results.visitedInVain(trades + ownOrders);
        }
        if (sharesAllowance) {
            failedFoks.count(trades + ownOrders, nowMicros);
        }
        if (outcome == Outcome.WORK_LIMIT) {
            endAtWorkLimit(request, trades + ownOrders == mostVisits ? Detail.TRADES : whyWorkStopped());
        } else {
            endOrder(request, outcome);
        }
    }

    /** Unless the account's own orders are passed over, only what is ahead of them counts. */
    private Outcome foresee(Pair pair, Request fok, int mostVisits) {
        Side side = fok.side;
        long furthest = limits.collar(pair, side);
        furthest = PriceLimits.isBeyond(side, fok.price, furthest) ? furthest : fok.price;
        boolean passOwn = Traits.selfTrade(traits) == SelfTrade.CANCEL_MAKER;
        long missing = openLots;
        long firstPrice = 0;
        hidden.clear();
        trades = 0;
        ownOrders = 0;
        int maker = books.lots(pair.id(), side.opposite()) < missing ? NONE : books.first(pair.id(), side.opposite());
        for (;
                maker != NONE && !PriceLimits.isBeyond(side, books.price(maker), furthest);
                maker = books.behind(maker)) {
            budget.spend(1);
            boolean own = books.isOf(maker, fok.account, firm);
            if (own ? !passOwn : !breakers.wouldAdmit(pair, firstPrice, books.price(maker))) {
                break;
            }
            firstPrice = firstPrice != 0 || own ? firstPrice : books.price(maker);
            if (!mayVisit(maker, own, mostVisits)) {
                return Outcome.WORK_LIMIT;
            }
            missing -= own ? 0 : hidden.add(makers.read(maker), makers.tradableLots());
            while (missing > 0 && !hidden.isEmpty() && books.next(maker) == NONE) {
                budget.spend(1);
                if (!mayVisit(hidden.nextOrder(), false, mostVisits)) {
                    return Outcome.WORK_LIMIT;
                }
                missing -= hidden.take();
            }
            if (missing <= 0) {
                return Outcome.FILLED;
            }
        }
        return Outcome.NOT_FILLABLE;
    }

    private boolean mayVisit(int maker, boolean own, int mostVisits) {
        return trades + ownOrders != mostVisits && !mayExpireFirst(maker) && countMaker(own);
    }

    /** Whether a {@code fok} or this maker may have expired when they meet. Nobody knows the time of a later piece yet. */
    private boolean mayExpireFirst(int maker) {
        if (!budget.isEnoughForOne(trades + ownOrders)) {
            return extras.isDue(books, maker, nowMicros) && rules.checkExpiryAtEveryFill();
        }
        return (Traits.has(books.traits(maker), Traits.EXPIRES) && rules.expireBetweenPieces())
                || (Traits.has(traits, Traits.EXPIRES) && rules.checkExpiryAtEveryFill());
    }

    private static boolean mayRest(Request request) {
        return request.action == Action.REPLACE || (!request.market && request.tif != TimeInForce.IOC);
    }

    private static boolean isFok(Request request) {
        return request.action == Action.NEW && !request.market && request.tif == TimeInForce.FOK;
    }

    /** Whether it would trade at once. */
    boolean crosses(Request request) {
        return books.front(request.pair, request.side.opposite(), request.price) != NONE
                && !phases.collects(request.pair);
    }

    /** Divides, since the product of an unaffordable price and quantity may overflow. */
    private long lotsPaidFor(Pair pair, Side side, long price) {
        return side == Side.BUY
                ? (lockedUnits - unspendableUnits) / pair.tickLotUnits() / price
                : lockedUnits / pair.lotUnits();
    }

    /** A market order has no price for funds to judge it by, so it is valued at the best one that it meets. */
    private boolean isTooSmall(Pair pair, Side side) {
        long best = books.bestPrice(pair.id(), side.opposite());
        return best != 0 && pair.protection().isTooSmall(pair, best, Math.min(openLots, lotsPaidFor(pair, side, best)));
    }
}
