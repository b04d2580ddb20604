package kestrel.state;

import java.util.List;

/** A {@link Memory} as it was at one instant. Any one thread at a time may sweep it while the machine goes on writing. */
public final class Capture {
    private static final ThreadLocal<long[]> COPY = ThreadLocal.withInitial(() -> new long[Rows.MAX_CHUNK_WORDS]);

    private final List<FrozenArray> arrays;
    private int array;
    private int chunk;
    private volatile boolean stopped;

    Capture(List<FrozenArray> arrays) {
        this.arrays = arrays;
    }

    /** Hands over the pages of one more chunk, but for the empty ones. Returns false if none was left. */
    public boolean sweepChunk(PageSink sink) {
        long[] copy = COPY.get();
        while (array < arrays.size() && !stopped) {
            FrozenArray frozen = arrays.get(array);
            if (chunk == frozen.chunkCount()) {
                array++;
                chunk = 0;
            } else if (frozen.copy(chunk++, copy)) {
                frozen.array.handOver(chunk - 1, copy, frozen.words(chunk - 1), sink);
                return true;
            }
        }
        return false;
    }

    /** Hands over all that is left. */
    public void sweep(PageSink sink) {
        for (boolean more = true; more; ) {
            more = sweepChunk(sink);
        }
    }

    public boolean isStopped() {
        return stopped;
    }

    /** For the machine's thread. What a sweep that is under way hands over can no longer be trusted. */
    public void stop() {
        stopped = true;
        arrays.forEach(frozen -> frozen.array.thaw(frozen));
    }
}
