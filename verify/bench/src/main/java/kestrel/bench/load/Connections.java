package kestrel.bench.load;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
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
import kestrel.cluster.Credential;
import kestrel.platform.Agent;
import kestrel.protocol.client.Accounts;
import kestrel.runtime.EventLoop;

/** One thread's clients. Each has a range of accounts, and neighbours start on different gateways. */
final class Connections implements Agent {
    /**
     * Which connections a thread makes.
     *
     * @param options makes a client's options for a key, with the gateways rotated by its number
     * @param first the number of the thread's first connection
     * @param openEnded whether the last one also takes the accounts above the range, which earlier runs may have used
     * @param isCrowd whether the run has so many connections that they use the {@link CrowdKeys}
     */
    record Plan(
            BiFunction<Credential, Integer, ClientOptions> options,
            Shares shares,
            AccountRange range,
            int first,
            int count,
            boolean openEnded,
            boolean isCrowd) {}

    /** A thread that dialled thousands at once would reach their logons only after the gateways had given up on them. */
    private static final int MOST_CONNECTING = 256;

    private final Plan plan;
    /** Each API's accounts. */
    private final List<Shares.Piece> pieces;

    private final int perApi;
    private final ClientGroup group;
    private final List<Supplier<ApiClient>> unconnected = new ArrayList<>();
    private final List<ApiClient> traders = new ArrayList<>();
    private final List<ApiClient> all = new ArrayList<>();
    private final ArrayDeque<Runnable> endOfTurn = new ArrayDeque<>();
    private final Client[] readers = new Client[2];

    Connections(EventLoop loop, Plan plan, ApiEndpoints endpoints, ReportListener listener) {
        this.plan = plan;
        group = new ClientGroup(loop);
        List<ApiKind> apis = endpoints.apis();
        pieces = plan.shares.divide(plan.range, endpoints.shares(), plan.count / apis.size());
        perApi = plan.count / apis.size();
        // Otherwise each API's connections would start on the same gateway in every thread.
        int shift = apis.size() == 1 ? 0 : plan.first / plan.count;
        int makersPassed = plan.shares.makersBelow(plan.range.first());
        for (int i = 0; i < plan.count; i++) {
            Shares.Piece piece = pieces.get(i / perApi);
            AccountRange part = piece.range().part(i % perApi, perApi);
            long last = plan.openEnded && i == plan.count - 1 ? Long.MAX_VALUE : part.last();
            int place = (i + shift) % plan.count;
            // Market makers lie at even distances, so in a crowd they would all get the same gateway.
            if (plan.isCrowd && plan.shares.makersBelow(part.last() + 1) > makersPassed) {
                place = makersPassed - plan.first / part.modulus();
                makersPassed = plan.shares.makersBelow(part.last() + 1);
            }
            Credential key = plan.isCrowd
                    ? CrowdKeys.of(endpoints.key, Math.floorMod(plan.first + place, CrowdKeys.COUNT))
                    : endpoints.key;
            ClientOptions options =
                    plan.options.apply(key, plan.first + place * part.modulus()).window(ClientOptions.MAX_WINDOW);
            Accounts.Slice slice = new Accounts.Slice(part.first(), last, part.modulus(), part.residue());
            Supplier<Client> binary = () -> group.add(options.accounts(new Accounts(List.of(slice))), listener);
            ClientContext context = new ClientContext(
                    loop,
                    plan.first + i,
                    plan.first + place,
                    slice,
                    listener,
                    binary,
                    () -> readers[0],
                    endOfTurn::add);
            ApiKind api = apis.get(piece.weight());
            unconnected.add(() -> api.connect(endpoints.with(key), context));
        }
        for (int i = 0; i < readers.length; i++) {
            int gateway = plan.first + i * plan.range.modulus() + 1;
            readers[i] = group.add(plan.options.apply(endpoints.key, gateway).accounts(Accounts.none()), listener);
            all.add(new BinaryClient(readers[i]));
        }
    }

    ApiClient of(long account) {
        return get(indexOf(account));
    }

    ApiClient get(int index) {
        return traders.get(index);
    }

    /** A client that gets no reports, and started on another gateway than the account's own. */
    Client elsewhere(long account) {
        return readers[indexOf(account) % readers.length];
    }

    /** The traders connect only now. */
    CompletableFuture<Void> whenReady() {
        CompletableFuture<Void> ready = each(all, ApiClient::whenReady);
        for (int i = 0; i < MOST_CONNECTING; i++) {
            ready = CompletableFuture.allOf(ready, connectInTurn());
        }
        return ready;
    }

    /** Connects one trader after another, until none is left. */
    private CompletableFuture<Void> connectInTurn() {
        if (traders.size() == unconnected.size()) {
            return CompletableFuture.completedFuture(null);
        }
        ApiClient trader = unconnected.get(traders.size()).get();
        all.add(traders.size(), trader);
        traders.add(trader);
        return trader.whenReady().thenCompose(_ -> connectInTurn());
    }

    /** Completes once every event of the requests answered so far has been heard. */
    CompletableFuture<Void> sync() {
        return each(traders, ApiClient::sync);
    }

    long reconnects() {
        return all.stream().mapToLong(ApiClient::reconnects).sum();
    }

    long longestOutageNanos() {
        return traders.stream().mapToLong(ApiClient::longestOutageNanos).max().orElse(0);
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

    int indexOf(long account) {
        int piece = pieceOf(account);
        return piece * perApi + pieces.get(piece).range().partOf(Math.min(account, plan.range.last()), perApi);
    }

    /** The place of the account's API among {@link ApiEndpoints#apis}. */
    int apiOf(long account) {
        return pieces.get(pieceOf(account)).weight();
    }

    private int pieceOf(long account) {
        int piece = 0;
        while (piece < pieces.size() - 1 && account > pieces.get(piece).range().last()) {
            piece++;
        }
        return piece;
    }

    private static CompletableFuture<Void> each(
            List<ApiClient> clients, Function<ApiClient, CompletableFuture<?>> call) {
        return CompletableFuture.allOf(clients.stream().map(call).toArray(CompletableFuture<?>[]::new));
    }
}
