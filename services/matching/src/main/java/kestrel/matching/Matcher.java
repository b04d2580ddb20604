package kestrel.matching;

import static kestrel.state.RecordTable.NONE;

import kestrel.protocol.Action;
import kestrel.protocol.Conditions;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Ladder;
import kestrel.protocol.LadderChange.Cause;
import kestrel.protocol.Outcome;
import kestrel.protocol.Pair;
import kestrel.protocol.Quotes;
import kestrel.protocol.Request;
import kestrel.protocol.ResultWriter;
import kestrel.protocol.Subject;
import kestrel.protocol.TimeInForce;
import kestrel.state.Invariant;
import kestrel.state.PairRegistry;
import kestrel.state.Rules;
import org.jspecify.annotations.Nullable;

/** Turns one accepted request into its events. The {@link Taker} makes those of an order that is matched. */
final class Matcher {
    /** In a snapshot, in place of the flag for {@link #cutShort}. */
    private static final int WITHHELD = 2;

    private static final int ONLY_PULLS_LEFT = 3;

    private final PairRegistry pairs;
    private final Books books;
    private final Extras extras;
    private final Taker taker;
    private final Quoting quoting;
    private final MakerProtection protection;
    private final StopOrders stops;
    private final PlaceNames publicIds;
    private final Phases phases;
    private final Rules rules;
    private final ResultWriter results;
    private final RestingOrder targets;
    private final TargetState targetState;

    /** Whether the entry was full before the last request was done. */
    private boolean cutShort;

    /** Whether it has had no event yet, either. It is then left out of the log until it has, so no reader meets it without one. */
    private boolean withheld;

    /** Whether it has had all its events, and only waits for the pulls that it caused to be logged. */
    private boolean onlyPullsLeft;

    private long nowMicros;
    private boolean late;

    Matcher(
            PairRegistry pairs,
            Books books,
            Extras extras,
            Taker taker,
            Quoting quoting,
            MakerProtection protection,
            StopOrders stops,
            PlaceNames publicIds,
            Phases phases,
            Rules rules,
            ResultWriter results,
            RestingOrder resting) {
        this.pairs = pairs;
        this.books = books;
        this.extras = extras;
        this.taker = taker;
        this.quoting = quoting;
        this.protection = protection;
        this.stops = stops;
        this.publicIds = publicIds;
        this.phases = phases;
        this.rules = rules;
        this.results = results;
        targets = resting.another();
        targetState = taker.targetState;
    }

    /** Sets the logical time of the requests that follow. */
    void setTime(long micros) {
        nowMicros = micros;
        taker.setTime(micros);
    }

    /** Whether the requests that follow come so long after their acknowledgement that the market has moved on without them. */
    void setLate(boolean value) {
        late = value;
    }

    private boolean isStale(Pair pair, Request request) {
        return late || (!pair.state().takes(request) && rules.holdToPairState());
    }

    /** If so, {@link #resume} must be given the last request before anything else happens. */
    boolean isCutShort() {
        return cutShort;
    }

    /** Whether the log has some of the last request's events, and not yet all. */
    boolean isAmidEvents() {
        return cutShort && !withheld;
    }

    /** What the order that was cut short still has locked. */
    long lockedUnits() {
        return taker.lockedUnits();
    }

    void process(Request request, int likelyTarget) {
        Pair pair = pairs.get(request.pair);
        RestingOrder target = request.action == Action.NEW
                ? null
                : targets.find(request.account, request.target, request.pair, likelyTarget);
        targetState.wanted = !request.isPlain() && request.isTracked();
        boolean inVain = request.action == Action.REMOVE
                && target == null
                && !removesLevels(request)
                && stops.targetOf(request) == NONE;
        results.request(request, inVain ? 0 : pairs.nextPairSeq(request.pair));
        if (target == null && stops.take(pair, request, nowMicros, isStale(pair, request))) {
            return;
        }
        switch (request.action) {
            case NEW -> place(pair, request);
            case CANCEL -> endRequest(request, takeOff(pair, target, Outcome.CANCELLED, 0));
            case REPLACE -> endRequest(request, replace(pair, request, target));
            case REMOVE -> remove(pair, request, target);
            case QUOTE -> quote(pair, request, false);
            case PROTECT -> {
                protection.set(pair, request);
                endRequest(request, Outcome.APPLIED);
            }
            case MASS_CANCEL -> throw Invariant.broken("a shard gets a mass cancel as removals");
        }
        targetState.isRepeated = false;
        if (cutShort) {
            withheld = results.withdrawRequest();
        } else {
            reportAftermath(pair);
        }
    }

