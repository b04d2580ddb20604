package kestrel.bench.load;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import kestrel.bench.api.ApiClient;
import kestrel.bench.api.ApiEndpoints;
import kestrel.bench.api.ApiKind;
import kestrel.bench.api.BinaryClient;
import kestrel.bench.api.ClientContext;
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
    /** Each API's accounts. */
    private final List<AccountRange> ranges;

    private final int perApi;
    private final ClientGroup group;
    private final List<Supplier<ApiClient>> unconnected = new ArrayList<>();
    private final List<ApiClient> traders = new ArrayList<>();
    private final List<ApiClient> all = new ArrayList<>();
    private final ArrayDeque<Runnable> endOfTurn = new ArrayDeque<>();
    private final Client[] readers = new Client[2];

    Connections(EventLoop loop, Plan plan, ApiEndpoints entrance, ReportListener listener) {
        this.plan = plan;
        group = new ClientGroup(loop);
        List<ApiKind> apis = entrance.apis();
        ranges = plan.shares.divide(
                plan.range, apis.stream().map(ApiKind::defaultRate).toList(), plan.count / apis.size());
        perApi = plan.count / apis.size();
        // Otherwise each API's connections would start on the same gateway in every thread.
        int shift = apis.size() == 1 ? 0 : plan.first / plan.count;
        for (int i = 0; i < plan.count; i++) {
            AccountRange part = ranges.get(i / perApi).part(i % perApi, perApi);
            long last = plan.openEnded && i == plan.count - 1 ? Long.MAX_VALUE : part.last();
            int place = (i + shift) % plan.count;
            ClientOptions options =
                    plan.options.apply(plan.first + place * part.modulus()).window(ClientOptions.MAX_WINDOW);
            Accounts.Slice slice = new Accounts.Slice(part.first(), last, part.modulus(), part.residue());
            Supplier<Client> binary = () -> group.add(options.accounts(new Accounts(List.of(slice))), listener);
            ClientContext seat = new ClientContext(
                    loop, plan.first + place, slice, listener, binary, () -> readers[0], endOfTurn::add);
            ApiKind api = apis.get(i / perApi);
            unconnected.add(() -> api.connect(entrance, seat));
        }
        for (int i = 0; i < readers.length; i++) {
            int gateway = plan.first + i * plan.range.modulus() + 1;
            readers[i] = group.add(plan.options.apply(gateway).accounts(Accounts.none()), listener);
            all.add(new BinaryClient(readers[i]));
        }
    }

    ApiClient of(long account) {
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
        return each(all, ApiClient::whenReady);
    }

    /** Completes once every event of the requests answered so far has been heard. */
    CompletableFuture<Void> sync() {
        return each(traders, ApiClient::sync);
    }

    long reconnects() {
        return all.stream().mapToLong(ApiClient::reconnects).sum();
    }

    String describe() {
        return all.stream()
                .filter(ApiClient::isWaiting)
                .findFirst()
                .orElse(all.getFirst())
                .describe();
    }

    void endSessions() {
        all.forEach(ApiClient::endSession);
    }

    @Override
    public long step(long nowNanos) {
        while (!endOfTurn.isEmpty()) {
            endOfTurn.removeFirst().run();
        }
        return group.step(nowNanos);
    }

    private int indexOf(long account) {
        int api = 0;
        while (api < ranges.size() - 1 && account > ranges.get(api).last()) {
            api++;
        }
        return api * perApi + ranges.get(api).partOf(Math.min(account, plan.range.last()), perApi);
    }

    private static CompletableFuture<Void> each(
            List<ApiClient> clients, Function<ApiClient, CompletableFuture<?>> call) {
        return CompletableFuture.allOf(clients.stream().map(call).toArray(CompletableFuture<?>[]::new));
    }
}
