package kestrel.races;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openjdk.jcstress.Main;
import org.openjdk.jcstress.infra.runners.TestList;

/** Runs every race of this module briefly. {@code -Draces.millis=60000} runs each for longer. */
@Tag("slow")
class RacesTest {
    private static final String JVM_OPTIONS = "-XX:+UseSerialGC --enable-native-access=ALL-UNNAMED"
            + " --add-opens=java.base/jdk.internal.misc=ALL-UNNAMED";

    @Test
    void noHandOffHasAForbiddenOutcome(@TempDir Path folder) throws IOException, InterruptedException {
        Path output = folder.resolve("output");
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "-jvmArgs",
                JVM_OPTIONS,
                "-time",
                System.getProperty("races.millis", "1000")));
        // One JVM for each race, on two cores that it shares with other tests.
        command.addAll(List.of("-v -c 2 -f 1 -fsm 1 -iters 2 -sc false -af NONE".split(" ", -1)));

        int exitCode = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start()
                .waitFor();

        String report = Files.readString(output);
        assertThat(exitCode).as(report).isZero();
        // A race that cannot be run is skipped without an error.
        assertThat(TestList.tests())
                .isNotEmpty()
                .allSatisfy(race -> assertThat(report).contains("[OK] " + race));
    }
}
