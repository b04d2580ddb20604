package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.bucket.BucketDisk;
import kestrel.cli.Invocation;
import kestrel.cluster.ClusterFolder;
import kestrel.log.Archive;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Log;
import kestrel.log.Segments;
import kestrel.platform.Disk;
import kestrel.platform.DiskFile;
import kestrel.protocol.Encoder;
import kestrel.runtime.FolderDisk;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The archive in a real S3 server. */
@Tag("external")
@Timeout(600)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class BucketArchiveTest {
    private final Path scratch;
    private final Seaweed server;

    BucketArchiveTest(@TempDir Path scratch) throws IOException {
        this.scratch = scratch;
        server = new Seaweed(Files.createDirectory(scratch.resolve("weed")));
    }

    @AfterAll
    void stopServer() {
        server.close();
    }

    @Test
    void aFileLargerThanTheWindowReadsBackFromAnyPosition() {
        BucketDisk disk = disk("large", "a");
        byte[] bytes = new byte[9_000_001];
        new Random(1).nextBytes(bytes);
        assertThat(store(disk, "log/1", bytes)).isTrue();
        try (DiskFile file = disk("large", "b").open("log/1")) {
            assertThat(file.size()).isEqualTo(bytes.length);
            for (int position : new int[] {0, 4_194_300, 8_999_000, 17, 9_000_001}) {
                byte[] read = new byte[5_000_000];
                int count = file.read(position, read, 0, read.length);
                assertThat(count).isEqualTo(Math.min(read.length, bytes.length - position));
                assertThat(Arrays.mismatch(read, 0, count, bytes, position, position + count))
                        .isEqualTo(-1);
            }
        }
    }

    @Test
    void ofTwinsThatRaceOnlyOneStoresAndAllSeeIt() {
        List<BucketDisk> twins =
                IntStream.range(0, 4).mapToObj(i -> disk("race", "twin" + i)).toList();
        for (int round = 0; round < 10; round++) {
            String path = "log/" + round;
            List<Integer> winners = IntStream.range(0, twins.size())
                    .parallel()
                    .filter(i -> store(twins.get(i), path, new byte[i + 1]))
                    .boxed()
                    .toList();
            assertThat(winners).hasSize(1);
            for (BucketDisk twin : twins) {
                assertThat(twin.list("log")).hasSize(round + 1);
                assertThat(twin.open(path).size()).isEqualTo(winners.getFirst() + 1);
            }
        }
    }

    @Test
    void listsMoreThanAPageAndNoticesWhatIsGone() {
        BucketDisk disk = disk("many", "a");
        List<String> names =
                IntStream.range(1000, 2010).mapToObj(Integer::toString).toList();
        names.forEach(name -> store(disk, "log/" + name, new byte[1]));
        assertThat(disk.list("log")).isEqualTo(names);
        server.delete("many/log/1500");
        assertThatThrownBy(() -> disk.open("log/1500")).isInstanceOf(UncheckedIOException.class);
        assertThat(disk.list("log")).hasSize(names.size() - 1).doesNotContain("1500");
    }

    @Test
    void entriesThatAreUploadedBelowThoseListedAreReadAtOnce() {
        Folder local = new Folder(new FolderDisk(scratch.resolve("older")), "funds-0", 1);
        Log.create(local, 1, new Encoder().u8(1));
        Folder members = new Folder(disk("older", "member"), "funds-0", 1);
        try (DiskFile later = members.disk().create("funds-0/partial")) {
            later.write(0, new byte[1], 0, 1);
        }
        members.disk().rename("funds-0/partial", new Segments(members).path(1 << 20));
        Archive tail = Archive.ofTail(members, "member");
        assertThat(tail.relisted().readAfter(Cursor.START, Long.MAX_VALUE, 1024, new Block(0)))
                .isFalse();

        Segments log = new Segments(local);
        long end = log.scan(Cursor.START, Long.MAX_VALUE, new Block(1024)).position();
        new Archive(new Folder(disk("older", "upload"), "funds-0", 1), "upload").store(log, 0, end, new Block(1024));

        assertThat(tail.relisted().readAfter(Cursor.START, Long.MAX_VALUE, 1024, new Block(0)))
                .isTrue();
    }

    @Test
    void anAuditTellsAnOutageOfTheBucketFromAViolation() throws IOException {
        try (TestCluster cluster = new TestCluster(
                scratch.resolve("outage"), "--set=segment_bytes=4096", "--set=snapshot_interval_ms=200")) {
            try (Seaweed own = new Seaweed(Files.createDirectory(scratch.resolve("outage-weed")))) {
                useBucket(cluster, own, Seaweed.BUCKET, Seaweed.SECRET_KEY, "outage")
                        .output();
                cluster.upAndFund();
                while (Stream.of("settlement-0", "settlement-1").anyMatch(twin -> cluster.firstLedgerFile(twin) == 0)) {
                    cluster.trade(1000);
                }
                assertThat(cluster.succeed("audit", "--json")).contains("\"result\":\"passed\"");
                cluster.succeed("down");
            }
            cluster.succeed("up");

            Invocation audit = cluster.run("audit", "--json");

            assertThat(audit.code()).isEqualTo(3);
            assertThat(audit.out())
                    .contains(
                            "\"result\":\"not_checked\"", "\"violations\":[]", "ledger, since", "it cannot be reached");
        }
    }

    @Test
    void aWrongKeyOrBucketIsNamedAndChangesNothing() throws IOException {
        try (TestCluster cluster = new TestCluster(scratch.resolve("refused"))) {
            assertThat(useBucket(cluster, Seaweed.BUCKET, "wrong").err())
                    .contains("403 SignatureDoesNotMatch")
                    .doesNotContain("wrong");
            assertThat(useBucket(cluster, "absent", Seaweed.SECRET_KEY).err()).contains("NoSuchBucket");
            assertThat(cluster.succeed("archive"))
                    .contains(cluster.folder.archiveDir().toString());
        }
    }

    @Test
    void aNewEndpointMustHaveTheArchive() throws IOException {
        try (TestCluster cluster = new TestCluster(scratch.resolve("moved"))) {
            useBucket(cluster, Seaweed.BUCKET, Seaweed.SECRET_KEY, "here").output();
            useBucket(cluster, Seaweed.BUCKET, Seaweed.SECRET_KEY, "here").output();
            // As if it were at another endpoint, under a prefix that this server has nothing of.
            Path file = cluster.folder.credentialFile("archive");
            String elsewhere =
                    Files.readString(file).replace("127.0.0.1", "localhost").replace("\"here\"", "\"there\"");
            Files.writeString(file, elsewhere);

            assertThat(useBucket(cluster, Seaweed.BUCKET, Seaweed.SECRET_KEY, "there")
                            .err())
                    .contains("is empty, so it is not this cluster's archive");
            assertThat(file).hasContent(elsewhere);
        }
    }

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
        try (TestCluster heir = new TestCluster(ClusterFolder.open(scratch.resolve("heir")))) {
            assertThat(heir.succeed("archive")).contains("still needed");
            heir.succeed("up");
            assertThat(heir.succeed("trades")).isEqualTo(trades);
            TestCluster.await(() -> !heir.succeed("archive").contains("still needed"));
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

    private Invocation useBucket(TestCluster cluster, String bucket, String secret) throws IOException {
        return useBucket(cluster, bucket, secret, "venue");
    }

    private Invocation useBucket(TestCluster cluster, String bucket, String secret, String prefix) throws IOException {
        return useBucket(cluster, server, bucket, secret, prefix);
    }

    private Invocation useBucket(TestCluster cluster, Seaweed at, String bucket, String secret, String prefix)
            throws IOException {
        return cluster.run(
                "archive",
                "--endpoint=" + at.spec("venue").endpoint(),
                "--bucket=" + bucket,
                "--prefix=" + prefix,
                "--access-key=" + Seaweed.ACCESS_KEY,
                "--secret-file=" + Files.writeString(scratch.resolve("secret"), secret + "\n"));
    }

    private BucketDisk disk(String prefix, String process) {
        return new BucketDisk(server.spec(prefix), new FolderDisk(scratch.resolve(prefix + "-" + process)));
    }

    private static boolean store(Disk disk, String path, byte[] bytes) {
        try (DiskFile file = disk.create("log/partial")) {
            file.write(0, bytes, 0, bytes.length);
        }
        return disk.renameIfAbsent("log/partial", path);
    }
}
