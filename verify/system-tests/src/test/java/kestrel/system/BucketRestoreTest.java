package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import kestrel.cli.Invocation;
import kestrel.cluster.ClusterFolder;
import kestrel.runtime.FolderDisk;
import org.junit.jupiter.api.Test;

/** Restores from an archive in a bucket. */
class BucketRestoreTest extends BucketFixture {
    @Test
    void aRestoreReplaysWhatTheBucketHasBeyondTheBackup() throws IOException {
        Path backup = scratch.resolve("backup");
        String trades;
        try (TestCluster cluster = new TestCluster(scratch.resolve("lost"))) {
            useBucket(cluster, Seaweed.BUCKET, Seaweed.SECRET_KEY, "lost").output();
            cluster.upAndFund();
            cluster.succeed("backup", "--to=" + backup);
            cluster.trade(1000);
            trades = cluster.succeed("trades");
            cluster.succeed("down");
        }
        ClusterFolder.deleteTree(scratch.resolve("lost"));

        Invocation.in(scratch.resolve("found"), "restore", "--from=" + backup).output();
        try (TestCluster cluster = new TestCluster(ClusterFolder.open(scratch.resolve("found")))) {
            cluster.succeed("up");
            assertThat(cluster.succeed("trades")).isEqualTo(trades).contains("BTC-USD");
        }
    }

    @Test
    void aVenueIsRestoredFromItsBucketAlone() throws IOException {
        String trades;
        try (TestCluster cluster = new TestCluster(
                scratch.resolve("alone"),
                "--set=segment_bytes=4096",
                "--set=snapshot_interval_ms=200",
                "--set=restore_copy_bytes=0")) {
            useBucket(cluster, Seaweed.BUCKET, Seaweed.SECRET_KEY, "alone").output();
            cluster.upAndFund();
            while (cluster.firstLedgerFile("settlement-0") < 20_000) {
                cluster.trade(1000);
            }
            cluster.succeed("backup");
            cluster.trade(100);
            trades = cluster.succeed("trades");
            cluster.succeed("down");
        }
        Path key = Files.move(scratch.resolve("alone/credentials/archive.toml"), scratch.resolve("alone.toml"));
        ClusterFolder.deleteTree(scratch.resolve("alone"));

        Invocation.in(scratch.resolve("heir"), "restore", "--from=" + key).output();
        try (TestCluster successor = new TestCluster(ClusterFolder.open(scratch.resolve("heir")))) {
            assertThat(successor.succeed("archive")).contains("still needed");
            successor.succeed("up");
            assertThat(successor.succeed("trades")).isEqualTo(trades);
            TestCluster.await(() -> !successor.succeed("archive").contains("still needed"));
        }
    }

    @Test
    void aRestoredVenueMovesWithItsBackupsOrStaysInItsFolder() throws IOException {
        Path backup = scratch.resolve("before-backup");
        String trades;
        try (TestCluster cluster = new TestCluster(
                scratch.resolve("before"), "--set=segment_bytes=4096", "--set=snapshot_interval_ms=200")) {
            cluster.upAndFund();
            for (int trimmed = 0; trimmed < 2; trimmed++) {
                long start = cluster.firstLedgerFile("settlement-0");
                while (cluster.firstLedgerFile("settlement-0") <= start) {
                    cluster.trade(1000);
                }
            }
            trades = cluster.succeed("trades");
            cluster.succeed("backup", "--to=" + backup);
        }
        Invocation.in(scratch.resolve("after"), "restore", "--from=" + backup).output();
        try (TestCluster cluster = new TestCluster(ClusterFolder.open(scratch.resolve("after")))) {
            Path ledger = cluster.folder.archiveDir().resolve("ledger");
            Path last = ledger.resolve(FolderDisk.readOnly(ledger).list("").getLast());
            byte[] sound = Files.readAllBytes(last);
            byte[] damaged = sound.clone();
            damaged[sound.length - 1] ^= 1;
            Files.write(last, damaged);
            Path first = ledger.resolve("0".repeat(20) + ".segment");
            Path away = Files.move(first, scratch.resolve("first-of-after"));
            assertThat(useBucket(cluster, Seaweed.BUCKET, Seaweed.SECRET_KEY, "after")
                            .err())
                    .contains("is damaged");
            assertThat(cluster.folder.credentialFile("archive")).doesNotExist();
            // As the restores of earlier releases left it.
            Files.write(last, Arrays.copyOf(sound, sound.length + 100));
            assertThat(useBucket(cluster, Seaweed.BUCKET, Seaweed.SECRET_KEY, "after")
                            .err())
                    .contains("has the ledger just before");
            Files.move(away, first);
            useBucket(cluster, Seaweed.BUCKET, Seaweed.SECRET_KEY, "after").output();
            Files.delete(cluster.folder.credentialFile("archive"));
            cluster.succeed("up");
            cluster.succeed("backup");
            cluster.succeed("down");

            useBucket(cluster, Seaweed.BUCKET, Seaweed.SECRET_KEY, "after").output();

            cluster.deleteArchiveFolder();
            Invocation.of("restore", "--from=" + cluster.folder.credentialFile("archive"))
                    .output();
            cluster.succeed("up");
            assertThat(cluster.succeed("trades")).isEqualTo(trades);
        }
    }
}
