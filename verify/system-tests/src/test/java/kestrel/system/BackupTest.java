package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import kestrel.audit.ClusterSurvey;
import kestrel.audit.RemoteCluster;
import kestrel.cli.Invocation;
import kestrel.cli.input.OrderFile;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.DurableFiles;
import kestrel.cluster.FolderEdits;
import kestrel.operations.Salvage;
import kestrel.operations.Site;
import kestrel.pipeline.health.ProcessStatus;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.ServiceNames;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A backup that was written, or that passes its check, can be restored, and says truly what it holds. */
@Timeout(600)
class BackupTest {
    private static final String[] SMALL = {"--set=segment_bytes=8192", "--set=snapshot_interval_ms=300"};

    /** Otherwise the archive would have what is lost with the disks. */
    private static final String NO_RECORD = "--set=archive_funds_days=0";

    @TempDir
    Path files = Path.of("");

    @Test
    void onlyTheLedgerOfThisHistoryAndUpToTheSnapshotIsReused() throws IOException {
        long lateEnd;
        try (TestCluster old = new TestCluster(files.resolve("old"), SMALL)) {
            old.upAndFund();
            tradeUntilSaved(old, 20_000);
            old.succeed("backup", to("early"));
            lateEnd =
                    tradeUntilSaved(old, old.logOf("settlement-0", "settlement").end() + 50_000);
            old.succeed("backup", to("late"), reuse("early"));
        }
        String trades;
        try (TestCluster restored = restore("early", "restored")) {
            trades = restored.succeed("trades");
            Invocation shorter = restored.run("backup", to("shorter"), reuse("late"));
            if (shorter.code() != 0) {
                // A segment of the undone ledger happens to end within what the restore has added.
                assertThat(shorter.err()).contains("is of another history");
                restored.succeed("backup", to("shorter"));
            }
            restored.succeed("venue open");
            tradeUntilSaved(restored, lateEnd + 20_000);

            assertThat(restored.run("backup", to("longer"), reuse("late")).err())
                    .contains("is of another history; leave out --reuse");
            assertThat(files.resolve("longer")).doesNotExist();
        }
        try (TestCluster again = restore("shorter", "again")) {
            assertThat(again.succeed("trades")).isEqualTo(trades);
            again.succeed("audit");
        }

        Files.copy(ledgerSnapshot("late"), ledgerSnapshot("early"), StandardCopyOption.REPLACE_EXISTING);
        assertThat(check("early").err()).contains("settlement snapshot does not fit its log");
        Files.delete(files.resolve("late/credentials/operator.toml"));
        assertThat(check("late").err()).contains("operator.toml is missing");
    }

    @Test
    void downFailsIfTheArchiveStaysShort() throws IOException {
        try (TestCluster cluster = new TestCluster(files.resolve("old"))) {
            Path obstacle = Files.createFile(
                    Files.createDirectories(cluster.folder.archiveDir()).resolve("funds-0"));
            cluster.upAndFund();
            cluster.succeed("backup", to("saved"));
            cluster.trade(10);

            Invocation down = cluster.run("down");
            assertThat(down.code()).isEqualTo(1);
            assertThat(down.err()).contains("could not archive all that follows the last backup");
            assertThat(cluster.handle.processes().isAllDown()).isTrue();

            Files.delete(obstacle);
            cluster.succeed("up");
            cluster.succeed("down");
        }
    }

    @Test
    void aProcessIsAddedOnceAndIsInTheBackupOfAHostThatHasNotHeardOfIt() throws IOException {
        try (TestCluster cluster = new TestCluster(files.resolve("old"))) {
            cluster.succeed("up");
            Path file = cluster.folder.path().resolve("cluster.toml");
            String before = Files.readString(file);
            Path obstacle = Files.writeString(cluster.folder.path().resolve("jvm/gateway-1.options"), "-XX:Nonsense");
            assertThat(cluster.run("process add", "gateway").err()).contains("gateway-1 stopped");
            Files.delete(obstacle);
            // As if it had been interrupted before it wrote the file.
            Files.writeString(file, before);

            assertThat(cluster.succeed("process add", "gateway")).startsWith("gateway-1 ");

            List<ProcessSpec> members = cluster.folder.reload().members();
            assertThat(cluster.succeed("operations").lines())
                    .filteredOn(row -> row.contains("enrol"))
                    .hasSize(1);
            Files.writeString(file, before);
            cluster.succeed("backup", to("saved"));
            assertThat(FolderEdits.saved(files.resolve("saved")).members()).isEqualTo(members);
        }

        // Release 0.4.0 could list the process twice.
        Path saved = files.resolve("saved/saved-cluster.toml");
        String text = Files.readString(saved);
        Files.writeString(
                saved, text + text.substring(text.lastIndexOf("[[process]]")).replace("gateway-1", "gateway-2"));
        assertThat(Invocation.of("restore", "--from=" + files.resolve("saved")).err())
                .contains("saved-cluster.toml is damaged");
        // Its backups had no checksums.
        Files.delete(files.resolve("saved/checksums"));
        try (TestCluster restored = restore("saved", "restored")) {
            assertThat(restored.folder.names()).contains("gateway-1").doesNotContain("gateway-2");
        }
    }

