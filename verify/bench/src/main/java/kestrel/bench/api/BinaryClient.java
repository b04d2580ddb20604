package kestrel.bench.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import kestrel.client.Client;
import kestrel.protocol.Request;
import kestrel.protocol.funds.Balance;

/** The client library as it is. */
public record BinaryClient(Client client) implements ApiClient {
    @Override
    public CompletableFuture<?> whenReady() {
        return client.whenReady();
    }

    @Override
    public boolean offer(Request request, long tag) {
        return client.offer(request, tag);
    }

    @Override
    public boolean marksOnce() {
        return false;
    }

    @Override
    public CompletableFuture<List<Balance>> balances(long account) {
        return client.balances(account);
    }

    @Override
    public CompletableFuture<?> sync() {
        return client.sync();
    }

    @Override
    public boolean isWaiting() {
        return !client.isReady() || client.outstanding() > 0;
    }

    @Override
    public long reconnects() {
        return client.reconnects();
    }

    @Override
    public long longestOutageNanos() {
        return client.longestOutageNanos();
    }

    @Override
    public String describe() {
        return client.describe();
    }

    @Override
    public void endSession() {
        client.endSession();
    }
}
