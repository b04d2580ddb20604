package kestrel.bench.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import kestrel.protocol.Request;
import kestrel.protocol.funds.Balance;

/**
 * One trader's connection through some API. Like {@link kestrel.client.Client}, it belongs to one thread, reconnects
 * and resends by itself, and tells its listener each report once, with {@code own}, {@code tag} and {@code firstResult}.
 */
public interface ApiClient {
    CompletableFuture<?> whenReady();

    /** Copies the request, or returns false if it cannot take one now. */
    boolean offer(Request request, long tag);

    /** Whether the API marks each request {@linkplain Request#once once}, whatever the client says. */
    default boolean marksOnce() {
        return true;
    }

    CompletableFuture<List<Balance>> balances(long account);

    /** Completes once the listener has had every event of the requests answered so far. */
    CompletableFuture<?> sync();

    /** Whether it is not ready, or has requests with no result. */
    boolean isWaiting();

    long reconnects();

    /** The longest time from losing a gateway until another served it, or zero if this kind of client does not note it. */
    default long longestOutageNanos() {
        return 0;
    }

    String describe();

    void endSession();

    /** Drops the connection and goes on through the next gateway, if its session has a stored state that must then be loaded. */
    default void moveSession() {}
}
