package kestrel.funds.calls;

import static kestrel.state.RecordTable.NONE;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.IntConsumer;
import kestrel.funds.Caller;
import kestrel.funds.FundsState;
import kestrel.funds.Recorder;
import kestrel.funds.Removals;
import kestrel.funds.RequestQueues;
import kestrel.funds.SessionRequests;
import kestrel.funds.Throttle;
import kestrel.funds.Waiters;
import kestrel.funds.tables.CancelTimers;
import kestrel.protocol.Reason;
import kestrel.protocol.Removal;
import kestrel.protocol.Request;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.AccountReply;
import kestrel.protocol.funds.Reply;
import kestrel.state.Deadlines;
import kestrel.state.LeaderContext;
import kestrel.state.Memory;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Runs the timers that cancel an account's orders. The log holds which are running, and not their renewals, so a new
 * leader gives each its whole time again. A failover can therefore delay a timer, but neither loses nor hastens it.
 */
public final class DisconnectTimers {
    public static final int MAX_TIMERS_OF_KEY = 4096;

    static final int MAX_TIMERS = 1 << 18;

    static final int FEW_TIMERS = 64;

    private static final long NANOS_PER_MILLI = 1_000_000;

    /** For clients to find a new leader. */
    private static final long FAILOVER_NANOS = 500 * NANOS_PER_MILLI;

    private static final int WORK_PER_TURN = 1024;

    private final FundsState state;
    private final LeaderContext context;
    private final CancelTimers timers;
    private final TimerAnswers answers;
    private final TimerOrder order = new TimerOrder();
    private final TimerCopies copies = new TimerCopies();
    private final Recorder recorder;
    private final Removals removals;
    private final RequestQueues queues;
    private final SessionRequests sessions;
    private final Waiters clock;
    private final Deadlines deadlines = new Deadlines(new Memory());
    private final Long2LongHashMap countsByKey = new Long2LongHashMap(0);
    /** By timer, who last set it in this term. */
    private final Int2ObjectHashMap<Caller> renewers = new Int2ObjectHashMap<>();

    /** Due, and set aside for one turn while their accounts' orders are searched for or wait to be sent, or while a renewal may be held back. */
    private final IntArrayList searching = new IntArrayList();

    /**
     * Those whose last call has its reply in a batch that has yet to commit, with a stamp that only that batch and later ones
     * exceed. A client renews only once it has the reply, so they do not run meanwhile.
     */
    private final SequencedMap<Integer, Long> unanswered = new LinkedHashMap<>();

    /** Likewise, those whose start has yet to be told. */
    private final SequencedMap<Integer, Long> untoldStarts = new LinkedHashMap<>();

    public DisconnectTimers(
            FundsState state,
            LeaderContext context,
            Recorder recorder,
            Removals removals,
            RequestQueues queues,
            SessionRequests sessions,
            Waiters clock) {
        this.sessions = sessions;
        this.state = state;
        this.timers = state.timers;
        this.recorder = recorder;
        this.removals = removals;
        this.queues = queues;
        this.clock = clock;
        this.context = context;
        answers = new TimerAnswers(state, recorder, clock);
        forEachTimer(timer -> {
            count(countsByKey, timers.keyTag(timer), 1);
            schedule(timer, FAILOVER_NANOS);
        });
    }

    /** For a sender that may trade the account. No limit refuses a renewal or a stop. */
    Reply set(Caller caller, Throttle throttle, AccountCall.CancelAfter call) {
        if (sessions.isDisplaced(caller, call.session())) {
            return new Reply.Failed(call.callId(), Reason.NOT_READY);
        }
        long keyTag = caller.keyTag();
        long millis = call.timeoutMillis();
        if (millis != 0
                && (millis < AccountCall.CancelAfter.MIN_MILLIS || millis > AccountCall.CancelAfter.MAX_MILLIS)) {
            return new Reply.Failed(call.callId(), Reason.BAD_TIME);
        }
        int timer = timers.find(keyTag, call.name(), call.account());
        if (timers.timeoutMillis(timer) == CancelTimers.FIRING) {
            return new Reply.Failed(call.callId(), Reason.RESULTS_PENDING);
        }
        boolean wasRunning = timer != NONE && !timers.isAnswer(timer);
        boolean changes = millis != timers.timeoutMillis(timer);
        if (call.onlyRenews() && !wasRunning) {
            return new AccountReply.TimerSet(call.callId(), false);
        }
        long askedNanos = clock.now() - 1000L * Math.clamp(call.ageMicros(), 0, Integer.MAX_VALUE);
        Boolean firstAnswer = copies.firstAnswerTo(keyTag, call, clock.now());
        // A copy that would undo a later call fails, since its first answer would say that the timer is as it asks.
        if (changes && (firstAnswer != null || order.isOvertaken(keyTag, call.name(), call.account(), askedNanos))) {
            return new Reply.Failed(call.callId(), Reason.STALE);
        }
        if (changes && state.isPaused()) {
            return new Reply.Failed(call.callId(), Reason.SHARD_RECOVERING);
        }
        Reason obstacle = changes && millis != 0 ? obstacle(keyTag, throttle, call, wasRunning) : null;
        if (obstacle != null) {
            return new Reply.Failed(call.callId(), obstacle);
        }
        if (call.token() != 0) {
            order.note(keyTag, call.name(), call.account(), clock.now());
        }
        // Nobody can be renewing on the strength of a start that has not been told, so this may be a copy of that call.
        boolean mayBeCopy = call.session() == 0
                && !changes
                && untoldStarts.containsKey(timer)
                && untoldStarts.get(timer) >= context.committedStamp();
        boolean answer = firstAnswer != null ? firstAnswer : answers.wasRunning(keyTag, call, wasRunning && !mayBeCopy);
        if (changes && timer != NONE) {
            stop(timer);
        }
        if (changes && millis != 0) {
            timer = start(keyTag, call.name(), call.account(), millis);
        }
        if (wasRunning != (millis != 0)) {
            answers.keep(keyTag, call, answer);
        } else if (mayBeCopy && !state.isPaused()) {
            answers.keepFollower(keyTag, call);
        }
        if (millis != 0) {
            if (state.fences.setterOf(timer) != call.session() && !state.isPaused()) {
                recorder.bindTimer(timer, call.session());
            }
            deadlines.remove(timer, 0);
            unanswered.putLast(timer, context.stampFloor());
            renewers.put(timer, caller);
            if (!wasRunning) {
                untoldStarts.putLast(timer, context.stampFloor());
            }
        }
        if (firstAnswer == null) {
            copies.onTaken(keyTag, call, answer, clock.now());
        }
        return new AccountReply.TimerSet(call.callId(), answer);
    }

