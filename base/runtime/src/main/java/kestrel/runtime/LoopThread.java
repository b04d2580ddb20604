package kestrel.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.function.Supplier;
import kestrel.platform.Agent;
import org.jspecify.annotations.Nullable;

/** An {@link EventLoop} on a daemon thread of its own. Every method is safe from any thread. */
public final class LoopThread implements AutoCloseable {
    private final Thread thread;
    private final EventLoop loop;
    private final CompletableFuture<@Nullable Void> ended;

    private volatile boolean failureTold;

    private LoopThread(Thread thread, EventLoop loop, CompletableFuture<@Nullable Void> ended) {
        this.thread = thread;
        this.loop = loop;
        this.ended = ended;
    }

    /** Returns once {@code setUp} has run on the new thread, and throws what it threw. */
    public static LoopThread start(String name, EventLoop.Options options, Function<EventLoop, Agent> setUp) {
        CompletableFuture<EventLoop> started = new CompletableFuture<>();
        CompletableFuture<@Nullable Void> ended = new CompletableFuture<>();
        Thread thread = Thread.ofPlatform().name(name).daemon().start(() -> {
            try (EventLoop loop = new EventLoop(options)) {
                Agent agent = setUp.apply(loop);
                started.complete(loop);
                loop.run(agent);
            } catch (RuntimeException | Error e) {
                started.completeExceptionally(e);
                ended.completeExceptionally(e);
            }
            ended.complete(null);
        });
        return new LoopThread(thread, Futures.join(started), ended);
    }

    /** See {@link EventLoop#post}. */
    public void post(Runnable task) {
        loop.post(task);
    }

    /** Runs {@code task} on the loop's thread and waits for its result. Throws if the loop ends first. */
    public <T> T call(Supplier<T> task) {
        CompletableFuture<T> result = new CompletableFuture<>();
        post(() -> result.complete(task.get()));
        return await(result);
    }

    /** Waits for something that the loop completes. Throws its failure, or the loop's if that ends first. */
    public <T> T await(CompletableFuture<T> result) {
        CompletableFuture.anyOf(result, ended).handle((_, _) -> true).join();
        if (!result.isDone()) {
            failureTold = true;
            Futures.join(ended);
            throw new IllegalStateException(thread.getName() + " has stopped");
        }
        return Futures.join(result);
    }

    /** Completes once the loop has closed, exceptionally if something in it threw. */
    public CompletionStage<@Nullable Void> ended() {
        return ended.minimalCompletionStage();
    }

    /** Stops the loop, and waits for its thread unless called from it. Throws what made it fail, unless a wait already has. */
    @Override
    public void close() {
        loop.stop();
        if (!Thread.currentThread().equals(thread)) {
            awaitThread();
            Futures.join(failureTold ? ended.exceptionally(_ -> null) : ended);
        }
    }

    private void awaitThread() {
        boolean interrupted = false;
        while (thread.isAlive()) {
            try {
                thread.join();
            } catch (InterruptedException _) {
                interrupted = true;
            }
        }
        if (interrupted) {
            Thread.currentThread().interrupt();
        }
    }
}
