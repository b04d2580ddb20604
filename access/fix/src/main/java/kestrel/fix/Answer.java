package kestrel.fix;

import java.util.concurrent.CompletableFuture;
import kestrel.client.ClientException;
import kestrel.protocol.Reason;
import org.jspecify.annotations.Nullable;

/**
 * The result of a FIX session's call to funds: a value, or the reason for which funds turned the call down. A denial
 * must become a reject for the client, whereas a failed future ends the session.
 */
record Answer<V>(@Nullable V value, @Nullable Reason denial) {
    static boolean timedOut(@Nullable Throwable failure) {
        return failure != null && failure.getCause() instanceof ClientException e && e.timedOut();
    }

    /** Funds puts a read off for as long as a shard is down, so one that times out counts as refused. */
    static <V> CompletableFuture<Answer<V>> ofRead(CompletableFuture<V> call) {
        return of(call).exceptionallyCompose(failure -> timedOut(failure)
                ? CompletableFuture.completedFuture(new Answer<V>(null, Reason.RESULTS_PENDING))
                : CompletableFuture.failedFuture(failure));
    }

    /** It still fails if funds has given no answer at all. */
    static <V> CompletableFuture<Answer<V>> of(CompletableFuture<V> call) {
        return call.thenApply(value -> new Answer<V>(value, null))
                .exceptionallyCompose(failure -> failure.getCause() instanceof ClientException e && e.reason() != null
                        ? CompletableFuture.completedFuture(new Answer<V>(null, e.reason()))
                        : CompletableFuture.failedFuture(failure));
    }
}
