package kestrel.system.apis;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import kestrel.client.BlockingClient;
import kestrel.client.TransferBatch;
import kestrel.cluster.Cluster;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.ClusterPlan;
import kestrel.cluster.Credential;
import kestrel.cluster.Layout;
import kestrel.cluster.ScratchCluster;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.platform.Address;
import kestrel.protocol.Allowance;
import kestrel.protocol.Asset;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.operate.IssueKey;
import kestrel.protocol.operate.RevokeKey;

/** Real processes, shared by a class's tests, each of which takes accounts and pairs of its own. */
final class TestVenue implements AutoCloseable {
    static final Duration PATIENCE = Duration.ofMinutes(2);

    private static final long WHOLE = 100_000_000;
    private static final int PAIRS = 32;
    private static final int SHARDS = 2;

    /** Every pair has a tick of 0.01, a lot of 0.001 and a taker's fee of 1%. */
    private static final Listing LISTING = new Listing(
            1,
            SHARDS,
            List.of(new Asset(0, "BTC", 8), new Asset(1, "USD", 8)),
            IntStream.range(0, PAIRS)
                    .mapToObj(id -> new Pair(
                            id, id == 0 ? "BTC-USD" : "P" + id, 0, 1, 100_000, 1000, 0, 100, 1000, id % SHARDS))
                    .toList());

    private final ScratchCluster scratch;
    private final BlockingClient operator;
    private long lastAccount = 1;
    private int lastPair;
    private int lastKey;

    TestVenue(boolean tls) {
        this(tls, Tuning.DEFAULT);
    }

    TestVenue(boolean tls, Tuning tuning) {
        this(tls, tuning, 1);
    }

    TestVenue(boolean tls, Tuning tuning, int partitions) {
        ClusterPlan plan = new ClusterPlan(Layout.SMALL);
        plan.matching = 2;
        plan.spares = 0;
        plan.tls = tls;
        plan.tuning = tuning.with(Setting.DISK_RESERVE_BYTES, 0);
        scratch = new ScratchCluster(plan, new Listing(partitions, SHARDS, LISTING.assets(), LISTING.pairs()));
        cluster().up(PATIENCE);
        operator = BlockingClient.connect(
                folder().clientOptions(folder().operator(), 1).accounts(Accounts.none()), PATIENCE, _ -> {});
    }

    /** For what the venue does by itself. The test's timeout bounds the wait. */
    static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(10);
        }
    }

    Cluster cluster() {
        return scratch.cluster();
    }

    ClusterFolder folder() {
        return cluster().folder();
    }

    BlockingClient operator() {
        return operator;
    }

    Address httpAddress(int gateway) {
        return Objects.requireNonNull(
                folder().member("gateway-" + gateway).endpoints().http());
    }

    WebClient web(int gateway, String authorization) {
        return new WebClient(
                URI.create(folder().url(httpAddress(gateway))),
                authorization,
                folder().spec().tls());
    }

    WebClient web(int gateway, Credential key) {
        return web(gateway, "Bearer " + key.id() + ":" + key.secret());
    }

    /** With 1,000 of each asset. */
    long newAccount() {
        return fund(++lastAccount);
    }

    long fund(long account) {
        operator.transfer(
                new TransferBatch(
                        "for-" + account,
                        List.of(new Row(account, 0, 1000 * WHOLE), new Row(account, 1, 1000 * WHOLE))),
                _ -> {});
        return account;
    }

    Pair newPair() {
        return LISTING.pairs().get(++lastPair);
    }

    /** Returns once both gateways know the key. */
    Credential issue(Key.Access access, long account, Allowance allowance) throws InterruptedException {
        Credential key = new Credential("key-" + ++lastKey, "secret of key " + lastKey);
        operator.operate(
                new IssueKey(new Key(key.id(), Key.hash(key.secret()), access, account, account, allowance, false)));
        awaitStatus(key, 200);
        return key;
    }

    Credential issue(Key.Access access, long account) throws InterruptedException {
        return issue(access, account, Allowance.UNLIMITED);
    }

    Credential revoke(Credential key) throws InterruptedException {
        operator.operate(new RevokeKey(key.id()));
        awaitStatus(key, 401);
        return key;
    }

    @Override
    public void close() {
        try (scratch) {
            operator.close();
        }
    }

    private void awaitStatus(Credential key, int status) throws InterruptedException {
        for (int gateway = 0; gateway < 2; gateway++) {
            try (WebClient web = web(gateway, key)) {
                await(() -> web.get("/v1/key").status() == status);
            }
        }
    }
}
