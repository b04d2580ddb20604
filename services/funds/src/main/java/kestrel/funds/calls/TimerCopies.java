package kestrel.funds.calls;

import kestrel.protocol.funds.AccountCall;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * The timers' calls that this leader has lately taken. The network can hold one copy of a call until after the next call, which
 * it must not undo. A call that is not remembered counts as new.
 */
final class TimerCopies {
    private static final int MAX_ENTRIES = 1 << 16;
    private static final long UNKNOWN = -1;
    private static final long ODD = 0xC2B2_AE3D_27D4_EB4FL;

    /** By call, its time, and in the lowest bit its answer. */
    private Long2LongHashMap recent = new Long2LongHashMap(UNKNOWN);

    private Long2LongHashMap older = new Long2LongHashMap(UNKNOWN);

    /** The timers that have had no call since they fired. A copy starts those again, as its sender may have had no answer yet. */
    private final LongHashSet fired = new LongHashSet();

    /** Whether the call's first copy found the timer running. Null if there was none, or the timer has just fired. */
    @Nullable
    Boolean firstAnswerTo(long keyTag, AccountCall.CancelAfter call, long nowNanos) {
        long timer = TimerOrder.keyOf(keyTag, call.name(), call.account());
        long key = keyOf(timer, call);
        long taken = recent.getOrDefault(key, older.get(key));
        if (taken == UNKNOWN || nowNanos - taken > TimerAnswers.KEPT_NANOS || fired.contains(timer)) {
            return null;
        }
        return (taken & 1) != 0;
    }

    void onTaken(long keyTag, AccountCall.CancelAfter call, boolean wasRunning, long nowNanos) {
        long timer = TimerOrder.keyOf(keyTag, call.name(), call.account());
        fired.remove(timer);
        if (call.token() != 0) {
            if (recent.size() >= MAX_ENTRIES) {
                age();
            }
            recent.put(keyOf(timer, call), (nowNanos & ~1L) | (wasRunning ? 1 : 0));
        }
    }

    void onFired(long keyTag, long name, long account) {
        if (fired.size() >= MAX_ENTRIES) {
            fired.clear();
            recent.clear();
            older.clear();
        }
        fired.add(TimerOrder.keyOf(keyTag, name, account));
    }

    private void age() {
        Long2LongHashMap emptied = older;
        emptied.clear();
        older = recent;
        recent = emptied;
    }

    private static long keyOf(long timer, AccountCall.CancelAfter call) {
        return (timer * ODD + call.token()) * ODD + call.timeoutMillis();
    }
}
