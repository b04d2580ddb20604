package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class OcoSeedsTest {
    private static final int RUNS = 6;

    @Test
    void theCheckerPassesRunsInWhichOcosEnterAgain() {
        AtomicLong entered = new AtomicLong();
        Run.Trace trace = new Run.Trace(line -> entered.addAndGet(line.contains("< triggered") ? 1 : 0), true);
        List<Result> results = LongStream.rangeClosed(1, RUNS)
                .parallel()
                .mapToObj(seed -> Run.with(
                        seed % 2 == 0 ? Set.of(Feature.OCO) : Set.of(Feature.OCO, Feature.AUCTIONS),
                        seed,
                        0,
                        false,
                        trace))
                .toList();

        assertThat(results).allSatisfy(result -> assertThat(result.failure()).isEmpty());
        assertThat(results)
                .filteredOn(result -> result.ending() == Result.Ending.CHECKED)
                .hasSizeGreaterThan(RUNS / 2);
        assertThat(entered).hasValueGreaterThan(RUNS);
    }
}
