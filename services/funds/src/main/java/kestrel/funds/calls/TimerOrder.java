package kestrel.funds.calls;

import org.agrona.collections.Long2LongHashMap;

/**
 * When each timer was last set or fired, by the time for which this leader has run. Calls without a session can overtake
 * each other, and one that has waited must not undo a later one. What is not remembered counts as having happened just before
 * the memory began.
 */
final class TimerOrder {
    private static final int MAX_ENTRIES = 1 << 17;

    /** Covers the grain of the leader's clock. */
    private static final long GRACE_NANOS = 50_000_000;

    private final Long2LongHashMap latestNanos = new Long2LongHashMap(Long.MIN_VALUE);
    private long sinceNanos;

    boolean isOvertaken(long keyTag, long name, long account, long askedNanos) {
        return askedNanos + GRACE_NANOS < Math.max(sinceNanos, latestNanos.get(keyOf(keyTag, name, account)));
    }

    /** A call counts from now, and not from the earliest time at which it may have been asked for, which others can share. */
    void note(long keyTag, long name, long account, long nowNanos) {
        if (latestNanos.size() >= MAX_ENTRIES) {
            sinceNanos = nowNanos;
            latestNanos.clear();
        }
        latestNanos.put(keyOf(keyTag, name, account), nowNanos);
    }

    static long keyOf(long keyTag, long name, long account) {
        return account * 0x9E37_79B9_7F4A_7C15L + (keyTag ^ name);
    }
}
