package kestrel.funds.orders;

import static kestrel.state.RecordTable.NONE;

import java.util.Arrays;
import java.util.function.IntToLongFunction;
import kestrel.funds.FundsState;
import kestrel.funds.Outbox;
import kestrel.funds.changes.Recorder;
import kestrel.funds.quotes.QuoteAdmission;
import kestrel.funds.quotes.QuoteState;
import kestrel.funds.retries.RepeatCheck;
import kestrel.funds.sessions.Acceptances;
import kestrel.funds.sessions.Attachment;
import kestrel.funds.sessions.Sessions;
import kestrel.funds.shares.Capacity;
import kestrel.funds.shares.ShareRule;
import kestrel.funds.shares.Sweeps;
import kestrel.funds.shares.Throttle;
import kestrel.funds.shares.Throttles;
import kestrel.protocol.Action;
import kestrel.protocol.Key;
import kestrel.protocol.Ladder;
import kestrel.protocol.Listing;
import kestrel.protocol.OrderField;
import kestrel.protocol.Outcome;
import kestrel.protocol.Pair;
import kestrel.protocol.Quotes;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.SelfTrade;
import kestrel.protocol.Side;
import kestrel.protocol.TermsCheck;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.funds.Envelope;
import kestrel.state.LeaderContext;
import org.jspecify.annotations.Nullable;

/**
 * The pre-trade check. It decides one order, cancel or replace: accepts it and locks its money, rejects it, or refuses
 * it for now. If the answer could depend on results that are still on their way from the shards, it says that the
 * request must first wait at the barrier. {@link FastPath} takes the usual request ahead of this, with the same result.
 */
public final class Admission {
    /** An expiry time further back than a year is no late order's, but one in the wrong unit. */
    private static final long LONGEST_PAST_MICROS = 365L * 24 * 3600 * 1_000_000;

    public enum Verdict {
        ACCEPTED,
        /** Refused, rejected or answered before. */
        NO_EFFECT,
        /** Short of money, or of room for another open order, which results on their way may bring. */
        WAIT_FOR_MONEY,
        /** Depends on results in another way: it spends all that is available, or its id may just have come free. */
        WAIT_FOR_RESULTS,
        /**
         * Needs no barrier: a mass cancel, until the account's orders have been found and can be sent, or a taker
         * behind too many of its key's.
         */
        WAIT_FOR_TURN;

        boolean waits() {
            return this != ACCEPTED && this != NO_EFFECT;
        }
    }

    public final IntToLongFunction backlogs;
    public final FastPath fastPath;

    private final FundsState state;
    private final LeaderContext context;
    private final Recorder recorder;
    private final Outbox outbox;
    private final RepeatCheck receipts;
    private final Removals removals;
    private final Capacity capacity;
    private final Throttles throttles;
    private final Sweeps sweeps;
    private final QuoteAdmission quotes;
    private final Acceptances forwarded = new Acceptances();

    public Admission(
            FundsState state,
            LeaderContext context,
            Recorder recorder,
            Outbox outbox,
            RepeatCheck receipts,
            Removals removals,
            Capacity capacity,
            Throttles throttles,
            Sweeps sweeps) {
        this.sweeps = sweeps;
        this.throttles = throttles;
        this.receipts = receipts;
        this.removals = removals;
        this.state = state;
        backlogs = state.lanes::backlog;
        this.context = context;
        this.recorder = recorder;
        this.outbox = outbox;
        this.capacity = capacity;
        fastPath = new FastPath(state, context, this, receipts, removals, capacity, sweeps);
        quotes = new QuoteAdmission(state, this, recorder, capacity);
    }

    public void count(Attachment from, int requests) {
        throttles.count(from.throttle, requests);
    }

    /** Answers a resent request as before, and returns whether it was one. */
    public boolean repeatAnswer(Attachment from, Request request) {
        if (state.sessions.isForgotten(from.slot(), request.number)) {
            outbox.answerTooOld(from, request.number);
            return true;
        }
        long answer = state.sessions.answer(from.slot(), request.number);
        if (answer == Sessions.UNANSWERED) {
            return false;
        }
        outbox.answer(from, request.number, answer);
        return true;
    }

    /** See {@link RepeatCheck#onArrival}. */
    public void onArrival(Attachment from, Request request) {
        receipts.onArrival(from, request);
    }