    @Test
    void aForcedRecoveryListsWhatOnlyTheLedgerHoldsAndSavesNoneOfIt() throws IOException {
        String kept;
        List<String> all;
        try (TestCluster cluster = new TestCluster(files.resolve("old"), NO_RECORD, "--set=snapshot_interval_ms=300")) {
            cluster.upAndFund();
            cluster.trade(200);
            kept = cluster.succeed("trades");
            // A commit needs only the other two.
            TestCluster.await(() -> Stream.of("funds-0", "funds-1")
                    .allMatch(other -> cluster.logOf(other, "funds-0").end()
                            <= cluster.logOf("funds-2", "funds-0").end()));
            cluster.succeed("ready-to-stop", "funds-2");
            cluster.handle.processes().stop(List.of("funds-2"));
            cluster.trade(200);
            cluster.succeed("withdraw", "--batch=wire,9", "--file=" + oneDollar());
            cluster.succeed("account freeze", "7");
            all = cluster.succeed("trades").lines().toList();
            tradeUntilSaved(cluster, 0);
            loseDisks(cluster, List.of("funds-0", "funds-1", "matching-0", "matching-1", "spare-0"));

            List<String> lost = forceRecover(cluster);

            assertThat(lost)
                    .filteredOn(row -> row.startsWith("trade,"))
                    .isNotEmpty()
                    .hasSize(all.size() - (int) kept.lines().count());
            assertThat(lost)
                    .anyMatch(row -> row.matches("transfer,.*,USD,-1,withdrawal,\"wire,9\",,,,,operator"))
                    .anyMatch(row -> row.matches("operation,[^,]*,7,.*\"freeze account 7 by operator\".*"));
        }
        try (TestCluster restored = restore("saved", "restored")) {
            assertThat(restored.succeed("trades")).isEqualTo(kept);
            restored.succeed("audit");
        }
    }

    @Test
    void aForcedRecoveryUndoesNothingThatTheArchiveHas() throws IOException {
        String all;
        try (TestCluster cluster = new TestCluster(files.resolve("old"))) {
            cluster.upAndFund();
            cluster.succeed("ready-to-stop", "funds-2");
            cluster.handle.processes().stop(List.of("funds-2"));
            cluster.trade(200);
            cluster.succeed("withdraw", "--batch=wire", "--file=" + oneDollar());
            all = cluster.succeed("trades");
            loseDisks(cluster, List.of("funds-0", "funds-1"));

            assertThat(forceRecover(cluster)).as("only the heading").hasSize(1);
        }
        try (TestCluster restored = restore("saved", "restored")) {
            assertThat(restored.succeed("trades")).isEqualTo(all).contains("-USD,1,");
            assertThat(restored.succeed("ledger")).contains("wire");
            restored.succeed("audit");
        }
    }

    @Test
    void aForcedRecoveryOfAPartitionUndoesNothingThatTheOrderLogHas() throws IOException {
        String all;
        try (TestCluster cluster = new TestCluster(files.resolve("old"), "--partitions=2", NO_RECORD)) {
            cluster.upAndFund();
            cluster.succeed("ready-to-stop", "funds-5");
            cluster.handle.processes().stop(List.of("funds-5"));
            cluster.trade(200);
            all = cluster.succeed("trades");
            loseDisks(cluster, List.of("funds-3", "funds-4"));

            assertThat(forceRecover(cluster)).as("only the heading").hasSize(1);
        }
        try (TestCluster restored = restore("saved", "restored")) {
            assertThat(restored.succeed("trades")).isEqualTo(all).contains("-USD,1,");
            restored.succeed("audit");
        }
    }

