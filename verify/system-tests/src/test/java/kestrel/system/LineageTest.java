package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import kestrel.cli.Invocation;
import kestrel.cli.input.ListingFiles;
import kestrel.cli.trial.DemoFiles;
import kestrel.client.BlockingClient;
import kestrel.client.ClientException;
import kestrel.client.ClientOptions;
import kestrel.client.TransferBatch;
import kestrel.cluster.ClusterFolder;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.Call;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One venue, as it passes from cluster to cluster. Each is killed once it has traded, paid and been backed up. */
@Timeout(900)
class LineageTest {
    private static final int REQUESTS = 300;

    private final Path files;
    private final Path money;
    private final List<TestCluster> clusters = new ArrayList<>();
    private final List<String> backedUp = new ArrayList<>();
    private int rounds;

    LineageTest(@TempDir Path files) throws IOException {
        this.files = files;
        money = Files.writeString(files.resolve("money.csv"), "account,asset,amount\n1,USD,1\n");
    }

    @AfterEach
    void killAll() {
        clusters.forEach(TestCluster::close);
    }

    @Test
    void theLastVenueHasAllThatEachBackupHeldAndNoEarlierOnePays() {
        TestCluster first = new TestCluster(
                files.resolve("first"),
                "--witness=" + files.resolve("witness"),
                "--set=funds_segment_bytes=4096",
                "--set=snapshot_interval_ms=300");
        clusters.add(first);
        first.upAndFund();
        Path firstBackup = workAndDie(first);

        // A second venue from the same backup takes this one's place.
        TestCluster givenUp = restore(firstBackup, "given-up");
        String history = givenUp.succeed("venue show").lines().toList().get(1).split(",", -1)[1];
        kill(givenUp);
        Path secondBackup = workAndDie(restore(firstBackup, "second", "--supersede=" + history));

        TestCluster third = restore(secondBackup, "third");
        third.succeed("standby init", "--out=" + files.resolve("standby"), "--witness=" + files.resolve("witness"));
        TestCluster standby = start("standby");
        awaitReady(standby);
        kill(standby);
        standby.succeed("up");
        awaitReady(standby);
        awaitReady(third);
        workAndDie(third);

        assertThat(standby.succeed("standby promote", "--force")).contains("new history");
        kill(standby);
        standby.succeed("up");
        standby.succeed("venue open");
        TestCluster last = restore(workAndDie(standby), "last");
        kill(last);

        for (TestCluster earlier : clusters.subList(0, clusters.size() - 1)) {
            var _ = earlier.run("up");
            if (earlier.equals(third)) {
                TestCluster.await(() -> earlier.succeed("status").contains("confirms nothing more"));
                assertThat(earlier.succeed("status")).doesNotContain("leader");
            } else {
                TestCluster.await(() -> earlier.succeed("venue show").contains("halted"));
                assertThat(earlier.run("withdraw", "--batch=twice", "--file=" + money)
                                .err())
                        .contains("superseded");
            }
            assertThatThrownBy(() -> withdraw(earlier, Duration.ofSeconds(2))).isInstanceOf(ClientException.class);
            kill(earlier);
        }

        last.succeed("up");
        assertThat(records(last)).containsAll(backedUp);
        withdraw(last, Duration.ofMinutes(5));
        last.succeed("audit");
    }

    /** The withdrawal comes last, so that a standby has all before it. Returns the backup. */
    private Path workAndDie(TestCluster cluster) {
        long trades = cluster.succeed("trades").lines().count();
        Path orders = DemoFiles.writeOrders(
                files.resolve("orders.csv"), ListingFiles.small(2), (long) rounds++ * REQUESTS, REQUESTS, 4000);
        cluster.succeed("send", "--file=" + orders);
        cluster.succeed("withdraw", "--batch=round-" + rounds, "--file=" + money);
        assertThat(cluster.succeed("trades").lines().count()).isGreaterThan(trades);

        backedUp.addAll(records(cluster));
        Path backup = files.resolve("backup-" + rounds);
        cluster.succeed("backup", "--to=" + backup);
        kill(cluster);
        return backup;
    }

    private static void withdraw(TestCluster cluster, Duration patience) {
        ClientOptions options = cluster.folder
                .clientOptions(cluster.folder.operator(), 0)
                .accounts(Accounts.none())
                .callTimeout(patience);
        try (BlockingClient client = BlockingClient.connect(options, patience, _ -> {})) {
            var _ = client.transfer(new TransferBatch("twice", List.of(new Call.Transfers.Row(1, 0, -1))), _ -> {});
        }
    }

    private static List<String> records(TestCluster cluster) {
        return (cluster.succeed("trades") + cluster.succeed("ledger")).lines().toList();
    }

    private TestCluster restore(Path backup, String name, String... openOptions) {
        Invocation.in(files.resolve(name), "restore", "--from=" + backup).output();
        TestCluster restored = start(name);
        restored.succeed("venue open", openOptions);
        return restored;
    }

    private TestCluster start(String name) {
        TestCluster cluster = new TestCluster(ClusterFolder.open(files.resolve(name)));
        clusters.add(cluster);
        cluster.succeed("up");
        return cluster;
    }

    private static void kill(TestCluster cluster) {
        cluster.handle.processes().kill(cluster.folder.names());
    }

    private static void awaitReady(TestCluster site) {
        TestCluster.await(() -> site.succeed("standby status", "--json").contains("\"ready\":true"));
    }
}