    /** Whether it is marked once, and a copy of it has been decided, on any session. */
    public boolean isRepeat(Request request) {
        return receipts.repeat(request) == Reason.REPEATED;
    }

    /** See {@link QuoteState#isLockInDoubt}. */
    boolean isLockInDoubt(Request request) {
        return request.placesLevels() && state.quotes.isLockInDoubt(request.account, state.pair(request.pair));
    }

    /** For a request that has waited since its key's rights were checked. Answers it if they have gone. */
    boolean rejectIfRevoked(Attachment from, Request request) {
        boolean revoked = state.restrictions.isRevoked(from.caller.keyTag());
        if (revoked) {
            deny(from, request, Reason.FORBIDDEN);
        }
        return revoked;
    }

    /** What is wrong with the request whatever the balances and books hold, or null. A copy keeps its first answer. */
    public @Nullable Reason fault(Envelope sender, Request request) {
        if (!sender.allows(Key.Access.TRADE, request.account)) {
            return Reason.FORBIDDEN;
        }
        if (request.account <= Listing.FEE_ACCOUNT) {
            return Reason.UNKNOWN_ACCOUNT;
        }
        if (!state.owns(request.account)) {
            return state.whyNotOwned();
        }
        boolean mass = request.action == Action.MASS_CANCEL;
        if (request.clientOrderId <= 0 || (request.order() <= 0 && !mass)) {
            return Reason.BAD_ID;
        }
        if (!state.isListed(request.pair) && !(mass && request.pair == Request.ALL_PAIRS)) {
            return state.listsNameOf(request.pair) ? Reason.NOT_READY : state.lag.weigh(Reason.UNKNOWN_PAIR);
        }
        if (isOffAnEarlierGrid(request)) {
            return Reason.NOT_READY;
        } else if (request.cancels()) {
            // It has no amounts to misread, and its sender may not have heard of a relisting.
            request.pair = state.latestIdOf(request.pair);
        }
        return receipts.weighFault(request, request.isOfLadder() ? judgeForLadder(request) : faultInOrder(request));
    }

    /** For a quote that its sender has made to fail, and that might fit the grid which the pair has now. */
    private boolean isOffAnEarlierGrid(Request request) {
        Outcome verdict = request.action == Action.QUOTE ? Quotes.verdict(request) : null;
        return (verdict == Outcome.OFF_TICK || verdict == Outcome.OFF_LOT || verdict == Outcome.OVERFLOW)
                && state.isReadOnEndedGrid(request)
                && receipts.repeat(request) == null;
    }

    private @Nullable Reason faultInOrder(Request request) {
        Reason fault = request.cancels() ? null : TermsCheck.faultInTerms(request, state.pair(request.pair));
        return fault == null && !request.isPlain() ? TermsCheck.faultInOptions(request) : fault;
    }

    /** A quote must not fail, and so pull its ladder, for a guard that may have been lifted. */
    private @Nullable Reason judgeForLadder(Request request) {
        Pair pair = state.pair(request.pair);
        boolean placed = request.placesLevels();
        Reason fault = TermsCheck.judgeForLadder(request, pair);
        boolean isInDoubt = placed
                && !request.placesLevels()
                && state.lag.weigh(Ladder.of(request).faultOn(pair)) == Reason.NOT_READY
                && receipts.repeat(request) == null;
        return isInDoubt ? Reason.NOT_READY : fault;
    }

    /** For a request that has waited, since a quote's guards may have changed. Returns whether it has been answered. */
    boolean judgeAgain(Attachment from, Request request) {
        Reason fault = request.placesLevels() ? judgeForLadder(request) : null;
        if (fault != null) {
            deny(from, request, fault);
        }
        return fault != null;
    }

