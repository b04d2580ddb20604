package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.spec.Setting;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How soon a silent leader is replaced, and when it is not. Times are simulated. */
@Tag("slow")
class SilentLeaderTest {
    /** The least threshold, and a vote. */
    private static final Duration QUICKLY = Duration.ofMillis(35);

    private static final Duration FAULT = Duration.ofSeconds(3);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void eachOfSeveralSteadyLeadersIsReplacedQuicklyWhetherPausedOrLost(boolean lost) {
        Floor floor = settled();
        for (int round = 0; round < 2; round++) {
            Machine leader = floor.leader();
            long elections = floor.elections();
            if (lost) {
                leader.stop(true, FAULT);
            } else {
                leader.host.pause(FAULT);
            }

            floor.within(QUICKLY, () -> isSucceeded(floor, leader));
            floor.pass(7);
            assertThat(floor.elections()).isEqualTo(elections + 1);
        }
    }

    @Test
    void aLeaderWhoseSilencesGrowKeepsTheLeadAndIsStillReplacedWithinTheTimeout() {
        Floor floor = settled();
        Machine leader = floor.leader();
        long elections = floor.elections();
        for (int millis : new int[] {15, 18, 22, 28, 36, 50, 70, 95}) {
            leader.host.pause(Duration.ofMillis(millis));
            floor.world.runFor(Duration.ofMillis(250));
        }
        floor.pass(4);
        assertThat(floor.elections()).isEqualTo(elections);

        leader.host.pause(FAULT);

        floor.within(Duration.ofMillis(125), () -> isSucceeded(floor, leader));
    }

    @ParameterizedTest
    @ValueSource(ints = {60, 200, 2000})
    void aStallOfTheWholeHostDeposesNobody(int millis) {
        Floor floor = settled();
        long elections = floor.elections();

        // The leader is the last to get a core again.
        floor.cluster.machines.forEach(
                machine -> machine.host.pause(Duration.ofMillis(millis + (machine.leads() ? 8 : 0))));
        floor.pass(3);

        assertThat(floor.elections()).isEqualTo(elections);
    }

    @Test
    void aSuspicionThatTheOtherFollowerDoesNotShareChangesNothing() {
        Floor floor = settled();
        Machine follower = floor.runningMember(false);
        long elections = floor.elections();

        floor.world.network().cut(floor.leader().host, follower.host);

        assertThat(floor.world.runUntil(() -> !follower.isLive(), Duration.ofMillis(100)))
                .isFalse();
        floor.world.network().healAll();
        floor.pass(1);
        assertThat(floor.elections()).isEqualTo(elections);
    }

    @Test
    void afterAFalseAlarmTheNextLeaderIsGivenLongerToo() {
        Floor floor = settled();
        long elections = floor.elections();

        for (int pause = 0; pause < 5; pause++) {
            floor.leader().host.pause(Duration.ofMillis(150));
            floor.world.runFor(Duration.ofMillis(500));
        }

        assertThat(floor.elections()).isEqualTo(elections + 1);
    }

    @Test
    void aRaisedTimeoutIsHardlyShortened() {
        Floor floor = new Floor(1, 3, Floor.TUNING.with(Setting.FAILURE_TIMEOUT_MS, 1000));
        floor.pass(4);

        assertThat(floor.runningMember(false).vital(Vital.FUNDS_SUSPICION_SECONDS))
                .isEqualTo(910_000);
    }

    /** Its leader is no longer new. */
    private static Floor settled() {
        Floor floor = new Floor(1);
        floor.pass(4);
        return floor;
    }

    private static boolean isSucceeded(Floor floor, Machine old) {
        List<Machine> members = floor.members();
        return members.stream().anyMatch(member -> !member.equals(old) && member.leads());
    }
}
