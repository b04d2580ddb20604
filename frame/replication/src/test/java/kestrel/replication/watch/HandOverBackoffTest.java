package kestrel.replication.watch;

import static kestrel.pipeline.health.Degradation.FUNDS_LINK;
import static kestrel.pipeline.health.Degradation.SLOW_DISK;
import static kestrel.replication.watch.HandOverBackoff.FIRST_TENURE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HandOverBackoffTest {
    private final HandOverBackoff backoff = new HandOverBackoff();

    @Test
    void onlyTheFirstLeaderToShowAKindOfFaultHandsOverAtOnce() {
        backoff.onDegradedLeader(1, FUNDS_LINK, 1);
        backoff.onDegradedLeader(2, FUNDS_LINK, 2);
        assertThat(backoff.leastTenureNanos(2, FUNDS_LINK)).isEqualTo(FIRST_TENURE_NANOS);

        backoff.onDegradedLeader(3, SLOW_DISK, 3);
        assertThat(backoff.leastTenureNanos(3, SLOW_DISK)).isZero();

        backoff.onDegradedLeader(4, SLOW_DISK, 4);
        assertThat(backoff.leastTenureNanos(4, SLOW_DISK)).isEqualTo(FIRST_TENURE_NANOS);
    }

    @Test
    void aFaultThatWasNotNamedMayHaveBeenAny() {
        backoff.onDegradedLeader(1, null, 1);
        backoff.onDegradedLeader(2, SLOW_DISK, 2);

        assertThat(backoff.leastTenureNanos(2, SLOW_DISK)).isEqualTo(FIRST_TENURE_NANOS);
    }
}
