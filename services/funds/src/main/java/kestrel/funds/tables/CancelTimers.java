package kestrel.funds.tables;

import java.util.function.IntConsumer;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/** The running timers that cancel an account's orders. When each is due is the leader's affair: see {@link DisconnectTimers}. */
public final class CancelTimers {
    /** In place of a timeout, none of which is so short: the timer has begun to cancel, and has more to do. */
    public static final long FIRING = 1;

    /** Likewise: the row is no timer, and keeps the answer to the call that last started one, or stopped one. */
    public static final long STARTED = 2;

    public static final long STOPPED = 3;

    private static final int KEY_TAG = 0;
    private static final int TIMEOUT_MILLIS = 1;

    private final RecordTable timers;

    public CancelTimers(Memory memory) {
        timers = memory.newTable(TIMEOUT_MILLIS + 1);
    }

    public int size() {
        return timers.size();
    }

    public int find(long keyTag, long name, long account) {
        return timers.find(account, keyTag ^ name);
    }

    public int start(long keyTag, long name, long account, long timeoutMillis) {
        int timer = timers.insert(account, keyTag ^ name);
        timers.set(timer, KEY_TAG, keyTag);
        timers.set(timer, TIMEOUT_MILLIS, timeoutMillis);
        return timer;
    }

    public void stop(int timer) {
        timers.remove(timer);
    }

    public long account(int timer) {
        return timers.keyA(timer);
    }

    public long keyTag(int timer) {
        return timers.get(timer, KEY_TAG);
    }

    public long name(int timer) {
        return timers.keyB(timer) ^ keyTag(timer);
    }

    public boolean isAnswer(int row) {
        return timeoutMillis(row) == STARTED || timeoutMillis(row) == STOPPED;
    }

    public long timeoutMillis(int timer) {
        return timers.get(timer, TIMEOUT_MILLIS);
    }

    public void forEach(IntConsumer action) {
        for (int timer = 1; timer < timers.slotLimit(); timer++) {
            if (timers.inUse(timer)) {
                action.accept(timer);
            }
        }
    }
}
