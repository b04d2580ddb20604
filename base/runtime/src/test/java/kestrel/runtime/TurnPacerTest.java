package kestrel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TurnPacerTest {
    private long gapNanos = 400;
    private boolean isCrowded;
    private long nowNanos;
    private final TurnPacer pacer = new TurnPacer(() -> gapNanos, () -> isCrowded);

    private long restAfterWorking(long nanos) {
        nowNanos += TurnPacer.LOOK_NANOS;
        pacer.onWoken(nowNanos);
        return pacer.restNanos(nowNanos + nanos);
    }

    @Test
    void aThreadRestsForWhatItsWorkHasLeftOfTheGap() {
        assertThat(pacer.restNanos(0)).isZero();
        assertThat(restAfterWorking(100)).isEqualTo(300);
        assertThat(restAfterWorking(500)).isZero();
    }

    @Test
    void itNeverRestsWhereLinksAreNotPaced() {
        gapNanos = 0;
        isCrowded = true;
        assertThat(restAfterWorking(0)).isZero();
    }

    @Test
    void theGapIsStretchedOnlyWhileTheMachineIsCrowded() {
        isCrowded = true;
        for (int look = 0; look < 100; look++) {
            var _ = restAfterWorking(0);
        }
        assertThat(restAfterWorking(0)).isEqualTo((long) (TurnPacer.MOST_STRETCH * gapNanos));

        isCrowded = false;
        for (int look = 0; look < 25; look++) {
            var _ = restAfterWorking(0);
        }
        assertThat(restAfterWorking(0)).isEqualTo(gapNanos);
    }
}
