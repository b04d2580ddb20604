package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class StopSeedsTest {
    private static final int RUNS = 12;

    @Test
    void theCheckerPassesRunsInWhichStopsEnter() {
        AtomicLong entered = new AtomicLong();
        Run.Trace trace = new Run.Trace(line -> entered.addAndGet(line.contains("< triggered") ? 1 : 0), true);
        Seeds.requirePassing(RUNS, seed -> seed % 2 == 0 ? Set.of(Feature.STOPS) : Feature.all(false), trace);
        assertThat(entered).hasValueGreaterThan(RUNS);
    }
}
