package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import kestrel.cluster.ClusterFolder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Shards whose twins have both lost their data come back with every order. */
@Timeout(600)
class ShardRebuildTest {
    private static final List<String> TWINS = List.of("matching-0", "matching-1");

    @TempDir
    Path files = Path.of("");

    @Test
    void itReplaysFromANamedBackupAcrossANewPartitionAndChangesNothingWithoutOne() {
        try (TestCluster cluster = new TestCluster(
                files.resolve("k"),
                "--set=archive_funds_days=0",
                "--set=funds_segment_bytes=4096",
                "--set=segment_bytes=4096",
                "--set=resume_grace_ms=1000",
                "--set=snapshot_interval_ms=300")) {
            cluster.upAndFund();
            tradeUntilTrimmed(cluster);
            assertThat(cluster.succeed("shard rebuild", "0")).contains("nothing needs rebuilding");
            assertThat(cluster.run("shard rebuild", "settlement").err()).contains("cannot be rebuilt");
            cluster.succeed("backup", "--to=" + files.resolve("backup"));
            cluster.succeed("partition add");
            cluster.folder.reload();
            tradeUntilTrimmed(cluster);
            String orders = cluster.succeed("orders");
            String trades = cluster.succeed("trades");

            cluster.handle.processes().stop(TWINS);
            ClusterFolder.deleteTree(cluster.folder.dataDir("matching-0"));
            ClusterFolder.deleteTree(cluster.folder.dataDir("matching-1").resolve("snapshots"));
            assertThat(cluster.run("up").err()).contains("kestrel shard rebuild");
            assertThat(cluster.run("shard rebuild", "0").err()).contains("nothing was changed");
            assertThat(cluster.succeed("shard rebuild", "0", "--from=" + files.resolve("backup")))
                    .isEqualTo("rebuilt shard-0\n");
            assertThat(cluster.succeed("shard rebuild", "--from=" + files.resolve("backup")))
                    .startsWith("rebuilt shard-1");

            assertThat(cluster.succeed("orders")).isEqualTo(orders).contains("BTC-USD");
            cluster.trade(200);
            assertThat(cluster.succeed("trades")).startsWith(trades).isNotEqualTo(trades);
            cluster.succeed("audit");
        }
    }

    @Test
    void aShardIsRebuiltAndMovedWhileAPartitionIsAway() {
        try (TestCluster cluster =
                new TestCluster(files.resolve("k"), "--partitions=2", "--set=snapshot_interval_ms=300")) {
            cluster.upAndFund();
            cluster.trade(200);
            cluster.succeed("backup");
            cluster.trade(200);
            String orders = cluster.succeed("orders");
            cluster.handle.processes().kill(List.of("funds-3", "funds-4", "funds-5"));
            cluster.handle.processes().stop(TWINS);
            TWINS.forEach(twin -> ClusterFolder.deleteTree(cluster.folder.dataDir(twin)));
            cluster.handle.processes().start(TWINS);

            assertThat(cluster.succeed("shard rebuild")).contains("rebuilt shard-0");
            cluster.succeed("shard move", "0", "--from=matching-0", "--to=spare-0");

            cluster.succeed("up");
            assertThat(cluster.succeed("orders")).isEqualTo(orders);
            cluster.trade(200);
            cluster.succeed("audit");
        }
    }

    private static void tradeUntilTrimmed(TestCluster cluster) {
        long end = cluster.logOf("funds-0", "funds-0").end();
        while (Stream.of("funds-0", "funds-1", "funds-2")
                .anyMatch(member -> cluster.logOf(member, "funds-0").start() <= end)) {
            cluster.trade(500);
        }
    }
}