    /** For a request that has no answer and no {@link #fault}. Changes nothing if the verdict is to wait. */
    Verdict decide(Attachment from, Request request, boolean pastBarrier) {
        if (!request.isPlain()) {
            Reason repeat = receipts.repeat(request);
            if (repeat != null) {
                return answerDenied(from, request, repeat);
            }
            receipts.placeReceipt(request);
            Reason unusable = TermsCheck.faultInFields(request, state.rules.active());
            if (unusable != null) {
                return reject(from, request, unusable);
            }
            // What a paused partition noted now would not reach the one that is being split off.
            Reason late = state.isPaused() ? null : whyTooLate(from, request);
            if (late != null) {
                return reject(from, request, late);
            }
        }
        if (state.isPaused()) {
            return deny(from, request, Reason.SHARD_RECOVERING);
        }
        if (request.action == Action.MASS_CANCEL) {
            return decideMassCancel(from, request, pastBarrier);
        }
        Pair pair = state.pair(request.pair);
        Reason restriction = state.lag.weigh(state.restrictions.against(request, pair, context.micros()));
        if (restriction != null) {
            return restriction.retryable() ? deny(from, request, restriction) : reject(from, request, restriction);
        }
        Reason refusal = request.pastRate ? Reason.RATE_LIMITED : refusal(from.throttle, request, pair.shard());
        int reserve = refusal == null ? NONE : reserveFor(request);
        if (refusal != null && reserve == NONE) {
            return deny(from, request, refusal);
        }
        if (request.action != Action.QUOTE && state.orders.find(request.account, request.clientOrderId) != NONE) {
            return idInUse(from, request, pastBarrier);
        }
        if (request.action == Action.NEW) {
            return decideOrder(from, request, pair, pastBarrier);
        } else if (request.isOfLadder()) {
            return quotes.decide(from, request, pair, pastBarrier);
        }
        int target = state.orderChanges.subjectOf(request);
        Reason misfit = isMisnamed(request) ? Reason.BAD_ID : misfit(request, target);
        if (misfit != null) {
            return reject(from, request, misfit);
        }
        if (request.action == Action.REPLACE && request.expiresAt() != 0) {
            request.withExpiry(0);
        }
        if (!fundAmendment(request, pair, target)) {
            return shortOfMoney(from, request, pastBarrier);
        }
        long reach = sweeps.reach(request, target);
        if (!sweeps.hasRoom(from.throttle.keyTag, request, reach)) {
            return Verdict.WAIT_FOR_TURN;
        }
        if (reserve != NONE) {
            recorder.useReserve(reserve);
        }
        Verdict accepted = accept(from, request, target);
        sweeps.onSent(from.throttle.keyTag, request, reach);
        return accepted;
    }

    private boolean isMisnamed(Request request) {
        return request.nameCheck() != 0
                && state.isMisnamed(request, state.orders.find(request.account, request.target));
    }

    /** Why what a replace says of its order is wrong, or null. The shard compares the terms that funds does not keep. */
    @Nullable
    Reason misfit(Request replace, int target) {
        Reason unrepeatable = replace.action == Action.REPLACE ? whyNotRepeated(replace, target) : null;
        if (target == NONE || unrepeatable != null) {
            return unrepeatable;
        }
        if (replace.statesSide() && replace.side != state.orders.side(target)) {
            return Reason.BAD_ID;
        }
        long expiresAt = replace.expiresAt();
        boolean isOtherTime = expiresAt == 0
                ? replace.statesNoExpiry() && state.orders.expires(target)
                : expiresAt != state.describe(target).expiresAt();
        return isOtherTime ? Reason.BAD_TIME : null;
    }

    /** Only a stop can be open with {@code ioc} or {@code fok}, and only a stop or an {@code oco} with a {@code max_spend}. */
    private @Nullable Reason whyNotRepeated(Request replace, int target) {
        boolean isCompared = state.rules.compareRepeatedTerms();
        boolean mayBeStop = target == NONE ? replace.isStop() : state.orders.cameWithConditions(target);
        if ((!replace.tif.canRest() && !(isCompared && mayBeStop))
                || (replace.selfTrade() != SelfTrade.CANCEL_TAKER && !isCompared)) {
            return Reason.BAD_TIF;
        }
        return replace.get(OrderField.OCO_MAX_SPEND) == 0 || (isCompared && mayBeStop) ? null : Reason.BAD_AMOUNT;
    }

    private @Nullable Reason whyTooLate(Attachment from, Request request) {
        boolean isStale = isStale(request);
        if (isStale && request.action == Action.QUOTE) {
            Quotes.failIfPlacing(request, Reason.STALE);
        }
        return isStale && request.action != Action.QUOTE ? Reason.STALE : receipts.whyTooLate(from, request);
    }

    /** For a request with options that do more than name it: whether they leave it to be decided as a plain one is. */
    boolean hasPlainEffect(Request request) {
        return TermsCheck.faultInOptions(request) == null
                && request.expiresAt() == 0
                && !isStale(request)
                && TermsCheck.faultInFields(request, state.rules.active()) == null;
    }

