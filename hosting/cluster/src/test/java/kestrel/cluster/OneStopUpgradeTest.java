package kestrel.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import kestrel.cluster.legacy.OneStopUpgrade;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OneStopUpgradeTest {
    /** Stands in for a process of an earlier release, until its input ends. */
    static final class Earlier {
        private Earlier() {}

        public static void main(String[] arguments) throws IOException {
            try (var _ = ProcessLock.acquire(Path.of(arguments[0]), "the process")) {
                System.out.println("running");
                var _ = System.in.read();
            }
        }
    }

    @Test
    void severalPartitionsAreUpgradedOnlyOnceEveryEarlierProcessHasStopped(@TempDir Path path)
            throws IOException, InterruptedException {
        ClusterFolder.create(path, new ClusterPlan(Layout.SMALL), ClusterFolderTest.LISTING)
                .createRunFolder();
        Path file = path.resolve("cluster.toml");
        String upgraded = Files.readString(file);
        String released = upgraded.replace("version = " + FolderVersion.CURRENT, "version = 4");
        Files.writeString(file, released);
        ClusterFolder folder = ClusterFolder.open(path);
        Process earlier = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Earlier.class.getName(),
                        folder.lockFile("gateway-0").toString())
                .start();
        try {
            assertThat(earlier.inputReader().readLine()).isEqualTo("running");

            assertThatThrownBy(() -> OneStopUpgrade.begin(folder))
                    .hasMessageContaining("gateway-0 still runs an earlier release");
            assertThat(file).hasContent(released);
        } finally {
            earlier.destroyForcibly().waitFor();
        }

        OneStopUpgrade.begin(folder);

        assertThat(file).hasContent(released.replace("version = 4", "version = 5"));
    }
}
