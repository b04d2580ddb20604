package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import kestrel.cli.Invocation;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.LocalProcesses;
import org.junit.jupiter.api.Test;

/** The runbooks for lost funds disks and a failed archive. */
class RecoveryRunbookTest extends RunbookFixture {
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

    private void trade(Path dir, int from, int to) throws IOException {
        String rows = IntStream.range(from, to)
                .mapToObj(i -> "0,1,new,%d,BTC-USD,sell,limit,gtc,100,1,%n0,2,new,%d,BTC-USD,buy,limit,ioc,100,1,%n"
                        .formatted(i + 1, i + 1))
                .collect(Collectors.joining());
        send(dir, rows);
    }
}
