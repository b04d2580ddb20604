package kestrel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BatchPacerTest {
    private static final long BYTES_PER_REQUEST = 20;

    private final BatchPacer pacer = new BatchPacer(0, 0);
    private long logEnd;
    private long nowNanos;

    @Test
    void thePeakRateWithItsBurstsIsNotHeldBack() {
        for (int i = 0; i < 10; i++) {
            run(279_000, 199, false);
            run(3_000_000, 1, false);
            assertThat(pacer.sealGapNanos(0)).isZero();
        }
    }

    @Test
    void aHigherRateIsHeldBackUntilItFalls() {
        run(600_000, 200, false);
        assertThat(pacer.roundGapNanos(1000)).isPositive().isLessThan(pacer.sealGapNanos(1000));
        assertThat(pacer.sealGapNanos(1000)).isBetween(400_000L, 600_000L);

        run(1000, 200, false);
        assertThat(pacer.sealGapNanos(1000)).isZero();
    }

    @Test
    void aBurstGoesAtOnce() {
        run(600_000, 200, false);

        assertThat(pacer.sealGapNanos(20_000)).isZero();
        assertThat(pacer.roundGapNanos(20_000)).isZero();
    }

    @Test
    void aLeaderThatPollsHoldsNothingBack() {
        run(600_000, 200, true);

        assertThat(pacer.sealGapNanos(0)).isZero();
    }

    private void run(long rate, int millis, boolean polls) {
        for (int i = 0; i < millis; i++) {
            logEnd += rate * BYTES_PER_REQUEST / 1000;
            nowNanos += 1_000_000;
            pacer.observe(logEnd, polls, nowNanos);
        }
    }
}
