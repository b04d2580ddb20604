package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class LearnerTest {
    private static final long RUNS = Long.getLong("learners", 24);

    @Test
    void aLearnerThatIsLeftBehindInAStormEndsWithTheCommittedLog() {
        LongAdder leftBehind = new LongAdder();
        Run.Trace trace = new Run.Trace(line -> leftBehind.add(line.contains(Onlooker.CATCHES_UP) ? 1 : 0), false);

        List<String> failures = LongStream.range(0, RUNS)
                .parallel()
                .mapToObj(seed -> Run.withLearner(seed, trace))
                .filter(Result::failed)
                .map(result -> result.seed() + ": " + result.failure())
                .toList();

        assertThat(failures).isEmpty();
        assertThat(leftBehind.sum()).isGreaterThan(RUNS / 6);
    }
}
