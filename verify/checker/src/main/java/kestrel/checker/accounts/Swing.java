package kestrel.checker.accounts;

/**
 * The bounds within which a set of in-flight effects can move one balance: how far down and how far up, for the total
 * and for the available part. The checker uses them where trying every combination would take too long.
 */
final class Swing {
    static final int TOTAL = 0;
    static final int AVAILABLE = 2;
    static final int FALL = 0;
    static final int RISE = 1;

    private static final int SUMS = 4;

    /** Each sum's low 63 bits, and then its carries: locks that are taken and released in turn exceed any balance. */
    private final long[] words = new long[2 * SUMS];

    void mayMove(int figure, long units) {
        int sum = figure + (units < 0 ? FALL : RISE);
        words[sum] += Math.abs(units);
        if (words[sum] < 0) {
            words[sum] &= Long.MAX_VALUE;
            words[SUMS + sum]++;
        }
    }

    /** One sum without the effects of a part, or {@link Long#MAX_VALUE} if that is less. */
    long without(Swing part, int sum) {
        long low = words[sum] - part.words[sum];
        long carries = words[SUMS + sum] - part.words[SUMS + sum] - (low < 0 ? 1 : 0);
        return carries == 0 ? low & Long.MAX_VALUE : Long.MAX_VALUE;
    }

    Swing copy() {
        Swing copy = new Swing();
        System.arraycopy(words, 0, copy.words, 0, words.length);
        return copy;
    }
}
