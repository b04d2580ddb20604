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
import kestrel.cluster.injection.InjectedFault;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.platform.Address;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Maintenance, as a fleet's tool does it. */
@Timeout(600)
class StopLeaseTest {
    @TempDir
    Path dir = Path.of("");

    @Test
    void ofTwoThatCoverForEachOtherOnlyOneMayStopUntilItIsBack() {
        try (TestCluster cluster = new TestCluster(dir, "--gateways=2")) {
            cluster.upAndFund();
            List<String> first = List.of("funds-0", "settlement-0", "gateway-0");
            List<String> second = List.of("funds-1", "settlement-1", "gateway-1");
            for (int i = 0; i < first.size(); i++) {
                cluster.succeed("ready-to-stop", first.get(i));
                String rival = second.get(i);
                String holder = first.get(i);
                TestCluster.await(() -> {
                    Invocation asked = cluster.run("ready-to-stop", rival, "--timeout=0.2");
                    assertThat(asked.code()).isNotZero();
                    return asked.err().contains(holder) && asked.err().contains("has been told that it can stop");
                });
            }

            cluster.handle.processes().stop(first);
            cluster.handle.start(first, Duration.ofMinutes(3));
            second.forEach(name -> cluster.succeed("ready-to-stop", name));
            cluster.trade(10);
        }
    }

    @Test
    void anOlderClusterFileHidesNoProcessAndAPausedOneGetsNoYes() throws IOException {
        try (TestCluster cluster = new TestCluster(dir, "--gateways=1")) {
            cluster.upAndFund();
            String earlier = Files.readString(dir.resolve("cluster.toml"));
            cluster.succeed("process add gateway");
            String current = Files.readString(dir.resolve("cluster.toml"));
            cluster.succeed("ready-to-stop", "gateway-1");
            try {
                Files.writeString(dir.resolve("cluster.toml"), earlier);
                awaitRefusal(cluster, "gateway-0", "gateway-1 has been told that it can stop");
                TestCluster.await(() -> cluster.succeed("status").contains("gateway-1"));
            } finally {
                Files.writeString(dir.resolve("cluster.toml"), current);
            }

            cluster.handle.processes().pause(List.of("funds-2"));
            try {
                awaitRefusal(cluster, "funds-2", "funds-2 does not answer, but may still run");
            } finally {
                cluster.handle.processes().kill(List.of("funds-2"));
            }
            cluster.succeed("ready-to-stop", "funds-2");
        }
    }

    /** A file with a port on which nothing listens stands for a firewall that rejects this host alone. */
    @Test
    void aMemberThatOnlyTheAskerCannotReachGetsNoYes(@TempDir Path elsewhere) throws IOException {
        try (TestCluster cluster = new TestCluster(dir)) {
            cluster.upAndFund();
            ClusterFolder folder = ClusterFolder.open(dir);
            cluster.handle.processes().kill(List.of("spare-0"));
            Files.createDirectory(elsewhere.resolve("credentials"));
            for (String file : List.of("credentials/cluster.toml", "credentials/operator.toml")) {
                Files.copy(dir.resolve(file), elsewhere.resolve(file));
            }
            Files.writeString(
                    elsewhere.resolve("cluster.toml"),
                    Files.readString(dir.resolve("cluster.toml"))
                            .replace(
                                    folder.member("funds-2").address().toString(),
                                    folder.member("spare-0").address().toString()));

            Invocation asked = Invocation.of("ready-to-stop", "--dir=" + elsewhere, "funds-2", "--timeout=0.2");
            assertThat(asked.code()).isNotZero();
            assertThat(asked.err()).contains("funds-2 does not answer, but may still run");

            // No interface has this address, so it stands for another machine, which refuses everyone.
            Address spare = folder.member("spare-0").address();
            Files.writeString(
                    elsewhere.resolve("cluster.toml"),
                    Files.readString(dir.resolve("cluster.toml")).replace(spare.toString(), "0.0.0.0:" + spare.port()));
            Invocation askedAfar = Invocation.of("ready-to-stop", "--dir=" + elsewhere, "spare-0", "--timeout=0.2");
            assertThat(askedAfar.code()).isNotZero();
            assertThat(askedAfar.err()).contains("spare-0 does not answer, but may still run");
        }
    }

