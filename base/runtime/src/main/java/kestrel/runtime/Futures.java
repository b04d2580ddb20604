package kestrel.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Waits for a future from a thread that may block, and rethrows the task's own exception. */
public final class Futures {
    private Futures() {}

    /** Throws what the task threw, unwrapped. */
    public static <T extends @Nullable Object> T join(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            throw e.getCause() == null ? e : EventLoop.unchecked(e.getCause());
        }
    }
}
