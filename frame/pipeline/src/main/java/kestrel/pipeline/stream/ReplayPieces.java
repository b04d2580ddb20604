package kestrel.pipeline.stream;

/**
 * How many old entries a process looks at in one turn. A new entry waits for the piece under way, so pieces are small while clients
 * wait for this process. Otherwise large ones cost less. See journal/free-returns.md.
 */
final class ReplayPieces {
    /** At most 0.2 ms. The lanes of a twin that returns then also stay close enough together to share each batch's directory. */
    private static final int SMALL_ENTRIES = 128;

    private static final long LIVE_NANOS = 10_000_000;

    private long liveUntil = Long.MIN_VALUE;

    /** A consumer that clients wait for has just been sent the end of a log. */
    void onLiveEntries(long nowNanos) {
        liveUntil = nowNanos + LIVE_NANOS;
    }

    int limit(int maxEntries, long nowNanos) {
        return nowNanos < liveUntil ? Math.min(maxEntries, SMALL_ENTRIES) : maxEntries;
    }
}
