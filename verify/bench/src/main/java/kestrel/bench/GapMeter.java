package kestrel.bench;

/** Finds the longest time that any pair with requests waiting got no result. */
public final class GapMeter {
    private final int[] waiting;
    private final long[] sinceNanos;
    private long longestNanos;
    private long recentNanos;

    public GapMeter(int pairs) {
        waiting = new int[pairs];
        sinceNanos = new long[pairs];
    }

    /** A request starts to wait. Call it once for a request, however often that is refused and retried. */
    public void sent(int pair, long intendedNanos) {
        if (waiting[pair]++ == 0) {
            sinceNanos[pair] = Math.max(sinceNanos[pair], intendedNanos);
        }
    }

    /** A request got its first matching event. */
    public void result(int pair, long nowNanos) {
        untimedResult(pair, nowNanos);
        waiting[pair]--;
    }

    /** The same for a request that was not {@link #sent}, such as one of the warm-up. The pair is being served all the same. */
    public void untimedResult(int pair, long nowNanos) {
        if (waiting[pair] > 0) {
            ended(nowNanos - sinceNanos[pair]);
        }
        sinceNanos[pair] = nowNanos;
    }

    /** A request will get no result, as when it is rejected. That ends the gap only if nothing else waits. */
    public void dropped(int pair, long nowNanos) {
        if (--waiting[pair] == 0) {
            ended(nowNanos - sinceNanos[pair]);
        }
    }

    /** The longest gap that has ended since the last call. */
    public long takeRecentNanos() {
        long recent = recentNanos;
        recentNanos = 0;
        return recent;
    }

    /** Includes the gaps that are still open. */
    public long longestNanos(long nowNanos) {
        long longest = longestNanos;
        for (int pair = 0; pair < waiting.length; pair++) {
            if (waiting[pair] > 0) {
                longest = Math.max(longest, nowNanos - sinceNanos[pair]);
            }
        }
        return longest;
    }

    private void ended(long gapNanos) {
        longestNanos = Math.max(longestNanos, gapNanos);
        recentNanos = Math.max(recentNanos, gapNanos);
    }
}
