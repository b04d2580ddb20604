package kestrel.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackoffTest {
    @ParameterizedTest
    @CsvSource({"0, 20", "1, 40", "3, 160", "4, 250", "59, 250", "64, 250", "2147483647, 250"})
    void pausesSpreadOverTheUpperHalfOfADoublingTime(int earlierPauses, long whole) {
        Backoff backoff = new Backoff(20, 250);
        SplittableRandom random = new SplittableRandom(1);

        LongSummaryStatistics pauses = LongStream.generate(() -> backoff.pauseNanos(earlierPauses, random))
                .limit(10_000)
                .summaryStatistics();

        assertThat(pauses.getMin()).isEqualTo(whole / 2);
        assertThat(pauses.getMax()).isEqualTo(whole);
    }
}
