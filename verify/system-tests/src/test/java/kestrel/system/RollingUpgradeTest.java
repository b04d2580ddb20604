package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** From this build to a made-up next release. */
@Timeout(900)
class RollingUpgradeTest {
    private static final String NEXT = "../next-release/kestrel";

    @Test
    void aVenueGoesForwardAndBackAndFinalizesWithKillsAtEachStep() {
        CheckedRuns.chaos("rolling-upgrade-kills --to " + NEXT, "faults");
    }

    @Test
    void mixedReleasesKeepThePromisesInSimulatedStorms() throws IOException, InterruptedException {
        Process sim = new ProcessBuilder(NEXT, "sim", "--seed=1", "--runs=12", "--threads=2")
                .redirectErrorStream(true)
                .start();
        String output = new String(sim.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(sim.waitFor()).as(output).isZero();
    }
}
