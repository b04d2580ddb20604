package kestrel.system;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Apart from {@link RollingUpgradeTest}, so that the two long runs overlap. */
@Timeout(900)
class StandbyUpgradeTest {
    @Test
    void aVenueAndItsStandbyGoForwardAndBackAndFinalizeWithKillsAtEachStep() {
        CheckedRuns.chaos("rolling-upgrade-standby-kills --to " + RollingUpgradeTest.NEXT, "faults");
    }
}
