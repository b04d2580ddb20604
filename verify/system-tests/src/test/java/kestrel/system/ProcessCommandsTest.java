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
import kestrel.platform.Address;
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

    @Test
    void anOlderClusterFileHidesNoPartitionOrHostFromAHandOverOrARestart() throws IOException {
        try (TestCluster cluster = new TestCluster(dir)) {
            cluster.upAndFund();
            Path file = dir.resolve("cluster.toml");
            String older = Files.readString(file);
            cluster.succeed("partition add", "--hosts=127.0.0.2,127.0.0.3,127.0.0.4");
            String current = Files.readString(file);
            try {
                Files.writeString(file, older);

                assertThat(cluster.succeed("hand-over", "--partition=1")).contains("leads funds partition 1");
                assertThat(cluster.succeed("hand-over", "--to=funds-4")).contains("funds-4 leads funds partition 1");
                assertThat(cluster.run("hand-over", "--to=funds-9").err())
                        .contains("funds-9")
                        .hasLineCount(1);
                // Only processes of a cluster that has several hosts share a turn.
                cluster.handle.processes().kill(List.of("spare-0", "gateway-0"));
                List.of("spare-0", "gateway-0").forEach(name -> cluster.succeed("ready-to-stop", name));
                assertThat(cluster.run("restart", "spare-0", "gateway-0").err())
                        .contains("restarted spare-0, gateway-0");
            } finally {
                Files.writeString(file, current);
            }
        }
    }

    /** A file with a port on which nothing listens stands for a firewall that rejects this host alone. */
    @Test
    void aProcessThatOnlyTheAskerCannotReachIsNeitherRemovedNorRestarted() throws IOException {
        try (TestCluster cluster = new TestCluster(dir, "--gateways=2")) {
            cluster.upAndFund();
            Path file = dir.resolve("cluster.toml");
            String current = Files.readString(file);
            Address address = cluster.folder.member("gateway-1").address();
            try {
                Files.writeString(
                        file, current.replace(address + "\"", new Address("127.0.0.2", address.port()) + "\""));
                for (String command : List.of("process remove", "restart")) {
                    assertThat(cluster.run(command, "gateway-1", "--timeout=0.2")
                                    .err())
                            .contains("gateway-1 does not answer, but may still run");
                }
            } finally {
                Files.writeString(file, current);
            }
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
