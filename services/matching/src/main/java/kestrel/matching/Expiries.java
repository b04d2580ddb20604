package kestrel.matching;

import static kestrel.state.RecordTable.NONE;

import kestrel.protocol.Action;
import kestrel.protocol.Intent;
import kestrel.protocol.Ladder;
import kestrel.protocol.OrderField;
import kestrel.protocol.Removal;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.state.Deadlines;
import kestrel.state.Invariant;
import kestrel.state.PairRegistry;
import kestrel.state.Rules;

/**
 * Ends the orders whose time has come, before any request can meet them. When many are due at once, a request waits only
 * for those in its way. Funds sends removals for the rest.
 */
final class Expiries {
    private final PairRegistry pairs;
    private final Books books;
    private final Extras extras;
    private final WaitingStops stops;
    private final Deadlines deadlines;
    private final Matcher matcher;
    private final Rules rules;
    private final WorkBudget budget;
    private final RestingOrder makers;
    private final Request removal = new Request();
    private long nowMicros;
    private int unasked;

    Expiries(
            PairRegistry pairs,
            Books books,
            Extras extras,
            RestingOrder resting,
            Matcher matcher,
            Rules rules,
            WorkBudget budget) {
        this.pairs = pairs;
        this.books = books;
        this.extras = extras;
        stops = extras.waiting;
        makers = resting.another();
        this.rules = rules;
        deadlines = extras.expiries;
        this.matcher = matcher;
        this.budget = budget;
    }

    void startEntry(long micros) {
        nowMicros = micros;
        unasked = 0;
    }

    /** Ends the earliest of those that are due, and returns whether any are left. */
    boolean endDue() {
        for (; deadlines.isDue(nowMicros); unasked++) {
            if (budget.isEnoughUnasked(unasked)) {
                return true;
            }
            endFirst();
        }
        return false;
    }

    /** Returns false if the entry is full before all that are due have ended. */
    boolean endAllDue() {
        while (deadlines.isDue(nowMicros)) {
            if (budget.isSpent()) {
                return false;
            }
            endFirst();
        }
        return true;
    }

    /** Ends those that the request could meet. Returns false if the entry is full before that is done. */
    boolean clearWayFor(Request request) {
        boolean endsItself = request.action == Action.REMOVE && request.removal == Removal.EXPIRY_TIMER;
        if (request.action != Action.NEW && !request.isOfLadder() && !endsItself) {
            endIfDue(request.account, request.target);
        }
        boolean isExact = rules.checkExpiryAtEveryFill();
        boolean targetWaits = isExact ? books.find(request.account, request.target) == NONE : request.isStop();
        return switch (Intent.of(request, targetWaits)) {
            case WAITS, REMOVES -> true;
            case QUOTES -> clearFront(request.pair, Side.BUY) && clearFront(request.pair, Side.SELL);
            case TAKES_LOTS -> clearBookFor(request, request.tif == TimeInForce.POST_ONLY ? 1 : request.quantity);
            case TAKES_BY_AMOUNT -> !isExact || clearBookFor(request, mostLotsOf(request));
        };
    }

    /** Ends a stop whose turn to enter comes after its expiry time, and returns whether it did. */
    boolean endInsteadOfEntering(int stop) {
        return rules.checkExpiryAtEveryFill() && endIfDue(stops.account(stop), stops.clientOrderId(stop));
    }

    private boolean endIfDue(long account, long id) {
        boolean isDue = deadlines.isDue(account, id, nowMicros);
        if (isDue) {
            end(account, id);
        }
        return isDue;
    }

    /** No ask is cheaper than the best. One lot at least, since the order is judged by the best ask even if it can pay for none. */
    private long mostLotsOf(Request buy) {
        long best = Math.max(1, books.bestPrice(buy.pair, Side.SELL));
        return Math.max(1, buy.locked / pairs.get(buy.pair).tickLotUnits() / best);
    }

    /** A level asks only whether it reaches the best order. */
    private boolean clearFront(int pair, Side side) {
        int order = books.first(pair, side);
        // The levels ahead may be those that the quote replaces.
        for (int levels = 0; order != NONE && levels <= Ladder.MAX_LEVELS; ) {
            int behind = books.behind(order);
            if (isDue(order)) {
                end(order);
                if (budget.isSpent()) {
                    return false;
                }
            } else if (books.isLevel(order)) {
                levels++;
            } else {
                break;
            }
            order = behind;
        }
        return true;
    }

    private boolean clearBookFor(Request request, long lots) {
        Side side = request.side;
        long limit = request.price;
        long wanted = lots;
        int live = 0;
        int target = request.action == Action.NEW ? NONE : books.find(request.account, request.target);
        long firm = target == NONE ? request.get(OrderField.FIRM) : books.firm(target);
        int order = books.first(request.pair, side.opposite());
        while (order != NONE && wanted > 0 && live <= WorkBudget.MAX_TRADES + WorkBudget.MAX_OWN_ORDERS) {
            if (request.market && live == 0) {
                limit = PriceLimits.band(pairs.get(request.pair), side, books.price(order));
            }
            if (PriceLimits.isBeyond(side, books.price(order), limit)) {
                break;
            }
            int behind = books.behind(order);
            if (isDue(order)) {
                end(order);
                if (budget.isSpent()) {
                    return false;
                }
            } else {
                live++;
                // A level may be pulled before the request gets to it.
                wanted -= books.isOf(order, request.account, firm) || books.isLevel(order) ? 0 : firstPart(order);
            }
            order = behind;
        }
        budget.spend(live);
        return true;
    }

    /** The lots that a taker gets before it meets the next order. */
    private long firstPart(int order) {
        RestingOrder maker = makers.read(order);
        return rules.checkExpiryAtEveryFill() ? Math.min(maker.shownLots(), maker.tradableLots()) : maker.shownLots();
    }

    private boolean isDue(int order) {
        return extras.isDue(books, order, nowMicros);
    }

    private void endFirst() {
        end(deadlines.firstKeyA(), deadlines.firstKeyB());
    }

    private void end(long account, long id) {
        int order = books.find(account, id);
        if (order != NONE) {
            end(order);
        } else {
            endStop(stops.find(account, id));
        }
    }

    private void endStop(int stop) {
        Invariant.check(stop != NONE, "only an open order has an expiry time");
        end(stops.account(stop), stops.pair(stop), stops.clientOrderId(stop), NONE);
    }

    private void end(int order) {
        end(books.account(order), books.pair(order), books.clientOrderId(order), order);
    }

    private void end(long account, int pair, long id, int likelyOrder) {
        budget.spend(WorkBudget.MAKER);
        matcher.process(removal.remove(account, pair, id, Removal.EXPIRY), likelyOrder);
    }
}
