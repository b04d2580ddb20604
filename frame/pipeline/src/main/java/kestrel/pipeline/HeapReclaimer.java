package kestrel.pipeline;

import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Forces a garbage collection before a large snapshot is loaded, if an earlier state has just been dropped. By itself
 * the collector would wait until the heap is full, which can be far beyond the process's share of its host. Any thread
 * may use it.
 */
final class HeapReclaimer {
    /** A smaller state is not worth stopping the process for. */
    private static final long LEAST_BYTES = 8 << 20;

    private final Runnable collect;
    private final AtomicBoolean holdsState = new AtomicBoolean();

    HeapReclaimer(Runnable collect) {
        this.collect = collect;
    }

    void onStateDropped() {
        holdsState.set(true);
    }

    void beforeLoad(long bytes) {
        if (bytes >= LEAST_BYTES && holdsState.getAndSet(false)) {
            collect.run();
        }
    }
}
