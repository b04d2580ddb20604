package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import kestrel.cli.Invocation;
import kestrel.cli.input.ListingFiles;
import kestrel.cli.trial.DemoFiles;
import kestrel.cluster.Cluster;
import kestrel.cluster.ClusterFolder;
import kestrel.log.Folder;
import kestrel.log.Segments;
import kestrel.pipeline.Store;
import kestrel.pipeline.health.ServiceStatus;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.protocol.Listing;
import kestrel.runtime.FolderDisk;

/** The fewest real processes, with the demo's four pairs and its traffic. */
final class TestCluster implements AutoCloseable {
    private static final int SHARDS = 2;

    final ClusterFolder folder;
    final Cluster handle;
    private final Path dir;
    private final Listing listing = ListingFiles.small(SHARDS);
    private long lastId;

    TestCluster(Path dir, String... options) {
        this(create(dir, options));
    }

    TestCluster(ClusterFolder folder) {
        this.folder = folder;
        dir = folder.path();
        handle = new Cluster(folder);
    }

    private static ClusterFolder create(Path dir, String... options) {
        List<String> all = new ArrayList<>(List.of("--test", "--shards=" + SHARDS, "--matching=2"));
        all.addAll(List.of(options));
        if (all.stream().noneMatch(option -> option.startsWith("--gateways"))) {
            all.add("--gateways=1");
        }
        Invocation.in(dir, "init", all.toArray(String[]::new)).output();
        return ClusterFolder.open(dir);
    }

    /** The test's own timeout ends the wait. */
    static void await(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            assertThat(Thread.currentThread().isInterrupted()).as("timed out").isFalse();
            LockSupport.parkNanos(50_000_000);
        }
    }

    /** Funds hears of settlement's work only after it has answered, so a column of the balances changes by itself for a while. */
    static void awaitSettled(Path dir) {
        await(() -> Invocation.in(dir, "balances").output().lines().skip(1).allMatch(row -> row.endsWith(",0")));
    }

    void upAndFund() {
        succeed("up");
        succeed("deposit", "--batch=first", "--file=" + DemoFiles.writeDeposits(dir.resolve("deposits.csv"), listing));
    }

    void trade(int requests) {
        succeed("send", "--file=" + DemoFiles.writeOrders(dir.resolve("orders.csv"), listing, lastId, requests, 4000));
        lastId += requests;
    }

    ServiceStatus logOf(String process, String service) {
        return Objects.requireNonNull(handle.status(List.of(process), Duration.ofMinutes(1))
                        .getFirst()
                        .status())
                .service(service)
                .orElseThrow();
    }

    /** Where a twin's ledger would start after a restart. Its status tells of trimming before the files have gone. */
    long firstLedgerFile(String twin) {
        Folder log = new Folder(
                new FolderDisk(folder.dataDir(twin)),
                Store.logPath(ServiceNames.SETTLEMENT),
                folder.file().id());
        return new Segments(log).starts().stream().findFirst().orElse(0L);
    }

    void deleteArchiveFolder() {
        ClusterFolder.deleteTree(folder.archiveDir());
    }

    String succeed(String command, String... options) {
        return run(command, options).output();
    }

    Invocation run(String command, String... options) {
        return Invocation.in(dir, command, options);
    }

    @Override
    public void close() {
        // Also those that a command added, or that are still starting and have no pid on file.
        handle.processes().killAllForGood();
        handle.close();
    }
}
