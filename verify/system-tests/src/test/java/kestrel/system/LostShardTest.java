package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import kestrel.cli.Invocation;
import kestrel.client.BlockingClient;
import kestrel.client.ClientOptions;
import kestrel.cluster.ClusterFolder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class LostShardTest {
    private static final List<String> TWINS = List.of("matching-0", "matching-1");

    @Test
    void withBothTwinsLostEachCommandNamesTheCause(@TempDir Path dir) {
        try (TestCluster cluster = new TestCluster(
                dir.resolve("k"),
                "--set=funds_segment_bytes=4096",
                "--set=snapshot_interval_ms=300",
                "--set=replace_twin_ms=3600000")) {
            cluster.upAndFund();
            while (Stream.of("funds-0", "funds-1", "funds-2")
                    .anyMatch(member -> cluster.logOf(member, "funds-0").start() == 0)) {
                cluster.trade(500);
            }
            cluster.handle.processes().kill(TWINS);
            TWINS.forEach(twin -> ClusterFolder.deleteTree(cluster.folder.dataDir(twin)));
            cluster.handle.processes().start(List.of("matching-0"));
            TestCluster.await(() -> cluster.run("status").out().contains("shard-0 stays down"));

            // Both learn the cause from a status, for which they wait only briefly.
            TestCluster.await(() -> {
                String why = assertThatThrownBy(
                                () -> cluster.handle.start(List.of("matching-0"), Duration.ofSeconds(1)))
                        .hasMessageContaining("not live")
                        .actual()
                        .toString();
                return why.contains("stays down") && why.contains("restore a backup");
            });
            TestCluster.await(() -> {
                Invocation refused = cluster.run("shard set-aside", "0");
                assertThat(refused.code()).isNotZero();
                return refused.err().contains("shard-0 stays down");
            });
            ClientOptions options = cluster.folder.clientOptions(cluster.folder.operator(), 0);
            try (BlockingClient client = BlockingClient.connect(
                    options.callTimeout(Duration.ofSeconds(10)), Duration.ofMinutes(1), _ -> {})) {
                assertThatThrownBy(() -> client.fills(1, 10)).hasMessageContaining("a shard or settlement");
            }
        }
    }
}