    private boolean isStale(Request request) {
        return request.validUntil() != 0 && request.action != Action.CANCEL && context.micros() > request.validUntil();
    }

    /** Gives a cancel or replace the terms that are logged, and returns whether its account has what it must lock. */
    boolean fundAmendment(Request request, Pair pair, int target) {
        request.market = false;
        request.maxSpend = 0;
        request.tif = request.action == Action.REPLACE ? request.tif : TimeInForce.GTC;
        request.side = target == NONE ? Side.BUY : state.orders.side(target);
        request.locked = target == NONE ? 0 : state.conditions.extraNeed(target, pair, request, state.tracked);
        return request.locked == 0 || request.locked <= state.balances.available(state.orders.balance(target));
    }

    public boolean hasTooManyOrders(Attachment from, Request order) {
        return from.openOrders != 0
                && order.mayStayOpen()
                && state.stakes.hasOrders(
                        order.account, from.openOrders, state.listing().shards());
    }

    /** A repeat of what has been decided is never refused, which would suggest that no copy had any effect. */
    public Verdict deny(Attachment from, Request request, Reason reason) {
        if (reason == Reason.UNKNOWN_PAIR && request.once()) {
            return rejectUnlisted(from, request);
        }
        // A copy that lacks its amounts cannot be compared with the first.
        Reason repeat = reason.retryable() && reason != Reason.NOT_READY ? receipts.repeat(request) : null;
        return answerDenied(from, request, repeat == null ? reason : repeat);
    }

    /** The pair may be listed later, so this is remembered. That takes room, and so counts against the key's rate. */
    private Verdict rejectUnlisted(Attachment from, Request request) {
        Reason repeat = receipts.repeat(request);
        if (repeat == null && from.throttle.admits(request)) {
            return reject(from, request, Reason.UNKNOWN_PAIR);
        }
        return answerDenied(from, request, repeat == null ? Reason.RATE_LIMITED : repeat);
    }

    /** For a rejection that depends on the moment, and that a repeat must therefore be told of. */
    public Verdict reject(Attachment from, Request request, Reason reason) {
        boolean isApisFault = reason == Reason.PAIR_RELISTED && request.isReadByName();
        return answerDenied(
                from, request, isApisFault ? Reason.NOT_READY : receipts.keepRejection(from.throttle, request, reason));
    }

    private Verdict idInUse(Attachment from, Request request, boolean pastBarrier) {
        return pastBarrier ? reject(from, request, Reason.DUPLICATE_ID) : Verdict.WAIT_FOR_RESULTS;
    }

    private Verdict answerDenied(Attachment from, Request request, Reason reason) {
        context.onDenied(reason);
        recorder.deny(from.slot(), request.number, reason);
        outbox.answer(from, request.number, Sessions.denied(reason));
        return Verdict.NO_EFFECT;
    }

    private @Nullable Reason refusal(Throttle key, Request request, int shard) {
        Reason pressure = context.pressure();
        if (pressure != null) {
            return pressure;
        }
        if (!request.isPlain() && !hasRoomForOptions(key, request)) {
            return Reason.AT_CAPACITY;
        }
        long backlog = state.lanes.backlog(shard);
        if (request.cancels()) {
            return backlog >= 2L * capacity.limits().shardBacklog() ? Reason.OVERLOADED : null;
        }
        if (!context.isShardLive(shard)) {
            return Reason.SHARD_RECOVERING;
        }
        if (removals.isInDoubt(request)) {
            return Reason.NOT_READY;
        }
        if (isOverloaded(key, shard, backlogs, capacity.limits().shardBacklog()) || !removals.expireAheadOfOrder()) {
            return Reason.OVERLOADED;
        }
        return request.action == Action.NEW && !hasRoomFor(key, request) ? Reason.AT_CAPACITY : null;
    }

    /** Those who cause an overload are refused first. */
    public boolean isOverloaded(Throttle key, int shard, IntToLongFunction waiting, long limit) {
        long backlog = waiting.applyAsLong(shard);
        long most = capacity.books().allowedBacklog(shard, limit, waiting);
        return backlog >= most && (backlog >= most * 3 / 2 || !throttles.isLight(key));
    }

    private boolean hasRoomForOptions(Throttle key, Request request) {
        return receipts.hasRoomFor(key, request)
                && (!isNoted(request)
                        || state.shares.allowsNote(
                                key.keyTag,
                                state.orderCounts.notes(),
                                capacity.limits().notedOrders()));
    }

