package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import kestrel.cli.Invocation;
import kestrel.client.BlockingClient;
import kestrel.client.TransferBatch;
import kestrel.cluster.ClusterFolder;
import kestrel.log.Entry;
import kestrel.log.Folder;
import kestrel.log.LoneFile;
import kestrel.log.Segments;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.protocol.Listing;
import kestrel.protocol.Outcome;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.Side;
import kestrel.protocol.Stamp;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.funds.Call;
import kestrel.replication.BatchCopies;
import kestrel.runtime.FolderDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A restore replays all that followed its backup, whatever was done to the cluster meanwhile, and leaves a sound venue. */
@Timeout(600)
class RestoreTest {
    // Columns of `trades`.
    private static final int PAIR = 0;
    private static final int TAKER = 4;
    private static final int TIME = 8;

    @TempDir
    Path files = Path.of("");

    @Test
    void itGoesOnAcrossEachPartitionThatWasAddedSinceTheBackup() throws IOException {
        String beforeSplits;
        String trades;
        try (TestCluster old = new TestCluster(files.resolve("old"), "--set=snapshot_interval_ms=300")) {
            old.upAndFund();
            old.trade(200);
            old.succeed("backup", "--to=" + files.resolve("backup"));
            old.trade(200);
            beforeSplits = old.succeed("trades");
            old.succeed("partition add");
            old.trade(200);
            old.succeed("partition add", "--split=1");
            old.folder.reload();
            old.trade(200);
            trades = old.succeed("trades");
            old.succeed("down");
        }
        assertThat(trades.length()).isGreaterThan(beforeSplits.length());

        assertThat(restore("whole").err()).doesNotContain("left out", "a gap");
        try (TestCluster restored = open("whole")) {
            assertThat(restored.folder.spec().groups()).containsExactly(0, 1, 2, ClusterSpec.ORDER);
            restored.succeed("up");
            assertHoldsAndTrades(restored, trades);
        }

        // The order log has all of its batches, with the one at which the next partition forks.
        ClusterFolder.deleteTree(files.resolve("old/archive/funds-1"));
        assertThat(restore("copied").err()).doesNotContain("left out", "a gap");
        try (TestCluster restored = open("copied")) {
            restored.succeed("up");
            assertThat(restored.succeed("trades")).isEqualTo(trades);
            restored.succeed("audit");
        }

        // This leaves the logs where the fork has been made, and clients have not heard of it.
        cutArchive(
                "funds-order",
                entry -> BatchCopies.in(entry.payload()).stream().anyMatch(copy -> copy.partition() == 1));
        assertThat(restore("forked").err()).contains("the archive of funds-1 ends at", "are left out");
        try (TestCluster restored = open("forked")) {
            assertThat(restored.folder.spec().groups()).containsExactly(0, 1, ClusterSpec.ORDER);
            restored.succeed("up");
            // Partition 0's first orders may have reached the order log before any batch of partition 1.
            String kept = restored.succeed("trades");
            assertThat(kept).startsWith(beforeSplits);
            byPair(kept)
                    .forEach((pair, rows) ->
                            assertThat(byPair(trades).get(pair)).startsWith(rows.toArray(String[]::new)));
            try (BlockingClient client = connect(restored)) {
                Listing listing = client.venue().listing();
                assertThat(kept.substring(beforeSplits.length()).lines())
                        .allMatch(row -> listing.partitionOf(Long.parseLong(column(row, TAKER))) == 0);
            }
            assertHoldsAndTrades(restored, kept);
        }
    }

    @Test
    void whatOnePartitionAcknowledgedAfterTheOtherHadStoppedIsKept() {
        try (TestCluster old = new TestCluster(files.resolve("old"), "--partitions=2")) {
            old.upAndFund();
            old.succeed("backup", "--to=" + files.resolve("backup"));
            old.trade(200);
            // Both partitions have then taken results since the backup.
            old.succeed("balances");
            try (BlockingClient bank = connect(old)) {
                Listing listing = bank.venue().listing();
                long account = listing.partitionOf(1) == 0 ? 1 : 2;
                old.handle.processes().stop(List.of("funds-3", "funds-4", "funds-5"));
                bank.transfer(new TransferBatch("payout", List.of(new Call.Transfers.Row(account, 0, -1))), _ -> {});
            }
            old.succeed("down");
        }

        assertThat(restore("restored").err()).contains("the archive of funds-1 ends at", "are kept");

        try (TestCluster restored = open("restored")) {
            restored.succeed("up");
            assertThat(restored.succeed("ledger")).contains(",payout");
            restored.succeed("audit");
        }
    }

