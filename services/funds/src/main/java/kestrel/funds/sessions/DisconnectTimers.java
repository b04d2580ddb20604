package kestrel.funds.sessions;

import static kestrel.funds.sessions.CancelTimers.FIRED;
import static kestrel.funds.sessions.CancelTimers.FIRING;
import static kestrel.funds.sessions.CancelTimers.STOPPED;
import static kestrel.state.RecordTable.NONE;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import kestrel.funds.Caller;
import kestrel.funds.FundsState;
import kestrel.funds.Outbox;
import kestrel.funds.Waiters;
import kestrel.funds.changes.Recorder;
import kestrel.funds.orders.Removals;
import kestrel.funds.orders.RequestQueues;
import kestrel.funds.shares.Throttle;
import kestrel.protocol.Key;
import kestrel.protocol.Reason;
import kestrel.protocol.Removal;
import kestrel.protocol.Request;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.AccountCall.Timer.Step;
import kestrel.protocol.funds.AccountReply.TimerState;
import kestrel.protocol.funds.AccountReply.TimerState.State;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Envelope;
import kestrel.protocol.funds.Reply;
import kestrel.state.Deadlines;
import kestrel.state.FiredTimer;
import kestrel.state.LeaderContext;
import kestrel.state.Memory;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.Long2LongCounterMap;
import org.jspecify.annotations.Nullable;

/**
 * Runs the timers that cancel an account's orders. The log holds each start, stop and firing, and no renewal, so a new
 * leader gives each its whole time again. A failover can therefore delay a timer, but neither loses nor hastens it.
 */
public final class DisconnectTimers {
    public static final int MAX_TIMERS_OF_KEY = 4096;

    /** So many that have ended are remembered, to tell their owners how. */
    public static final int MAX_ENDED = 1 << 16;

    private static final int MAX_TIMERS = 1 << 18;
    private static final int MAX_UNREAD = 1 << 16;
    private static final int FEW_TIMERS = 64;
    private static final long NANOS_PER_MILLI = 1_000_000;

    /** For clients to find a new leader. */
    private static final long FAILOVER_NANOS = 500 * NANOS_PER_MILLI;

    private static final int WORK_PER_TURN = 1024;

    private final FundsState state;
    private final LeaderContext context;
    private final CancelTimers timers;
    private final Recorder recorder;
    private final Outbox outbox;
    private final Removals removals;
    private final RequestQueues queues;
    private final SessionRequests sessions;
    private final Waiters clock;
    private final Deadlines deadlines = new Deadlines(new Memory());
    /** Of those that have not ended. */
    private final Long2LongCounterMap countsByKey = new Long2LongCounterMap(0);
    /** Oldest first. */
    private final SequencedSet<Integer> ended = new LinkedHashSet<>();
    /** By timer, who last renewed it in this term. */
    private final Int2ObjectHashMap<Caller> renewers = new Int2ObjectHashMap<>();

    /** By connection, when its gateway last said that it was not reading it. Oldest first. */
    private final SequencedMap<Caller, Long> unreadNanos = new LinkedHashMap<>();

    /** Due, and set aside for one turn while their accounts' orders are searched for or wait to be sent, or while a renewal may be held back. */
    private final IntArrayList searching = new IntArrayList();

    /**
     * Those whose last call has its reply in a batch that has yet to commit, with a stamp that only that batch and later ones
     * exceed. A client may renew only once it has the reply, so they do not run meanwhile.
     */
    private final SequencedMap<Integer, Long> unanswered = new LinkedHashMap<>();

    private final UnorderedCalls unordered;

    /** Those that are firing, and whose sessions this leader has fenced for that. */
    private final IntHashSet fenced = new IntHashSet();

    public DisconnectTimers(
            FundsState state,
            LeaderContext context,
            Recorder recorder,
            Outbox outbox,
            Removals removals,
            RequestQueues queues,
            SessionRequests sessions,
            Waiters clock) {
        this.sessions = sessions;
        this.state = state;
        this.timers = state.timers;
        this.recorder = recorder;
        this.outbox = outbox;
        this.removals = removals;
        this.queues = queues;
        this.clock = clock;
        this.context = context;
        unordered = new UnorderedCalls(context, clock);
        timers.forEach(this::upgrade);
        timers.forEach(this::track);
        timers.forEach(timer -> {
            if (isLive(timer)) {
                announce(timer, true);
            }
        });
        timers.forEach(timer -> {
            if (isFiring(timer)) {
                // A leader of an earlier release may have begun it, with no fence.
                fence(timer);
            }
        });
        restartAll();
    }