    /** What a request's trades have set off follows its last event. */
    private void reportAftermath(Pair pair) {
        if (pair.protection().breaker().isOn()) {
            phases.reportAnyTrip(pair.id());
        }
        if (!protection.reportPulls()) {
            cutShort = true;
            onlyPullsLeft = true;
            taker.forgetLock();
        }
    }

    void resume(Request request) {
        cutShort = false;
        targetState.wanted = request.isTracked();
        if (withheld) {
            results.request(request, pairs.lastPairSeq(request.pair));
        } else {
            results.continued(request, pairs.lastPairSeq(request.pair));
        }
        if (onlyPullsLeft) {
            onlyPullsLeft = false;
        } else if (request.action == Action.QUOTE) {
            quote(pairs.get(request.pair), request, true);
        } else {
            resumeOrder(request);
        }
        targetState.isRepeated = false;
        withheld = withheld && cutShort && results.withdrawRequest();
        if (!cutShort) {
            reportAftermath(pairs.get(request.pair));
        }
    }

    private void resumeOrder(Request request) {
        taker.resume(pairs.get(request.pair), request);
        cutShort = taker.isCutShort();
        if (request.action == Action.REPLACE) {
            endRequest(request, applied(request));
        }
    }

    void save(Encoder out) {
        out.u8(onlyPullsLeft ? ONLY_PULLS_LEFT : withheld ? WITHHELD : cutShort ? 1 : 0);
        if (cutShort) {
            taker.save(out);
        }
    }

    void load(Decoder in) {
        int stage = in.u8();
        cutShort = stage != 0;
        withheld = stage == WITHHELD;
        onlyPullsLeft = stage == ONLY_PULLS_LEFT;
        if (cutShort) {
            taker.load(in);
        }
    }

    private void place(Pair pair, Request order) {
        taker.place(pair, order, order.isTriggered() ? !pair.state().takes(order) : isStale(pair, order));
        cutShort = taker.isCutShort();
    }

    private void quote(Pair pair, Request quote, boolean goesOn) {
        Outcome outcome = Quotes.verdict(quote);
        Ladder asked = outcome == null ? Ladder.of(quote) : Ladder.EMPTY;
        if (asked.isEmpty()) {
            if (outcome != Outcome.TOO_LATE && quoting.hasLevels(quote.account, pair.id())) {
                results.ladder(quoting.pull(Cause.REQUEST, quote.account, pair));
            }
        } else if (protection.hasTripped(quote.account, pair)) {
            results.ladder(quoting.place(pair, quote, Ladder.EMPTY));
            outcome = Outcome.PROTECTION_TRIPPED;
        } else if (pair.state().hasEnded()) {
            results.ladder(quoting.place(pair, quote, Ladder.EMPTY));
            outcome = Relisting.outcomeOn(pair);
        } else if (isStale(pair, quote)) {
            results.ladder(quoting.place(pair, quote, Ladder.EMPTY));
            outcome = Outcome.STALE;
        } else if (quoting.prepareFor(pair.id(), asked, goesOn)) {
            results.ladder(quoting.place(pair, quote, asked));
        } else {
            cutShort = true;
            return;
        }
        results.done(Subject.REQUEST, quote.side, outcome == null ? Outcome.APPLIED : outcome, 0);
    }

    private void remove(Pair pair, Request removal, @Nullable RestingOrder target) {
        if (removesLevels(removal)) {
            results.ladder(quoting.pull(Cause.REQUEST, removal.account, pair, removal.removal.outcome()));
        } else {
            takeOff(pair, target, removal.removal.outcome(), 0);
        }
    }

    private boolean removesLevels(Request removal) {
        return removal.target == Quotes.ladderId(removal.pair) && quoting.hasLevels(removal.account, removal.pair);
    }

    /** Ends a request's target, if it is there, and returns the request's own outcome. */
    private Outcome takeOff(Pair pair, @Nullable RestingOrder order, Outcome outcome, long alsoReleased) {
        if (order == null) {
            return Outcome.TOO_LATE;
        }
        if (targetState.wanted || order.has(Traits.TRACKED)) {
            order.describe(targetState);
            targetState.isRepeated = true;
            targetState.report(results);
        } else if (order.hasTraded()) {
            results.orderState(order.describe());
        }
        results.done(Subject.TARGET, order.side(), outcome, Math.addExact(order.lock(pair), alsoReleased));
        order.discard();
        return Outcome.APPLIED;
    }

