package kestrel.checker.spread;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Threads that fail together: the first failure is kept for their owner. */
public final class Workers {
    @FunctionalInterface
    public interface Work {
        void run() throws IOException;
    }

    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

    public void start(String name, Work work) {
        Thread.ofPlatform()
                .name(name)
                .daemon()
                .uncaughtExceptionHandler((_, cause) -> failure.compareAndSet(null, cause))
                .start(() -> {
                    try {
                        work.run();
                    } catch (IOException e) {
                        throw new UncheckedIOException("a stream of " + name + " broke: " + e, e);
                    }
                });
    }

    public void throwIfFailed() {
        Throwable cause = failure.get();
        if (cause != null) {
            throw new IllegalStateException("the checker failed: " + cause, cause);
        }
    }
}
