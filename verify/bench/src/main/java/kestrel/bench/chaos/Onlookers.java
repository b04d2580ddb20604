package kestrel.bench.chaos;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import kestrel.client.Client;
import kestrel.client.ClientGroup;
import kestrel.client.ClientOptions;
import kestrel.runtime.EventLoop;
import kestrel.runtime.LoopThread;

/** Many connections of one key, which all follow its accounts and send nothing. */
final class Onlookers implements AutoCloseable {
    private final List<Client> clients = new ArrayList<>();
    private final LoopThread thread;

    Onlookers(ClientOptions options, int count) {
        thread = LoopThread.start("onlookers", EventLoop.Options.defaults(), loop -> {
            ClientGroup group = new ClientGroup(loop);
            while (clients.size() < count) {
                clients.add(group.add(options, _ -> {}));
            }
            return group;
        });
    }

    CompletableFuture<Void> whenReady() {
        return thread.call(() ->
                CompletableFuture.allOf(clients.stream().map(Client::whenReady).toArray(CompletableFuture<?>[]::new)));
    }

    @Override
    public void close() {
        thread.close();
    }
}
