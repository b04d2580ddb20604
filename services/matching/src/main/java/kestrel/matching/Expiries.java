package kestrel.matching;

import static kestrel.state.RecordTable.NONE;

import kestrel.protocol.Action;
import kestrel.protocol.Ladder;
import kestrel.protocol.OrderField;
import kestrel.protocol.Removal;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.state.Deadlines;
import kestrel.state.Invariant;
import kestrel.state.PairRegistry;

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
    private final WorkBudget budget;
    private final Request removal = new Request();
    private long nowMicros;
    private int unasked;

    Expiries(PairRegistry pairs, Books books, Extras extras, WaitingStops stops, Matcher matcher, WorkBudget budget) {
        this.pairs = pairs;
        this.books = books;
        this.extras = extras;
        this.stops = stops;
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
        if (request.isOfLadder()) {
            return !request.placesLevels()
                    || (clearFront(request.pair, Side.BUY) && clearFront(request.pair, Side.SELL));
        }
        if (request.action != Action.NEW) {
            int target = books.find(request.account, request.target);
            boolean endsItself = request.action == Action.REMOVE && request.removal == Removal.EXPIRY_TIMER;
            if (target != NONE && !endsItself && isDue(target)) {
                end(target);
            }
            int stop = stops.find(request.account, request.target);
            if (stop != NONE && !endsItself && deadlines.isDue(request.account, request.target, nowMicros)) {
                endStop(stop);
            }
        }
        return request.cancels() || (request.isStop() && !request.isTriggered()) || clearBookFor(request);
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

    private boolean clearBookFor(Request request) {
        Side side = request.side;
        long limit = request.price;
        long wanted = request.tif == TimeInForce.POST_ONLY ? 1 : request.quantity;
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

    private long firstPart(int order) {
        return Traits.has(books.traits(order), Traits.ICEBERG)
                ? extras.icebergs.shownLots(books.account(order), books.clientOrderId(order), books.open(order))
                : books.open(order);
    }

    private boolean isDue(int order) {
        return extras.isDue(books, order, nowMicros);
    }

    private void endFirst() {
        int order = books.find(deadlines.firstKeyA(), deadlines.firstKeyB());
        if (order != NONE) {
            end(order);
        } else {
            endStop(stops.find(deadlines.firstKeyA(), deadlines.firstKeyB()));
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
