package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.ClusterPlan;
import kestrel.cluster.ProcessState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A funds machine is destroyed, and no operator comes. */
@Timeout(300)
class HealingTest {
    private static final String LOST = "funds-1";
    private static final String ADDED = "funds-5";

    @TempDir
    Path dir = Path.of("");

    @Test
    void theSparesMachineTakesItsPlaceAndCounts() {
        try (TestCluster cluster = withSpareOn("127.0.0.5")) {
            destroyMember(cluster);
            awaitHealing(cluster, LOST);

            cluster.succeed("ready-to-stop funds-0");
            cluster.handle.processes().kill(List.of("funds-0"));
            cluster.trade(100);
            cluster.succeed("up");
            cluster.succeed("audit");
        }
    }

    @Test
    void aMemberThatTheSparesFileLacksIsHealedAndAgainOverItsOldFiles() throws IOException {
        try (TestCluster cluster = withSpareOn("127.0.0.5")) {
            cluster.upAndFund();
            Path file = dir.resolve("cluster.toml");
            String earlier = Files.readString(file);
            cluster.succeed("partition add", "--hosts=127.0.0.6,127.0.0.7,127.0.0.8");
            cluster.folder.reload();
            Files.writeString(file, earlier);
            cluster.handle.processes().kill(List.of(ADDED));
            awaitHealing(cluster, ADDED);

            String healed = Files.readString(file);
            cluster.succeed("ready-to-stop", ADDED);
            cluster.handle.processes().kill(List.of(ADDED));
            Files.move(cluster.folder.dataDir(ADDED), dir.resolve("left"));
            cluster.succeed("process replace", ADDED, "--host=127.0.0.9");
            cluster.handle.processes().kill(List.of("spare-0", ADDED));
            ClusterFolder.deleteTree(cluster.folder.dataDir(ADDED));
            Files.move(dir.resolve("left"), cluster.folder.dataDir(ADDED));
            Files.writeString(file, healed);
            cluster.handle.processes().start(List.of("spare-0"));
            awaitHealing(cluster, ADDED);
        }
    }

    private static void awaitHealing(TestCluster cluster, String member) {
        TestCluster.await(() -> ClusterFolder.open(cluster.folder.path())
                .spec()
                .find(member)
                .filter(process -> process.address().host().equals("127.0.0.5"))
                .isPresent());
        cluster.folder.reload();
        TestCluster.await(
                () -> cluster.handle.status(List.of(member)).getFirst().health() == ProcessState.Health.LIVE);
    }

    @Test
    void noMemberMovesToTheMachineOfAnother() {
        try (TestCluster cluster = withSpareOn("127.0.0.2")) {
            destroyMember(cluster);
            TestCluster.await(() -> Stream.of("funds-0", "funds-2")
                    .anyMatch(member -> contentOf(
                                    cluster.folder.outputFile(member).toFile())
                            .contains("no spare can take the place of")));
            assertThat(cluster.folder.reload().member(LOST).address().host()).isEqualTo("127.0.0.3");
        }
    }

    private TestCluster withSpareOn(String host) {
        return new TestCluster(
                dir,
                "--base-port=" + ClusterPlan.findFreePorts(40),
                "--host=funds-0=127.0.0.2",
                "--host=funds-1=127.0.0.3",
                "--host=funds-2=127.0.0.4",
                "--host=spare-0=" + host,
                "--set=mark_out_ms=1000",
                "--set=replace_member_ms=3000");
    }

    private static void destroyMember(TestCluster cluster) {
        cluster.upAndFund();
        cluster.trade(100);
        cluster.handle.processes().kill(List.of(LOST));
        ClusterFolder.deleteTree(cluster.folder.dataDir(LOST));
    }
}
