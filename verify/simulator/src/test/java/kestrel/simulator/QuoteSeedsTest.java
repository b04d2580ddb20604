package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class QuoteSeedsTest {
    private static final int RUNS = 12;

    @Test
    void theCheckerPassesRunsWithQuotesWhoseProtectionTrips() {
        AtomicLong trips = new AtomicLong();
        Run.Trace trace = new Run.Trace(line -> trips.addAndGet(line.contains("< pulled") ? 1 : 0), true);
        Seeds.requirePassing(
                RUNS, seed -> seed % 3 == 0 ? Set.of(Feature.QUOTES, Feature.AUCTIONS) : Set.of(Feature.QUOTES), trace);
        assertThat(trips).hasValueGreaterThan(RUNS);
    }

    @Test
    void soItDoesWithHaltsAndChangesOfBreakersInAuctions() {
        assertThat(linesOfRuns(false))
                .anyMatch(line -> line.contains("SetHalted"))
                .anyMatch(line -> line.contains("SetProtection"));
    }

    @Test
    void massQuotesKeepToTheirLimitsByValue() {
        assertThat(linesOfRuns(true)).anyMatch(line -> line.contains(FixFirms.VALUE_TRIP));
    }

    private static Queue<String> linesOfRuns(boolean withFix) {
        Queue<String> lines = new ConcurrentLinkedQueue<>();
        List<Result> results = LongStream.rangeClosed(1, RUNS / 2)
                .parallel()
                .mapToObj(seed -> Run.with(Feature.all(withFix), seed, 0, withFix, new Run.Trace(lines::add, false)))
                .toList();
        assertThat(results).allSatisfy(result -> assertThat(result.failure()).isEmpty());
        return lines;
    }
}
