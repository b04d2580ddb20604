package kestrel.funds.calls;

import static kestrel.state.RecordTable.NONE;

import kestrel.funds.FundsState;
import kestrel.funds.Recorder;
import kestrel.funds.Waiters;
import kestrel.funds.tables.CancelTimers;
import kestrel.protocol.funds.AccountCall;
import kestrel.state.Deadlines;
import kestrel.state.Memory;
import org.agrona.collections.Long2LongHashMap;

/**
 * Remembers, for each timer, whether the call that last started or stopped it found it running. A copy of that call would find
 * what the first has left. Each answer is a row among the timers, bound to the call's token, so that a new leader has it too.
 */
final class TimerAnswers {
    /** Twice the time for which the library resends a call. */
    static final long KEPT_NANOS = 120_000_000_000L;

    /** Turns a timer's name into that of its answer. */
    private static final long OF_ANSWER = 0x9E37_79B9_7F4A_7C15L;

    /** Into that of the latest call that was given the start's answer too, as it may have been a copy. */
    private static final long OF_FOLLOWER = 0xC2B2_AE3D_27D4_EB4FL;

    private final FundsState state;
    private final CancelTimers rows;
    private final Recorder recorder;
    private final Waiters clock;
    private final Deadlines expiries = new Deadlines(new Memory());
    private final Long2LongHashMap countsByKey = new Long2LongHashMap(0);
    private int size;

    TimerAnswers(FundsState state, Recorder recorder, Waiters clock) {
        this.state = state;
        this.rows = state.timers;
        this.recorder = recorder;
        this.clock = clock;
        rows.forEach(row -> {
            if (rows.isAnswer(row)) {
                track(row);
            }
        });
    }

    int size() {
        return size;
    }

    /** Whether the call's first copy found the timer running. If this is the first, that is {@code isRunning}. */
    boolean wasRunning(long keyTag, AccountCall.CancelAfter call, boolean isRunning) {
        int row = find(keyTag, call, OF_ANSWER);
        return isOf(row, call)
                ? rows.timeoutMillis(row) == CancelTimers.STOPPED
                : isRunning && !isOf(find(keyTag, call, OF_FOLLOWER), call);
    }

    /**
     * For a start, also one with no token. A stop's answer is always kept, which adds at most one for each timer that ran. Others' stops
     * can so pass the table's limit, which therefore does not hold for a key with few.
     */
    boolean hasRoomFor(long keyTag, AccountCall.CancelAfter call) {
        return countsByKey.get(keyTag) < DisconnectTimers.FEW_TIMERS
                || find(keyTag, call, OF_ANSWER) != NONE
                || DisconnectTimers.hasRoom(size, countsByKey.get(keyTag), 2 * DisconnectTimers.MAX_TIMERS_OF_KEY);
    }

    void keep(long keyTag, AccountCall.CancelAfter call, boolean wasRunning) {
        keep(keyTag, call, OF_ANSWER, wasRunning);
    }

    void keepFollower(long keyTag, AccountCall.CancelAfter call) {
        if (!isOf(find(keyTag, call, OF_ANSWER), call) && !isOf(find(keyTag, call, OF_FOLLOWER), call)) {
            keep(keyTag, call, OF_FOLLOWER, false);
        }
    }

    private void keep(long keyTag, AccountCall.CancelAfter call, long place, boolean wasRunning) {
        int earlier = find(keyTag, call, place);
        if (call.token() == 0 || (earlier != NONE && !rows.isAnswer(earlier))) {
            return;
        }
        if (earlier != NONE) {
            drop(earlier);
        }
        long kind = wasRunning ? CancelTimers.STOPPED : CancelTimers.STARTED;
        int row = recorder.startTimer(keyTag, call.name() ^ place, call.account(), kind);
        recorder.bindTimer(row, call.token());
        track(row);
    }

    void dropExpired(int most) {
        for (int left = most; left > 0 && expiries.isDue(clock.now()); left--) {
            drop((int) expiries.firstKeyA());
        }
    }

    void drop(int row) {
        DisconnectTimers.count(countsByKey, rows.keyTag(row), -1);
        size--;
        expiries.remove(row, 0);
        recorder.stopTimer(row);
    }

    private int find(long keyTag, AccountCall.CancelAfter call, long place) {
        return rows.find(keyTag, call.name() ^ place, call.account());
    }

    private boolean isOf(int row, AccountCall.CancelAfter call) {
        return row != NONE && rows.isAnswer(row) && state.fences.setterOf(row) == call.token();
    }

    private void track(int row) {
        DisconnectTimers.count(countsByKey, rows.keyTag(row), 1);
        size++;
        expiries.set(row, 0, clock.now() + KEPT_NANOS);
    }
}
