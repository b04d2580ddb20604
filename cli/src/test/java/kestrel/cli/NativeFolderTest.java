package kestrel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NativeFolderTest {
    /** Mounting a folder as noexec takes privileges, so a missing one stands in for it. */
    @Test
    void snapshotsWorkWhereTheTemporaryFolderCannotHoldALibrary(@TempDir Path home)
            throws IOException, InterruptedException {
        Process simulation = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:TieredStopAtLevel=1",
                        "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                        "-Djava.io.tmpdir=" + home.resolve("missing"),
                        "-Duser.home=" + home,
                        "-cp",
                        System.getProperty("java.class.path"),
                        Main.class.getName(),
                        "sim",
                        "--seed=1",
                        "--runs=2")
                .redirectErrorStream(true)
                .start();
        String output = new String(simulation.getInputStream().readAllBytes(), UTF_8);

        assertThat(simulation.waitFor()).as(output).isZero();
        assertThat(output).contains("snapshot_loaded");
    }
}