    @Test
    void aPartitionThatIsLostBeforeItsLastBatchesAreArchivedCostsTheOthersNothing() throws IOException {
        String trades;
        long lastTradeMicros;
        try (TestCluster old = new TestCluster(files.resolve("old"), "--partitions=2", "--set=backup_interval_ms=0")) {
            old.upAndFund();
            old.succeed("backup");
            old.trade(200);
            List<String> before = old.succeed("trades").lines().toList();
            try (BlockingClient client = connect(old)) {
                Listing listing = client.venue().listing();
                long account = listing.partitionOf(1) == 0 ? 1 : 2;
                old.handle.processes().kill(List.of("funds-3", "funds-4", "funds-5"));
                cutArchive("funds-1", Long.parseLong(column(before.get(1), TIME)));
                int pair = listing.pairs().getFirst().id();
                client.send(new Request().limit(account, 999_998, pair, Side.BUY, TimeInForce.GTC, 10_000, 100), 0);
                Request sell = new Request().limit(account + 2, 999_999, pair, Side.SELL, TimeInForce.IOC, 10_000, 100);
                client.send(sell.with(RequestOptions.NONE.withOnce()), 0);
                TestCluster.await(() -> client.fate(account + 2, 999_999).outcome() != null);
                client.transfer(new TransferBatch("payout", List.of(new Call.Transfers.Row(account, 0, -1))), _ -> {});
            }
            trades = old.succeed("trades");
            assertThat(trades.lines()).hasSizeGreaterThan(before.size());
            lastTradeMicros = Long.parseLong(column(trades.lines().toList().getLast(), TIME));
            assertThat(old.run("backup", "--to=" + files.resolve("backup")).err())
                    .contains("funds-1 are away");
            old.succeed("down");
        }

        String archived = Invocation.in(
                        files.resolve("archived"), "restore", "--from=" + files.resolve("old/archive"), "--drill")
                .output();
        String saved = restore("saved", "--no-archive", "--drill").output();

        // Neither claims what the lost partition may have acknowledged last.
        for (String said : List.of(archived, saved)) {
            Instant claimed = Instant.parse(said.strip().replaceAll("(?s).* ", ""));
            assertThat(claimed).isBefore(Instant.EPOCH.plus(lastTradeMicros, ChronoUnit.MICROS));
        }

        for (String name : List.of("archived", "saved")) {
            try (TestCluster restored = open(name)) {
                restored.succeed("up");
                assertThat(restored.succeed("ledger")).contains(",payout");
                assertHoldsAndTrades(restored, trades);
            }
        }
    }

    @Test
    void aKeptOrderWhosePlaceInTheOrderLogIsLostDoesNotTrade() throws IOException {
        long seller = restoreUnorderedSell();

        try (TestCluster restored = open("restored")) {
            restored.succeed("up");
            try (BlockingClient client = connect(restored)) {
                assertThat(client.fate(seller, 2).outcome()).isEqualTo(Outcome.STALE);
            }
            assertThat(restored.succeed("trades").lines()).hasSize(1);
            assertThat(restored.succeed("orders").lines()).hasSize(1);
            restored.succeed("audit");
        }
    }

    /** Returns the seller. */
    private long restoreUnorderedSell() throws IOException {
        long seller;
        long micros;
        try (TestCluster old = new TestCluster(files.resolve("old"), "--partitions=2")) {
            old.upAndFund();
            try (BlockingClient client = connect(old)) {
                Listing listing = client.venue().listing();
                int pair = listing.pairs().getFirst().id();
                seller = listing.partitionOf(1) == 1 ? 1 : 2;
                client.send(new Request().limit(3, 1, pair, Side.BUY, TimeInForce.GTC, 10_000, 100), 0);
                client.drain();
                old.succeed("backup", "--to=" + files.resolve("backup"));
                Request sell = new Request().limit(seller, 2, pair, Side.SELL, TimeInForce.GTC, 10_000, 100);
                client.send(sell.with(RequestOptions.NONE.withOnce()), 0);
                client.drain();
            }
            micros =
                    Long.parseLong(column(old.succeed("trades").lines().toList().get(1), TIME));
            old.succeed("down");
        }
        cutArchive("funds-order", micros);
        cutArchive("funds-0", micros + 1);
        cutArchive("funds-1", micros + 1);

        assertThat(restore("restored").err()).doesNotContain("are left out");
        return seller;
    }

    @Test
    void itNamesTheHostsThatTheBackupHasNoCertificateFor() throws IOException {
        try (TestCluster old = new TestCluster(files.resolve("old"), "--tls")) {
            old.succeed("up");
            old.succeed("backup", "--to=" + files.resolve("backup"));
        }
        assertThat(restore("whole").err()).doesNotContain("certificate");
        Path credentials = files.resolve("backup/credentials");
        Files.delete(credentials.resolve("authority-key.pem"));
        Files.delete(credentials.resolve("host-127.0.0.1.pem"));

        assertThat(restore("bare").err()).contains("no certificate for 127.0.0.1");
    }