    @Test
    void aForcedRecoveryKeepsOneHistoryThoughASoundPartitionAnswersBeforeTheOrderLog() {
        String all;
        try (TestCluster cluster = new TestCluster(files.resolve("old"), "--partitions=2", NO_RECORD)) {
            cluster.upAndFund();
            cluster.trade(200);
            all = cluster.succeed("trades");
            loseDisks(cluster, List.of("funds-3", "funds-4"));

            try (Site site = new Site(cluster.handle, Duration.ofMinutes(3));
                    RemoteCluster remote = new RemoteCluster(cluster.folder.spec())) {
                Salvage salvage = new Salvage(site, () -> surveyWithEarlyAnswers(remote));
                assertThat(salvage.losses().rows()).isEmpty();
                salvage.write(files.resolve("saved"));
            }
        }
        try (TestCluster restored = restore("saved", "restored")) {
            assertThat(restored.succeed("trades")).isEqualTo(all);
            restored.succeed("audit");
        }
    }

    /** Partition 0 commits more, and the order log takes that, between the answers of that partition's members and all others. */
    private static ClusterSurvey surveyWithEarlyAnswers(RemoteCluster remote) {
        ClusterSurvey before = remote.survey();
        List<Integer> sound = List.of(0, ClusterSpec.ORDER);
        long later = 1
                + sound.stream()
                        .flatMap(each -> before.copies(ServiceNames.funds(each)).stream())
                        .mapToLong(copy -> copy.status().watermark())
                        .max()
                        .orElseThrow();
        TestCluster.await(() -> remote.inspect(inspector -> {
                    inspector.demand(later);
                    return true;
                })
                && remote.survey().committedStamp(sound) >= later);
        ClusterSurvey after = remote.survey();
        Map<String, ProcessStatus> answers = new HashMap<>(after.processes());
        before.wiring()
                .spec()
                .members(0)
                .forEach(member ->
                        answers.compute(member, (_, _) -> before.processes().get(member)));
        return new ClusterSurvey(after.wiring(), answers);
    }

    @Test
    void aForcedRecoveryListsAmountsInAnAssetAndAPairWhoseListingIsLost() throws IOException {
        Path gold = Files.writeString(files.resolve("gold.csv"), "account,asset,amount\n1,GOLD,2.5\n");
        Path offer = Files.writeString(files.resolve("offer.csv"), """
                time_us,account,action,client_order_id,pair,side,type,tif,price,quantity,target_client_order_id
                0,1,new,1,GOLD-USD,sell,limit,gtc,2400,1.5,
                """);
        try (TestCluster cluster = new TestCluster(files.resolve("old"), NO_RECORD)) {
            cluster.upAndFund();
            cluster.succeed("ready-to-stop", "funds-2");
            cluster.handle.processes().stop(List.of("funds-2"));
            cluster.succeed("asset add", "SILVER");
            cluster.succeed("asset add", "GOLD");
            cluster.succeed(
                    "pair add", "GOLD-USD", "--base=GOLD", "--quote=USD", "--tick-size=0.05", "--lot-size=0.01");
            cluster.succeed("deposit", "--batch=gold", "--file=" + gold);
            cluster.succeed("send", "--file=" + offer);
            cluster.succeed("trades");
            loseDisks(cluster, List.of("funds-0", "funds-1"));

            assertThat(forceRecover(cluster))
                    .anyMatch(row -> row.matches("transfer,.*,GOLD,2.5,deposit,.*"))
                    .anyMatch(row -> row.matches("request,.*,GOLD-USD,,2400,1.5,.*"))
                    .anyMatch(row -> row.contains("list pair GOLD-USD: tick 0.05, lot 0.01"));
        }
    }

    @Test
    void aLedgerThatCannotBeReadFailsTheBackupInOneLine() throws IOException {
        try (TestCluster cluster = new TestCluster(
                files.resolve("old"),
                "--set=segment_bytes=4096",
                "--set=cache_bytes=4096",
                "--set=snapshot_interval_ms=300")) {
            cluster.upAndFund();
            while (cluster.firstLedgerFile("settlement-0") == 0 || cluster.firstLedgerFile("settlement-1") == 0) {
                cluster.trade(500);
            }
            // Running twins add files there, and would make the folder again. A backup would then pass over the gap.
            List<String> twins = List.of("settlement-0", "settlement-1");
            Path ledger = cluster.folder.archiveDir().resolve("ledger");
            cluster.handle.processes().pause(twins);
            Files.move(ledger, files.resolve("lost"));
            Files.createFile(ledger);
            cluster.handle.processes().resume(twins);

            assertThat(cluster.run("backup", to("saved")).err())
                    .contains("cannot be read")
                    .doesNotContain("\tat ");
        }
    }

