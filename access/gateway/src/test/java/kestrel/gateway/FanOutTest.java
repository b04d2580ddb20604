package kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FanOutTest {
    private static final int CONNECTIONS = 2000;

    /** Writes surplus copies whenever the key can afford them, for ten seconds. Returns the share of that time which they took. */
    private static double shareOfTime(long nanosPerCopy) {
        FanOut key = new FanOut();
        long busyNanos = 0;
        long nowNanos = 0;
        for (long event = 1; nowNanos < 10e9; event++) {
            long nanos = 0;
            for (int i = 0; i < CONNECTIONS; i++) {
                nanos += key.affords(event, false, 1, nowNanos) && !key.wasFree() ? nanosPerCopy : 0;
            }
            key.chargeTime(nanos);
            busyNanos += nanos;
            nowNanos += nanos == 0 ? 1_000_000 : nanos;
        }
        return (double) busyNanos / nowNanos;
    }

    @ParameterizedTest
    @ValueSource(longs = {30, 150, 450})
    void aKeysCopiesTakeAQuarterOfTheLoopHoweverSlowTheyAre(long nanosPerCopy) {
        assertThat(shareOfTime(nanosPerCopy)).isBetween(0.2, 0.3);
    }
}
