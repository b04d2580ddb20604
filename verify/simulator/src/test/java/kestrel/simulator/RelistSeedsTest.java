package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class RelistSeedsTest {
    @Test
    void everyUnitIsAccountedForWhilePairsAreRelistedInAStorm() {
        List<Result> results = LongStream.rangeClosed(1, 8)
                .parallel()
                .mapToObj(seed ->
                        Run.with(Set.of(Feature.RELIST, Feature.QUOTES, Feature.AUCTIONS), seed, 0, false, null))
                .toList();

        assertThat(results).allSatisfy(result -> assertThat(result.failure()).isEmpty());
    }
}
