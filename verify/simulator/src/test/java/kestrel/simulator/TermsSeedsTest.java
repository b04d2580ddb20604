package kestrel.simulator;

import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("slow")
class TermsSeedsTest {
    private static final int RUNS = 8;

    @ParameterizedTest
    @EnumSource(names = {"TERMS", "RELIST"})
    void theCheckerPassesRunsInWhichTermsChange(Feature change) {
        Seeds.requirePassing(RUNS, _ -> Set.of(change, Feature.QUOTES, Feature.AUCTIONS), null);
    }
}
