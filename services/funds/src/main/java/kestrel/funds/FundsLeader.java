package kestrel.funds;

import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import kestrel.funds.changes.Recorder;
import kestrel.funds.fixstore.SessionStoreCalls;
import kestrel.funds.operations.BookClearer;
import kestrel.funds.operations.Freezer;
import kestrel.funds.operations.OperatorActions;
import kestrel.funds.operations.Prompts;
import kestrel.funds.operations.ReversalSteps;
import kestrel.funds.operations.Takeover;
import kestrel.funds.orders.Admission;
import kestrel.funds.orders.KeyOrders;
import kestrel.funds.orders.OrderFinder;
import kestrel.funds.orders.Removals;
import kestrel.funds.orders.RequestQueues;
import kestrel.funds.payouts.PayoutRecorder;
import kestrel.funds.payouts.Rebooking;
import kestrel.funds.payouts.WitnessActions;
import kestrel.funds.quotes.LimitNumbering;
import kestrel.funds.reads.AccountCalls;
import kestrel.funds.reads.BalanceReads;
import kestrel.funds.reads.ReadQueues;
import kestrel.funds.results.Barriers;
import kestrel.funds.results.Feedback;
import kestrel.funds.retries.RepeatCheck;
import kestrel.funds.sessions.DisconnectTimers;
import kestrel.funds.sessions.SessionRequests;
import kestrel.funds.shares.Capacity;
import kestrel.funds.shares.Sweeps;
import kestrel.funds.shares.Throttle;
import kestrel.funds.shares.Throttles;
import kestrel.funds.splits.StrayBalances;
import kestrel.funds.splits.StrayOrders;
import kestrel.funds.transfers.DepositRoom;
import kestrel.funds.transfers.TransferRequests;
import kestrel.protocol.Decoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.Reason;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Venue;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Envelope;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.funds.RequestRun;
import kestrel.protocol.funds.SessionStoreCall;
import kestrel.protocol.operate.Stopgap;
import kestrel.protocol.operate.Stopgaps;
import kestrel.protocol.payout.WitnessRequest;
import kestrel.state.FiredTimer;
import kestrel.state.Invariant;
import kestrel.state.LeaderContext;
import kestrel.state.Leadership;
import kestrel.state.RetiredBatches;

/**
 * The deciding side of a funds partition, for one term of its leader. It hands each input (clients' requests and calls,
 * feedback from the shards and the ledger, and the passing of time) to the package for its subject. What those decide
 * changes the state and goes into the open batch, through the {@link Recorder}.
 */
final class FundsLeader implements Leadership {
    private final FundsState state;
    private final LeaderContext context;
    private final Capacity capacity;
    private final Recorder recorder;
    private final Outbox outbox;
    private final Barriers barriers;
    private final Waiters waiters;
    private final Feedback feedback;
    private final SessionRequests sessions;
    private final ReadQueues readQueues;
    private final BalanceReads reads;
    private final TransferRequests transfers;
    private final OperatorActions operators;
    private final PayoutRecorder payouts;
    private final Rebooking rebooking;
    private final OrderFinder finder;
    private final Removals removals;
    private final RepeatCheck receipts;
    private final DisconnectTimers timers;
    private final KeyOrders keyOrders;
    private final SessionStoreCalls sessionStores;
    private final AccountCalls accounts;
    private final Throttles throttles;
    private final Prompts prompts;
    private final LimitNumbering numbering;
    private final Freezer freezer;
    private final Takeover takeover;
    private final BookClearer clearer;
    private final StrayBalances strayBalances;

