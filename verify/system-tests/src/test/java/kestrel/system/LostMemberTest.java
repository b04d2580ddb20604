package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import kestrel.cli.Invocation;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.injection.InjectedFault;
import kestrel.log.Folder;
import kestrel.replication.Relocations;
import kestrel.runtime.FolderDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class LostMemberTest {
    private static final String LOST = "funds-2";

    @TempDir
    Path dir = Path.of("");

    @Test
    void aMemberThatDoesNotReturnFromALossOfPowerIsReplacedWithNoLeader() {
        try (TestCluster cluster = new TestCluster(dir, "--set=mark_out_ms=600000")) {
            cluster.upAndFund();
            cluster.trade(200);
            String trades = cluster.succeed("trades");
            losePowerAndOneDisk(cluster);

            Invocation.of("process", "replace", LOST, "--dir=" + dir, "--host=127.0.0.2")
                    .output();

            cluster.succeed("up");
            assertThat(cluster.succeed("trades")).isEqualTo(trades);
            cluster.trade(200);
            cluster.succeed("audit");
        }
    }

    /** No interface has this address, so it counts as another machine's, although a connection to it stays on this one. */
    @Test
    void itsSuccessorMayBeOnAnotherMachineAndStartLater() {
        try (TestCluster cluster = new TestCluster(dir, "--tls", "--set=mark_out_ms=600000")) {
            cluster.upAndFund();
            losePowerAndOneDisk(cluster);

            Invocation.of("process", "replace", LOST, "--dir=" + dir, "--host=0.0.0.0")
                    .output();

            assertThat(ClusterFolder.open(dir).member(LOST).address().host()).isEqualTo("0.0.0.0");
        }
    }

    /** Its folder has yet to be admitted, as at the first start after an upgrade. */
    @Test
    void aClusterFileFromBeforeTwoReplacementsDoesNotKeepAProcessFromBeingAdmitted(@TempDir Path otherHost)
            throws Exception {
        try (TestCluster cluster = new TestCluster(dir)) {
            cluster.upAndFund();
            String firstFile = Files.readString(dir.resolve("cluster.toml"));
            for (String member : List.of("funds-1", LOST)) {
                cluster.succeed("ready-to-stop", member);
                cluster.handle.processes().kill(List.of(member));
                ClusterFolder.deleteTree(cluster.folder.dataDir(member));
                Invocation.of("process", "replace", member, "--dir=" + dir, "--host=127.0.0.2")
                        .output();
            }
            cluster.succeed("down");
            Files.writeString(otherHost.resolve("cluster.toml"), firstFile);
        }
        for (String shared : List.of("credentials", "data", "archive")) {
            Files.createSymbolicLink(otherHost.resolve(shared), dir.resolve(shared));
        }
        Path mark = ClusterFolder.open(dir).dataDir("funds-0").resolve("admitted");
        Files.delete(mark);

        try (TestCluster moved = new TestCluster(ClusterFolder.open(dir));
                TestCluster stale = new TestCluster(ClusterFolder.open(otherHost))) {
            stale.handle.processes().start(List.of("funds-0"));
            moved.handle.processes().start(List.of("funds-1", LOST));

            TestCluster.await(() -> Files.exists(mark));
            assertThat(stale.handle.processes().exitCause("funds-0")).isEmpty();
        }
    }

    @Test
    void aReplacedMemberThatIsStartedAgainIsNotTakenForItsSuccessor(@TempDir Path lostMachine) throws IOException {
        try (TestCluster cluster = new TestCluster(dir)) {
            try (Stream<Path> files = Files.walk(dir)) {
                for (Path file : files.skip(1).toList()) {
                    Files.copy(file, lostMachine.resolve(dir.relativize(file)), StandardCopyOption.COPY_ATTRIBUTES);
                }
            }
            cluster.upAndFund();
            cluster.handle.processes().kill(List.of(LOST));
            ClusterFolder.deleteTree(cluster.folder.dataDir(LOST));
            Invocation.of("process", "replace", LOST, "--dir=" + dir, "--host=127.0.0.2")
                    .output();

            try (TestCluster returned = new TestCluster(ClusterFolder.open(lostMachine))) {
                assertThatThrownBy(() -> returned.handle.start(List.of(LOST), Duration.ofMinutes(5)))
                        .hasMessageContaining("has been replaced");
            }
        }
    }

    @Test
    void theSurvivorsInASecondPartitionAreToldAlthoughTheyAreCutFromTheFirst() {
        try (TestCluster cluster = new TestCluster(dir, "--tls", "--partitions=2", "--set=ailments=1")) {
            cluster.upAndFund();
            List<String> survivors = List.of("funds-3", "funds-4");
            cluster.succeed("hand-over", "--to=funds-3");
            cluster.handle.processes().kill(List.of("funds-5"));
            List<String> first = cluster.folder.spec().members(0);
            survivors.forEach(name -> InjectedFault.cut(first).inflict(cluster.folder, name));
            first.forEach(name -> InjectedFault.cut(survivors).inflict(cluster.folder, name));

            cluster.succeed("process replace", "funds-5", "--host=0.0.0.0", "--timeout=30");

            for (String name : survivors) {
                Folder data = new Folder(
                        new FolderDisk(cluster.folder.dataDir(name)),
                        "",
                        cluster.folder.file().id());
                assertThat(Relocations.read(data).tenure("funds-5").address()).startsWith("0.0.0.0:");
            }
        }
    }

    @Test
    void aMemberOfAPartitionThatTheClusterFileLacksIsReplacedWithNoLeader(@TempDir Path otherHost) throws IOException {
        try (TestCluster cluster = new TestCluster(dir, "--tls", "--set=mark_out_ms=600000")) {
            cluster.upAndFund();
            Files.copy(dir.resolve("cluster.toml"), otherHost.resolve("cluster.toml"));
            Files.createSymbolicLink(otherHost.resolve("credentials"), dir.resolve("credentials"));
            cluster.succeed("partition add");
            List<String> members = cluster.folder.reload().spec().members(1);
            List<String> survivors = members.subList(1, members.size());
            cluster.handle.processes().kill(members);
            cluster.handle.processes().start(survivors);
            TestCluster.await(() -> cluster.handle.status(survivors, Duration.ofSeconds(1)).stream()
                    .allMatch(state -> state.status() != null));

            Invocation.of("process", "replace", members.getFirst(), "--dir=" + otherHost, "--host=0.0.0.0")
                    .output();

            ClusterFolder older = ClusterFolder.open(otherHost);
            assertThat(older.spec().members(1)).containsExactlyInAnyOrderElementsOf(members);
            assertThat(older.member(members.getFirst()).address().host()).isEqualTo("0.0.0.0");
        }
    }

    @Test
    void aSecondReplacementFromAnOlderFileKeepsTheFirstWhichIsNotLoggedYet(@TempDir Path otherHost) throws IOException {
        try (TestCluster cluster = new TestCluster(dir, "--tls", "--set=mark_out_ms=600000")) {
            cluster.upAndFund();
            cluster.succeed("ready-to-stop", LOST);
            cluster.handle.processes().kill(List.of(LOST));
            ClusterFolder.deleteTree(cluster.folder.dataDir(LOST));
            cluster.succeed("process replace", LOST, "--host=127.0.0.2");
            Files.copy(dir.resolve("cluster.toml"), otherHost.resolve("cluster.toml"));
            Files.createSymbolicLink(otherHost.resolve("credentials"), dir.resolve("credentials"));
            cluster.succeed("partition add");
            List<String> lost = List.of(LOST, "funds-3");
            List<String> survivors = List.of("funds-0", "funds-1", "funds-4", "funds-5");
            try (TestCluster grown = new TestCluster(ClusterFolder.open(dir))) {
                grown.handle
                        .processes()
                        .kill(Stream.concat(lost.stream(), survivors.stream()).toList());
                grown.handle.processes().start(survivors);
                TestCluster.await(() -> grown.handle.status(survivors, Duration.ofSeconds(1)).stream()
                        .allMatch(state -> state.status() != null));

                for (String name : lost) {
                    Invocation.of("process", "replace", name, "--dir=" + otherHost, "--host=0.0.0.0")
                            .output();
                }

                ClusterFolder older = ClusterFolder.open(otherHost);
                assertThat(lost.stream()
                                .map(name -> older.member(name).address().host()))
                        .containsOnly("0.0.0.0");
            }
        }
    }

    @Test
    void theOnlyGatewayCanBeReplaced() {
        try (TestCluster cluster = new TestCluster(dir)) {
            cluster.upAndFund();
            TestCluster.awaitSettled(dir);
            String balances = cluster.succeed("balances");
            cluster.handle.processes().kill(List.of("gateway-0"));

            Invocation.of("process", "replace", "gateway-0", "--dir=" + dir, "--host=127.0.0.2")
                    .output();

            assertThat(ClusterFolder.open(dir).member("gateway-0").address().host())
                    .isEqualTo("127.0.0.2");
            assertThat(cluster.succeed("balances")).isEqualTo(balances);
        }
    }

    private static void losePowerAndOneDisk(TestCluster cluster) {
        cluster.handle.processes().kill(cluster.folder.names());
        ClusterFolder.deleteTree(cluster.folder.dataDir(LOST));
        cluster.handle
                .processes()
                .start(cluster.folder.names().stream()
                        .filter(name -> !name.equals(LOST))
                        .toList());
        TestCluster.await(() -> cluster.handle.status(List.of("funds-0", "funds-1"), Duration.ofSeconds(1)).stream()
                .allMatch(state -> state.status() != null));
    }
}
