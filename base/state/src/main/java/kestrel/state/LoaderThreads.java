package kestrel.state;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * The threads that load one state. They are few, since a process loads just after it starts. Until the JVM has optimised
 * some code, all threads that run it write to the same counters, and together are slower than one.
 */
public final class LoaderThreads {
    private static final int MOST_THREADS = 16;
    private static final long BYTES_PER_THREAD = 128 << 20;

    private final int threads;

    public LoaderThreads(long stateBytes) {
        int most = Math.min(MOST_THREADS, Runtime.getRuntime().availableProcessors());
        threads = Math.clamp(Math.ceilDiv(stateBytes, BYTES_PER_THREAD), 1, most);
    }

    /** Has each thread run it once. */
    public void runOnEach(Runnable work) {
        if (threads == 1) {
            work.run();
        } else {
            IntStream.range(0, threads).parallel().forEach(_ -> work.run());
        }
    }

    /** Has the jobs from zero to just below {@code count} done, in any order. */
    void share(int count, IntConsumer job) {
        AtomicInteger next = new AtomicInteger();
        runOnEach(() -> {
            for (int taken; (taken = next.getAndIncrement()) < count; ) {
                job.accept(taken);
            }
        });
    }
}
