package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.bench.Run;
import kestrel.bench.Settings;
import kestrel.bench.Target;
import kestrel.cli.Invocation;
import kestrel.cluster.Cluster;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.LocalProcesses;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The manual's runbooks, scaled down, on real processes. */
@Timeout(900)
class RunbookTest {
    private static final String SHAPE = " --shards 2 --matching 2";
    private static final String TRAFFIC = " --accounts 1000 --rate 1000 --warmup 0.5";
    private static final String ORDERS =
            "time_us,account,action,client_order_id,pair,side,type,tif,price,quantity,target_client_order_id\n";

    @TempDir
    Path files = Path.of("");

    private final List<Path> clusters = new ArrayList<>();

    @AfterEach
    void stopClusters() {
        clusters.stream().filter(ClusterFolder::exists).forEach(dir -> Invocation.ofLine("down --dir " + dir));
    }

    @ParameterizedTest
    @ValueSource(strings = {"rolling-restart", "grow", "replace-machine", "set-aside", "add-partition"})
    void tradingKeepsItsPromisesThrough(String runbook) {
        assertThat(succeed("chaos " + runbook + SHAPE + TRAFFIC + " --pairs 6 --outage 0.5 --seed 1 --json"))
                .contains("\"violations\":0");
    }

    /** It takes two processes for the busy shard, and two for the rest. */
    @Test
    void tradingKeepsItsPromisesWhileAPairGetsRoom() {
        assertThat(succeed(
                        "chaos hot-pair --shards 2 --matching 3" + TRAFFIC + " --pairs 6 --outage 0.5 --seed 1 --json"))
                .contains("\"violations\":0", "\"refused\":0");
    }

    @Test
    void aBackupTakenUnderLoadRestoresAPrefixOfHistoryThatTradesOn() throws IOException {
        Path old = folder("old");
        succeed(
                "up --partitions 2 --set snapshot_interval_ms=700 --set segment_bytes=8192 --set funds_segment_bytes=65536 --set resume_grace_ms=3000 --dir "
                        + old + SHAPE);
        Settings settings = new Settings();
        settings.accounts = 1000;
        settings.rate = 1000;
        settings.warmUp = Duration.ofSeconds(2);
        String before;
        try (Cluster cluster = new Cluster(ClusterFolder.open(old));
                Run run = new Run(new Target(cluster), settings)) {
            run.start();
            succeed("backup --dir " + old + " --to " + files.resolve("first"));
            before = succeed("trades --dir " + old);
            succeed("backup --dir " + old + " --to " + files.resolve("second") + " --reuse " + files.resolve("first"));
            run.pass(Duration.ofSeconds(1));
            assertThat(run.finish().violations).isZero();
        }
        String all = succeed("trades --dir " + old);
        assertThat(Invocation.ofLine("backup --dir " + old + " --to " + files.resolve("first"))
                        .err())
                .contains("is not empty");
        succeed("down --dir " + old);

        ClusterFolder.deleteTree(files.resolve("first"));
        Path replayed = restore("second", "replayed", "");
        assertThat(succeed("trades --dir " + replayed)).isEqualTo(all);
        assertThat(succeed("orders --dir " + replayed).lines()).hasSize(1);
        succeed("audit --dir " + replayed);
        succeed("down --dir " + replayed);

        Path restored = restore("second", "restored", " --no-archive");
        assertThat(all)
                .startsWith(succeed("trades --dir " + restored))
                .isNotEqualTo(succeed("trades --dir " + restored));
        assertThat(succeed("trades --dir " + restored)).startsWith(before);
        assertThat(succeed("operations --dir " + restored)).contains("restore the backup of");
        succeed("bench --chaos-checks --seconds 1 --dir " + restored + TRAFFIC);

        try (Stream<Path> segments = Files.list(files.resolve("second/log/settlement"))) {
            Path segment = segments.min(Comparator.naturalOrder()).orElseThrow();
            byte[] bytes = Files.readAllBytes(segment);
            bytes[100] ^= 1;
            Files.write(segment, bytes);
        }
        assertThat(Invocation.ofLine("restore --from " + files.resolve("second") + " --dir " + files.resolve("never"))
                        .err())
                .contains("settlement log is damaged");
        assertThat(files.resolve("never")).doesNotExist();
    }

