package kestrel.matching;

import static kestrel.state.RecordTable.NONE;

import kestrel.protocol.Outcome;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.protocol.ResultWriter;
import kestrel.protocol.Side;
import kestrel.protocol.Subject;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.Trade;
import kestrel.state.Invariant;
import kestrel.state.PairRegistry;

/**
 * The trading rules: turns one accepted request into its events.
 *
 * <p>A resting order's lock is always exactly what its open quantity would pay at its price, because any excess is
 * released as it comes to rest. So only the order being matched needs a running account of its lock.
 */
final class Matcher {
    private final PairRegistry pairs;
    private final Books books;
    private final ResultWriter results;
    private final Trade trade = new Trade();

    // What the order being matched has left. They mean nothing between requests.
    private long openLots;
    private long lockedUnits;

    Matcher(PairRegistry pairs, Books books, ResultWriter results) {
        this.pairs = pairs;
        this.books = books;
        this.results = results;
    }

    void process(Request request) {
        Pair pair = pairs.get(request.pair);
        results.request(request, pairs.nextPairSeq(request.pair));
        switch (request.action) {
            case NEW -> place(pair, request);
            case CANCEL -> results.done(Subject.REQUEST, request.side, cancel(pair, request), 0);
            case REPLACE -> {
                Outcome outcome = replace(pair, request);
                results.done(Subject.REQUEST, request.side, outcome, outcome == Outcome.APPLIED ? 0 : request.locked);
            }
        }
    }

    private void place(Pair pair, Request request) {
        Invariant.check(request.quantity > 0 && (request.market || request.price > 0), "an order's terms are positive");
        openLots = request.quantity;
        lockedUnits = request.locked;
        TimeInForce tif = request.market ? TimeInForce.IOC : request.tif;
        if (tif == TimeInForce.POST_ONLY && crosses(request)) {
            results.done(Subject.REQUEST, request.side, Outcome.WOULD_CROSS, lockedUnits);
        } else if (tif == TimeInForce.FOK
                && !books.offers(pair.id(), request.side.opposite(), request.price, openLots, request.account)) {
            results.done(Subject.REQUEST, request.side, Outcome.NOT_FILLABLE, lockedUnits);
        } else {
            match(pair, request, Subject.REQUEST, tif);
        }
    }

    private Outcome cancel(Pair pair, Request request) {
        int order = target(request);
        if (order == NONE) {
            return Outcome.TOO_LATE;
        }
        results.done(Subject.TARGET, books.side(order), Outcome.CANCELLED, lockOf(pair, order));
        books.remove(order);
        return Outcome.APPLIED;
    }

    /** If it applies, the request's lock becomes part of the order's. */
    private Outcome replace(Pair pair, Request request) {
        int order = target(request);
        if (order == NONE || books.side(order) != request.side) {
            return Outcome.TOO_LATE;
        }
        Invariant.check(request.price > 0, "a replace's price is positive");
        long total = books.total(order);
        boolean postOnly = books.isPostOnly(order);
        openLots = request.quantity - (total - books.open(order));
        lockedUnits = Math.addExact(lockOf(pair, order), request.locked);
        if (openLots <= 0) {
            books.remove(order);
            results.done(Subject.TARGET, request.side, Outcome.CANCELLED, lockedUnits);
        } else if (request.price == books.price(order) && request.quantity <= total) {
            books.shrink(order, total - request.quantity);
            reportResting(pair, request);
        } else if (lotsPaidFor(pair, request.side, request.price) < openLots) {
            return Outcome.SHORT_LOCK;
        } else if (postOnly && crosses(request)) {
            return Outcome.WOULD_CROSS;
        } else {
            books.remove(order);
            match(pair, request, Subject.TARGET, postOnly ? TimeInForce.POST_ONLY : TimeInForce.GTC);
        }
        return Outcome.APPLIED;
    }

