package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import kestrel.cli.Invocation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class RelayReadinessTest {
    @TempDir
    Path dir = Path.of("");

    @Test
    void theLastRelayIsNotReadyToStop() {
        try (TestCluster cluster = new TestCluster(dir, "--relays=2")) {
            cluster.upAndFund();
            cluster.handle.processes().kill(List.of("spare-0"));
            TestCluster.await(() -> {
                Invocation asked = cluster.run("ready-to-stop", "spare-1", "--timeout=1");
                assertThat(asked.code()).isNotZero();
                return asked.err().contains("the relay spare-0");
            });

            cluster.succeed("up");

            cluster.succeed("ready-to-stop", "spare-1", "--timeout=300");
        }
    }
}
