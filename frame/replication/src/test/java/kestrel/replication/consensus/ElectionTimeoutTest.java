package kestrel.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ElectionTimeoutTest {
    private final ElectionTimeout patience = new ElectionTimeout(100);

    @Test
    void aLeaderThatStaysAwayChangesNothing() {
        patience.onGivenUp(0);
        patience.onHeardAgain(ElectionTimeout.SOON_NANOS);
        assertThat(patience.nanos(ElectionTimeout.SOON_NANOS)).isEqualTo(100);
    }

    @Test
    void itDoublesOnceForEachFalseAlarmAndHalvesWithTime() {
        for (long expected : new long[] {200, 400, 400}) {
            patience.onGivenUp(0);
            patience.onHeardAgain(0);
            patience.onHeardAgain(0);
            assertThat(patience.nanos(0)).isEqualTo(expected);
        }
        assertThat(patience.nanos(ElectionTimeout.HALF_LIFE_NANOS)).isEqualTo(200);
        assertThat(patience.nanos(9 * ElectionTimeout.HALF_LIFE_NANOS)).isEqualTo(100);
    }
}