    FundsLeader(FundsState state, LeaderContext context, Limits limits, RetiredBatches ledger) {
        this.state = state;
        this.context = context;
        capacity = new Capacity(limits);
        capacity.follow(context.heaps());
        waiters = new Waiters(limits.waitNanos());
        throttles = new Throttles(waiters, context);
        finder = new OrderFinder(state, waiters);
        barriers = new Barriers(state, context);
        recorder = new Recorder(state, context, finder);
        Rulebook earlierRules = state.rules.active();
        beginRulesIfDue();
        removals = new Removals(state, context, recorder, finder, waiters);
        receipts = new RepeatCheck(state, context, recorder, capacity);
        if (state.venue() != null && !earlierRules.includes(Rulebook.V0_6)) {
            receipts.onUpgradeFrom(earlierRules);
        }
        outbox = new Outbox(context);

        ReversalSteps reversals = new ReversalSteps(state, recorder, this::configure);
        Admission admission = new Admission(
                state,
                context,
                recorder,
                outbox,
                receipts,
                removals,
                capacity,
                throttles,
                new Sweeps(state, context, waiters));
        RequestQueues queues = new RequestQueues(admission, barriers, waiters, limits.waitingRequests());
        keyOrders = new KeyOrders(state, recorder, outbox, removals, waiters);
        sessions = new SessionRequests(state, recorder, outbox, admission, queues, keyOrders, capacity, waiters);

        DepositRoom room = new DepositRoom(state, context, recorder, waiters);
        prompts = new Prompts(state, context, recorder);
        numbering = new LimitNumbering(state, context, recorder);
        feedback = new Feedback(state, recorder, reversals, room, barriers, sessions, prompts, numbering);
        clearer = new BookClearer(state, recorder);
        freezer = new Freezer(state, recorder, removals, waiters);
        StrayOrders.sweep(state, recorder, waiters);
        strayBalances = new StrayBalances(state, capacity, waiters);
        payouts = new PayoutRecorder(state, context, recorder, waiters, this::configure);
        rebooking = new Rebooking(state, context, recorder, payouts, outbox);
        operators = new OperatorActions(
                state,
                context,
                recorder,
                outbox,
                reversals,
                prompts,
                waiters,
                new WitnessActions(state, payouts, waiters),
                this::configure);
        readQueues = new ReadQueues(state, context, outbox, waiters);
        reads = new BalanceReads(state, outbox, barriers, waiters, readQueues);
        timers = new DisconnectTimers(state, context, recorder, outbox, removals, queues, sessions, waiters);
        takeover = new Takeover(state, context, removals, timers, waiters);
        sessionStores = new SessionStoreCalls(state, context, recorder, capacity);
        accounts = new AccountCalls(state, context, outbox, barriers, waiters, readQueues, finder, timers);
        transfers = new TransferRequests(
                state, context, recorder, outbox, barriers, waiters, capacity, room, ledger, payouts);
    }

    @Override
    public void onEmptyBatch() {
        beginRulesIfDue();
    }

    /** The venue says which, and not this release: its predecessor may lead next. */
    private void beginRulesIfDue() {
        Venue venue = state.venue();
        if (venue != null && !state.rules.active().includes(venue.rulebook())) {
            recorder.beginRules(venue);
        }
    }

    @Override
    public void onMessage(int origin, Decoder message) {
        throttles.watchForStall();
        Envelope envelope = sessions.nextEnvelope();
        envelope.read(message);
        state.lag.hear(envelope.venueVersion);
        if (state.restrictions.isRevoked(envelope.keyTag())) {
            // The gateway has not heard yet. It closes the connection when it does.
            envelope.revoke();
        }
        if (RequestRun.isNext(message)) {
            sessions.onRequests(origin, message, false);
        } else {
            Caller caller = Caller.of(origin, envelope);
            Call next = Call.read(message);
            if (passesRequests(caller, next)) {
                return;
            }
            sessions.flush();
            switch (next) {
                case Call.Attach attach
                when attach.asksForRank() ->
                    sessions.rank(caller, envelope.keyTag(), attach.session(), context.stampFloor());
                case Call.Attach attach -> sessions.attach(caller, envelope, throttles.of(envelope), attach);
                case Call.Close close -> sessions.close(caller, envelope.keyTag(), close);
                case Call.LiftFence lift -> sessions.liftFence(caller, envelope.keyTag(), lift);
                case Call.RequireSessionStore need ->
                    sessions.interrupt(caller, envelope.keyTag(), need.session(), need.epoch());
                case Call.CancelKeyOrders call ->
                    limited(
                            caller,
                            envelope,
                            call.callId(),
                            () -> keyOrders.cancel(caller, envelope, call, sessions::detachKey));
                case Call.Unread _ -> timers.onUnread(caller, envelope);
                case Call.Hangup _ -> readQueues.onHangup(caller);
                case Call.ReadBalances read ->
                    limited(caller, envelope, read.callId(), () -> reads.readBalances(caller, read));
                case Call.ListBalances list ->
                    limited(caller, envelope, list.callId(), () -> reads.listBalances(caller, list));
                case Call.ListOrders list ->
                    limited(caller, envelope, list.callId(), () -> reads.listOrders(caller, list));
                case Call.ReadProgress read ->
                    limited(caller, envelope, read.callId(), () -> reads.readProgress(caller, read));
                case Call.ReadPlaces(long callId) ->
                    limited(
                            caller,
                            envelope,
                            callId,
                            () -> outbox.reply(
                                    caller, new Reply.Places(callId, context.stampFloor(), barriers.places())));
                case Call.ReadPauses(long callId) ->
                    limited(Throttle.Kind.PAUSES, caller, envelope, callId, () -> reads.readPauses(caller, callId));
                case AccountCall call -> accounts.submit(caller, envelope, throttles.of(envelope), call);
                case Call.Operate call
                when takeover.isPending() -> outbox.fail(caller, call.callId(), Reason.RESULTS_PENDING);
                case Call.Operate call -> operate(caller, envelope, call);
                case Call.ReadVenue call ->
                    limited(caller, envelope, call.callId(), () -> {
                        chargeForVenue(throttles.of(envelope));
                        operators.readVenue(caller, envelope, call);
                    });
                case Call.Rebook call ->
                    limited(caller, envelope, call.callId(), () -> rebooking.answer(caller, envelope, call));
                case SessionStoreCall call -> outbox.reply(caller, sessionStores.answer(caller, call));
                case Call.Transfers chunk -> transfer(caller, envelope, chunk, () -> false);
                case Call.SessionTransfers(long session, Call.Transfers chunk) ->
                    transfer(caller, envelope, chunk, () -> sessions.isDisplaced(caller, session));
            }
            outbox.flush();
        }
    }

