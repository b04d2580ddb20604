package kestrel.funds.shares;

/**
 * How much of a scarce thing one key may have. The first half is open to all, and costs no counting. What lies beyond is charged to its
 * key, which may hold three for each place that is still free. That would let a few keys fill it together, so the last part is shared
 * out equally.
 */
public final class ShareRule {
    private static final int HELD_PER_FREE = 3;
    private static final int EQUAL_PART = 16;

    /** So that keys which are issued later find their shares too. */
    private static final int LEAST_KEYS = 256;

    private int keyCount = LEAST_KEYS;

    public static boolean isCounted(long size, long limit) {
        return size >= limit / 2;
    }

    /** Whether a key that has been charged for so many has all that it may beside these free places. */
    static boolean isWholeShare(long held, long free) {
        return held > 0 && held >= HELD_PER_FREE * free;
    }

    public void setKeyCount(int count) {
        keyCount = Math.max(LEAST_KEYS, 2 * count);
    }

    /** Whether a key that has been charged for so many may have another. */
    public boolean allows(long held, long size, long limit) {
        return !isCounted(size, limit) || allowsCharged(held, size, limit);
    }

    /** The same, where all of it is charged for. */
    boolean allowsCharged(long held, long size, long limit) {
        long equalPart = limit / EQUAL_PART;
        return size < limit - equalPart
                ? held < HELD_PER_FREE * (limit - size)
                : size < limit && held < Math.max(1, equalPart / keyCount);
    }
}
