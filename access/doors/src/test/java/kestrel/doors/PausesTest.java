package kestrel.doors;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PausesTest {
    private static final long SECOND = 1_000_000_000;

    private final Pauses pauses = new Pauses(0);

    @Test
    void whatIsReadJustAfterAPauseMayBeAsOldAsItsStart() {
        tick(0, SECOND);
        assertThat(pauses.earliestArrivalNanos(SECOND + 1)).isEqualTo(SECOND + 1);
        assertThat(pauses.earliestArrivalNanos(3 * SECOND))
                .as("another thread wakes first")
                .isEqualTo(SECOND);
        tick(3 * SECOND, 3 * SECOND + SECOND / 10);
        assertThat(pauses.earliestArrivalNanos(3 * SECOND + SECOND / 10)).isEqualTo(SECOND);
        tick(3 * SECOND + SECOND / 10, 4 * SECOND);
        assertThat(pauses.earliestArrivalNanos(4 * SECOND)).isEqualTo(4 * SECOND);
    }

    @Test
    void pausesWithNoTimeToReadBetweenThemAreOne() {
        tick(0, SECOND);
        pauses.onTick(2 * SECOND);
        pauses.onTick(3 * SECOND);
        assertThat(pauses.earliestArrivalNanos(3 * SECOND)).isEqualTo(SECOND);
    }

    private void tick(long fromNanos, long toNanos) {
        for (long nanos = fromNanos; nanos <= toNanos; nanos += Pauses.TICK_NANOS) {
            pauses.onTick(nanos);
        }
    }
}