    /** A FIX session sends these between every few requests. They depend on none, so those can go on gathering. */
    private boolean passesRequests(Caller caller, Call call) {
        if (call instanceof SessionStoreCall.Append append) {
            outbox.reply(caller, sessionStores.answer(caller, append));
            return true;
        }
        return call instanceof Call.RequireSessionStore need && sessionStores.meets(caller.keyTag(), need);
    }

    @Override
    public void onEarly(int origin, Decoder message) {
        Envelope envelope = sessions.nextEnvelope();
        envelope.read(message);
        if (state.restrictions.isRevoked(envelope.keyTag())) {
            return;
        }
        if (RequestRun.isNext(message)) {
            sessions.onRequests(origin, message, true);
        } else {
            timers.onQueued(Caller.of(origin, envelope), envelope, Call.read(message));
        }
    }

    @Override
    public void onOriginClosed(int origin) {
        sessions.flush();
        sessions.onOriginClosed(origin);
        readQueues.onOriginClosed(origin);
        waiters.wake();
    }

    @Override
    public void onFeedback(Decoder effects) {
        sessions.flush();
        feedback.take(effects);
        waiters.wake();
    }

    @Override
    public void onShardProgress(int shard, long watermark) {
        barriers.onWatermark(shard, watermark);
        waiters.wake();
    }

    @Override
    public void onOrdered() {
        waiters.wake();
    }

    @Override
    public void onFiredInAbsence(FiredTimer fired) {
        sessions.flush();
        timers.onFiredInAbsence(fired);
    }

    @Override
    public void onAbsence(long millis) {
        sessions.flush();
        timers.fireUpTo(millis);
    }

    @Override
    public void onStopgap(Stopgap stopgap) {
        sessions.flush();
        operators.onStopgap(stopgap);
    }

    @Override
    public void onWitness(WitnessRequest.Report report) {
        sessions.flush();
        payouts.onReport(report);
        freezer.follow();
    }

    @Override
    public long recordedCount() {
        return state.payouts.recordedCount();
    }

    @Override
    public void configure(Venue next) {
        sessions.flush();
        Venue current = state.venue();
        Venue venue = current == null ? next : Stopgaps.carryOver(current, next);
        if (current == null) {
            recorder.beginRules(venue);
        } else {
            if (!venue.isLaterThan(current)) {
                return;
            }
            checkExtends(current.listing(), venue.listing());
        }
        List<Pair> known = current == null ? List.of() : current.listing().pairs();
        boolean wasPaused = state.isPaused();
        int partitionsBefore = current == null ? 0 : state.listing().partitions();
        recorder.configure(venue);
        freezer.follow();
        if (current != null
                && venue.sites().live() != current.sites().live()
                && venue.listing().history() != current.listing().history()) {
            sessions.evictAll();
            timers.fireUpTo(Long.MAX_VALUE);
        }
        waiters.wake();
        // Versions can be skipped, so one split may follow straight on another.
        if (state.isDividing() && state.listing().partitions() > partitionsBefore) {
            // The frame ends this leadership with the batch, so nothing that waits here outlasts the split.
            for (int lane = 0; lane < state.listing().lanes(); lane++) {
                recorder.slices.of(lane).fork(state.listing().partitions() - 1);
            }
        }
        if (wasPaused && !state.isPaused()) {
            timers.restartAll();
        }
        if (state.partition == 0) {
            long salt = venue.digestOfKeys();
            for (Pair pair : venue.listing().pairs()) {
                if (pair.id() >= known.size() || !pair.equals(known.get(pair.id()))) {
                    recorder.announce(pair, salt, prompts.isPaused(pair));
                }
            }
        }
    }

