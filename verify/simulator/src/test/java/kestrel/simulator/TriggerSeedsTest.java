package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("slow")
class TriggerSeedsTest {
    private static final int RUNS = 6;

    @ParameterizedTest
    @EnumSource(names = {"OCO", "TRAILS"})
    void theCheckerPassesRunsInWhichSuchOrdersAreTriggered(Feature kind) {
        AtomicLong entered = new AtomicLong();
        Run.Trace trace = new Run.Trace(line -> entered.addAndGet(line.contains("< triggered") ? 1 : 0), true);
        Seeds.requirePassing(
                RUNS, seed -> seed % 2 == 0 ? Set.of(kind) : Set.of(kind, Feature.AUCTIONS, Feature.ICEBERGS), trace);
        assertThat(entered).hasValueGreaterThan(RUNS);
    }
}