    @Test
    void aForcedRecoveryListsExactlyWhatItUndoesAndNeedsConsentToThat() throws IOException {
        Path old = folder("old");
        succeed("up --set archive_funds_days=0 --dir " + old + SHAPE);
        deposit(old, "first", "1,BTC,100\n2,USD,1000000");
        trade(old, 0, 5);
        String kept = succeed("trades --dir " + old);
        String balances = succeed("balances --dir " + old);
        String force = "force-recover --dir " + old;
        assertThat(Invocation.ofLine(force).err()).contains("nothing to force");

        ClusterFolder folder = ClusterFolder.open(old);
        LocalProcesses processes = new LocalProcesses(folder);
        succeed("ready-to-stop funds-2 --dir " + old);
        processes.stop(List.of("funds-2"));
        assertThat(Invocation.ofLine("ready-to-stop funds-0 --timeout 0.2 --dir " + old)
                        .err())
                .contains("funds-2 is not live");
        deposit(old, "second", "3,USD,7");
        trade(old, 5, 8);
        succeed("trades --dir " + old);
        processes.kill(List.of("funds-0", "funds-1"));
        List.of("funds-0", "funds-1").forEach(name -> ClusterFolder.deleteTree(folder.dataDir(name)));
        List.of("funds-0", "funds-1", "funds-2").forEach(processes::start);

        Path list = files.resolve("lost.csv");
        Invocation asked = Invocation.ofLine(force + " --list " + list);
        assertThat(asked.code()).isOne();
        assertThat(asked.out())
                .as(asked.err())
                .contains("6 requests, 3 trades, 1 transfers", "where the log of funds-2 ends");
        assertThat(Files.readAllLines(list).stream()
                        .filter(row -> row.startsWith("trade,"))
                        .map(row -> row.split(",", -1)[5]))
                .containsExactly("6", "7", "8");
        assertThat(Files.readString(list)).contains(",3,,,,,,,,USD,7,deposit");
        String to = " --to " + files.resolve("saved");
        assertThat(Invocation.ofLine(force + " --accept-loss 123" + to).err()).contains("not for the loss above");
        assertThat(files.resolve("saved")).doesNotExist();
        succeed(force + " --accept-loss " + asked.err().replaceAll("(?s).*--accept-loss (\\w+).*", "$1") + to);
        succeed("down --dir " + old);

        Path restored = restore("saved", "restored", "");
        assertThat(succeed("trades --dir " + restored)).isEqualTo(kept);
        assertThat(succeed("balances --dir " + restored)).isEqualTo(balances);
        trade(restored, 5, 6);
        assertThat(succeed("audit --dir " + restored)).contains("6 trades", "audit passed");
    }

    @Test
    void aForcedRecoveryLosesNothingThatTheArchiveHolds() throws IOException {
        Path old = folder("old");
        succeed("up --dir " + old + SHAPE);
        deposit(old, "first", "1,BTC,100\n2,USD,1000000");
        succeed("backup --dir " + old + " --to " + files.resolve("unused"));
        ClusterFolder folder = ClusterFolder.open(old);
        LocalProcesses processes = new LocalProcesses(folder);
        processes.stop(List.of("funds-2"));
        trade(old, 0, 3);
        String all = succeed("trades --dir " + old);
        processes.stop(List.of("funds-0", "funds-1"));
        List.of("funds-0", "funds-1").forEach(name -> ClusterFolder.deleteTree(folder.dataDir(name)));
        processes.start(List.of("funds-0", "funds-1", "funds-2"));

        Invocation asked = Invocation.ofLine("force-recover --dir " + old);
        assertThat(asked.out()).as(asked.err()).contains("0 requests, 0 trades, 0 transfers");
        succeed("force-recover --dir " + old + " --to " + files.resolve("saved") + " --accept-loss "
                + asked.err().replaceAll("(?s).*--accept-loss (\\w+).*", "$1"));
        succeed("down --dir " + old);
        assertThat(succeed("trades --dir " + restore("saved", "restored", " --no-archive")))
                .isEqualTo(all);
    }

