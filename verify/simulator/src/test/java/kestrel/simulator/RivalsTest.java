package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class RivalsTest {
    private static final int RUNS = Integer.getInteger("kestrel.rivalRuns", 4);

    @Test
    void venuesThatRaceForOneWitnessNeverBothPay() {
        List<Result> results = LongStream.range(0, RUNS)
                .parallel()
                .mapToObj(seed -> Rivals.forSeed(seed, null))
                .toList();

        assertThat(results.stream().filter(Result::failed).map(result -> result.seed() + ": " + result.failure()))
                .isEmpty();
        assertThat(results).allMatch(result -> result.accepted() > 0);
    }
}
