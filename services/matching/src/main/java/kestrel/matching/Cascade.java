package kestrel.matching;

import static kestrel.state.RecordTable.NONE;

import kestrel.protocol.CascadeMark;
import kestrel.protocol.Conditions;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.OrderField;
import kestrel.protocol.OrderState;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Request;
import kestrel.protocol.RequestCodec;
import kestrel.protocol.ResultWriter;
import kestrel.protocol.TimeInForce;
import kestrel.state.PairRegistry;
import org.jspecify.annotations.Nullable;

/**
 * Enters the stops that an order or an uncross has triggered, and those that their own trades trigger. One that outlasts its entry
 * keeps the shard's later input waiting, and {@link #run} is then the first thing in the next. The stops of a key that has used up its
 * {@link CascadeShares} rest meanwhile, and enter at a later prompt.
 *
 * <p>An order's prices only ever move one way. So its first and its last queue the same stops, in the same order, as all of them would,
 * and a trade need not look at any stop.
 */
final class Cascade {
    private static final int IDLE = -1;

    private final PairRegistry pairs;
    private final WaitingStops waiting;
    private final Books books;
    private final RestingOrder oco;
    private final StopOrders stops;
    private final Matcher matcher;
    private final Expiries expiries;
    private final PriceLimits limits;
    private final Phases phases;
    private final CascadeShares shares;
    private final WorkBudget budget;
    private final ResultWriter results;
    private final Request entering = new Request();

    private int pair = IDLE;
    /** Null after an uncross or a rest, which has a prompt or a request waiting behind it. */
    private @Nullable CascadeMark cause;

    Cascade(
            PairRegistry pairs,
            WaitingStops waiting,
            Books books,
            RestingOrder resting,
            StopOrders stops,
            Matcher matcher,
            Expiries expiries,
            PriceLimits limits,
            Phases phases,
            CascadeShares shares,
            WorkBudget budget,
            ResultWriter results) {
        this.pairs = pairs;
        this.waiting = waiting;
        this.books = books;
        oco = resting.another();
        this.stops = stops;
        this.matcher = matcher;
        this.expiries = expiries;
        this.limits = limits;
        this.phases = phases;
        this.shares = shares;
        this.budget = budget;
        this.results = results;
    }

    boolean isUnderWay() {
        return pair != IDLE;
    }

    /** If so, the first record that the shard has put off has had all its events. */
    boolean followsRequest() {
        return cause != null;
    }

    /** The stop that is in the middle of its trades. */
    @Nullable
    Request cutShort() {
        return isUnderWay() && matcher.isCutShort() ? entering : null;
    }

    /** Comes after a request's last event. Returns as {@link #run} does. */
    boolean follow(Request request) {
        return stops.firstPrice() == 0 || followTrades(request);
    }

    /** The price is zero if nothing has crossed. Returns as {@link #run} does. */
    boolean followUncross(int uncrossed, long price) {
        pair = uncrossed;
        stops.setFirstPrice(price);
        return run();
    }

    /** For a prompt. Returns as {@link #run} does. */
    boolean enterRested(int prompted) {
        return waiting.firstResting(prompted) == NONE || followUncross(prompted, 0);
    }

    /** Returns false if the entry is full before the queue is empty, or the breaker has tripped. */
    boolean run() {
        if (matcher.isCutShort()) {
            charge(() -> matcher.resume(entering));
        }
        while (!matcher.isCutShort()) {
            if (queueNext(pair)) {
                budget.spend(WorkBudget.MAKER);
            } else if (phases.collects(pair) || nextInTurn() == NONE) {
                finish();
                return true;
            } else if (!budget.isSpent()) {
                enterFirst();
                continue;
            }
            if (budget.isSpent()) {
                break;
            }
        }
        shares.onCutShort();
        return false;
    }

    void save(Encoder out) {
        out.signed(pair).flag(cause != null);
        if (cause != null) {
            cause.write(out);
        }
        stops.save(out);
        if (cutShort() != null) {
            RequestCodec.forAccepted().write(entering, out);
        }
    }

    /** After the matcher's. */
    void load(Decoder in) {
        pair = (int) in.signed();
        cause = in.flag() ? CascadeMark.read(in) : null;
        stops.load(in);
        if (cutShort() != null) {
            RequestCodec.forAccepted().read(in.u8(), in, entering);
        }
    }

    private boolean followTrades(Request request) {
        if (!queueNext(request.pair)) {
            return true;
        }
        pair = request.pair;
        cause = new CascadeMark(request.account, pair, stops.pairSeq(), 0);
        results.cascade(cause);
        return run();
    }

    /** Returns false once the last order's trades trigger no more. */
    private boolean queueNext(int traded) {
        while (stops.firstPrice() != 0) {
            if (waiting.queueNext(traded, stops.firstPrice())) {
                return true;
            }
            long last = limits.lastPrice(traded);
            stops.setFirstPrice(stops.firstPrice() == last ? 0 : last);
        }
        return false;
    }

    /** Each piece has a later time, so orders may have expired since the last. That can empty the queue, or fill the entry. */
    private void enterFirst() {
        boolean expiredLeft = expiries.endDue();
        int stop = nextInTurn();
        if (stop == NONE || (expiredLeft && expiries.endInsteadOfEntering(stop))) {
            return;
        }
        waiting.read(stop, entering).trigger();
        if (shares.isUsedUp(entering.get(OrderField.KEY))) {
            waiting.rest(stop);
            budget.spend(WorkBudget.MAKER);
            return;
        } else if (entering.isOco()) {
            giveTermsOfSecondWay(oco.read(books.find(entering.account, entering.clientOrderId)));
        }
        if (!expiredLeft || expiries.clearWayFor(entering)) {
            waiting.remove(stop);
            if (entering.isOco()) {
                books.remove(oco.slot);
            }
            charge(() -> matcher.process(entering, NONE));
            budget.spend(WorkBudget.STOP);
        }
    }

    /** One that has rested is older than any in the queue. It waits through a halt, which would end it as stale. */
    private int nextInTurn() {
        int resting = waiting.firstResting(pair);
        return resting != NONE && pairs.get(pair).state() == PairState.OPEN && !shares.isUsedUp(waiting.key(resting))
                ? resting
                : waiting.firstQueued(pair);
    }

    private void charge(Runnable work) {
        long before = budget.spent();
        work.run();
        shares.charge(entering.get(OrderField.KEY), budget.spent() - before);
    }

    /** Its total stays what it was, so that all its fills count toward one order. */
    private void giveTermsOfSecondWay(RestingOrder order) {
        Pair terms = pairs.get(pair);
        OrderState state = order.describe();
        entering.price = state.conditions().stopLimitPrice();
        entering.market = entering.price == 0;
        entering.tif = entering.market ? TimeInForce.IOC : TimeInForce.GTC;
        entering.quantity = state.total();
        entering.maxSpend = state.conditions().unspent(terms, state.filledValue());
        entering.locked = order.lock(terms);
        entering.withLabel(state.label())
                .with(Conditions.ofOco(state.stopPrice(), 0, 0))
                .with(OrderField.FILLED_LOTS, state.filled())
                .with(OrderField.FILLED_VALUE, state.filledValue());
    }

    private void finish() {
        if (cause != null) {
            results.cascade(cause.endingAt(pairs.lastPairSeq(pair)));
        }
        // An auction ends with a cascade, which asks again.
        if (waiting.firstResting(pair) != NONE && !phases.collects(pair)) {
            results.stopsRest(pair, shares.restedAtMicros(waiting.key(waiting.firstResting(pair))));
        }
        pair = IDLE;
        cause = null;
    }
}