    /** Trades what it can of the order, and then rests or ends it. */
    private void match(Pair pair, Request request, Subject subject, TimeInForce tif) {
        Side side = request.side;
        long limit = request.market ? marketLimit(pair, side) : request.price;
        while (openLots > 0) {
            int maker = books.front(pair.id(), side.opposite(), limit);
            long lots = maker == NONE ? 0 : Math.min(openLots, books.open(maker));
            if (lots > 0 && request.market) {
                lots = Math.min(lots, lotsPaidFor(pair, side, books.price(maker)));
            }
            if (lots == 0) {
                break;
            }
            if (books.account(maker) == request.account) {
                results.done(subject, side, Outcome.SELF_TRADE, lockedUnits);
                return;
            }
            fill(pair, request, maker, lots);
        }
        if (openLots == 0) {
            results.done(subject, side, Outcome.FILLED, lockedUnits);
        } else if (tif == TimeInForce.IOC) {
            results.done(subject, side, Outcome.EXPIRED, lockedUnits);
        } else {
            boolean postOnly = tif == TimeInForce.POST_ONLY;
            books.add(request.account, request.order(), pair.id(), side, limit, request.quantity, openLots, postOnly);
            reportResting(pair, request);
        }
    }

    private void fill(Pair pair, Request request, int maker, long lots) {
        Side side = request.side;
        long price = books.price(maker);
        long paid = pair.paid(side, price, lots);
        trade.tradeSeq = pairs.nextTradeSeq(pair.id());
        trade.makerAccount = books.account(maker);
        trade.makerOrder = books.clientOrderId(maker);
        trade.makerTotal = books.total(maker);
        trade.makerPostOnly = books.isPostOnly(maker);
        trade.price = price;
        trade.quantity = lots;
        trade.makerFee = Pair.fee(paid, pair.makerFeeBps());
        trade.takerFee = Pair.fee(pair.received(side, price, lots), pair.takerFeeBps());
        trade.takerReleased = request.market ? 0 : pair.paid(side, request.price, lots) - paid;
        openLots -= lots;
        lockedUnits -= paid + trade.takerReleased;
        Invariant.check(lockedUnits >= 0, "an order's lock pays for its fills");
        results.trade(trade);
        if (lots == books.open(maker)) {
            books.remove(maker);
            results.done(Subject.MAKER, side.opposite(), Outcome.FILLED, 0);
        } else {
            books.fill(maker, lots);
        }
    }

    private void reportResting(Pair pair, Request request) {
        long excess = lockedUnits - pair.paid(request.side, request.price, openLots);
        Invariant.check(excess >= 0, "a resting order's lock pays for it");
        results.resting(openLots, excess);
    }

    private int target(Request request) {
        int order = books.find(request.account, request.target);
        return order != NONE && books.pair(order) == request.pair ? order : NONE;
    }

    private boolean crosses(Request request) {
        return books.front(request.pair, request.side.opposite(), request.price) != NONE;
    }

    private long lockOf(Pair pair, int order) {
        return pair.paid(books.side(order), books.price(order), books.open(order));
    }

    /** Divides, since the product of an unaffordable price and quantity may overflow. */
    private long lotsPaidFor(Pair pair, Side side, long price) {
        return side == Side.BUY ? lockedUnits / pair.tickLotUnits() / price : lockedUnits / pair.lotUnits();
    }

    /** The furthest price within the pair's band of the best opposite price. */
    private long marketLimit(Pair pair, Side side) {
        long best = books.bestPrice(pair.id(), side.opposite());
        long bps = pair.marketBandBps();
        long room = side == Side.BUY ? Long.MAX_VALUE - best : best;
        long wholes = best / Pair.BPS;
        long rest = best % Pair.BPS * bps / Pair.BPS;
        boolean beyondRoom = rest > room || (bps > 0 && wholes > (room - rest) / bps);
        long band = beyondRoom ? room : wholes * bps + rest;
        return side == Side.BUY ? best + band : best - band;
    }
}
