package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import kestrel.cli.Invocation;
import kestrel.cluster.ClusterFolder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class ProcessCommandsTest {
    @TempDir
    Path dir = Path.of("");

    @Test
    void downStopsProcessesWhoseLocksAreDeletedAndNoOtherFolders() {
        try (TestCluster cluster = new TestCluster(dir.resolve("one"));
                TestCluster other = new TestCluster(dir.resolve("other"))) {
            List<ProcessHandle> started = start(cluster, "spare-0", "matching-0");
            List<ProcessHandle> strangers = start(other, "spare-0");
            ClusterFolder.deleteTree(cluster.folder.path().resolve("run"));

            assertThat(cluster.succeed("down")).contains("stopped 2 processes");

            started.forEach(process -> process.onExit().join());
            assertThat(strangers).allMatch(ProcessHandle::isAlive);
        }
    }

    @Test
    void theProcessOfAnIsolatedShardCanBeRemovedAndTheShardStaysIsolated() {
        try (TestCluster cluster = new TestCluster(dir, "--hosts=127.0.0.2,127.0.0.3", "--no-tls")) {
            cluster.upAndFund();
            try {
                for (String host : List.of("127.0.0.40", "127.0.0.45")) {
                    operate("process", "add", "matching", "--host=" + host);
                }
                operate("process", "add", "spare", "--host=127.0.0.2");
                operate("shard", "isolate", "BTC-USD");

                operate("process", "remove", "matching-3");

                assertThat(ClusterFolder.open(dir).names()).doesNotContain("matching-3");
                assertThat(cluster.succeed("operations").lines().toList().getLast())
                        .contains("processes of its own");
            } finally {
                cluster.succeed("down");
            }
        }
    }

    @Test
    void aRemovalFromAnOlderClusterFileKeepsTheProcessesThatCameLater() throws IOException {
        try (TestCluster cluster = new TestCluster(dir)) {
            cluster.upAndFund();
            Path file = dir.resolve("cluster.toml");
            String older = Files.readString(file);
            try {
                operate("process", "add", "spare", "--host=127.0.0.2");
                operate("process", "add", "spare", "--host=127.0.0.3");
                Files.writeString(file, older);

                operate("process", "remove", "spare-1");

                assertThat(ClusterFolder.open(dir).names())
                        .contains("spare-0", "spare-2")
                        .doesNotContain("spare-1");
            } finally {
                cluster.succeed("down");
            }
        }
    }

    /** No interface has the address, so it stands for another machine. */
    @Test
    void anotherHostIsToGetAPackedFolderAndNotTheOperatorsKeys() {
        try (TestCluster cluster = new TestCluster(dir, "--hosts=127.0.0.2,127.0.0.3", "--tls")) {
            cluster.upAndFund();

            assertThat(cluster.run("process add", "gateway", "--host=0.0.0.0").err())
                    .contains("kestrel pack", "0.0.0.0");
        }
    }

    private void operate(String... words) {
        Invocation.ofLine(String.join(" ", words) + " --dir=" + dir).output();
    }

    private static List<ProcessHandle> start(TestCluster cluster, String... names) {
        var processes = cluster.handle.processes();
        processes.start(List.of(names));
        // They write nothing more under run/ once they answer.
        TestCluster.await(() -> cluster.handle.status(List.of(names), Duration.ofSeconds(1)).stream()
                .allMatch(state -> state.status() != null));
        return Stream.of(names)
                .map(name -> ProcessHandle.of(processes.pid(name).orElseThrow()).orElseThrow())
                .toList();
    }
}
