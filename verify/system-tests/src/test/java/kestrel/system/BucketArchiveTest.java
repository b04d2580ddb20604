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
import org.junit.jupiter.api.Test;

/** An archive in a bucket: its files, its outages, and the checks of its address. */
class BucketArchiveTest extends BucketFixture {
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

    private static boolean store(Disk disk, String path, byte[] bytes) {
        try (DiskFile file = disk.create("log/partial")) {
            file.write(0, bytes, 0, bytes.length);
        }
        return disk.renameIfAbsent("log/partial", path);
    }
}
