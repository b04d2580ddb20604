package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import kestrel.cli.Invocation;
import kestrel.cli.operate.UpgradeWitness;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.ClusterPlan;
import kestrel.cluster.FolderVersion;
import kestrel.cluster.legacy.OneStopUpgrade;
import kestrel.protocol.Rulebook;
import org.junit.jupiter.api.Test;

/** How a real venue of release 0.6.0, which has no witness, comes by one. */
class WitnessUpgradeTest extends ReleasedFixture {
    @Test
    void theStartThatUpgradesSeveralPartitionsChecksItsWitnessFirstAndThenPays() throws IOException {
        Path dir = unpackAsRealVenue("0.6.0-partitions.zip");
        String released = Files.readString(dir.resolve("cluster.toml"));

        assertThat(Invocation.in(dir, "up", "--witness=" + dir.resolve("inside"))
                        .err())
                .contains("cannot be in a site's folder");
        assertThat(dir.resolve("cluster.toml")).hasContent(released);

        // What a start leaves that is killed while it waits for its processes.
        assertThat(UpgradeWitness.prepare(ClusterFolder.open(dir), null)).isPresent();
        OneStopUpgrade.begin(ClusterFolder.open(dir));

        try (TestCluster venue = new TestCluster(ClusterFolder.open(dir))) {
            venue.succeed("up");
            withdraw(venue).output();
            assertThat(venue.succeed("venue show")).contains("open,0,1,", dir + "-witness");
        }
    }

    @Test
    void aForcedWitnessEndsTheClusterThatAnOlderBackupCameFrom() throws IOException {
        Path dir = unpackAsRealVenue("0.6.0.zip");
        try (TestCluster old = new TestCluster(ClusterFolder.open(dir))) {
            old.succeed("up");
            old.succeed("backup", "--to=" + work.resolve("latest"));
            succeed(
                    "restore --from=" + work.resolve("latest") + " --base-port=" + ClusterPlan.findFreePorts(40),
                    work.resolve("restored"));
            try (TestCluster restored = new TestCluster(ClusterFolder.open(work.resolve("restored")))) {
                assertThat(restored.folder.file().version()).isEqualTo(FolderVersion.of(Rulebook.LATEST));
                restored.succeed("up");
                assertThat(restored.run("upgrade finalize").err()).contains("name one with --witness");
                assertThat(restored.run("venue open").err()).contains("knows of no witness");
                String name = "venue witness " + work.resolve("witness");
                assertThat(restored.run(name).err()).contains("holds no payout log");
                assertThat(dir.resolve("archive/ended")).doesNotExist();

                restored.succeed(name, "--force", "--epoch=5");
                restored.succeed("venue open");
                withdraw(restored).output();
            }
            TestCluster.await(() -> old.run("status").out().contains("has opened elsewhere"));
        }
    }

    private Path unpackAsRealVenue(String release) throws IOException {
        unpack(ReleaseSample.FOLDER.resolve(release));
        Path dir = work.resolve("cluster");
        takeFreePorts(dir);
        Path file = dir.resolve("cluster.toml");
        String sample = Files.readString(file);
        assertThat(sample).contains("test = true");
        Files.writeString(file, sample.replace("test = true", "test = false"));
        return dir;
    }

    private Invocation withdraw(TestCluster venue) throws IOException {
        Path money = Files.writeString(work.resolve("money.csv"), "account,asset,amount\n1,USD,1\n");
        return venue.run("withdraw", "--batch=upgraded", "--file=" + money);
    }
}