    /** For a sender that may trade the account. No limit refuses a renewal, or the stop of a timer that runs. */
    public void submit(Caller caller, Throttle throttle, AccountCall.Timer call) {
        if (unordered.holds(caller, call)) {
            return;
        }
        int timer = timers.find(caller.keyTag(), call.name(), call.account());
        Reason fault = fault(caller, call, timer);
        boolean changes = call.step() != Step.RENEW && call.generation() == generationOf(timer, caller.keyTag());
        if (fault == null && changes) {
            fault = obstacle(caller.keyTag(), throttle, call, timer);
        }
        if (fault != null) {
            outbox.fail(caller, call.callId(), fault);
            return;
        }
        // Nothing that the order log has done can change these answers.
        boolean isSettled =
                changes ? timer == NONE && call.step() == Step.STOP : timer == NONE || stateOf(timer) == State.FIRED;
        if (changes) {
            timer = change(timer, caller.keyTag(), call);
        }
        boolean renews = renews(timer, call);
        if (!unordered.mustWait() || isSettled) {
            outbox.reply(caller, answer(caller, call, timer));
        } else if (changes || unordered.hasRoom(timer, renews)) {
            unordered.hold(caller, call, timer, renews);
        } else {
            outbox.fail(caller, call.callId(), Reason.RESULTS_PENDING);
        }
    }

    public void answerOrderedCalls() {
        unordered.release((caller, call, isOrdered) -> {
            int timer = timers.find(caller.keyTag(), call.name(), call.account());
            if (isOrdered && !isFiring(timer)) {
                outbox.reply(caller, answer(caller, call, timer));
                return;
            }
            if (renews(timer, call)) {
                renew(timer, caller);
            }
            outbox.fail(caller, call.callId(), Reason.RESULTS_PENDING);
        });
    }

    private boolean renews(int timer, AccountCall.Timer call) {
        return timer != NONE && timers.isRunning(timer) && isAsAsked(timer, call);
    }

    private Reply answer(Caller caller, AccountCall.Timer call, int timer) {
        boolean applied = timer != NONE && isAsAsked(timer, call);
        if (applied && timers.isRunning(timer)) {
            renew(timer, caller);
        }
        State now = stateOf(timer);
        return new TimerState(
                call.callId(),
                applied,
                generationOf(timer, caller.keyTag()),
                now,
                now == State.RUNNING ? timers.timeoutMillis(timer) : 0);
    }

    /** A sign of life counts from when it joins a backlog. A call is answered in its turn. */
    public void onQueued(Caller caller, Envelope sender, Call call) {
        if (!(call instanceof AccountCall.Timer renewal)) {
            onUnread(caller, sender);
            return;
        }
        int timer = timers.find(caller.keyTag(), renewal.name(), renewal.account());
        if (renews(timer, renewal)
                && sender.allows(Key.Access.TRADE, renewal.account())
                && fault(caller, renewal, timer) == null
                && !unanswered.containsKey(timer)) {
            schedule(timer, 0);
        }
    }

    /** It counts as a renewal of the timers that the connection was the last to renew. */
    public void onUnread(Caller caller, Envelope sender) {
        if (!sender.isRevoked()) {
            unreadNanos.putLast(caller, clock.now());
        }
        if (unreadNanos.size() > MAX_UNREAD) {
            unreadNanos.pollFirstEntry();
        }
    }

    /** Gives each timer its whole time again, since renewals may have gone to another leader or partition. */
    public void restartAll() {
        unanswered.clear();
        timers.forEach(timer -> {
            if (!ended.contains(timer)) {
                schedule(timer, timers.isRunning(timer) ? FAILOVER_NANOS : 0);
            }
        });
    }

    /** Fires what is due, and returns whether there is more to do at once. */
    public boolean work() {
        while (!unanswered.isEmpty() && unanswered.firstEntry().getValue() < context.committedStamp()) {
            schedule(unanswered.pollFirstEntry().getKey(), 0);
        }
        for (int left = WORK_PER_TURN; left > 0 && deadlines.isDue(clock.now()); left--) {
            int timer = (int) deadlines.firstKeyA();
            if (!state.owns(timers.account(timer))) {
                // It runs on in the partition that has the account now.
                forget(timer);
            } else if (timers.isRunning(timer) && unordered.isRenewing(timer)) {
                // Its client may renew only once it has the answer, and that starts the timeout again.
                deadlines.remove(timer, 0);
            } else if (unreadUntilNanos(timer) > clock.now()) {
                deadlines.set(timer, 0, unreadUntilNanos(timer));
            } else if (!mayBeRenewed(timer) && removals.isReady(timers.account(timer), Request.ALL_PAIRS)) {
                left -= fire(timer);
            } else {
                deadlines.remove(timer, 0);
                searching.addInt(timer);
            }
        }
        boolean more = deadlines.isDue(clock.now());
        while (!searching.isEmpty()) {
            deadlines.set(searching.popInt(), 0, clock.now());
        }
        return more;
    }

