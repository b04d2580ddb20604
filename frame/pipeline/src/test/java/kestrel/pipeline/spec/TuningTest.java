package kestrel.pipeline.spec;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TuningTest {
    @Test
    void shardLogsOutlastTheGraceByTheAgeOfAQuietCursor() {
        assertThat(Tuning.DEFAULT.shardLogNanos())
                .isGreaterThan(Tuning.DEFAULT.nanos(Setting.RESUME_GRACE_MS) + Tuning.CURSOR_NANOS);
        assertThat(Tuning.DEFAULT.with(Setting.RESUME_GRACE_MS, 0).shardLogNanos())
                .isZero();
    }
}