    @Test
    void aForcedRecoveryTakesMembersThatKeptOnlyTheirSnapshotsForLost() {
        List<String> lost = List.of("funds-0", "funds-1");
        try (TestCluster cluster =
                new TestCluster(files.resolve("old"), "--set=snapshot_interval_ms=300", "--set=mark_out_ms=600000")) {
            cluster.upAndFund();
            cluster.trade(200);
            TestCluster.await(() -> lost.stream()
                    .noneMatch(
                            name -> cluster.logOf(name, "funds-0").snapshots().isEmpty()));
            cluster.succeed("down");
            lost.forEach(name ->
                    ClusterFolder.deleteTree(cluster.folder.dataDir(name).resolve("log")));
            assertThat(cluster.run("up").err()).contains("lost their logs");
            awaitOffer(cluster);

            var listed = cluster.run("force-recover", "--list=" + files.resolve("lost.csv"));

            assertThat(listed.out() + listed.err()).contains("--accept-loss");
        }
    }

    @Test
    void aForcedRecoveryKeepsNoSnapshotOfSettlementThatHasPassedALostOrder() throws IOException {
        try (TestCluster cluster = new TestCluster(files.resolve("old"), NO_RECORD)) {
            cluster.upAndFund();
            cluster.trade(200);
            cluster.succeed("ready-to-stop", "funds-2");
            cluster.handle.processes().stop(List.of("funds-2"));
            Path resting = Files.writeString(
                    files.resolve("resting.csv"), OrderFile.COLUMNS + "\n0,1,new,999999,BTC-USD,buy,limit,gtc,1,1,\n");
            cluster.succeed("send", "--file=" + resting);
            long shardsEnd = Stream.of("shard-0", "shard-1")
                    .mapToLong(shard -> cluster.logOf("matching-0", shard).end())
                    .sum();
            // Settlement saves its state only now, with no trade since the last that survives.
            Path file = cluster.folder.path().resolve("cluster.toml");
            Files.writeString(file, Files.readString(file).replace("[tuning]", "[tuning]\nsnapshot_interval_ms = 300"));
            cluster.handle.processes().stop(List.of("settlement-0"));
            cluster.handle.start(List.of("settlement-0"), Duration.ofMinutes(3));
            TestCluster.await(() -> cluster.logOf("settlement-0", "settlement").snapshots().stream()
                    .anyMatch(kept -> kept.header().input(0).position()
                                    + kept.header().input(1).position()
                            >= shardsEnd));
            loseDisks(cluster, List.of("funds-0", "funds-1"));

            assertThat(forceRecover(cluster)).anyMatch(row -> row.contains(",999999,"));
        }
        try (TestCluster restored = restore("saved", "restored")) {
            restored.succeed("venue open");
            restored.trade(200);
            restored.succeed("audit");
        }
    }

    @Test
    void aForcedRecoveryClaimsNoTimeAfterWhatAPartitionMayHaveLost() throws IOException {
        Instant lastKept;
        try (TestCluster cluster = new TestCluster(files.resolve("old"), "--partitions=2")) {
            cluster.upAndFund();
            cluster.succeed("ready-to-stop", "funds-2");
            cluster.handle.processes().stop(List.of("funds-2"));
            // Partition 1 starts again later, and so goes on past this.
            loseDisks(cluster, List.of("funds-0", "funds-1"));
            Invocation asked = cluster.run("force-recover");
            lastKept = Instant.parse(asked.out().replaceAll("(?s).*answered after (\\S+),.*", "$1"));
            forceRecover(cluster);
        }

        String claimed = check("saved").output().strip().replaceAll(".* ", "");

        assertThat(Instant.parse(claimed)).isBeforeOrEqualTo(lastKept);
    }

    @Test
    void aSecondRestoreThroughTheFirstOnesArchiveLeavesAWorkingTraderKey() {
        try (TestCluster first = new TestCluster(files.resolve("first"))) {
            first.upAndFund();
            first.succeed("backup", to("saved"));
        }
        try (TestCluster second = restore("saved", "second", "--no-archive")) {
            second.succeed("down");
        }
        try (TestCluster third = restore("saved", "third", "--archive=" + files.resolve("second/archive"))) {
            third.succeed("venue open");
            third.trade(10);
        }
    }

    @Test
    void theNoteOfAnUnfinishedCommandIsInThePartThatIsNotCopiedToOtherHosts() throws IOException {
        try (TestCluster cluster = new TestCluster(files.resolve("old"))) {
            cluster.succeed("up");
            // All three, since one that was still starting would have no pid on file by which to stop it.
            for (String member : List.of("funds-3", "funds-4", "funds-5")) {
                Files.writeString(cluster.folder.path().resolve("jvm/" + member + ".options"), "-XX:Nonsense");
            }

            assertThat(cluster.run("partition add").err()).containsPattern("funds-[345] stopped");

            assertThat(cluster.folder.reload().path().resolve("adding-partition"))
                    .doesNotExist();
            assertThat(cluster.folder.dataDir("adding-partition")).exists();
        }
    }

