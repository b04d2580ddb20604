package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import kestrel.cli.Invocation;
import kestrel.client.BlockingClient;
import kestrel.client.ClientOptions;
import kestrel.cluster.ClusterFolder;
import kestrel.log.Folder;
import kestrel.pipeline.health.ReplicaIntegrity;
import kestrel.runtime.FolderDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(600)
class LostShardTest {
    private static final List<String> TWINS = List.of("matching-0", "matching-1");
    private static final List<String> MEMBERS = List.of("funds-0", "funds-1", "funds-2");

    @Test
    void withBothTwinsLostEachCommandNamesTheCause(@TempDir Path dir) {
        try (TestCluster cluster = new TestCluster(
                dir.resolve("k"),
                "--set=funds_segment_bytes=4096",
                "--set=snapshot_interval_ms=300",
                "--set=replace_twin_ms=3600000")) {
            cluster.upAndFund();
            tradeUntilTrimmed(cluster);
            loseTwins(cluster);
            cluster.handle.processes().start(List.of("matching-0"));
            TestCluster.await(() -> cluster.run("status").out().contains("shard-0 stays down"));

            // Both learn the cause from a status, for which they wait only briefly.
            TestCluster.await(() -> {
                String why = assertThatThrownBy(
                                () -> cluster.handle.start(List.of("matching-0"), Duration.ofSeconds(1)))
                        .hasMessageContaining("not live")
                        .actual()
                        .toString();
                return why.contains("stays down") && why.contains("restore a backup");
            });
            TestCluster.await(() -> {
                Invocation refused = cluster.run("shard set-aside", "0");
                assertThat(refused.code()).isNotZero();
                return refused.err().contains("shard-0 stays down");
            });
            ClientOptions options = cluster.folder.clientOptions(cluster.folder.operator(), 0);
            try (BlockingClient client = BlockingClient.connect(
                    options.callTimeout(Duration.ofSeconds(10)), Duration.ofMinutes(1), _ -> {})) {
                assertThatThrownBy(() -> client.fills(1, 10)).hasMessageContaining("a shard or settlement");
            }
        }
    }

    @Test
    void everyLaneIsRebuiltWithNoBackupThoughTheArchiveLacksTheLogsStart(@TempDir Path dir) throws IOException {
        try (TestCluster cluster = new TestCluster(
                dir,
                "--set=funds_segment_bytes=4096",
                "--set=snapshot_interval_ms=300",
                "--set=backup_interval_ms=0",
                "--set=archive_funds_days=0")) {
            cluster.upAndFund();
            tradeUntilTrimmed(cluster);
            cluster.succeed("down");
            Path file = dir.resolve("cluster.toml");
            Files.writeString(file, Files.readString(file).replace("archive_funds_days = 0", ""));
            cluster.succeed("up");
            awaitCheckpoints(cluster);
            loseTwins(cluster);
            cluster.handle.processes().start(TWINS);

            cluster.succeed("shard rebuild");
            cluster.trade(100);
            cluster.succeed("trades");
        }
    }

    @Test
    void twinsThatLostOnlyTheirSnapshotsAreRebuiltFromACheckpointBeforeTheFirstOrder(@TempDir Path dir)
            throws IOException {
        try (TestCluster cluster = new TestCluster(
                dir,
                "--set=segment_bytes=4096",
                "--set=resume_grace_ms=1000",
                "--set=snapshot_interval_ms=300",
                "--set=backup_interval_ms=0")) {
            cluster.upAndFund();
            awaitCheckpoints(cluster);
            while (TWINS.stream()
                    .anyMatch(twin -> Files.exists(
                            cluster.folder.dataDir(twin).resolve("log/shard-0/" + "0".repeat(20) + ".segment")))) {
                cluster.trade(500);
            }
            String orders = cluster.succeed("orders");
            cluster.handle.processes().stop(TWINS);
            TWINS.forEach(twin ->
                    ClusterFolder.deleteTree(cluster.folder.dataDir(twin).resolve("snapshots/shard-0")));
            cluster.handle.processes().start(TWINS);

            cluster.succeed("shard rebuild", "0");

            assertThat(cluster.succeed("orders")).isEqualTo(orders);
            cluster.trade(100);
            cluster.succeed("audit");

            Folder checkpoints = new Folder(FolderDisk.readOnly(cluster.folder.archiveDir()), "checkpoints/shard-0", 0);
            String latest =
                    checkpoints.numbered(checkpoints.numbers(".snapshot").getLast(), ".snapshot");
            Files.writeString(cluster.folder.archiveDir().resolve(latest), "bad");
            assertThat(cluster.run("audit").out()).contains("violation: the archive's " + latest);
        }
    }

