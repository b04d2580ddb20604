package kestrel.pipeline;

import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Forces a garbage collection when one is worth its pause. Large arrays go straight to the old generation, and by itself the collector
 * would leave them there until the heap is full, which can be far beyond the process's share of its host.
 */
final class HeapReclaimer {
    /** A smaller state is not worth stopping the process for. */
    private static final long LEAST_BYTES = 8 << 20;

    /** More than the young generation, which is counted too and is collected anyway. */
    private static final long LEAST_GARBAGE_BYTES = 40 << 20;

    /** A collection may have to move the whole state, so a larger one has them more seldom. */
    private static final int STATE_PER_GARBAGE = 16;

    private final Runnable collect;
    private final AtomicBoolean holdsState = new AtomicBoolean();

    /** The least that the heap has held beside the state since the last collection. Only the loop uses it. */
    private long leastOtherBytes = Long.MAX_VALUE;

    HeapReclaimer(Runnable collect) {
        this.collect = collect;
    }

    /** Any thread may call it. */
    void onStateDropped() {
        holdsState.set(true);
    }

    /** Collects before a large snapshot is loaded, if an earlier state has just been dropped. Any thread may call it. */
    void beforeLoad(long bytes) {
        if (bytes >= LEAST_BYTES && holdsState.getAndSet(false)) {
            collect.run();
        }
    }

    /**
     * Whether backups, searches and the like have left enough garbage for a collection. Once that has ended, call {@link #onCollected}.
     *
     * @param toleratedBytes how full the heap may get first, where clients would feel the pause
     */
    boolean isDue(long usedBytes, long stateBytes, long toleratedBytes) {
        long otherBytes = usedBytes - stateBytes;
        leastOtherBytes = Math.min(leastOtherBytes, otherBytes);
        return usedBytes > toleratedBytes
                && otherBytes - leastOtherBytes > LEAST_GARBAGE_BYTES + stateBytes / STATE_PER_GARBAGE;
    }

    /** What is left is in use, and must not bring on the next. */
    void onCollected() {
        leastOtherBytes = Long.MAX_VALUE;
    }
}