    /** For timers whose owners are cut off, or whose orders have gone. Each firing is only begun here, and any leader finishes it. */
    public void fireUpTo(long timeoutMillis) {
        timers.forEach(timer -> {
            if (timers.isRunning(timer) && timers.timeoutMillis(timer) <= timeoutMillis) {
                beginFiring(timer);
            }
        });
    }

    /** The order log went by the batches that it had. So the timer may since have been stopped or changed here, by a call that has no answer yet. */
    public void onFiredInAbsence(FiredTimer fired) {
        int timer = fired.timer();
        if (timers.isOf(timer, fired.account())
                && state.owns(fired.account())
                && (timers.isRunning(timer) || timers.timeoutMillis(timer) == STOPPED)) {
            beginFiring(timer);
        }
    }

    public boolean isAnyDue() {
        return deadlines.isDue(clock.now() + FIRING * NANOS_PER_MILLI);
    }

    /** After a restore nobody could renew them, and they would cancel the new history's orders. */
    public void forgetAll() {
        timers.forEach(this::forget);
    }

    private @Nullable Reason fault(Caller caller, AccountCall.Timer call, int timer) {
        if (sessions.isDisplaced(caller, call.session())) {
            return Reason.NOT_READY;
        }
        long millis = call.timeoutMillis();
        if (call.step() == Step.START
                ? millis < AccountCall.Timer.MIN_MILLIS || millis > AccountCall.Timer.MAX_MILLIS
                : millis != 0) {
            return Reason.BAD_TIME;
        }
        // A firing that has begun is finished, by this leader or the next, before any call can touch the timer.
        return isFiring(timer) ? Reason.RESULTS_PENDING : null;
    }

    private boolean isFiring(int timer) {
        return timer != NONE && timers.timeoutMillis(timer) == FIRING;
    }

    private @Nullable Reason obstacle(long keyTag, Throttle throttle, AccountCall.Timer call, int timer) {
        boolean running = stateOf(timer) == State.RUNNING;
        if (state.isPaused()) {
            return Reason.SHARD_RECOVERING;
        }
        if (!unordered.hasRoom(timer, call.step() == Step.START)) {
            return Reason.RESULTS_PENDING;
        }
        if (call.step() == Step.STOP && running) {
            return null;
        }
        if (state.balances.findAccount(call.account()) == NONE) {
            return Reason.UNKNOWN_ACCOUNT;
        }
        if (call.step() == Step.START && !running && !hasRoom(keyTag)) {
            return Reason.AT_CAPACITY;
        }
        if (timer == NONE) {
            return throttle.admits(Throttle.Kind.CALL) ? null : Reason.RATE_LIMITED;
        }
        // A session starts all its timers again at once, after a firing or a reconnect, and cannot trade until it has.
        if (throttle.isInDebt(Throttle.Kind.CALL)) {
            return Reason.RATE_LIMITED;
        }
        throttle.chargeRows(Throttle.Kind.CALL, 1);
        return null;
    }

    /** The last sixteenth of the room is for keys that have few, so that several which have many cannot shut those out. */
    private boolean hasRoom(long keyTag) {
        int all = timers.size() - ended.size();
        return all < MAX_TIMERS
                && countsByKey.get(keyTag) < (all < MAX_TIMERS / 16 * 15 ? MAX_TIMERS_OF_KEY : FEW_TIMERS);
    }

    /** A stop takes a generation although nothing runs, so that a start which is still on its way comes too late. */
    private int change(int found, long keyTag, AccountCall.Timer call) {
        int timer = found;
        if (timer == NONE) {
            timer = recorder.startTimer(keyTag, call.name(), call.account(), STOPPED);
        }
        if (call.step() == Step.STOP) {
            advance(timer, call.generation() + 1, STOPPED, 0);
        } else {
            // The timer could not stop that session's orders later.
            sessions.fence(keyTag, timers.sessionDroppedFor(timer, call.session()), call.account());
            advance(timer, call.generation() + 1, call.timeoutMillis(), call.session());
        }
        return timer;
    }

