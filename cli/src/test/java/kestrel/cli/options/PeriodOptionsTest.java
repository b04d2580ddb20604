package kestrel.cli.options;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PeriodOptionsTest {
    @Test
    void datesBeyondTheStampsRangeStandForItsEnds() {
        assertThat(PeriodOptions.stamp("--to", "9999-12-31")).isGreaterThan(PeriodOptions.stamp("--to", "2200-01-01"));
        assertThat(PeriodOptions.stamp("--from", "0001-01-01")).isZero();
    }
}
