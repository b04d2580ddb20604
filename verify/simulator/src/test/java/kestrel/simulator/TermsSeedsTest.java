package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("slow")
class TermsSeedsTest {
    private static final int RUNS = 8;

    @ParameterizedTest
    @EnumSource(names = {"TERMS", "RELIST"})
    void theCheckerPassesRunsInWhichTermsChange(Feature change) {
        List<Result> results = LongStream.rangeClosed(1, RUNS)
                .parallel()
                .mapToObj(seed -> Run.with(Set.of(change, Feature.QUOTES, Feature.AUCTIONS), seed, 0, false, null))
                .toList();

        assertThat(results).allSatisfy(result -> assertThat(result.failure()).isEmpty());
        assertThat(results)
                .filteredOn(result -> result.ending() == Result.Ending.CHECKED)
                .hasSizeGreaterThan(RUNS / 2);
    }
}
