package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import kestrel.simworld.World;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class AbsenceTest {
    private static final long RUNS = Long.getLong("absences", 60);

    @Test
    void tradersWhoOutstayTheShardLogsGetEveryFillOnce() {
        assertThat(countNotes(true, Trader.MISSED_FILL)).isGreaterThan(RUNS);
    }

    @Test
    void theCheckerGoesOnJudgingTradersWhoseCursorsHaveExpired() {
        assertThat(countNotes(false, Trader.STARTS_AFRESH)).isGreaterThan(RUNS / 6);
    }

    private static long countNotes(boolean crossingGaps, String note) {
        LongAdder count = new LongAdder();
        Run.Trace trace = new Run.Trace(line -> count.add(line.contains(note) ? 1 : 0), false);

        List<Result> results = Arrays.stream(seedsWithAbsentees())
                .parallel()
                .mapToObj(seed -> Run.withAbsences(seed, crossingGaps, trace))
                .toList();
        assertThat(results).noneMatch(Result::failed);
        assertThat(results)
                .filteredOn(result -> result.ending() == Result.Ending.PARTLY_CHECKED)
                .hasSizeLessThan((int) RUNS / 10);
        return count.sum();
    }

    /** The first trader always stays, so with no other nobody would be away. */
    private static long[] seedsWithAbsentees() {
        return LongStream.iterate(0, seed -> seed + 1)
                .filter(seed -> Scenario.draw(new World(seed).newRandom(), 0).traders() > 1)
                .limit(RUNS)
                .toArray();
    }
}
