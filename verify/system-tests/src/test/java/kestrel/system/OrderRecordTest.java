package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.cli.Invocation;
import kestrel.cli.input.OrderFile;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.DurableFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What {@code history} knows of an order once every log has been trimmed past it. */
@Timeout(600)
class OrderRecordTest {
    private static final String FROM_THE_START = "--from=2020-01-01";

    @TempDir
    Path dir = Path.of("");

    @Test
    void aStandbyAndASecondRestoreGetWhatARestoredVenueHasYetToCopy() throws IOException {
        try (TestCluster old = new TestCluster(
                dir.resolve("old"),
                "--set=restore_copy_bytes=0",
                "--set=funds_segment_bytes=4096",
                "--set=snapshot_interval_ms=300")) {
            old.upAndFund();
            while (old.logOf("funds-0", "funds-0").start() < 20_000) {
                old.trade(500);
            }
            old.succeed("backup", "--to=" + dir.resolve("backup"));
            old.succeed("down");
        }
        Invocation.in(dir.resolve("heir"), "restore", "--from=" + dir.resolve("backup"))
                .output();
        Path oldest = Path.of("funds-0", "0".repeat(20) + ".segment");
        try (TestCluster successor = new TestCluster(ClusterFolder.open(dir.resolve("heir")))) {
            // Only the operator's folder says where the old archive is, so the processes never finish the copy.
            Path desk = Files.createDirectory(dir.resolve("desk"));
            for (String part : List.of("cluster.toml", "jvm", "run", "data", "archive")) {
                Files.createSymbolicLink(
                        desk.resolve(part), successor.folder.path().resolve(part));
            }
            for (String id : List.of("cluster", "operator", "inherited")) {
                DurableFiles.copy(
                        successor.folder.credentialFile(id),
                        ClusterFolder.open(desk).credentialFile(id));
            }
            Path inherited = successor.folder.credentialFile("inherited");
            Files.writeString(inherited, Files.readString(inherited).replace("old/archive", "unmounted"));
            successor.succeed("up");
            successor.succeed("venue open");

            Invocation.in(desk, "backup").output();
            Invocation.in(
                            desk,
                            "standby init",
                            "--out=" + dir.resolve("standby"),
                            "--witness=" + dir.resolve("witness"))
                    .output();
        }
        Invocation.in(
                        dir.resolve("second"),
                        "restore",
                        "--from=" + ClusterFolder.open(dir.resolve("heir")).archiveDir())
                .output();

        for (String made : List.of("standby", "second")) {
            assertThat(ClusterFolder.open(dir.resolve(made)).archiveDir().resolve(oldest))
                    .exists();
        }
    }

    @Test
    void oldOrdersReadAsTheyDidWhenNewAndAreNeverDeniedOnceTheyHaveExpired() throws IOException {
        try (TestCluster cluster = start()) {
            send(cluster, "1,new,900001,BTC-USD,buy,limit,gtc,1,1,", "1,new,900002,BTC-USD,buy,limit,ioc,1,1,");
            send(cluster, "1,new,900003,ETH-USD,buy,limit,gtc,1,2,", "2,new,900004,ETH-USD,sell,limit,ioc,1,1,");
            cluster.trade(300);
            cluster.succeed("partition add");
            send(cluster, "1,replace,900005,BTC-USD,,,,2,1,900001", "1,cancel,900006,BTC-USD,,,,,,900001");
            send(cluster, "1,cancel,900007,ETH-USD,,,,,,900003", "1,cancel,900008,ETH-USD,,,,,,900003");
            List<String> whenNew = histories(cluster);
            assertThat(whenNew).allMatch(rows -> rows.contains(",new,") && rows.contains(",done,"));
            long logged = cluster.logOf("funds-0", "funds-0").end();

            tradeUntilTrimmed(cluster);
            assertThat(histories(cluster)).isEqualTo(whenNew);
            assertThat(history(cluster, 900001).output()).isEqualTo(whenNew.getFirst());
            assertThat(history(cluster, 900003).output()).isEqualTo(whenNew.getLast());
            assertThat(history(cluster, 900001, "--from=2100-01-01").output()).isEqualTo(whenNew.getFirst());
            assertThat(history(cluster, 900006).output()).contains(",cancel,", ",done,cancelled,", ",done,applied,");
            send(cluster, "1,new,900001,BTC-USD,buy,limit,ioc,3,1,");
            assertThat(history(cluster, 900001).output())
                    .startsWith(whenNew.getFirst())
                    .contains(",ioc,3,1,");
            assertThat(cluster.run("orders", "--closed", "--account=1").err()).doesNotContain("does not have all");
            assertThat(history(cluster, 900009).err()).contains("has no order 900009");

            cluster.succeed("down");
            deleteFunds(cluster, logged);
            deleteShardLogs(cluster);
            cluster.succeed("up");
            // It fails until each twin has learnt that the other has no more.
            TestCluster.await(() -> cluster.run("orders", "--closed", "--account=1")
                    .err()
                    .contains("does not have all orders that closed before 20"));
            Invocation traded = history(cluster, 900003);
            assertThat(traded.output()).contains(",terms,", ",fill,");
            assertThat(traded.err()).contains("does not have all requests before");
            Invocation expired = history(cluster, 900002);
            assertThat(expired.code()).isEqualTo(1);
            assertThat(expired.err()).contains("cannot tell whether", "does not have all requests before 20");
        } finally {
            // The added members are unknown to the test's cluster.
            Invocation.in(dir.resolve("k"), "down");
        }
    }

