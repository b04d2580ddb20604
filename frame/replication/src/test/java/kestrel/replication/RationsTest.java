package kestrel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class RationsTest {
    private static final long HEAVY = 1;
    private static final long LIGHT = 2;

    @Test
    void aKeyThatLogsAllItCanForADayStaysWithinTheRoomAndHoldsUpNoOther() {
        Rations rations = new Rations();
        long room = 1 << 30;
        for (long now = 0; now < Duration.ofDays(1).toNanos(); now = rations.dueAtNanos()) {
            rations.serve(now, room);
            while (rations.allows(HEAVY)) {
                rations.charge(HEAVY, 30_000);
                room -= 30_000;
            }
            assertThat(rations.allows(LIGHT)).isTrue();
            rations.charge(LIGHT, 16);
            room -= 56;
            rations.endServing();
            assertThat(rations.dueAtNanos() - now).isLessThanOrEqualTo(Rations.LONGEST_GAP_NANOS);
        }
        assertThat(room).isBetween((1L << 30) / 8, (1L << 30) / 2);
    }
}
