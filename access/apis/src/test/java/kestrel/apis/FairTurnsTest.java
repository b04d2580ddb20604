package kestrel.apis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FairTurnsTest {
    private long nowNanos;
    private final FairTurns turns = new FairTurns(() -> nowNanos);
    private final List<Integer> served = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {1, 20, 1000})
    void howeverManyAreBusyATurnIsShortAndARoundServesEachOnce(int connections) {
        saturate(connections);
        long startNanos = nowNanos;
        while (served.size() < connections) {
            long beforeNanos = nowNanos;
            turns.run();
            assertThat(nowNanos - beforeNanos).isLessThan(FairTurns.QUEUE_NANOS + FairTurns.LONGEST_SLICE_NANOS);
        }
        assertThat(served.subList(0, connections)).doesNotHaveDuplicates();
        assertThat(nowNanos - startNanos).isLessThanOrEqualTo(FairTurns.ROUND_NANOS + FairTurns.QUEUE_NANOS);
    }

    @Test
    void oneThatWasIdleDoesNotWaitForTheBusy() {
        saturate(1000);
        turns.add(_ -> !served.add(-1));
        turns.run();
        assertThat(served).startsWith(-1);
    }

    @Test
    void theBusyAreServedWhileOthersKeepWaking() {
        saturate(1);
        IntStream.range(0, 100).forEach(_ -> turns.add(sliceNanos -> (nowNanos += sliceNanos) < 0));
        turns.run();
        assertThat(served).containsExactly(0);
    }

    @Test
    void oneThatIsDoneIsNotRunAgain() {
        turns.add(_ -> served.add(0) && served.size() < 2);
        IntStream.range(0, 5).forEach(_ -> turns.run());
        assertThat(served).hasSize(2);
        assertThat(turns.isWaiting()).isFalse();
    }

    /** Returns once each has used up a slice. */
    private void saturate(int connections) {
        IntStream.range(0, connections)
                .forEach(number -> turns.add(sliceNanos -> {
                    nowNanos += sliceNanos;
                    return served.add(number);
                }));
        while (!served.contains(connections - 1)) {
            turns.run();
        }
        served.clear();
    }
}
