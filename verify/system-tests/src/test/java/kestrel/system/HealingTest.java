package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import kestrel.cli.Invocation;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.ClusterPlan;
import kestrel.cluster.ProcessState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Funds machines are destroyed, and nothing is restored. */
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

    @Test
    void twoLostMembersGoOnFromTheThirdWithOrdersAndKeys() {
        try (TestCluster cluster = new TestCluster(dir)) {
            cluster.upAndFund();
            cluster.trade(200);
            String orders = cluster.succeed("orders");
            destroy(cluster, List.of("funds-0", "funds-1"));
            cluster.succeed("up");
            assertThat(cluster.succeed("orders")).isEqualTo(orders);

            cluster.trade(200);
            orders = cluster.succeed("orders");
            destroy(cluster, List.of("funds-1", "funds-2"));
            assertThat(cluster.run("process replace funds-1", "--host=127.0.0.2")
                            .err())
                    .contains("name both members");
            cluster.succeed("process replace funds-1 funds-2", "--host=127.0.0.2,127.0.0.3");
            assertThat(cluster.succeed("orders")).isEqualTo(orders);
            cluster.trade(200);
            cluster.succeed("audit");
        }
    }

    @Test
    void aSurvivorThatWasAwayKeepsTheVenueDownAndStatusSaysWhy() {
        try (TestCluster cluster = new TestCluster(dir)) {
            cluster.upAndFund();
            cluster.handle.processes().kill(List.of("funds-2"));
            cluster.trade(100);
            wipe(cluster, List.of("funds-0", "funds-1"));

            assertThat(cluster.run("up").err()).contains("2 members have lost their logs");
            Invocation status = cluster.run("status");
            assertThat(status.out() + status.err()).contains("entries that funds-2 lacks", "forced recovery");
        }
    }

    /** Once the survivor has the whole log of a venue at rest. */
    private static void destroy(TestCluster cluster, List<String> members) {
        TestCluster.awaitSettled(cluster.folder.path());
        TestCluster.await(() -> Stream.of("funds-0", "funds-1", "funds-2")
                        .map(member -> cluster.logOf(member, "funds-0").end())
                        .distinct()
                        .count()
                == 1);
        wipe(cluster, members);
    }

    private static void wipe(TestCluster cluster, List<String> members) {
        cluster.handle.processes().kill(members);
        members.forEach(member -> ClusterFolder.deleteTree(cluster.folder.dataDir(member)));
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
        wipe(cluster, List.of(LOST));
    }
}
