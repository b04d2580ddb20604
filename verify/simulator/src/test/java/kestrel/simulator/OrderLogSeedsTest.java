package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Storms on venues that have an order log, or get one with their second partition. */
class OrderLogSeedsTest {
    @ParameterizedTest
    @ValueSource(longs = {4, 8, 12, 52})
    void everyBatchIsOrderedOnce(long seed) {
        assertThat(Run.withOrderLog(seed, null).failure()).isEmpty();
    }
}
