package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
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
        Seeds.requirePassing(RUNS, _ -> Set.of(Feature.AUCTIONS), trace);
        assertThat(trips).hasValueGreaterThan(RUNS);
        assertThat(uncrosses).hasValueGreaterThan(RUNS);
    }

    @Test
    void aPartitionThatIsForkedJustAfterAPauseWasEndedGoesOn() {
        assertThat(Run.with(Feature.all(true), 900904810576L, 0, true, null).failure())
                .isEmpty();
    }
}