    /** True of a call's copies too, until the timer changes again. */
    private boolean isAsAsked(int timer, AccountCall.Timer call) {
        long steps = timers.generation(timer) - call.generation();
        return switch (call.step()) {
            case RENEW -> steps == 0 && timers.isRunning(timer);
            case STOP -> steps == 1 && timers.timeoutMillis(timer) == STOPPED;
            case START ->
                steps == 1
                        && timers.timeoutMillis(timer) == call.timeoutMillis()
                        && (call.session() == 0 || timers.hasSession(timer, call.session()));
        };
    }

    private void renew(int timer, Caller caller) {
        deadlines.remove(timer, 0);
        unanswered.putLast(timer, context.stampFloor());
        renewers.put(timer, caller);
    }

    /** Returns how many removals it sent. */
    private int fire(int timer) {
        long account = timers.account(timer);
        queues.refuseWaitingOrders(account);
        int sent = removals.removeAll(account, Request.ALL_PAIRS, Removal.DISCONNECT);
        if (sent < Removals.MAX_AT_ONCE) {
            fence(timer);
            advance(timer, timers.generation(timer) + 1, FIRED, 0);
        } else if (timers.isRunning(timer)) {
            beginFiring(timer);
        }
        return sent;
    }

    /** The client may hear of the first cancelled order long before the last has been found, so the fence does not wait for that. */
    private void beginFiring(int timer) {
        advance(timer, timers.generation(timer), FIRING, 0);
        fence(timer);
        deadlines.set(timer, 0, clock.now());
    }

    private void fence(int timer) {
        if (fenced.add(timer)) {
            long account = timers.account(timer);
            queues.refuseWaitingOrders(account);
            timers.sessions(timer).forEach(session -> sessions.fence(timers.keyTag(timer), session, account));
        }
    }

    private long unreadUntilNanos(int timer) {
        Long since = unreadNanos.get(renewers.get(timer));
        return since == null ? Long.MIN_VALUE : since + timers.timeoutMillis(timer) * NANOS_PER_MILLI;
    }

    private boolean mayBeRenewed(int timer) {
        Caller last = renewers.get(timer);
        return context.isHeldByQuota(
                timers.keyTag(timer), last == null ? -1 : last.origin(), last == null ? 0 : last.connection());
    }

    private void schedule(int timer, long extraNanos) {
        deadlines.set(timer, 0, clock.now() + timers.timeoutMillis(timer) * NANOS_PER_MILLI + extraNanos);
    }

    private long generationOf(int timer, long keyTag) {
        return timer == NONE ? timers.generationOfAbsent(keyTag) : timers.generation(timer);
    }

    private State stateOf(int timer) {
        if (timer == NONE) {
            return State.NONE;
        }
        return timers.isRunning(timer)
                ? State.RUNNING
                : timers.timeoutMillis(timer) == STOPPED ? State.STOPPED : State.FIRED;
    }

    /** Gives a timer of an earlier release its first generation. That release's other rows held the answers to calls. */
    private void upgrade(int row) {
        if (timers.generation(row) != 0) {
            return;
        }
        if (isLive(row)) {
            recorder.advanceTimer(row, 1, timers.timeoutMillis(row), state.earlierTimerSetters.setterOf(row));
        } else {
            recorder.stopTimer(row);
        }
    }

    private void advance(int timer, long generation, long timeoutMillis, long session) {
        untrack(timer);
        recorder.advanceTimer(timer, generation, timeoutMillis, session);
        announce(timer, isLive(timer));
        track(timer);
        if (ended.size() > MAX_ENDED) {
            forget(ended.getFirst());
        }
    }

    private void announce(int timer, boolean guards) {
        long account = timers.account(timer);
        context.guard(state.listing().partitionOf(account), timer, account, guards ? timers.timeoutMillis(timer) : 0);
    }

    private void forget(int timer) {
        if (isLive(timer)) {
            announce(timer, false);
        }
        untrack(timer);
        recorder.stopTimer(timer);
    }

    private boolean isLive(int timer) {
        return timers.isRunning(timer) || isFiring(timer);
    }

    private void track(int timer) {
        if (isLive(timer)) {
            countsByKey.incrementAndGet(timers.keyTag(timer));
        } else {
            ended.add(timer);
        }
    }

    private void untrack(int timer) {
        if (isLive(timer)) {
            countsByKey.decrementAndGet(timers.keyTag(timer));
        }
        ended.remove(timer);
        deadlines.remove(timer, 0);
        unanswered.remove(timer);
        renewers.remove(timer);
        fenced.remove(timer);
    }
}
