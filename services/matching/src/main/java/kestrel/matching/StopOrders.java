package kestrel.matching;

import static kestrel.state.RecordTable.NONE;

import kestrel.protocol.Action;
import kestrel.protocol.Decoder;
import kestrel.protocol.Detail;
import kestrel.protocol.Encoder;
import kestrel.protocol.OrderState;
import kestrel.protocol.Outcome;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.protocol.ResultWriter;
import kestrel.protocol.Side;
import kestrel.protocol.Subject;
import kestrel.state.PairRegistry;

/** The rules for a stop until it enters its book: how it is placed, replaced and ended. Each of its events has its state. */
final class StopOrders {
    private final PairRegistry pairs;
    private final WaitingStops waiting;
    private final PriceLimits limits;
    private final ResultWriter results;
    private final Request order = new Request();
    private final Request replaced = new Request();

    /** The first price at which the order being matched has traded, if any stop waits. {@link Cascade} takes it. */
    private long firstPrice;
    /** That order's. */
    private long pairSeq;

    StopOrders(PairRegistry pairs, WaitingStops waiting, PriceLimits limits, ResultWriter results) {
        this.pairs = pairs;
        this.waiting = waiting;
        this.limits = limits;
        this.results = results;
    }

    void onTrade(int pair, long price) {
        if (firstPrice == 0 && waiting.size() > 0) {
            firstPrice = price;
            pairSeq = pairs.lastPairSeq(pair);
        }
    }

    long firstPrice() {
        return firstPrice;
    }

    long pairSeq() {
        return pairSeq;
    }

    void setFirstPrice(long price) {
        firstPrice = price;
    }

    void save(Encoder out) {
        out.varint(firstPrice).varint(pairSeq);
    }

    void load(Decoder in) {
        firstPrice = in.varint();
        pairSeq = in.varint();
    }

    /**
     * For a request with no target on the book. Writes all its events if it places a stop or acts on one that waits, and returns whether so.
     *
     * @param late see {@link Matcher#setLate}
     */
    boolean take(Pair pair, Request request, long nowMicros, boolean late) {
        if (request.action == Action.NEW) {
            boolean waits = request.isStop() && !request.isTriggered();
            if (waits) {
                place(pair, request, nowMicros, late);
            }
            return waits;
        }
        int stop = targetOf(request);
        if (stop != NONE) {
            amend(pair, request, stop, late);
        }
        return stop != NONE;
    }

    int targetOf(Request request) {
        int stop = waiting.find(request.account, request.target);
        return stop != NONE && waiting.pair(stop) == request.pair ? stop : NONE;
    }

    private void place(Pair pair, Request stop, long nowMicros, boolean late) {
        if (Traits.has(Traits.of(stop), Traits.EXPIRES) && stop.expiresAt() <= nowMicros) {
            results.detail(Detail.DEADLINE);
            end(stop, Subject.REQUEST, Outcome.EXPIRED);
        } else if (pair.state().hasEnded()) {
            end(stop, Subject.REQUEST, Relisting.outcomeOn(pair));
        } else if (late) {
            end(stop, Subject.REQUEST, Outcome.STALE);
        } else if (!stop.trails() && wouldTrigger(pair, stop.side, stop.stopPrice())) {
            end(stop, Subject.REQUEST, Outcome.WOULD_TRIGGER);
        } else {
            waiting.addStop(stop, limits.lastPrice(pair.id()));
            reportWaiting(stop, 0);
        }
    }

    private void amend(Pair pair, Request request, int stop, boolean late) {
        waiting.read(stop, order);
        Outcome outcome = Outcome.APPLIED;
        if (request.action == Action.REPLACE) {
            outcome = replace(pair, request, stop, late);
        } else {
            waiting.remove(stop);
            end(order, Subject.TARGET, request.action == Action.REMOVE ? request.removal.outcome() : Outcome.CANCELLED);
        }
        if (request.action != Action.REMOVE) {
            if (outcome != Outcome.TOO_LATE) {
                results.orderState(OrderState.ofNew(order));
            }
            results.done(Subject.REQUEST, request.side, outcome, outcome == Outcome.APPLIED ? 0 : request.locked);
        }
    }

    private Outcome replace(Pair pair, Request request, int stop, boolean late) {
        if (order.side != request.side) {
            return Outcome.TOO_LATE;
        } else if (order.market != (request.price == 0)
                || order.trails() != request.trails()
                || request.conditions().stopLimitPrice() != 0
                || request.displayLots() != 0
                || request.contradicts(order.tif, order.selfTrade(), order.maxSpend)) {
            return Outcome.WRONG_TYPE;
        }
        setReplaced(pair, request);
        long excess = Math.addExact(order.locked, request.locked) - replaced.locked;
        if (replaced.price == order.price
                && replaced.conditions().equals(order.conditions())
                && replaced.quantity <= order.quantity) {
            waiting.change(stop, replaced);
        } else if (late) {
            return Outcome.STALE;
        } else if (excess < 0) {
            return Outcome.SHORT_LOCK;
        } else if (!order.trails() && wouldTrigger(pair, order.side, replaced.stopPrice())) {
            return Outcome.WOULD_TRIGGER;
        } else {
            waiting.remove(stop);
            waiting.addStop(replaced, limits.lastPrice(pair.id()));
        }
        // As on the book, a replace's own events have the label that it replaces.
        String label = order.label().toString();
        reportWaiting(order.copyFrom(replaced).withLabel(label), excess);
        return Outcome.APPLIED;
    }

    private void setReplaced(Pair pair, Request request) {
        replaced.copyFrom(order);
        replaced.price = request.price;
        replaced.quantity = request.quantity;
        if (!order.market || order.side == Side.SELL) {
            replaced.locked = pair.paid(order.side, request.price, request.quantity);
        }
        replaced.with(order.conditions().amendedBy(request));
        if (order.isTracked() && !request.label().isEmpty()) {
            replaced.withLabel(request.label());
        }
    }

    boolean wouldTrigger(Pair pair, Side side, long stopPrice) {
        long last = limits.lastPrice(pair.id());
        return last != 0 && WaitingStops.isReached(side, stopPrice, last);
    }

    private void reportWaiting(Request stop, long released) {
        results.orderState(OrderState.ofNew(stop));
        results.resting(stop.quantity, released);
    }

    private void end(Request stop, Subject subject, Outcome outcome) {
        results.orderState(OrderState.ofNew(stop));
        results.done(subject, stop.side, outcome, stop.locked);
    }
}
