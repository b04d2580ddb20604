package kestrel.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;
import kestrel.platform.Worker;

/** A worker with a thread of its own, which is never interrupted: that would close the file that it is using. */
final class ThreadWorker implements Worker {
    private final EventLoop loop;
    private final ExecutorService executor;
    private final java.util.concurrent.atomic.AtomicInteger queued = new java.util.concurrent.atomic.AtomicInteger();
    volatile boolean urgent;

    ThreadWorker(EventLoop loop, String name) {
        this.loop = loop;
        executor = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name(name).daemon().factory());
        // Started later, the thread would inherit a core that the loop has to itself.
        executor.execute(() -> {});
    }

    @Override
    public <T> void submit(Supplier<T> task, Consumer<T> done) {
        queued.incrementAndGet();
        executor.execute(() -> {
            try {
                queued.decrementAndGet();
                // After a failed write or sync, later tasks could make a hole look durable.
                if (loop.isDelivering()) {
                    T result = task.get();
                    loop.post(() -> done.accept(result));
                    if (urgent && loop.polls() && kestrel.platform.X.on(kestrel.platform.X.W)) {
                        long until = System.nanoTime() + 500_000;
                        while (queued.get() == 0 && System.nanoTime() < until) {
                            Thread.yield();
                        }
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
}