    /** A fill cannot be refused, so the balance that it would open counts now. */
    public boolean hasRoomFor(Throttle key, Request order) {
        int shard = state.pair(order.pair).shard();
        return state.shares.allowsOrder(
                        key.keyTag,
                        state.orderCounts.places(),
                        capacity.limits().openOrders())
                && (!order.mayStayOpen() || capacity.books().allows(key.keyTag, shard, isNoted(order), state))
                && state.balanceShares.allowsBalance(
                        key.keyTag, order.account, receivedAsset(order), capacity.limits());
    }

    /** For an order, or a quote that starts a ladder, that has been accepted. */
    public void chargeOpening(Throttle key, Request order) {
        recorder.chargeOpening(key.keyTag, order.account, receivedAsset(order), capacity.limits());
    }

    private int receivedAsset(Request order) {
        return state.pair(order.pair).receivedAsset(order.side);
    }

    /** Whether a request beyond its key's rate may take an order off its book, and so is not refused before that is known. */
    public boolean mayPassRate(Attachment from, Request request) {
        if (request.action != Action.MASS_CANCEL) {
            return reserveFor(request) != NONE;
        }
        return !from.throttle.isInDebt(Throttle.Kind.SEARCH_IN_VAIN)
                && state.stakes.hasOrders(request.account, 1, state.listing().shards());
    }

    /** The order on whose account a cancel gets in although it would be refused, or NONE. */
    private int reserveFor(Request request) {
        if (request.isPull()) {
            return quotes.reserveFor(request);
        }
        int target = request.action == Action.CANCEL ? state.orders.findTarget(request) : NONE;
        return target == NONE || state.orders.isReserveUsed(target) ? NONE : target;
    }

    private Verdict decideOrder(Attachment from, Request request, Pair pair, boolean pastBarrier) {
        if (request.isByAmount() && !state.rules.buyByAmount()) {
            return reject(from, request, Reason.NOT_ACTIVE);
        }
        int balance = state.orderChanges.subjectOf(request);
        if (balance == NONE && state.balances.findAccount(request.account) == NONE) {
            return reject(from, request, Reason.UNKNOWN_ACCOUNT);
        }
        if (request.expiresAt() != 0 && request.expiresAt() < context.micros() - LONGEST_PAST_MICROS) {
            return reject(from, request, Reason.BAD_TIME);
        }
        if (hasTooManyOrders(from, request)) {
            return pastBarrier ? reject(from, request, Reason.TOO_MANY_ORDERS) : Verdict.WAIT_FOR_MONEY;
        }
        // It may have been admitted before those ahead of it were charged for.
        if (request.tif == TimeInForce.FOK && from.throttle.isInDebt(Throttle.Kind.ORDER)) {
            return deny(from, request, Reason.RATE_LIMITED);
        }
        long reach = sweeps.reach(request, NONE);
        if (!sweeps.hasRoom(from.throttle.keyTag, request, reach)) {
            return Verdict.WAIT_FOR_TURN;
        }
        request.expiresByTimer = false;
        if (removals.isOvertakenByStamps(request.expiresAt())) {
            if (state.listing().partitions() > 1) {
                // Another partition's order could reach the book ahead of this one's removal.
                return reject(from, request, Reason.BAD_TIME);
            }
            removals.time(request);
        }
        long available = state.balances.available(balance);
        if (!request.market || request.side == Side.SELL) {
            request.locked = request.lockOn(pair);
        } else if (request.maxSpend > 0) {
            request.locked = request.maxSpend;
        } else if (state.operationChanges.awaitsReversal(request.account, request.account)) {
            return deny(from, request, Reason.RESULTS_PENDING);
        } else if (pastBarrier) {
            request.locked = available;
        } else {
            return Verdict.WAIT_FOR_RESULTS;
        }
        return available == 0 || request.locked > available
                ? shortOfMoney(from, request, pastBarrier)
                : acceptOrder(from, request, pair, balance, reach);
    }

    private Verdict acceptOrder(Attachment from, Request order, Pair pair, int balance, long reach) {
        boolean counted = isCounted(order, pair);
        Verdict accepted = accept(from, order, balance);
        if (counted) {
            recorder.charge(state.orders.find(order.account, order.clientOrderId), from.throttle.keyTag);
        }
        chargeOpening(from.throttle, order);
        sweeps.onSent(from.throttle.keyTag, order, reach);
        return accepted;
    }