    @Test
    void aVenueWhoseFirstDaysHaveExpiredReplaysFromACheckpoint() throws IOException {
        try (TestCluster cluster = start("--set=archive_funds_bytes=800000")) {
            Path first = cluster.folder.archiveDir().resolve("funds-0/" + "0".repeat(20) + ".segment");
            TestCluster.await(() -> Files.exists(first));
            while (Files.exists(first)) {
                cluster.trade(4000);
            }
            send(cluster, "1,new,900001,BTC-USD,buy,limit,gtc,1,1,", "1,cancel,900002,BTC-USD,,,,,,900001");
            String whenNew = history(cluster, 900001).output();

            tradeUntilTrimmed(cluster);
            deleteShardLogs(cluster);
            assertThat(history(cluster, 900001).output()).isEqualTo(whenNew).contains(",done,cancelled,");

            Files.move(cluster.folder.archiveDir().resolve("checkpoints"), dir.resolve("lost"));
            Invocation without = history(cluster, 900001);
            assertThat(without.output())
                    .contains(",new,,BTC-USD,,900001,buy,gtc,1,1,", ",cancel,,BTC-USD,,900002,")
                    .doesNotContain(",done,");
            assertThat(without.err()).contains("rows are missing");
        }
    }

    @Test
    void aRestoredVenueKnowsTheOrdersFromBeforeItsBackupAndNoneThatItUndid() throws IOException {
        String whenNew;
        try (TestCluster old = start()) {
            send(old, "1,new,900001,BTC-USD,buy,limit,gtc,1,1,", "1,cancel,900002,BTC-USD,,,,,,900001");
            whenNew = history(old, 900001).output();
            tradeUntilTrimmed(old);
            old.succeed("backup", "--to=" + dir.resolve("backup"));
            send(old, "1,new,900003,BTC-USD,buy,limit,ioc,1,1,");
            old.succeed("down");
        }
        Invocation.in(dir.resolve("new"), "restore", "--from=" + dir.resolve("backup"), "--no-archive")
                .output();
        ClusterFolder.deleteTree(dir.resolve("k"));

        try (TestCluster restored = new TestCluster(ClusterFolder.open(dir.resolve("new")))) {
            restored.succeed("up");
            assertThat(history(restored, 900001).output()).isEqualTo(whenNew).contains(",done,cancelled,");
            assertThat(history(restored, 900003).err()).contains("has no order 900003");
            restored.succeed("audit");
            assertThat(restored.succeed("orders", "--closed", "--account=1"))
                    .contains("\n1,900001,BTC-USD,buy,1,1,0,cancelled,")
                    .doesNotContain(",900003,");
        }
    }

    private TestCluster start(String... options) {
        Stream<String> small = Stream.of(
                "--set=funds_segment_bytes=4096",
                "--set=segment_bytes=4096",
                "--set=resume_grace_ms=3000",
                "--set=snapshot_interval_ms=300");
        TestCluster cluster = new TestCluster(
                dir.resolve("k"), Stream.concat(small, Stream.of(options)).toArray(String[]::new));
        cluster.upAndFund();
        return cluster;
    }

    private void send(TestCluster cluster, String... rows) throws IOException {
        String text = OrderFile.COLUMNS + "\n0," + String.join("\n0,", rows) + "\n";
        cluster.succeed("send", "--file=" + Files.writeString(dir.resolve("orders.csv"), text));
    }

    /** Until no funds member and no twin has what has been logged so far. */
    private static void tradeUntilTrimmed(TestCluster cluster) {
        record Copy(String process, String service, long end) {}
        List<Copy> copies = cluster.handle.status().stream()
                .filter(process -> process.status() != null)
                .flatMap(process -> Objects.requireNonNull(process.status()).services().stream()
                        .filter(log -> log.service().matches("funds-0|shard-.*"))
                        .map(log -> new Copy(process.name(), log.service(), log.end())))
                .toList();
        while (copies.stream()
                .anyMatch(copy -> cluster.logOf(copy.process, copy.service).start() <= copy.end)) {
            // Once each log has new segments it only trickles, or a quick host could fill an archive that has a size.
            boolean haveGrown = copies.stream()
                    .allMatch(copy -> cluster.logOf(copy.process, copy.service).end() > copy.end + 3 * 4096);
            cluster.trade(haveGrown ? 10 : 500);
        }
    }

    /** What they held must then be made again from the funds log. */
    private static void deleteShardLogs(TestCluster cluster) throws IOException {
        for (String shard : List.of("shard-0", "shard-1")) {
            Files.move(
                    cluster.folder.archiveDir().resolve(shard),
                    cluster.folder.path().resolve(shard));
        }
    }

    private static void deleteFunds(TestCluster cluster, long before) throws IOException {
        try (Stream<Path> files = Files.list(cluster.folder.archiveDir().resolve("funds-0"))) {
            files.filter(file -> file.toString().endsWith(".segment"))
                    .filter(file -> Long.parseLong(file.getFileName().toString(), 0, 20, 10) < before)
                    .toList()
                    .forEach(ClusterFolder::deleteTree);
        }
    }

    private static List<String> histories(TestCluster cluster) {
        return IntStream.rangeClosed(900001, 900003)
                .mapToObj(order -> history(cluster, order, FROM_THE_START).output())
                .toList();
    }

    private static Invocation history(TestCluster cluster, long order, String... options) {
        return cluster.run(
                "history",
                Stream.concat(Stream.of("--account=1", "--order=" + order), Stream.of(options))
                        .toArray(String[]::new));
    }
}
