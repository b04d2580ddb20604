package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each seed takes minutes, so they run only with {@code -DthousandMachines}. SharedReadsTest and DegradationTest guard their causes. */
@EnabledIfSystemProperty(named = "thousandMachines", matches = "true")
class ThousandMachinesTest {
    @ParameterizedTest
    @ValueSource(longs = {149_922, 149_924})
    void aCrowdOfTwinsCatchesUpOnceTheFaultsEnd(long seed) {
        assertThat(Run.of(seed, 1000, null).failure()).isEmpty();
    }

    @Test
    void movesOfTwinsDoNotCauseMoreMoves() {
        assertThat(Run.of(7_100_002, 1000, null).failure()).isEmpty();
    }
}
