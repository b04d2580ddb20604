package kestrel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import kestrel.replication.LogQuota.Claim;
import org.junit.jupiter.api.Test;

class LogQuotaTest {
    private static final long HEAVY = 1;
    private static final long LIGHT = 2;

    @Test
    void newConnectionsBuyAKeyOnlyASmallPartOfTheRoom() {
        LogQuota quota = new LogQuota();
        quota.serve(0, 1 << 30);
        long connections = 0;
        while (quota.allows(HEAVY, connections, Claim.ORDINARY)) {
            quota.charge(HEAVY, connections++, 30_000);
        }
        assertThat(connections * 30_000).isLessThan((1 << 30) / 64);
    }

    @Test
    void aKeyPastItsOverdraftStillAttachesAndOneFarPastItStillCancels() {
        LogQuota quota = new LogQuota();
        quota.serve(0, 1 << 30);
        long connections = 0;
        while (quota.allows(HEAVY, connections, Claim.LARGE)) {
            quota.charge(HEAVY, connections++, 30_000);
        }
        assertThat(quota.allows(HEAVY, connections, Claim.ORDINARY)).isTrue();
        while (quota.allows(HEAVY, connections, Claim.ORDINARY)) {
            quota.charge(HEAVY, connections++, 30_000);
        }

        assertThat(connections * 30_000).isLessThan((1 << 30) / 64);
        assertThat(quota.allows(HEAVY, connections, Claim.CANCELS)).isTrue();
        assertThat(quota.allows(HEAVY, 0, Claim.CANCELS)).as("in debt itself").isFalse();
    }

    @Test
    void aKeyThatLogsAllItCanForADayStaysWithinTheRoomAndHoldsUpNoOther() {
        LogQuota quota = new LogQuota();
        long room = 1 << 30;
        for (long now = 0; now < Duration.ofDays(1).toNanos(); now = quota.dueAtNanos()) {
            quota.serve(now, room);
            while (quota.allows(HEAVY, 1, Claim.LARGE)) {
                quota.charge(HEAVY, 1, 30_000);
                room -= 30_000;
            }
            assertThat(quota.allows(LIGHT, 2, Claim.LARGE)).isTrue();
            assertThat(quota.allows(HEAVY, 3, Claim.LARGE))
                    .as("the key's other connection")
                    .isTrue();
            quota.charge(LIGHT, 2, 16);
            quota.charge(HEAVY, 3, 16);
            room -= 72;
            quota.endServing();
            assertThat(quota.dueAtNanos() - now).isLessThanOrEqualTo(LogQuota.LONGEST_GAP_NANOS);
        }
        assertThat(room).isBetween((1L << 30) / 8, (1L << 30) / 6);
    }
}