    /** If it applies, the request's lock becomes part of the order's. */
    private Outcome replace(Pair pair, Request request, @Nullable RestingOrder order) {
        if (order == null || order.side() != request.side) {
            return Outcome.TOO_LATE;
        }
        Invariant.check(request.price > 0 || request.isStop(), "a replace's price is positive");
        long total = order.total;
        taker.takeOver(pair, request, order);
        long openLots = taker.openLots();
        if (targetState.wanted || order.has(Traits.TRACKED)) {
            order.describe(targetState);
            targetState.isRepeated = true;
        }
        Conditions before = order.conditions();
        if (changesType(request, before)
                || undoesTrigger(request, order)
                || request.contradicts(TimeInForce.GTC, Traits.selfTrade(order.traits), before.maxSpend())) {
            return Outcome.WRONG_TYPE;
        } else if (openLots <= 0) {
            takeOff(pair, order, Outcome.CANCELLED, request.locked);
            return applied(request);
        }
        Conditions after = before.isOco() ? before.amendedBy(request) : before;
        boolean keepsPlace = request.price == order.price && request.quantity <= total;
        if (!keepsPlace || (before.isOco() && !after.equals(before))) {
            Outcome obstacle = obstacleTo(pair, request, order, after);
            if (obstacle != null) {
                return obstacle;
            } else if (after.isOco()) {
                extras.waiting.renew(order.account, order.key, after);
            }
        }
        if (keepsPlace) {
            books.shrink(order.slot, total - request.quantity);
            results.restingAs(openLots, taker.beginResting(pair, request), publicIds.of(order.slot));
        } else {
            books.remove(order.slot);
            taker.match(pair, request);
            cutShort = taker.isCutShort();
        }
        return applied(request);
    }

    private static boolean changesType(Request replace, Conditions before) {
        Conditions asked = replace.conditions();
        if (!before.isOco()) {
            return !asked.isNone() && !asked.equals(before);
        }
        return replace.price == 0
                || asked.displayLots() != 0
                || (before.stopLimitPrice() == 0 && asked.stopLimitPrice() != 0);
    }

    /**
     * Whether a replace may have been meant for an {@code oco} that has since been triggered. Any such replace has a price on the
     * take-profit's side of the stop price, and would move the stop-loss there.
     */
    private boolean undoesTrigger(Request replace, RestingOrder order) {
        return order.has(Traits.WAS_OCO)
                && replace.price != order.price
                && Conditions.ofStop(extras.passedStopPrice(order.account, order.key))
                        .isOnItsSideOf(replace.side, replace.price);
    }

    /** For a replace that does more than lower its order's quantity. */
    private @Nullable Outcome obstacleTo(Pair pair, Request replace, RestingOrder order, Conditions after) {
        if (isStale(pair, replace)) {
            return Outcome.STALE;
        } else if (after.isOco() && !after.isOnItsSideOf(replace.side, replace.price)) {
            return Outcome.BAD_PRICE;
        } else if (!after.showsEnoughOf(replace.quantity)) {
            return Outcome.BAD_QUANTITY;
        } else if (!taker.canAfford(pair, replace, after)) {
            return Outcome.SHORT_LOCK;
        } else if ((order.has(Traits.POST_ONLY) || replace.tif == TimeInForce.POST_ONLY) && taker.crosses(replace)) {
            return Outcome.WOULD_CROSS;
        }
        return after.isOco() && stops.wouldTrigger(pair, replace.side, after.stopPrice())
                ? Outcome.WOULD_TRIGGER
                : null;
    }

    private Outcome applied(Request replace) {
        if (!replace.isPlain() && !cutShort) {
            extras.rename(replace);
        }
        return Outcome.APPLIED;
    }

    /** Ends a cancel or replace. */
    private void endRequest(Request request, Outcome outcome) {
        if (cutShort) {
            return;
        }
        if (targetState.isRepeated) {
            targetState.report(results);
        }
        results.done(Subject.REQUEST, request.side, outcome, outcome == Outcome.APPLIED ? 0 : request.locked);
    }
}
