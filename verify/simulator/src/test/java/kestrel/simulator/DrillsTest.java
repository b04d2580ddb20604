package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each drill by itself, with no storm before it. Odd seeds give each host an archive of its own. */
@Tag("slow")
class DrillsTest {
    private static final int SEEDS = 12;

    @ParameterizedTest
    @EnumSource(names = "REPLACED_MEMBER", mode = EnumSource.Mode.EXCLUDE)
    void nothingIsLost(Drill drill) {
        play(drill, SEEDS);
    }

    @Test
    void aReplacedMachineNeverCountsAndStops() {
        play(Drill.REPLACED_MEMBER, 4 * SEEDS);
    }

    private static void play(Drill drill, int seeds) {
        for (long seed = 1; seed <= seeds; seed++) {
            assertThat(Run.ofDrill(seed, drill, null).failure())
                    .as("seed " + seed)
                    .isEmpty();
        }
    }
}
