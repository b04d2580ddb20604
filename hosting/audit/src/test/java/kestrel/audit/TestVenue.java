package kestrel.audit;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import kestrel.client.BlockingClient;
import kestrel.client.TransferBatch;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.ClusterPlan;
import kestrel.cluster.Layout;
import kestrel.cluster.injection.FaultyMachine;
import kestrel.cluster.injection.InjectedFault;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.protocol.Asset;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.Placement;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.funds.Call;
import kestrel.protocol.operate.Operation;
import kestrel.runtime.EventLoop;
import kestrel.runtime.LoopThread;

/** A real cluster with two funds partitions, whose processes are threads of this JVM, and a client that trades on it. */
final class TestVenue implements AutoCloseable {
    static final int ACCOUNTS = 8;
    static final Listing LISTING = new Listing(
            2,
            2,
            List.of(new Asset(0, "USD", 2), new Asset(1, "AAA", Asset.DEFAULT_DECIMALS), new Asset(2, "BBB", 2)),
            List.of(
                    new Pair(0, "AAA-USD", 1, 0, 100, 7, 10, 25, 1000, 0),
                    new Pair(1, "BBB-USD", 2, 0, 10, 1, 0, 0, 1000, 1)));

    final ClusterFolder folder;
    final Queue<String> notes = new ConcurrentLinkedQueue<>();

    private final Map<String, LoopThread> nodes = new HashMap<>();
    private final BlockingClient client;
    private final Random random = new Random(1);
    private final List<Request> orders = new ArrayList<>();
    private final boolean apart;
    private long lastId;

    TestVenue(Path path, Tuning tuning) {
        this(path, tuning, false);
    }

    /** With {@code apart}, each process has an archive of its own, as on a machine of its own. */
    TestVenue(Path path, Tuning tuning, boolean apart) {
        this.apart = apart;
        ClusterPlan plan = new ClusterPlan(Layout.SMALL);
        plan.gateways = 1;
        plan.spares = 0;
        plan.tls = true;
        plan.tuning = tuning.with(Setting.FUNDS_SEGMENT_BYTES, 1 << 20)
                .with(Setting.FUNDS_CACHE_BYTES, 1 << 20)
                .with(Setting.FAILURE_TIMEOUT_MS, 1_000);
        folder = ClusterFolder.create(path, plan, LISTING);
        folder.names().forEach(this::start);
        client = BlockingClient.connect(folder.clientOptions(folder.operator(), 0), Duration.ofMinutes(1), _ -> {});
        List<Call.Transfers.Row> deposits = new ArrayList<>();
        for (int account = 1; account <= ACCOUNTS; account++) {
            for (Asset asset : LISTING.assets()) {
                deposits.add(new Call.Transfers.Row(account, asset.id(), 1_000_000_000));
            }
        }
        client.transfer(new TransferBatch("opening", deposits), _ -> {});
        try (RemoteCluster cluster = new RemoteCluster(folder.spec())) {
            Cut.settled(cluster);
        }
    }

    static void await(BooleanSupplier condition) {
        ProgressTimeout patience = new ProgressTimeout(Duration.ofMinutes(1));
        while (!condition.getAsBoolean()) {
            if (!patience.waitMore("")) {
                throw new AssertionError("the cluster never reached the state that the test needs");
            }
        }
    }

    /** Until every copy's snapshots hold all of its log, after which it takes no more. */
    static void awaitRest(Evidence cluster) {
        await(() -> cluster.survey().allCopies().stream().allMatch(TestVenue::hasSavedAllTwice));
    }

    private static boolean hasSavedAllTwice(ClusterSurvey.Copy copy) {
        return copy.status().snapshots().size() == 2
                && copy.status().snapshots().stream()
                        .allMatch(kept -> kept.header().output().position()
                                == copy.status().end());
    }

    /** Sends orders, cancels and replaces that often cross, without waiting for their results. */
    void send(int requests) {
        for (int left = requests; left > 0; left--) {
            long price = 95L + random.nextInt(10);
            long lots = 1L + random.nextInt(9);
            Request request = new Request();
            int dice = orders.isEmpty() ? 0 : random.nextInt(4);
            if (dice < 2) {
                Side side = Side.values()[dice];
                long account = 1L + random.nextInt(ACCOUNTS);
                orders.add(request.limit(account, ++lastId, random.nextInt(2), side, TimeInForce.GTC, price, lots));
            } else {
                Request old = orders.get(orders.size() - 1 - random.nextInt(Math.min(10, orders.size())));
                if (dice == 2) {
                    request.cancel(old.account, ++lastId, old.pair, old.clientOrderId);
                } else {
                    request.replace(old.account, ++lastId, old.pair, old.clientOrderId, price, lots);
                }
            }
            client.send(request, lastId);
        }
    }

    void drain() {
        client.drain();
    }

    void operate(Operation operation) {
        client.operate(operation);
    }

    Placement placement() {
        return client.venue().placement();
    }

    Path archiveDir(String process) {
        return apart ? folder.dataDir(process).resolve("archive") : folder.archiveDir();
    }

    void start(String name) {
        EventLoop.Options options = EventLoop.Options.defaults().withNotes(note -> notes.add(name + ": " + note));
        nodes.put(name, LoopThread.start(name, options, loop -> folder.newNode(name, loop, archiveDir(name))));
    }

    /** Starts a process again, on a machine that cannot reach these others. */
    void cut(String name, List<String> from) {
        stop(name);
        InjectedFault.cut(from).inflict(folder, name);
        nodes.put(name, LoopThread.start(name, EventLoop.Options.defaults().withNotes(_ -> {}), loop -> {
            FaultyMachine machine = new FaultyMachine(folder, name, loop);
            return machine.around(folder.newFaultyNode(name, machine));
        }));
    }

    void deposit(String batch, long account) {
        client.transfer(new TransferBatch(batch, List.of(new Call.Transfers.Row(account, 0, 1))), _ -> {});
    }

    void stop(String process) {
        Objects.requireNonNull(nodes.remove(process)).close();
    }

    @Override
    public void close() {
        client.close();
        nodes.values().forEach(LoopThread::close);
    }
}
