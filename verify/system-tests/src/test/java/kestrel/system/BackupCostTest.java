package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import kestrel.cli.Invocation;
import kestrel.cluster.ClusterFolder;
import kestrel.runtime.FolderDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a backup copies of the logs, and the room that it may take. Only shards take snapshots here, so the others' are far behind. */
@Timeout(600)
class BackupCostTest {
    private static final int SEGMENT_BYTES = 4096;
    private static final int LAG_BYTES = 16 * SEGMENT_BYTES;

    @TempDir
    Path files = Path.of("");

    @Test
    void aBackupLeavesTheFundsLogToTheArchiveAndOutwaitsSettlementsLag() throws IOException {
        Path archive = files.resolve("old/archive");
        String trades;
        try (TestCluster old = start()) {
            while (old.logOf("matching-0", "shard-0").snapshots().stream()
                            .noneMatch(kept -> kept.header().output().position() > 2 * LAG_BYTES)
                    || FolderDisk.readOnly(archive).list("funds-0").size() < 16) {
                old.trade(2000);
            }
            trades = old.succeed("trades");
            String settings = tuneCommands(old, "disk_budget_bytes = " + 16 * LAG_BYTES);

            assertThat(old.run("backup", "--timeout=3").err()).contains("settlement is far behind");
            assertThat(backups()).isEmpty();

            CompletableFuture<Invocation> backup = CompletableFuture.supplyAsync(() -> old.run("backup"));
            // A twin takes a snapshot once it has caught up after a start.
            old.succeed("restart", "settlement-0");
            backup.join().output();
            Files.writeString(old.folder.path().resolve("cluster.toml"), settings);
            old.succeed("down");
        }
        Path logs = backups().getFirst().resolve("log");
        assertThat(bytesIn(logs.resolve("shard-0"))).isLessThan(2 * LAG_BYTES);
        assertThat(bytesIn(logs.resolve("funds-0"))).isLessThan(bytesIn(archive.resolve("funds-0")) / 2);

        Path left = archive.resolve("funds-0")
                .resolve(FolderDisk.readOnly(archive).list("funds-0").get(2));
        Path other = files.resolve("other");
        try (Stream<Path> tree = Files.walk(archive)) {
            for (Path file : tree.toList()) {
                Files.copy(file, other.resolve(archive.relativize(file)));
            }
        }
        Path away = Files.move(left, files.resolve("away"));
        assertThat(Invocation.of("restore", "--from=" + archive).err())
                .contains("passing over", "leaves part of the log of funds-0 to its archive");
        assertThat(Invocation.of("restore", "--from=" + archive, "--archive=" + other)
                        .output())
                .contains("holds everything acknowledged");
        Files.move(away, left);

        Invocation.in(files.resolve("new"), "restore", "--from=" + archive).output();
        try (TestCluster restored = new TestCluster(ClusterFolder.open(files.resolve("new")))) {
            tuneCommands(restored, "");
            restored.succeed("up");
            assertThat(restored.succeed("trades")).isEqualTo(trades);
            restored.succeed("audit");
        }
    }

    @Test
    void aBackupThatWouldTakeTheServicesRoomFailsAndLeavesNothing() throws IOException {
        try (TestCluster cluster = start()) {
            Path elsewhere = files.resolve("elsewhere");
            String settings = tuneCommands(cluster, "disk_reserve_bytes = " + (1L << 42));

            assertThat(cluster.run("backup").err()).contains("too little room");
            assertThat(cluster.run("backup", "--to=" + elsewhere).err()).contains("too little room");
            assertThat(backups()).isEmpty();
            assertThat(elsewhere).doesNotExist();

            Files.writeString(cluster.folder.path().resolve("cluster.toml"), settings);
            cluster.succeed("backup");
        }
    }

    private TestCluster start() {
        TestCluster cluster = new TestCluster(
                files.resolve("old"),
                "--set=segment_bytes=" + SEGMENT_BYTES,
                "--set=funds_segment_bytes=" + SEGMENT_BYTES,
                "--set=shard_replay_bytes=" + SEGMENT_BYTES,
                "--set=snapshot_interval_ms=3600000",
                "--set=backup_interval_ms=0",
                "--set=archive_funds_bytes=0");
        cluster.upAndFund();
        return cluster;
    }

    /** Processes that run have read their settings already. Returns the file as it was. */
    private static String tuneCommands(TestCluster cluster, String setting) throws IOException {
        Path file = cluster.folder.path().resolve("cluster.toml");
        String before = Files.readString(file);
        Files.writeString(
                file, before.replaceAll("(?m)^disk_.*\n", "").replace("[tuning]\n", "[tuning]\n" + setting + "\n"));
        return before;
    }

    private List<Path> backups() {
        Path folder = files.resolve("old/archive/backups");
        return FolderDisk.readOnly(folder).list("").stream()
                .map(folder::resolve)
                .toList();
    }

    private static long bytesIn(Path folder) throws IOException {
        try (Stream<Path> all = Files.list(folder)) {
            return all.mapToLong(file -> file.toFile().length()).sum();
        }
    }
}
