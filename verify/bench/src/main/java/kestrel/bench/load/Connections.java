package kestrel.bench.load;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import kestrel.bench.door.BinaryClient;
import kestrel.bench.door.Door;
import kestrel.bench.door.DoorClient;
import kestrel.bench.door.Entrance;
import kestrel.bench.door.Seat;
import kestrel.bench.workload.AccountRange;
import kestrel.bench.workload.Shares;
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
    record Plan(
            IntFunction<ClientOptions> options,
            Shares shares,
            AccountRange range,
            int first,
            int count,
            boolean openEnded) {}

    private final Plan plan;
    /** Each door's accounts. */
    private final List<AccountRange> ranges;

    private final int perDoor;
    private final ClientGroup group;
    private final List<Supplier<DoorClient>> unconnected = new ArrayList<>();
    private final List<DoorClient> traders = new ArrayList<>();
    private final List<DoorClient> all = new ArrayList<>();
    private final ArrayDeque<Runnable> endOfTurn = new ArrayDeque<>();
    private final Client[] readers = new Client[2];

    Connections(EventLoop loop, Plan plan, Entrance entrance, ReportListener listener) {
        this.plan = plan;
        group = new ClientGroup(loop);
        List<Door> doors = entrance.doors();
        ranges = plan.shares.divide(
                plan.range, doors.stream().map(Door::defaultRate).toList(), plan.count / doors.size());
        perDoor = plan.count / doors.size();
        // Otherwise each door's connections would start on the same gateway in every thread.
        int shift = doors.size() == 1 ? 0 : plan.first / plan.count;
        for (int i = 0; i < plan.count; i++) {
            AccountRange part = ranges.get(i / perDoor).part(i % perDoor, perDoor);
            long last = plan.openEnded && i == plan.count - 1 ? Long.MAX_VALUE : part.last();
            int place = (i + shift) % plan.count;
            ClientOptions options =
                    plan.options.apply(plan.first + place * part.modulus()).window(ClientOptions.MAX_WINDOW);
            Accounts.Slice slice = new Accounts.Slice(part.first(), last, part.modulus(), part.residue());
            Supplier<Client> binary = () -> group.add(options.accounts(new Accounts(List.of(slice))), listener);
            Seat seat = new Seat(loop, plan.first + place, slice, listener, binary, () -> readers[0], endOfTurn::add);
            Door door = doors.get(i / perDoor);
            unconnected.add(() -> door.connect(entrance, seat));
        }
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

    /** The traders connect only now. */
    CompletableFuture<Void> whenReady() {
        unconnected.forEach(trader -> traders.add(trader.get()));
        all.addAll(0, traders);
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
        int door = 0;
        while (door < ranges.size() - 1 && account > ranges.get(door).last()) {
            door++;
        }
        return door * perDoor + ranges.get(door).partOf(Math.min(account, plan.range.last()), perDoor);
    }

    private static CompletableFuture<Void> each(
            List<DoorClient> clients, Function<DoorClient, CompletableFuture<?>> call) {
        return CompletableFuture.allOf(clients.stream().map(call).toArray(CompletableFuture<?>[]::new));
    }
}
