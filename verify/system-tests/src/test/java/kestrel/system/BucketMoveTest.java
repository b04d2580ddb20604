package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import kestrel.cli.Invocation;
import kestrel.cluster.ClusterFolder;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Segments;
import kestrel.platform.Disk;
import kestrel.runtime.FolderDisk;
import org.junit.jupiter.api.Test;

/** Moves of an archive from a folder to a bucket. */
class BucketMoveTest extends BucketFixture {
    @Test
    void theLedgerAndTheFundsLogMoveFromAFolderAndAreReadFromTheBucket() throws IOException {
        try (TestCluster cluster = new TestCluster(
                scratch.resolve("venue"),
                "--set=archive_funds_log=1",
                "--set=segment_bytes=8192",
                "--set=funds_segment_bytes=32768",
                "--set=snapshot_interval_ms=200")) {
            cluster.upAndFund();
            cluster.trade(4000);
            Disk folder = new FolderDisk(cluster.folder.archiveDir());
            TestCluster.await(() ->
                    !folder.list("ledger").isEmpty() && !folder.list("funds-0").isEmpty());
            TestCluster.await(() -> cluster.folder.ledgerStart("settlement-0") > 0);
            cluster.succeed("down");
            Path storage = Files.move(cluster.folder.archiveDir(), scratch.resolve("unmounted"));
            assertThat(useBucket(cluster, Seaweed.BUCKET, Seaweed.SECRET_KEY).err())
                    .contains("keep every folder");
            cluster.deleteArchiveFolder();
            Files.move(storage, cluster.folder.archiveDir());
            assertThat(useBucket(cluster, Seaweed.BUCKET, Seaweed.SECRET_KEY).out())
                    .contains("/archive/venue;")
                    .doesNotContain("folder: 0");
            cluster.deleteArchiveFolder();

            cluster.succeed("up");
            long ledgerEnd = cluster.logOf("settlement-0", "settlement").end();
            long fundsEnd = cluster.logOf("funds-0", "funds-0").end();
            cluster.trade(4000);
            TestCluster.await(() -> cluster.logOf("settlement-0", "settlement").start() > ledgerEnd
                    && cluster.logOf("funds-0", "funds-0").start() > fundsEnd);
            String trades = cluster.succeed("trades");
            assertThat(trades.lines()).hasSizeGreaterThan(1000);
            cluster.succeed("audit");
            TestCluster.await(() -> disk("venue", "reader").list("ledger-index").size() > 2);
            assertThat(cluster.succeed("statement", "--account=7")).contains("BTC-USD");
            assertThat(folder.list("")).containsExactly("staging");

            assertThat(useBucket(cluster, Seaweed.BUCKET, Seaweed.SECRET_KEY).code())
                    .isZero();
            try (TestCluster other = new TestCluster(scratch.resolve("other"))) {
                assertThat(useBucket(other, Seaweed.BUCKET, Seaweed.SECRET_KEY).err())
                        .contains("already holds an archive");
            }

            long trimmed = cluster.logOf("funds-0", "funds-0").start();
            Segments funds = new Segments(new Folder(
                    disk("venue", "reader"), "funds-0", cluster.folder.file().id()));
            assertThat(funds.scan(Cursor.START, Long.MAX_VALUE, new Block(65_536))
                            .position())
                    .isGreaterThanOrEqualTo(trimmed);
        }
    }

    @Test
    void anAuditNamesTheProcessesThatHaveMissedAMove() throws IOException {
        try (TestCluster cluster = new TestCluster(scratch.resolve("missed"))) {
            cluster.upAndFund();
            useBucket(cluster, Seaweed.BUCKET, Seaweed.SECRET_KEY, "missed").output();

            assertThat(cluster.run("audit").err()).contains("a folder is still the archive of funds-0");
        }
    }

    @Test
    void aFileThatGrewAfterItsFirstUploadIsInTheBucketWhole() throws IOException {
        Path backup = scratch.resolve("grown-backup");
        String trades;
        try (TestCluster cluster = new TestCluster(scratch.resolve("grown"))) {
            cluster.upAndFund();
            cluster.succeed("backup", "--to=" + backup);
            cluster.trade(100);
            TestCluster.await(() -> !new FolderDisk(cluster.folder.archiveDir())
                    .list("funds-0").stream()
                            .filter(name -> name.endsWith(".segment"))
                            .toList()
                            .isEmpty());
            useBucket(cluster, Seaweed.BUCKET, Seaweed.SECRET_KEY, "grown").output();
            cluster.trade(1000);
            trades = cluster.succeed("trades");
            cluster.succeed("down");

            cluster.succeed("archive");

            assertThat(cluster.succeed("archive")).contains("from the folder: 0");
            cluster.deleteArchiveFolder();
        }
        Path found = scratch.resolve("grown-found");
        Invocation.in(
                        found,
                        "restore",
                        "--from=" + backup,
                        "--archive=" + scratch.resolve("grown/credentials/archive.toml"))
                .output();
        try (TestCluster cluster = new TestCluster(ClusterFolder.open(found))) {
            // As if it had been copied over the old folder.
            Path stale = Files.copy(
                    scratch.resolve("grown/credentials/archive.toml"), cluster.folder.credentialFile("archive"));
            assertThat(cluster.run("up").err()).contains("names the archive of the venue before its restore");
            Files.delete(stale);
            useBucket(cluster, Seaweed.BUCKET, Seaweed.SECRET_KEY, "found").output();
            cluster.succeed("up");
            assertThat(cluster.succeed("trades")).isEqualTo(trades);
        }
    }

    @Test
    void aTwinMayNotGoWhileItsFolderHasWhatTheBucketLacks() throws IOException {
        try (TestCluster cluster = new TestCluster(
                scratch.resolve("moving"), "--set=segment_bytes=4096", "--set=snapshot_interval_ms=200")) {
            cluster.upAndFund();
            useBucket(cluster, Seaweed.BUCKET, Seaweed.SECRET_KEY, "moving").output();
            // The deposits' segments may have been archived in time to be uploaded.
            List<String> twins = List.of("settlement-0", "settlement-1");
            long uploaded = twins.stream()
                    .mapToLong(twin -> cluster.logOf(twin, "settlement").end())
                    .max()
                    .orElseThrow();
            while (twins.stream().anyMatch(twin -> cluster.firstLedgerFile(twin) <= uploaded)) {
                cluster.trade(1000);
            }
            cluster.succeed("down");
            cluster.succeed("up");

            TestCluster.await(() -> {
                Invocation asked = cluster.run("ready-to-stop", "settlement-0", "--timeout=0.2");
                assertThat(asked.err()).contains("in vain");
                return asked.err().contains("cannot read part of the ledger");
            });

            cluster.succeed("archive");
            cluster.succeed("ready-to-stop", "settlement-0");
        }
    }
}
