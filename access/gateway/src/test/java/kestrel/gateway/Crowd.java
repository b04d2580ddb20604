package kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import kestrel.client.Client;
import kestrel.client.ClientGroup;
import kestrel.client.ClientOptions;
import kestrel.client.Event;
import kestrel.protocol.client.Accounts;
import kestrel.simworld.Host;

/** Clients on one thread, each of which follows one account. */
final class Crowd {
    final List<Client> clients = new ArrayList<>();
    /** For each client, the ids of the orders that it was told are resting. */
    final List<List<Long>> rested = new ArrayList<>();

    /** The accounts of the orders that were accepted or rejected, in the order in which their clients heard. */
    final List<Long> answered = new ArrayList<>();

    private final Host host;

    /** Returns once all are ready. */
    Crowd(Rig rig, int size, IntFunction<ClientOptions> options) {
        this(rig, size, options, () -> {});
    }

    /** {@code watch} runs after each of the world's events until then. */
    Crowd(Rig rig, int size, IntFunction<ClientOptions> options, Runnable watch) {
        host = rig.newHost();
        host.start(platform -> {
            ClientGroup group = new ClientGroup(platform);
            for (int account = 1; account <= size; account++) {
                List<Long> ids = new ArrayList<>();
                rested.add(ids);
                clients.add(group.add(options.apply(account).accounts(Accounts.range(account, account)), report -> {
                    if (report.event == Event.RESTING) {
                        ids.add(report.clientOrderId);
                    } else if (report.event == Event.ACCEPTED || report.event == Event.REJECTED) {
                        answered.add(report.account);
                    }
                }));
            }
            return group;
        });
        rig.await(() -> {
            watch.run();
            return clients.stream().allMatch(Client::isReady);
        });
    }

    void buy(int account, long id) {
        host.post(() -> {});
        assertThat(clients.get(account - 1).offer(Rig.buy(account, id, 0), id)).isTrue();
    }

    long moves() {
        return clients.stream().mapToLong(Client::reconnects).sum();
    }
}
