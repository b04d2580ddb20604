package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class AuctionSeedsTest {
    private static final int RUNS = 24;

    @Test
    void theCheckerPassesRunsThatTripAndUncross() {
        AtomicLong trips = new AtomicLong();
        AtomicLong uncrosses = new AtomicLong();
        Run.Trace trace = new Run.Trace(
                line -> {
                    trips.addAndGet(line.contains("kind=BREAKER") ? 1 : 0);
                    uncrosses.addAndGet(line.contains("kind=UNCROSS") && !line.contains("volume=0") ? 1 : 0);
                },
                true);
        List<Result> results = LongStream.rangeClosed(1, RUNS)
                .parallel()
                .mapToObj(seed -> Run.with(Set.of(Feature.AUCTIONS), seed, 0, false, trace))
                .toList();

        assertThat(results).allSatisfy(result -> assertThat(result.failure()).isEmpty());
        assertThat(results)
                .filteredOn(result -> result.ending() == Result.Ending.CHECKED)
                .hasSizeGreaterThan(RUNS / 2);
        assertThat(trips).hasValueGreaterThan(RUNS);
        assertThat(uncrosses).hasValueGreaterThan(RUNS);
    }
}
