package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each drill by itself, with no storm before it. Odd seeds give each host an archive of its own. */
@Tag("slow")
class DrillsTest {
    private static final int SEEDS = 12;

    @ParameterizedTest
    @EnumSource(
            names = {"REPLACED_MEMBER", "SAME_ADDRESS"},
            mode = EnumSource.Mode.EXCLUDE)
    void nothingIsLost(Drill drill) {
        for (long seed = 1; seed <= SEEDS; seed++) {
            assertThat(Run.ofDrill(seed, drill, null).failure())
                    .as("seed " + seed)
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @MethodSource("memberSeeds")
    void aReplacedMachineNeverCountsAndStops(long seed) {
        assertThat(Run.ofDrill(seed, Drill.REPLACED_MEMBER, null).failure()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void ofTwoMachinesAtOneAddressOnlyOneCounts(long seed) {
        assertThat(Run.ofDrill(seed, Drill.SAME_ADDRESS, null).failure()).isEmpty();
    }

    static LongStream memberSeeds() {
        return LongStream.rangeClosed(1, 4 * SEEDS);
    }
}
