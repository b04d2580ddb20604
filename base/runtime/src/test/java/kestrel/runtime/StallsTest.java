package kestrel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StallsTest {
    private static final long MILLI = 1_000_000;

    private final Stalls stalls = new Stalls();

    @Test
    void oneStopCountsForNothingHoweverLong() {
        stalls.add(2000 * MILLI, 2000 * MILLI);

        assertThat(stalls.share(2000 * MILLI)).isZero();
    }

    @Test
    void stopsThatKeepComingCountUntilTheyEnd() {
        for (long tenth = 1; tenth <= 5; tenth++) {
            stalls.add(50 * MILLI, tenth * 100 * MILLI);
        }

        assertThat(stalls.share(500 * MILLI)).isEqualTo(0.4);
        assertThat(stalls.share(500 * MILLI + Stalls.WINDOW_NANOS)).isZero();
    }
}
