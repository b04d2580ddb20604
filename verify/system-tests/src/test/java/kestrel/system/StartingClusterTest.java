package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import kestrel.cli.Invocation;
import kestrel.cluster.Ports;
import kestrel.runtime.LoopThread;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class StartingClusterTest {
    @Test
    void aCommandWaitsItsFullTimeForAGatewayThatHoldsNoLockInItsFolder(@TempDir Path dir) {
        try (TestCluster cluster = new TestCluster(dir);
                LoopThread _ = LoopThread.start(
                        "gateway",
                        FailureNotes.keptFor(cluster.folder, "gateway-0"),
                        loop -> cluster.folder.newNode("gateway-0", loop))) {
            TestCluster.await(() -> Ports.isListening(cluster.folder.gateways().getFirst()));
            long startNanos = System.nanoTime();

            Invocation read = cluster.run("balances");

            assertThat(read.code()).isEqualTo(1);
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofSeconds(20));
        }
    }
}
