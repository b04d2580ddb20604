package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class TwoSitesTest {
    private static final long RUNS = 60;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyOneSiteIsEverLiveAndItHasAllThatWasConfirmed(boolean withTrader) {
        List<String> failures = LongStream.range(0, RUNS)
                .parallel()
                .mapToObj(seed -> TwoSites.forSeed(seed, withTrader, null))
                .filter(Result::failed)
                .map(result -> result.seed() + ": " + result.failure())
                .toList();
        assertThat(failures).isEmpty();
    }
}