    /** Gives each timer its whole time again, since renewals may have gone to another partition. */
    public void restartAll() {
        unanswered.clear();
        forEachTimer(timer -> schedule(timer, FAILOVER_NANOS));
    }

    /** Fires what is due, and returns whether there is more to do at once. */
    public boolean work() {
        while (!unanswered.isEmpty() && unanswered.firstEntry().getValue() < context.committedStamp()) {
            schedule(unanswered.pollFirstEntry().getKey(), 0);
        }
        while (!untoldStarts.isEmpty() && untoldStarts.firstEntry().getValue() < context.committedStamp()) {
            untoldStarts.pollFirstEntry();
        }
        answers.dropExpired(WORK_PER_TURN);
        for (int left = WORK_PER_TURN; left > 0 && deadlines.isDue(clock.now()); left--) {
            int timer = (int) deadlines.firstKeyA();
            long account = timers.account(timer);
            if (!state.owns(account)) {
                // It runs on in the partition that has the account now.
                stop(timer);
            } else if (!mayBeRenewed(timer) && removals.isReady(account, Request.ALL_PAIRS)) {
                queues.refuseWaitingOrders(account);
                int sent = removals.removeAll(account, Request.ALL_PAIRS, Removal.DISCONNECT);
                left -= sent;
                if (sent < Removals.MAX_AT_ONCE) {
                    sessions.fence(timers.keyTag(timer), state.fences.setterOf(timer), account);
                    order.note(timers.keyTag(timer), timers.name(timer), account, clock.now());
                    copies.onFired(timers.keyTag(timer), timers.name(timer), account);
                    stop(timer);
                } else if (timers.timeoutMillis(timer) != CancelTimers.FIRING) {
                    markFiring(timer);
                }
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

    private @Nullable Reason obstacle(long keyTag, Throttle throttle, AccountCall.CancelAfter call, boolean running) {
        if (state.balances.findAccount(call.account()) == NONE) {
            return Reason.UNKNOWN_ACCOUNT;
        }
        if (!running
                && !(hasRoom(timers.size() - answers.size(), countsByKey.get(keyTag), MAX_TIMERS_OF_KEY)
                        && answers.hasRoomFor(keyTag, call))) {
            return Reason.AT_CAPACITY;
        }
        return throttle.admits(Throttle.Kind.CALL) ? null : Reason.RATE_LIMITED;
    }

    private boolean mayBeRenewed(int timer) {
        Caller last = renewers.get(timer);
        return context.isRationing(
                timers.keyTag(timer), last == null ? -1 : last.origin(), last == null ? 0 : last.connection());
    }

    private void schedule(int timer, long extraNanos) {
        deadlines.set(timer, 0, clock.now() + timers.timeoutMillis(timer) * NANOS_PER_MILLI + extraNanos);
    }

    /** A firing that has begun is finished, by this leader or the next, before any call can touch the timer. */
    private void markFiring(int timer) {
        long keyTag = timers.keyTag(timer);
        long name = timers.name(timer);
        long account = timers.account(timer);
        long setter = state.fences.setterOf(timer);
        stop(timer);
        int firing = start(keyTag, name, account, CancelTimers.FIRING);
        recorder.bindTimer(firing, setter);
        deadlines.set(firing, 0, clock.now());
    }

    private void forEachTimer(IntConsumer action) {
        timers.forEach(row -> {
            if (!timers.isAnswer(row)) {
                action.accept(row);
            }
        });
    }

    private int start(long keyTag, long name, long account, long millis) {
        count(countsByKey, keyTag, 1);
        return recorder.startTimer(keyTag, name, account, millis);
    }

    private void stop(int row) {
        if (timers.isAnswer(row)) {
            answers.drop(row);
            return;
        }
        count(countsByKey, timers.keyTag(row), -1);
        deadlines.remove(row, 0);
        unanswered.remove(row);
        untoldStarts.remove(row);
        recorder.stopTimer(row);
    }

    /** The last sixteenth of the rows is for keys that have few, so that several which have many cannot shut those out. */
    static boolean hasRoom(int rows, long rowsOfKey, int mostOfKey) {
        return rows < MAX_TIMERS && rowsOfKey < (rows < MAX_TIMERS / 16 * 15 ? mostOfKey : FEW_TIMERS);
    }

    static void count(Long2LongHashMap counts, long keyTag, int change) {
        long count = counts.remove(keyTag) + change;
        if (count > 0) {
            counts.put(keyTag, count);
        }
    }
}