    @Test
    void aRebuildGoesBackToWhereTheRecordEndsAndMissesOneThatIsLost(@TempDir Path dir) throws IOException {
        try (TestCluster cluster = new TestCluster(
                dir,
                "--set=segment_bytes=4096",
                "--set=funds_segment_bytes=4096",
                "--set=resume_grace_ms=0",
                "--set=snapshot_interval_ms=300",
                "--set=backup_interval_ms=0")) {
            cluster.upAndFund();
            awaitCheckpoints(cluster);
            while (Stream.of("shard-0", "shard-1")
                    .anyMatch(shard -> TWINS.stream()
                            .anyMatch(twin -> cluster.logOf(twin, shard).start() < 3 * 4096))) {
                cluster.trade(500);
            }
            tradeUntilTrimmed(cluster);
            cluster.succeed("backup");
            loseTwins(cluster);
            Path archive = cluster.folder.archiveDir();
            ClusterFolder.deleteTree(archive.resolve("shard-0"));
            // As if this archive had trailed the backup.
            Folder trailing = new Folder(FolderDisk.readOnly(archive), "shard-1", 0);
            for (long start : trailing.numbers(".segment")) {
                if (start > 0) {
                    Files.delete(archive.resolve(trailing.numbered(start, ".segment")));
                }
            }
            cluster.handle.processes().start(TWINS);

            cluster.succeed("shard rebuild");

            TestCluster.await(() -> TWINS.stream()
                    .allMatch(twin -> cluster.logOf(twin, "shard-0").whole()
                            && cluster.logOf(twin, "shard-1").whole()));
            assertThat(cluster.run("audit").out())
                    .contains("not checked: the archive of shard-0")
                    .doesNotContain("shard-1", "violation");
            TestCluster.await(() -> TWINS.stream()
                    .allMatch(twin -> cluster.logOf(twin, "shard-0").integrity() == ReplicaIntegrity.ARCHIVE_LOSS));
        }
    }

    @ParameterizedTest(name = "which the members know of: {0}")
    @ValueSource(booleans = {true, false})
    void aRebuildDoesNotGoBackBehindAGapInTheFundsLog(boolean isKnown, @TempDir Path dir) throws IOException {
        try (TestCluster cluster = new TestCluster(
                dir,
                "--set=segment_bytes=4096",
                "--set=funds_segment_bytes=4096",
                "--set=resume_grace_ms=0",
                "--set=snapshot_interval_ms=300",
                "--set=funds_cache_bytes=4096",
                "--set=scrub_interval_ms=" + (isKnown ? 1000 : 3_600_000),
                "--set=backup_interval_ms=0")) {
            cluster.upAndFund();
            awaitCheckpoints(cluster);
            cluster.trade(500);
            long damaged = tradeUntilTrimmedPastTheEnd(cluster);
            Path archive = cluster.folder.archiveDir();
            Folder funds = new Folder(FolderDisk.readOnly(archive), "funds-0", 0);
            long file = funds.numbers(".segment").stream()
                    .filter(start -> start <= damaged)
                    .toList()
                    .getLast();
            Files.writeString(archive.resolve(funds.numbered(file, ".segment")), "bad");
            if (isKnown) {
                TestCluster.await(() -> MEMBERS.stream()
                        .noneMatch(member ->
                                cluster.logOf(member, "funds-0").lost().isEmpty()));
            }
            cluster.succeed("backup");
            String orders = cluster.succeed("orders");
            loseTwins(cluster);
            // Only the checkpoint would now leave this record whole.
            Folder trailing = new Folder(FolderDisk.readOnly(archive), "shard-1", 0);
            for (long start : trailing.numbers(".segment")) {
                if (start > 0) {
                    Files.delete(archive.resolve(trailing.numbered(start, ".segment")));
                }
            }
            cluster.handle.processes().start(TWINS);

            Invocation rebuild = cluster.run("shard rebuild");

            assertThat(rebuild.err()).contains("rebuilding shard-1 from backups/");
            assertThat(rebuild.code()).as(rebuild.err()).isZero();
            assertThat(cluster.succeed("orders")).isEqualTo(orders);
            cluster.trade(100);
        }
    }

    /** Returns a position that only the archive has. */
    private static long tradeUntilTrimmedPastTheEnd(TestCluster cluster) {
        long end = cluster.logOf("funds-0", "funds-0").end();
        while (MEMBERS.stream()
                .anyMatch(member -> cluster.logOf(member, "funds-0").start() <= end + 16 * 4096)) {
            cluster.trade(500);
        }
        return end;
    }

    private static void awaitCheckpoints(TestCluster cluster) {
        TestCluster.await(() -> Stream.of("shard-0", "shard-1", "transfers")
                .allMatch(lane -> FolderDisk.readOnly(cluster.folder.archiveDir()).list("checkpoints/" + lane).stream()
                        .anyMatch(name -> name.endsWith(".snapshot"))));
    }

    private static void tradeUntilTrimmed(TestCluster cluster) {
        while (MEMBERS.stream()
                .anyMatch(member -> cluster.logOf(member, "funds-0").start() == 0)) {
            cluster.trade(500);
        }
    }

    private static void loseTwins(TestCluster cluster) {
        cluster.handle.processes().kill(TWINS);
        TWINS.forEach(twin -> ClusterFolder.deleteTree(cluster.folder.dataDir(twin)));
    }
}
