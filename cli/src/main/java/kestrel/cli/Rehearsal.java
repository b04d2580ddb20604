package kestrel.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import kestrel.cli.input.ListingFiles;
import kestrel.cli.trial.DemoFiles;
import kestrel.client.BlockingClient;
import kestrel.client.Checkpoint;
import kestrel.client.ClientOptions;
import kestrel.cluster.Cluster;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.ClusterPlan;
import kestrel.cluster.JavaCommand;
import kestrel.cluster.JvmOptions;
import kestrel.cluster.Layout;
import kestrel.cluster.ProcessState;
import kestrel.log.Folder;
import kestrel.log.Snapshots;
import kestrel.pipeline.Store;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.protocol.Listing;
import kestrel.protocol.client.Accounts;
import kestrel.runtime.EventLoop;
import kestrel.runtime.FolderDisk;
import kestrel.runtime.LoopThread;
import kestrel.runtime.Wait;

/**
 * Runs a tiny cluster and the commands in one JVM, in a folder that the caller provides and deletes. The launcher does
 * so after each build, for the JDK to record an ahead-of-time cache from, which shortens every later start.
 */
public final class Rehearsal {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final String RECORDED = "matching-1";
    private static final int SHARDS = 2;
    private static final int REQUESTS = 20_000;
    private static final long SEGMENT_BYTES = 256 * 1024;
    private static final long SNAPSHOT_INTERVAL_MILLIS = 200;
    private static final long FAILURE_TIMEOUT_MILLIS = 1000;

    private final Listing listing = ListingFiles.small(SHARDS);
    private final Path path;
    private final ClusterFolder folder;
    private long sent;

    private Rehearsal(Path path) {
        this.path = path;
        folder = ClusterFolder.create(path, plan(), listing);
    }

    /** Takes the folder. Given a file too, it records the light cache there, from a JVM of its own. */
    public static void main(String[] args) throws IOException, InterruptedException {
        Locale.setDefault(Locale.ROOT);
        Rehearsal rehearsal = new Rehearsal(Path.of(args[0]));
        System.exit((args.length == 1 ? rehearsal.playAll() : rehearsal.recordLight(Path.of(args[1]))) ? 0 : 1);
    }

    private boolean playAll() {
        List<LoopThread> nodes = start();
        boolean passed = deposit() && sendWhileAClientIsAway();
        // An operator's first action would otherwise hold up each process that reads it for 20 ms, to link the code for
        // that.
        run("hand-over", "--timeout=5");
        nodes.forEach(LoopThread::close);
        // Again, for the code that recovers.
        nodes = start();
        passed &= run("balances") && run("orders") && run("status", "--json");
        passed &= run("statement", "--account=1", "--from=2020-01-01");
        // For its classes, whether or not there is such an order.
        run("history", "--account=1", "--order=1");
        nodes.forEach(LoopThread::close);
        return passed && run("down") && run("node", "--help") && run("up", "--help");
    }

    /**
     * Has one matching process replay and trade in a JVM that does nothing else. A JVM loads every class in its cache, and
     * compiles every method that was hot there as soon as it is called, so all else would be a cost to each of a crowd.
     */
    private boolean recordLight(Path cache) throws IOException, InterruptedException {
        List<LoopThread> nodes = start();
        boolean passed = deposit() && send(2 * REQUESTS);
        nodes.get(folder.names().indexOf(RECORDED)).close();
        dropNewestSnapshots();
        List<String> command = JavaCommand.of(JvmOptions.toRecordLight(cache), Optional.empty(), Main.class.getName());
        command.addAll(List.of("node", "--dir", path.toString(), RECORDED));
        Process recorded = new ProcessBuilder(command).inheritIO().start();
        Runtime.getRuntime().addShutdownHook(new Thread(recorded::destroyForcibly));
        try (Cluster cluster = new Cluster(folder)) {
            passed &= send(REQUESTS) && Wait.until(PATIENCE, () -> isLive(cluster)) && send(REQUESTS / 2);
        }
        nodes.forEach(LoopThread::close);
        recorded.destroy();
        return recorded.waitFor(PATIENCE) && passed;
    }

    /** So that it has some of its logs to regenerate. */
    private void dropNewestSnapshots() {
        for (int shard = 0; shard < SHARDS; shard++) {
            String service = Store.snapshotPath(ServiceNames.shard(shard));
            Folder files = new Folder(
                    new FolderDisk(folder.dataDir(RECORDED)),
                    service,
                    folder.spec().id());
            Snapshots snapshots = new Snapshots(files, _ -> {});
            snapshots.kept().stream().skip(1).forEach(newest -> files.disk().delete(snapshots.path(newest.number())));
        }
    }

    private static boolean isLive(Cluster cluster) {
        return cluster.status(List.of(RECORDED), PATIENCE).getFirst().health() == ProcessState.Health.LIVE;
    }

    private boolean deposit() {
        return run(
                "deposit", "--file=" + DemoFiles.writeDeposits(path.resolve("deposits.csv"), listing), "--batch=first");
    }

    /** A gateway first serves a client that resumes when its neighbour fails, and linking that code would add 10 ms to the gap. */
    private boolean sendWhileAClientIsAway() {
        Checkpoint left;
        try (BlockingClient client = BlockingClient.connect(follower(), PATIENCE, _ -> {})) {
            client.sync();
            left = client.checkpoint();
        }
        boolean passed = send(2 * REQUESTS);
        try (BlockingClient client = BlockingClient.connect(follower().resume(left), PATIENCE, _ -> {})) {
            client.sync();
        }
        return passed;
    }

    private ClientOptions follower() {
        return folder.clientOptions(folder.operator(), 0).accounts(Accounts.all());
    }

    private boolean send(int perSecond) {
        Path orders =
                DemoFiles.writeOrders(path.resolve("orders-" + sent + ".csv"), listing, sent, REQUESTS, perSecond);
        Path reports = path.resolve("reports-" + sent + ".csv");
        sent += REQUESTS;
        return run("send", "--file=" + orders, "--reports=" + reports, "--json", "--timeout=10");
    }

    private static ClusterPlan plan() {
        ClusterPlan plan = new ClusterPlan(Layout.SMALL);
        plan.test = true;
        plan.matching = 2;
        plan.gateways = 1;
        plan.spares = 0;
        plan.tuning = plan.tuning
                .with(Setting.FUNDS_SEGMENT_BYTES, SEGMENT_BYTES)
                .with(Setting.SEGMENT_BYTES, SEGMENT_BYTES)
                .with(Setting.FUNDS_CACHE_BYTES, SEGMENT_BYTES)
                .with(Setting.DISK_RESERVE_BYTES, 0)
                .with(Setting.SNAPSHOT_INTERVAL_MS, SNAPSHOT_INTERVAL_MILLIS)
                .with(Setting.FAILURE_TIMEOUT_MS, FAILURE_TIMEOUT_MILLIS);
        return plan;
    }

    private List<LoopThread> start() {
        return folder.names().stream()
                .map(name -> LoopThread.start(name, EventLoop.Options.defaults(), loop -> folder.newNode(name, loop)))
                .toList();
    }

    private boolean run(String command, String... options) {
        List<String> line = new ArrayList<>(List.of(command, "--dir=" + path));
        line.addAll(List.of(options));
        return Main.run(line.toArray(String[]::new)) == 0;
    }
}