    @Test
    void aFailedArchiveHoldsTheFundsLogUntilABackupCoversItsGap() throws IOException {
        try (TestCluster cluster = new TestCluster(
                folder("old"),
                "--set=funds_segment_bytes=16384",
                "--set=segment_bytes=8192",
                "--set=archive_funds_days=0",
                "--set=resume_grace_ms=3000",
                "--set=disk_budget_bytes=1000000")) {
            Path obstacle = Files.createDirectories(cluster.folder.archiveDir()).resolve("funds-0");
            Files.createFile(obstacle);
            cluster.upAndFund();
            cluster.succeed("backup", "--to=" + files.resolve("first"));
            long backedUp = cluster.logOf("funds-0", "funds-0").end();
            List<String> members = List.of("funds-0", "funds-1", "funds-2");
            while (cluster.logOf("funds-0", "funds-0").diskBytes() < 620_000) {
                cluster.trade(500);
                assertThat(members)
                        .allMatch(member -> cluster.logOf(member, "funds-0").start() <= backedUp);
            }
            assertThat(Files.readString(cluster.folder.outputFile("funds-0"))).contains("cannot archive the funds log");

            cluster.succeed("backup", "--to=" + files.resolve("second"));
            TestCluster.await(() -> members.stream()
                    .allMatch(member -> cluster.logOf(member, "funds-0").start() > backedUp));
            Files.delete(obstacle);
            while (!Files.readString(cluster.folder.outputFile("funds-0")).contains("the archive works again")) {
                cluster.trade(10);
            }
            cluster.trade(100);
            cluster.succeed("down");
        }
        assertThat(Invocation.ofLine("restore --from " + files.resolve("first")).err())
                .contains("a gap");
        assertThat(Invocation.ofLine("restore --from " + files.resolve("second"))
                        .err())
                .contains("the rest is from")
                .doesNotContain("a gap");
    }

    @Test
    void downArchivesAllThatAnArchiveMissedWhileItFailed() throws IOException {
        String all;
        try (TestCluster cluster = new TestCluster(folder("old"), "--set=funds_segment_bytes=16384")) {
            Path obstacle = Files.createDirectories(cluster.folder.archiveDir()).resolve("funds-0");
            Files.createFile(obstacle);
            cluster.upAndFund();
            cluster.succeed("backup", "--to=" + files.resolve("saved"));
            cluster.trade(4000);
            all = cluster.succeed("trades");
            Files.delete(obstacle);
            cluster.succeed("down");
        }
        assertThat(succeed("trades --dir " + restore("saved", "restored", ""))).isEqualTo(all);
    }

    @Test
    void aRestoreRevivesNoKeyThatWasRevokedAfterTheBackup() throws IOException {
        Path old = folder("old");
        succeed("up --partitions 2 --dir " + old + SHAPE);
        deposit(old, "first", "1,BTC,100\n2,USD,1000000");
        String balances = succeed("balances --dir " + old);
        for (String id : List.of("stolen", "honest")) {
            succeed("key issue " + id + " --access operate --accounts all --dir " + old);
        }
        succeed("backup --dir " + old + " --to " + files.resolve("saved"));
        String keys = " --key " + old.resolve("credentials") + "/";
        for (String id : List.of("stolen", "trader", "operator")) {
            succeed("key revoke " + id + " --dir " + old + keys + "keys/honest.toml");
        }
        succeed("down --dir " + old);

        Path restored = folder("restored");
        String restore = "restore --from " + files.resolve("saved") + " --dir " + restored + " --keep-keys ";
        assertThat(Invocation.ofLine(restore + "honest,nobody").err()).contains("no active key named nobody");
        assertThat(restored).isEmptyDirectory();
        succeed(restore + "honest --no-archive");
        succeed("up --dir " + restored);
        succeed("venue open --dir " + restored);

        for (String file : List.of("keys/stolen.toml", "trader.toml", "operator.toml")) {
            assertThat(Invocation.ofLine("balances --dir " + restored + keys + file)
                            .err())
                    .as(file)
                    .contains("bad_key");
        }
        deposit(restored, "first", "1,BTC,100\n2,USD,1000000");
        assertThat(succeed("balances --dir " + restored + keys + "keys/honest.toml")
                        .lines())
                .containsExactlyInAnyOrderElementsOf(balances.lines().toList());
        send(restored, "0,1,new,1,BTC-USD,sell,limit,gtc,100,1,\n");
        send(restored, "0,2,new,1,BTC-USD,buy,limit,ioc,100,1,\n");
        assertThat(succeed("audit --dir " + restored)).contains("1 trades", "audit passed");
    }

