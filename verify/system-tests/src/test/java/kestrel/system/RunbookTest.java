package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The runbooks that repair or change a venue while it trades. */
class RunbookTest extends RunbookFixture {
    @ParameterizedTest
    @ValueSource(strings = {"rolling-restart", "grow", "replace-machine", "set-aside", "add-partition"})
    void tradingKeepsItsPromisesThrough(String runbook) {
        assertThat(succeed("chaos " + runbook + SHAPE + TRAFFIC + " --pairs 6 --outage 0.5 --seed 1 --json"))
                .contains("\"violations\":0");
    }
}