    @Test
    void aForcedRecoveryOfTheOrderLogListsWhatOnlyItsLostMembersHad() throws IOException {
        String kept;
        try (TestCluster cluster = new TestCluster(files.resolve("old"), "--partitions=2", NO_RECORD)) {
            cluster.upAndFund();
            cluster.trade(200);
            kept = cluster.succeed("trades");
            cluster.succeed("ready-to-stop", "order-2");
            cluster.handle.processes().stop(List.of("order-2"));
            Path lost = Files.writeString(
                    files.resolve("later.csv"),
                    OrderFile.COLUMNS
                            + "\n0,1,new,999998,BTC-USD,buy,limit,gtc,1,1,\n0,2,new,999999,BTC-USD,sell,limit,ioc,1,1,\n");
            cluster.succeed("send", "--file=" + lost);
            assertThat(cluster.succeed("trades")).isNotEqualTo(kept);
            loseDisks(cluster, List.of("order-0", "order-1"));

            assertThat(String.join("\n", forceRecover(cluster))).contains(",999998,", ",999999,");
        }
        try (TestCluster restored = restore("saved", "restored")) {
            assertThat(restored.succeed("trades")).isEqualTo(kept);
            restored.succeed("venue open");
            restored.trade(200);
            restored.succeed("audit");
        }
    }

    /** Stops everything, empties these disks, and starts all but the gateway. */
    private static void loseDisks(TestCluster cluster, List<String> names) {
        cluster.succeed("down");
        names.forEach(name -> DurableFiles.empty(cluster.folder.dataDir(name)));
        List<String> started = cluster.folder.names().stream()
                .filter(name -> !name.startsWith("gateway"))
                .toList();
        cluster.handle.processes().start(started);
        awaitOffer(cluster);
    }

    /** Until every process that {@code force-recover} asks has started. */
    private static void awaitOffer(TestCluster cluster) {
        TestCluster.await(() -> cluster.run("force-recover").err().contains("--accept-loss"));
    }

    /** Returns the rows of the list. */
    private List<String> forceRecover(TestCluster cluster) throws IOException {
        Path list = files.resolve("lost.csv");
        String code = cluster.run("force-recover").err().replaceAll("(?s).*--accept-loss (\\w+).*", "$1");
        cluster.succeed("force-recover", "--list=" + list, "--accept-loss=" + code, to("saved"));
        return Files.readAllLines(list);
    }

    /** Until both twins have a snapshot of the ledger's end, at or past a position. Returns that end. */
    private static long tradeUntilSaved(TestCluster cluster, long position) {
        while (cluster.logOf("settlement-0", "settlement").end() < position) {
            cluster.trade(2000);
        }
        cluster.succeed("trades");
        TestCluster.await(() -> Stream.of("settlement-0", "settlement-1")
                .map(twin -> cluster.logOf(twin, "settlement"))
                .allMatch(log -> log.snapshots().stream()
                        .anyMatch(kept -> kept.header().output().position() == log.end())));
        return cluster.logOf("settlement-0", "settlement").end();
    }

    private TestCluster restore(String backup, String name) {
        return restore(backup, name, "--no-archive");
    }

    private TestCluster restore(String backup, String name, String archive) {
        Path dir = files.resolve(name);
        Invocation.in(dir, "restore", "--from=" + files.resolve(backup), archive)
                .output();
        TestCluster cluster = new TestCluster(ClusterFolder.open(dir));
        try {
            cluster.succeed("up");
            return cluster;
        } catch (AssertionError e) {
            cluster.close();
            throw e;
        }
    }

    private Invocation check(String backup) {
        return Invocation.of("restore", "--from=" + files.resolve(backup), "--no-archive");
    }

    private Path ledgerSnapshot(String backup) throws IOException {
        try (Stream<Path> snapshots = Files.list(files.resolve(backup).resolve("snapshots/settlement"))) {
            return snapshots.findFirst().orElseThrow();
        }
    }

    private Path oneDollar() throws IOException {
        return Files.writeString(files.resolve("one.csv"), "account,asset,amount\n1,USD,1\n");
    }

    private String to(String backup) {
        return "--to=" + files.resolve(backup);
    }

    private String reuse(String backup) {
        return "--reuse=" + files.resolve(backup);
    }
}