    @Override
    public void stopAsIn(Venue later) {
        sessions.flush();
        Venue current = Objects.requireNonNull(state.venue());
        Venue stopped = Stopgaps.stoppedAsIn(later, current);
        if (!stopped.equals(current)) {
            recorder.configure(stopped);
            freezer.follow();
            waiters.wake();
        }
        operators.onStoppedAsIn(later);
    }

    @Override
    public boolean work(long nowNanos) {
        throttles.watchForStall();
        sessions.flush();
        capacity.follow(context.heaps());
        strayBalances.countIfNeeded();
        finder.work();
        boolean more = waiters.work(nowNanos);

        timers.answerOrderedCalls();
        if (!state.isPaused()) {
            more |= timers.work();
            more |= removals.expire();
            prompts.work(nowNanos);
            numbering.work(nowNanos);
        }
        more |= receipts.work(waiters.now());
        more |= finder.isSearching();
        payouts.work();
        if (removals.startTurn()) {
            waiters.wake();
            more = true;
        }
        outbox.flush();
        recorder.slices.finish();
        return more;
    }

    @Override
    public void endSessions() {
        sessions.evictAll();
    }

    @Override
    public boolean isTakingOver() {
        return takeover.isPending();
    }

    @Override
    public boolean clearBooks() {
        timers.forgetAll();
        return clearer.clearSome();
    }

    @Override
    public void seal(long stamp) {
        sessions.flush();
        outbox.flush();
        recorder.slices.finish();
        recorder.onSeal();
        barriers.onSeal(stamp);
    }

    /** Transfers are outside the key's rate, which the retries of those that wait would use up. They have a share of their own. */
    private void transfer(Caller caller, Envelope sender, Call.Transfers chunk, BooleanSupplier isDisplaced) {
        if (sender.isRevoked()) {
            outbox.fail(caller, chunk.callId(), Reason.FORBIDDEN);
        } else {
            transfers.submit(caller, sender, chunk, isDisplaced);
        }
    }

    private void limited(Caller caller, Envelope sender, long callId, Runnable read) {
        limited(Throttle.Kind.CALL, caller, sender, callId, read);
    }

    private void limited(Throttle.Kind kind, Caller caller, Envelope sender, long callId, Runnable read) {
        Reason obstacle = sender.isRevoked()
                ? Reason.FORBIDDEN
                : readQueues.charge(caller, callId, throttles.of(sender), kind, 0);
        if (obstacle == null) {
            read.run();
        } else {
            outbox.fail(caller, callId, obstacle);
        }
    }

    private void operate(Caller caller, Envelope sender, Call.Operate call) {
        Throttle throttle = throttles.of(sender);
        if (sender.isRevoked()) {
            outbox.fail(caller, call.callId(), Reason.FORBIDDEN);
        } else if (!throttle.admits(Throttle.Kind.CALL)) {
            operators.onBeyondRate(sender, call);
            outbox.fail(caller, call.callId(), Reason.RATE_LIMITED);
        } else if (operators.operate(caller, sender, call)) {
            chargeForVenue(throttle);
        } else {
            throttle.refund(Throttle.Kind.CALL);
        }
    }

    /** For a call that may write the whole venue, whose rows count as those of a read do. */
    private void chargeForVenue(Throttle throttle) {
        Venue venue = Objects.requireNonNull(state.venue());
        throttle.chargeRows(
                Throttle.Kind.CALL,
                venue.listing().pairs().size()
                        + venue.keys().size()
                        + venue.frozen().size());
    }

    /** Open orders and logged amounts depend on these, so a later listing may only add to them. */
    private static void checkExtends(Listing before, Listing after) {
        Invariant.check(
                after.partitions() >= before.partitions()
                        && after.shards() == before.shards()
                        && after.assets().size() >= before.assets().size()
                        && after.pairs().size() >= before.pairs().size(),
                "a new listing keeps the partitions, shards, assets and pairs");
        for (Pair old : before.pairs()) {
            Pair pair = after.pairs().get(old.id());
            Invariant.check(
                    pair.base() == old.base()
                            && pair.quote() == old.quote()
                            && pair.lotUnits() == old.lotUnits()
                            && pair.tickLotUnits() == old.tickLotUnits()
                            && pair.shard() == old.shard(),
                    "a pair keeps its assets, grid and shard");
        }
    }
}