    @Test
    void aMemberWithASmallerHeapLowersTheLimitsInPlaceOfRunningOutOfMemory() throws IOException {
        Path dir = folder("uneven");
        succeed("init --set funds_cache_bytes=4194304 --dir " + dir + SHAPE);
        Files.writeString(dir.resolve("jvm/funds-2.options"), "-Xmx128m\n-Xms128m\n", StandardOpenOption.APPEND);
        succeed("up --dir " + dir);
        succeed("hand-over --to funds-0 --dir " + dir);
        Path deposits = Files.writeString(
                files.resolve("many.csv"),
                IntStream.rangeClosed(1, 200_000)
                        .mapToObj(account -> account + ",USD,1\n")
                        .collect(Collectors.joining("", "account,asset,amount\n", "")));

        assertThat(Invocation.ofLine("deposit --batch many --dir " + dir + " --file " + deposits)
                        .err())
                .contains("at_capacity", "no room for another account")
                .doesNotContain("timed_out");
        assertThat(succeed("audit --dir " + dir)).contains("audit passed").doesNotContain("funds-2");
    }

    @Test
    void aNewPartitionKeepsOrdersAndBatchesFromBeforeIt() throws IOException {
        Path dir = folder("grown");
        succeed("up --dir " + dir + SHAPE);
        String rows = "1,BTC,100\n2,USD,1000000\n3,USD,5";
        deposit(dir, "first", rows);
        send(dir, "0,1,new,1,BTC-USD,sell,limit,gtc,100,2,\n");
        List<String> before = succeed("balances --dir " + dir).lines().sorted().toList();

        succeed("backup --dir " + dir + " --to " + files.resolve("whole"));
        assertThat(Invocation.ofLine("partition add --split 1 --dir " + dir).err())
                .contains("no funds partition 1");
        assertThat(Invocation.ofLine("partition add --abort --dir " + dir).err())
                .contains("no funds partition is being");
        succeed("partition add --dir " + dir);
        succeed("backup --dir " + dir + " --to " + files.resolve("halved"));
        deposit(dir, "first", rows);
        assertThat(succeed("balances --dir " + dir).lines().sorted()).isEqualTo(before);

        deposit(dir, "second", "3,USD,1\n4,USD,2");
        send(dir, "0,2,new,1,BTC-USD,buy,limit,ioc,100,1,\n");
        assertThat(succeed("orders --dir " + dir).lines().skip(1)).containsExactly("1,1,BTC-USD,sell,100,1");
        assertThat(succeed("balances --dir " + dir)).contains("\n1,BTC,99,98,1,", "\n3,USD,6,", "\n4,USD,2,");
        assertThat(succeed("audit --dir " + dir)).contains("1 trades and 5 transfers", "audit passed");

        // The archive carries a backup from after the split on, and one from before it through the fork.
        succeed("down --dir " + dir);
        Path halved = restore("halved", "from-halved", " --archive " + dir.resolve("archive"));
        assertThat(succeed("audit --dir " + halved)).contains("1 trades and 5 transfers", "audit passed");
        succeed("down --dir " + halved);
        Path whole = restore("whole", "from-whole", " --archive " + dir.resolve("archive"));
        assertThat(succeed("partition add --dir " + whole)).contains("partition 2");
        assertThat(succeed("audit --dir " + whole)).contains("1 trades and 5 transfers", "audit passed");
    }

    private Path folder(String name) {
        clusters.add(files.resolve(name));
        return clusters.getLast();
    }

    private Path restore(String backup, String name, String options) {
        Path restored = folder(name);
        succeed("restore --from " + files.resolve(backup) + " --dir " + restored + options);
        succeed("up --dir " + restored);
        succeed("venue open --dir " + restored);
        return restored;
    }

    private void deposit(Path dir, String batch, String rows) throws IOException {
        succeed("deposit --dir " + dir + " --batch " + batch + " --file "
                + Files.writeString(files.resolve("deposit.csv"), "account,asset,amount\n" + rows + "\n"));
    }

    private void trade(Path dir, int from, int to) throws IOException {
        String rows = IntStream.range(from, to)
                .mapToObj(i -> "0,1,new,%d,BTC-USD,sell,limit,gtc,100,1,%n0,2,new,%d,BTC-USD,buy,limit,ioc,100,1,%n"
                        .formatted(i + 1, i + 1))
                .collect(Collectors.joining());
        send(dir, rows);
    }

    private void send(Path dir, String rows) throws IOException {
        succeed("send --dir " + dir + " --file " + Files.writeString(files.resolve("orders.csv"), ORDERS + rows));
    }

    private static String succeed(String line) {
        return Invocation.ofLine(line).output();
    }
}
