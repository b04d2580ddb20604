package kestrel.client;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import kestrel.protocol.client.ClientMessage;

/**
 * Implements a client's {@code sync}: asks the gateway to say when it has sent every shard's reports up to some stamps,
 * and completes a future then. Syncs queue, and one is outstanding at a time.
 */
final class Syncs {
    private record Open(ClientMessage.Sync message, CompletableFuture<Void> done) {}

    private final Dialer gateway;
    private final ArrayDeque<Open> open = new ArrayDeque<>(1);
    private long lastId;

    Syncs(Dialer gateway) {
        this.gateway = gateway;
    }

    boolean isWaiting() {
        return !open.isEmpty();
    }

    CompletableFuture<Void> await(List<Long> stamps) {
        Open sync = new Open(new ClientMessage.Sync(++lastId, stamps), new CompletableFuture<>());
        open.add(sync);
        if (open.size() == 1) {
            sendFirst();
        }
        return sync.done;
    }

    void sendFirst() {
        if (!open.isEmpty()) {
            gateway.send(open.getFirst().message);
        }
    }

    void onSynced(long id) {
        if (!open.isEmpty() && open.getFirst().message.id() == id) {
            Open sync = open.removeFirst();
            sendFirst();
            sync.done.complete(null);
        }
    }

    void fail(ClientException cause) {
        while (!open.isEmpty()) {
            open.removeFirst().done.completeExceptionally(cause);
        }
    }
}