    @Test
    void atAStandbyTooOnlyOneOfTwoMayStop() {
        try (TestCluster live = new TestCluster(dir.resolve("live"))) {
            live.upAndFund();
            live.succeed("standby init", "--out=" + dir.resolve("standby"), "--witness=" + dir.resolve("witness"));
            try (TestCluster standby = new TestCluster(ClusterFolder.open(dir.resolve("standby")))) {
                standby.succeed("up");
                standby.succeed("ready-to-stop", "funds-1");
                awaitRefusal(standby, "funds-2", "funds-1 has been told that it can stop");

                standby.succeed("restart", "funds-1");
                standby.succeed("ready-to-stop", "funds-2");
            }
        }
    }

    private static void awaitRefusal(TestCluster cluster, String process, String reason) {
        TestCluster.await(() -> {
            Invocation asked = cluster.run("ready-to-stop", process, "--timeout=0.2");
            assertThat(asked.code()).isNotZero();
            return asked.err().contains(reason);
        });
    }

    @Test
    void aMemberIsLostWhileAnotherIsInMaintenance() {
        try (TestCluster cluster = new TestCluster(dir)) {
            cluster.upAndFund();
            loseDuringMaintenance(cluster, "funds-0", "funds-2");
            cluster.succeed("up");
            cluster.trade(10);

            // For good, this time.
            loseDuringMaintenance(cluster, "funds-0", "funds-1");
            ClusterFolder.deleteTree(cluster.folder.dataDir("funds-1"));
            cluster.succeed("process replace", "funds-1", "--host=127.0.0.2");
            cluster.trade(10);
            cluster.succeed("audit");
        }
    }

    /** The moment after a hand-over, made to last: the others have a leader, and this member has yet to hear from it. */
    @Test
    void aMemberBetweenLeadersMayStopOnlyOnceItIsInMaintenance() {
        try (TestCluster cluster = new TestCluster(dir, "--set=mark_out_ms=600000", "--set=ailments=1")) {
            cluster.upAndFund();
            List<String> members = cluster.folder.spec().members(0);
            members.forEach(name -> InjectedFault.cut(name.equals("funds-0") ? members : List.of("funds-0"))
                    .inflict(cluster.folder, name));
            TestCluster.await(() -> members.stream().allMatch(name -> isLive(cluster, name) != name.equals("funds-0")));

            Invocation asked = cluster.run("ready-to-stop", "funds-0", "--timeout=5");
            assertThat(asked.code()).as(asked.out()).isNotZero();

            members.forEach(name -> InjectedFault.NONE.inflict(cluster.folder, name));
            loseDuringMaintenance(cluster, "funds-0", "funds-2");
            cluster.succeed("up");
            cluster.trade(10);
        }
    }

    private static boolean isLive(TestCluster cluster, String member) {
        return cluster.logOf(member, ServiceNames.funds(0)).live();
    }

    @Test
    void aZoneRestartsTogetherAndApartFromTheOthers() {
        try (TestCluster cluster =
                new TestCluster(dir, "--hosts=127.0.0.1/a,127.0.0.2/b,127.0.0.3/c", "--gateways=2")) {
            cluster.upAndFund();
            List<List<String>> waves = cluster.run("restart")
                    .err()
                    .lines()
                    .filter(line -> line.startsWith("restarted "))
                    .map(line -> List.of(line.substring("restarted ".length()).split(", ", -1)))
                    .toList();
            assertThat(waves.stream().flatMap(List::stream))
                    .containsExactlyInAnyOrderElementsOf(cluster.folder.names());
            assertThat(waves).anyMatch(wave -> wave.size() > 1);
            assertThat(waves)
                    .allMatch(wave -> wave.stream()
                                    .map(name -> cluster.folder.member(name).zone())
                                    .distinct()
                                    .count()
                            == 1);
            cluster.trade(10);
        }
    }

    private static void loseDuringMaintenance(TestCluster cluster, String away, String lost) {
        cluster.succeed("ready-to-stop", away);
        cluster.handle.processes().stop(List.of(away));
        cluster.trade(10);
        cluster.handle.processes().kill(List.of(lost));
        cluster.handle.processes().start(List.of(away));
        TestCluster.await(() -> Stream.of(away + ": waiting to hear from " + lost, "kestrel process replace")
                .allMatch(cluster.succeed("status")::contains));
    }
}