    @Test
    void twinsOfProcessesThatTheBackupLacksGoToOthers() {
        try (TestCluster old = new TestCluster(files.resolve("old"))) {
            old.upAndFund();
            old.succeed("process remove", "settlement-0");
            old.succeed("backup", "--to=" + files.resolve("backup"));
            old.succeed("process add", "matching");
            old.folder.reload();
            old.succeed("shard move", "0", "--from=matching-0", "--to=matching-2");
            old.succeed("down");
        }

        restore("restored");

        try (TestCluster restored = open("restored")) {
            for (String service : List.of("shard-0", "settlement")) {
                assertThat(restored.folder.names())
                        .filteredOn(name -> restored.folder
                                .dataDir(name)
                                .resolve("log")
                                .resolve(service)
                                .toFile()
                                .exists())
                        .hasSize(2);
            }
            restored.succeed("up");
            restored.succeed("audit");
        }
    }

    @Test
    void itArchivesBesideTheOldHistoryOnTheSameStorage() throws IOException {
        Path storage = files.resolve("old/archive");
        try (TestCluster old =
                new TestCluster(files.resolve("old"), "--set=segment_bytes=8192", "--set=snapshot_interval_ms=300")) {
            old.upAndFund();
            tradeUntilArchived(old);
            old.succeed("backup", "--to=" + files.resolve("backup"));
            tradeUntilArchived(old);
            old.succeed("down");
        }
        String undone =
                Invocation.of("restore", "--from=" + files.resolve("backup")).output();
        restore("restored", "--no-archive");

        String trades;
        Path own;
        try (TestCluster restored = open("restored")) {
            Path name = restored.folder.archiveDir().getFileName();
            Path hidden = Files.move(files.resolve("restored/archive"), files.resolve("hidden"));
            Files.createSymbolicLink(files.resolve("restored/archive"), storage);
            assertThat(restored.run("up").err()).contains("copy " + name + " onto that storage");
            own = Files.move(hidden.resolve(name), storage.resolve(name));
            restored.succeed("up");
            restored.succeed("venue open");
            tradeUntilArchived(restored);
            restored.succeed("audit");
            trades = restored.succeed("trades");
            restored.succeed("down");
        }

        Invocation check = Invocation.of("restore", "--from=" + files.resolve("backup"));
        assertThat(check.output()).isEqualTo(undone);
        assertThat(check.err()).contains(own + " is the archive of a venue that was restored since");
        restore("again", "--archive=" + own);
        try (TestCluster again = open("again")) {
            again.succeed("up");
            assertThat(again.succeed("trades")).isEqualTo(trades);
        }
    }

    /** Until both twins have left all that the ledger has now, and a segment more, to the archive. */
    private static void tradeUntilArchived(TestCluster cluster) {
        long end = cluster.logOf("settlement-0", "settlement").end();
        while (Stream.of("settlement-0", "settlement-1")
                .anyMatch(twin -> cluster.logOf(twin, "settlement").start() <= end)) {
            cluster.trade(1000);
        }
    }

    private static void assertHoldsAndTrades(TestCluster restored, String trades) {
        assertThat(restored.succeed("trades")).isEqualTo(trades);
        assertThat(restored.succeed("orders").lines()).hasSize(1);
        restored.succeed("venue open");
        restored.trade(200);
        assertThat(restored.succeed("trades")).startsWith(trades).isNotEqualTo(trades);
        restored.succeed("audit");
    }

    /** Leaves the old venue's archive of a log only the entries from before a time. */
    private void cutArchive(String service, long micros) throws IOException {
        cutArchive(service, entry -> Stamp.micros(entry.stamp()) >= micros);
    }

    private void cutArchive(String service, Predicate<Entry> isFirstLost) throws IOException {
        boolean[] isCut = {false};
        Path dir = files.resolve("old/archive").resolve(service);
        Folder log = new Folder(
                new FolderDisk(dir),
                "",
                ClusterFolder.open(files.resolve("old")).file().id());
        Segments segments = new Segments(log);
        for (long start : segments.starts()) {
            long[] end = {start};
            var _ = LoneFile.readSegment(log, segments.path(start), (entry, _) -> {
                isCut[0] |= isFirstLost.test(entry);
                end[0] = isCut[0] ? end[0] : entry.end();
            });
            Path segment = dir.resolve(segments.path(start));
            if (end[0] == start) {
                Files.delete(segment);
            } else {
                try (FileChannel file = FileChannel.open(segment, StandardOpenOption.WRITE)) {
                    file.truncate(Segments.HEADER_BYTES + end[0] - start);
                }
            }
        }
    }

    private static Map<String, List<String>> byPair(String trades) {
        return trades.lines().skip(1).collect(Collectors.groupingBy(row -> column(row, PAIR)));
    }

    private static String column(String row, int index) {
        return row.split(",", -1)[index];
    }

    private static BlockingClient connect(TestCluster cluster) {
        return BlockingClient.connect(
                cluster.folder.clientOptions(cluster.folder.operator(), 0), Duration.ofMinutes(3), _ -> {});
    }

    private Invocation restore(String name, String... options) {
        Invocation restore = Invocation.in(
                files.resolve(name),
                "restore",
                Stream.concat(Stream.of("--from=" + files.resolve("backup")), Stream.of(options))
                        .toArray(String[]::new));
        restore.output();
        return restore;
    }

    private TestCluster open(String name) {
        return new TestCluster(ClusterFolder.open(files.resolve(name)));
    }
}
