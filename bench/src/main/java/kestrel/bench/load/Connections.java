package kestrel.bench.load;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import kestrel.bench.door.BinaryClient;
import kestrel.bench.door.DoorClient;
import kestrel.bench.door.Entrance;
import kestrel.bench.door.Seat;
import kestrel.bench.workload.AccountRange;
import kestrel.client.Client;
import kestrel.client.ClientGroup;
import kestrel.client.ClientOptions;
import kestrel.client.ReportListener;
import kestrel.platform.Agent;
import kestrel.protocol.client.Accounts;
import kestrel.runtime.EventLoop;

/** One thread's clients. Each has a range of accounts, and neighbours start on different gateways. */
final class Connections implements Agent {
    /**
     * Which connections a thread makes.
     *
     * @param options makes a client's options, with the gateways rotated by its number
     * @param first the number of the thread's first connection
     * @param openEnded whether the last one also takes the accounts above the range, which earlier runs may have used
     */
    record Plan(IntFunction<ClientOptions> options, AccountRange range, int first, int count, boolean openEnded) {}

    private final Plan plan;
    private final ClientGroup group;
    private final List<DoorClient> traders = new ArrayList<>();
    private final List<DoorClient> all = new ArrayList<>();
    private final ArrayDeque<Runnable> endOfTurn = new ArrayDeque<>();
    private final Client[] readers = new Client[2];

    Connections(EventLoop loop, Plan plan, Entrance entrance, ReportListener listener) {
        this.plan = plan;
        group = new ClientGroup(loop);
        for (int i = 0; i < plan.count; i++) {
            AccountRange part = plan.range.part(i, plan.count);
            long last = plan.openEnded && i == plan.count - 1 ? Long.MAX_VALUE : part.last();
            ClientOptions options =
                    plan.options.apply(plan.first + i * part.modulus()).window(ClientOptions.MAX_WINDOW);
            Accounts.Slice slice = new Accounts.Slice(part.first(), last, part.modulus(), part.residue());
            Supplier<Client> binary = () -> group.add(options.accounts(new Accounts(List.of(slice))), listener);
            traders.add(entrance.connect(
                    new Seat(loop, plan.first + i, slice, listener, binary, () -> readers[0], endOfTurn::add)));
        }
        all.addAll(traders);
        for (int i = 0; i < readers.length; i++) {
            int gateway = plan.first + i * plan.range.modulus() + 1;
            readers[i] = group.add(plan.options.apply(gateway).accounts(Accounts.none()), listener);
            all.add(new BinaryClient(readers[i]));
        }
    }

    DoorClient of(long account) {
        return traders.get(indexOf(account));
    }

    /** A client that gets no reports, and started on another gateway than the account's own. */
    Client elsewhere(long account) {
        return readers[indexOf(account) % readers.length];
    }

    CompletableFuture<Void> whenReady() {
        return each(all, DoorClient::whenReady);
    }

    /** Completes once every event of the requests answered so far has been heard. */
    CompletableFuture<Void> sync() {
        return each(traders, DoorClient::sync);
    }

    long reconnects() {
        return all.stream().mapToLong(DoorClient::reconnects).sum();
    }

    String describe() {
        return all.stream()
                .filter(DoorClient::isWaiting)
                .findFirst()
                .orElse(all.getFirst())
                .describe();
    }

    void endSessions() {
        all.forEach(DoorClient::endSession);
    }

    @Override
    public long step(long nowNanos) {
        while (!endOfTurn.isEmpty()) {
            endOfTurn.removeFirst().run();
        }
        return group.step(nowNanos);
    }

    private int indexOf(long account) {
        return plan.range.partOf(Math.min(account, plan.range.last()), plan.count);
    }

    private static CompletableFuture<Void> each(
            List<DoorClient> clients, Function<DoorClient, CompletableFuture<?>> call) {
        return CompletableFuture.allOf(clients.stream().map(call).toArray(CompletableFuture<?>[]::new));
    }
}
