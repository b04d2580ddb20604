package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import kestrel.cli.Invocation;
import kestrel.cluster.ClusterFolder;
import kestrel.pipeline.spec.Role;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A restore replays all that followed its backup, whatever was done to the cluster meanwhile, and leaves a sound venue. */
@Timeout(600)
class RestoreTest {
    @TempDir
    Path files = Path.of("");

    @Test
    void itGoesOnAcrossEachPartitionThatWasAddedSinceTheBackup() {
        String beforeSplits;
        String trades;
        try (TestCluster old = new TestCluster(files.resolve("old"), "--set=snapshot_interval_ms=300")) {
            old.upAndFund();
            old.trade(200);
            old.succeed("backup", "--to=" + files.resolve("backup"));
            old.trade(200);
            beforeSplits = old.succeed("trades");
            old.succeed("partition add");
            old.trade(200);
            old.succeed("partition add", "--split=1");
            old.folder.reload();
            old.trade(200);
            trades = old.succeed("trades");
            old.succeed("down");
        }
        assertThat(trades.length()).isGreaterThan(beforeSplits.length());

        assertThat(restore("whole").err()).doesNotContain("the archive of");
        try (TestCluster restored = open("whole")) {
            assertThat(restored.folder.members(Role.FUNDS)).hasSize(9);
            assertHoldsAndTrades(restored, trades);
        }

        // This leaves the logs where the fork has been made, and clients have not heard of it.
        ClusterFolder.deleteTree(files.resolve("old/archive/funds-1"));
        assertThat(restore("forked").err()).contains("the archive of funds-1 ends at", "is left out");
        try (TestCluster restored = open("forked")) {
            assertThat(restored.folder.members(Role.FUNDS)).hasSize(6);
            assertHoldsAndTrades(restored, beforeSplits);
        }
    }

    @Test
    void twinsOfProcessesThatTheBackupLacksGoToOthers() {
        try (TestCluster old = new TestCluster(files.resolve("old"))) {
            old.upAndFund();
            old.succeed("process remove", "settlement-0");
            old.succeed("backup", "--to=" + files.resolve("backup"));
            old.succeed("process add", "matching");
            old.folder.reload();
            old.succeed("shard move", "0", "--from=matching-0", "--to=matching-2");
            old.succeed("down");
        }

        restore("restored");

        try (TestCluster restored = open("restored")) {
            for (String service : List.of("shard-0", "settlement")) {
                assertThat(restored.folder.names())
                        .filteredOn(name -> restored.folder
                                .dataDir(name)
                                .resolve("log")
                                .resolve(service)
                                .toFile()
                                .exists())
                        .hasSize(2);
            }
            restored.succeed("up");
            restored.succeed("audit");
        }
    }

    private static void assertHoldsAndTrades(TestCluster restored, String trades) {
        restored.succeed("up");
        assertThat(restored.succeed("trades")).isEqualTo(trades);
        assertThat(restored.succeed("orders").lines()).hasSize(1);
        restored.succeed("venue open");
        restored.trade(200);
        assertThat(restored.succeed("trades")).startsWith(trades).isNotEqualTo(trades);
        restored.succeed("audit");
    }

    private Invocation restore(String name, String... options) {
        Invocation restore = Invocation.in(
                files.resolve(name),
                "restore",
                Stream.concat(Stream.of("--from=" + files.resolve("backup")), Stream.of(options))
                        .toArray(String[]::new));
        restore.output();
        return restore;
    }

    private TestCluster open(String name) {
        return new TestCluster(ClusterFolder.open(files.resolve(name)));
    }
}
