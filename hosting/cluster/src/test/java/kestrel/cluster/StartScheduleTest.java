package kestrel.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StartScheduleTest {
    @Test
    void theLargestStartAtOnceAndTheRestFollowBySize() {
        Map<String, Duration> delays = StartSchedule.delays(crowd(40), Long::parseLong, 32);

        assertThat(delays).containsOnlyKeys(crowd(32));
        assertThat(crowd(32).reversed().stream().map(delays::get)).isSorted().doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4, 32, 128})
    void noneWaitsForMoreThanTwoSeconds(int cores) {
        assertThat(StartSchedule.delays(crowd(100), _ -> 0, cores).values())
                .isNotEmpty()
                .allMatch(delay -> delay.compareTo(Duration.ofSeconds(2)) <= 0);
    }

    @Test
    void aFewStartTogether() {
        assertThat(StartSchedule.delays(crowd(8), Long::parseLong, 32)).isEmpty();
    }

    /** Each is named by its size. */
    private static List<String> crowd(int processes) {
        return IntStream.range(0, processes).mapToObj(String::valueOf).toList();
    }
}
