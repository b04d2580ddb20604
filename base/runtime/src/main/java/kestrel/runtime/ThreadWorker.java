package kestrel.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import kestrel.platform.Worker;

/** A worker with a thread of its own, which is never interrupted: that would close the file that it is using. */
final class ThreadWorker implements Worker {
    /** Longer than a busy funds log waits between two writes. */
    private static final long LINGER_NANOS = 500_000;

    private final EventLoop loop;
    private final boolean urgent;
    private final ThreadPoolExecutor executor;

    ThreadWorker(EventLoop loop, String name, boolean urgent) {
        this.loop = loop;
        this.urgent = urgent;
        executor = new ThreadPoolExecutor(
                1,
                1,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name(name).daemon().factory());
        // Started later, the thread would inherit a core that the loop has to itself.
        executor.execute(urgent ? SyncTimes::watchThisThread : () -> {});
    }

    @Override
    public <T> void submit(Supplier<T> task, Consumer<T> done) {
        executor.execute(() -> {
            try {
                // After a failed write or sync, later tasks could make a hole look durable.
                if (loop.isDelivering()) {
                    T result = task.get();
                    loop.post(() -> done.accept(result));
                    if (urgent && Probe.NOLINGER == 0 && loop.polls()) {
                        linger();
                    }
                }
            } catch (RuntimeException | Error e) {
                loop.fail(e);
            }
        });
    }

    @Override
    public void drain() {
        CompletableFuture.runAsync(() -> {}, executor).join();
        loop.requireDelivering();
    }

    void close() {
        executor.close();
    }

    /**
     * The next task then needs no waking, and the core is awake when the disk interrupts it. It yields, since other log
     * writers may share the core.
     */
    @SuppressWarnings("ThreadPriorityCheck") // Only speed depends on the yield.
    private void linger() {
        long untilNanos = System.nanoTime() + LINGER_NANOS;
        while (executor.getQueue().isEmpty() && System.nanoTime() - untilNanos < 0) {
            Thread.yield();
        }
    }
}