    /** Whether room is so scarce that the order is charged to its key. */
    public boolean isCounted(Request order, Pair pair) {
        return ShareRule.isCounted(state.orderCounts.places(), capacity.limits().openOrders())
                || capacity.books().isCounted(pair.shard(), isNoted(order), state)
                || (isNoted(order)
                        && ShareRule.isCounted(
                                state.orderCounts.notes(), capacity.limits().notedOrders()));
    }

    private static boolean isNoted(Request request) {
        return !request.isPlain() && request.action == Action.NEW && (request.isTracked() || request.expiresAt() != 0);
    }

    private Verdict decideMassCancel(Attachment from, Request request, boolean pastBarrier) {
        if (state.orders.find(request.account, request.clientOrderId) != NONE) {
            return idInUse(from, request, pastBarrier);
        }
        if (!removals.isReady(request.account, request.pair)) {
            return Verdict.WAIT_FOR_TURN;
        }
        int[] orders = removals.choose(request.account, request.pair);
        boolean tooMany = orders.length > Removals.MAX_AT_ONCE;
        int inVain = removals.count(request.account, request.pair) - (tooMany ? 0 : orders.length);
        from.throttle.chargeRows(Throttle.Kind.CANCEL, inVain);
        if (tooMany) {
            from.throttle.charge(Throttle.Kind.SEARCH_IN_VAIN, request.pastRate ? inVain : 0);
            return reject(from, request, Reason.TOO_MANY_ORDERS);
        }
        // Like a cancel, it is never refused if an order would get its first removal.
        Reason refusal = Arrays.stream(orders).allMatch(state.orders::isRemoving)
                ? refusalOfRepeats(from.throttle, request, orders, inVain)
                : null;
        if (refusal != null) {
            return deny(from, request, refusal);
        }
        request.session = from.shortNumber;
        removals.removeFor(request, orders);
        receipts.keepMassCancel(from, request, orders);
        recorder.answerMassCancel(from.slot(), request.number, orders.length);
        outbox.answer(from, request.number, Sessions.accepted(orders.length));
        return Verdict.ACCEPTED;
    }

    private @Nullable Reason refusalOfRepeats(Throttle key, Request massCancel, int[] orders, int inVain) {
        if (massCancel.pastRate) {
            key.charge(Throttle.Kind.SEARCH_IN_VAIN, inVain + orders.length);
            return Reason.RATE_LIMITED;
        }
        if (Arrays.stream(orders)
                .anyMatch(order -> state.lanes.backlog(state.pairOf(order).shard())
                        >= 2L * capacity.limits().shardBacklog())) {
            return Reason.OVERLOADED;
        }
        return receipts.hasRoomFor(key, massCancel) ? context.pressure() : Reason.AT_CAPACITY;
    }

    private Verdict shortOfMoney(Attachment from, Request request, boolean pastBarrier) {
        if (state.operationChanges.awaitsReversal(request.account, request.account)) {
            return deny(from, request, Reason.RESULTS_PENDING);
        }
        return pastBarrier ? reject(from, request, Reason.INSUFFICIENT_FUNDS) : Verdict.WAIT_FOR_MONEY;
    }

    public Verdict accept(Attachment from, Request request, int subject) {
        boolean needsTarget = request.action == Action.CANCEL && request.once();
        forward(from, request, subject, needsTarget ? state.orders.findTarget(request) : subject);
        answerForwarded(from);
        return Verdict.ACCEPTED;
    }

    /** Accepts a request but for its answer, which waits for {@link #answerForwarded}. The target is that of a cancel or replace. */
    void forward(Attachment from, Request request, int subject, int target) {
        if (request.once()) {
            receipts.onAccepted(from, request, target);
        }
        request.session = from.shortNumber;
        state.terms.addTo(request);
        if (request.action == Action.NEW && (request.isStop() || request.isOco()) && state.rules.shareCascades()) {
            request.with(OrderField.KEY, 1 + Integer.toUnsignedLong(Long.hashCode(from.throttle.keyTag)));
        }
        recorder.accept(request, subject);
        forwarded.add(request);
    }

    /** Must follow {@link FastPath#accepts} before anything else is done with any session. */
    public void answerForwarded(Attachment from) {
        if (forwarded.count() > 0) {
            recorder.remember(forwarded);
            outbox.answer(from, forwarded);
            forwarded.clear();
        }
    }
}
