package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The first seeds, with some optional features turned on. */
final class Seeds {
    private Seeds() {}

    /** No run may fail, and more than half must get as far as the whole final check. */
    static void requirePassing(int runs, LongFunction<Set<Feature>> features, Run.@Nullable Trace trace) {
        List<Result> results = LongStream.rangeClosed(1, runs)
                .parallel()
                .mapToObj(seed -> Run.with(features.apply(seed), seed, 0, false, trace))
                .toList();

        assertThat(results).allSatisfy(result -> assertThat(result.failure()).isEmpty());
        assertThat(results)
                .filteredOn(result -> result.ending() == Result.Ending.CHECKED)
                .hasSizeGreaterThan(runs / 2);
    }
}
