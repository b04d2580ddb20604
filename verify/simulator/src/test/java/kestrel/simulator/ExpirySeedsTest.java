package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class ExpirySeedsTest {
    @Test
    void theCheckerPassesRunsInWhichOrdersOfEveryTypeExpireTogether() {
        Set<Feature> features =
                Set.of(Feature.EXPIRIES, Feature.AMOUNTS, Feature.STOPS, Feature.TRAILS, Feature.OCO, Feature.ICEBERGS);
        Seeds.requirePassing(8, _ -> features, null);
    }

    @Test
    void theSeedInWhichAStopWasTriggeredAfterItsExpiryTimePasses() {
        assertThat(Run.with(Feature.all(false), 188646752001L, 0, false, null).failure())
                .isEmpty();
    }
}
