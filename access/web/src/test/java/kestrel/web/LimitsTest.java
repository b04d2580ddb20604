package kestrel.web;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LimitsTest {
    @ParameterizedTest
    @CsvSource({"1,0,1", "1,40000,3", "1,65536,3", "1,65537,4", "5,40000,15", "1,33554432,30", "30,40000,30"})
    void aSlowReaderGetsOneMoreTimeoutForEach32KiBUpToHalfAMinute(long timeout, long unsplitBytes, long allowed) {
        assertThat(Limits.allowedSilenceNanos(SECONDS.toNanos(timeout), unsplitBytes))
                .isEqualTo(SECONDS.toNanos(allowed));
    }
}
