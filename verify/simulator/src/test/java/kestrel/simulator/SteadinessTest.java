package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Machines that stand still for 25 ms twice a second, which is too little to be found degraded or silent. */
@Tag("slow")
class SteadinessTest {
    private final Floor floor = new Floor(1);
    private final Machine first = floor.leader();
    private final List<Machine> followers =
            floor.members().stream().filter(member -> !member.leads()).toList();
    private final long electionsBefore = floor.elections();

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void anUnsteadyLeaderHandsOverOnceToTheSteadyFollower(int unsteady) {
        stall(() -> List.of(first, followers.get(unsteady)), 14);

        assertThat(floor.leader()).isEqualTo(followers.get(1 - unsteady));
        assertThat(floor.elections()).isEqualTo(electionsBefore + 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void theSteadyFollowerSucceedsALostLeader(int unsteady) {
        stall(() -> List.of(followers.get(unsteady)), 6);
        floor.stopTrading();

        first.stop(true, Duration.ofMinutes(1));
        floor.pass(1);

        assertThat(floor.leader()).isEqualTo(followers.get(1 - unsteady));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void andOneThatIsAskedToHandOver(int unsteady) {
        stall(() -> List.of(followers.get(unsteady)), 6);

        floor.handOver();
        floor.pass(1);

        assertThat(floor.leader()).isEqualTo(followers.get(1 - unsteady));
    }

    @Test
    void anUnsteadyLeaderDoesNotYieldToAFollowerThatWasLatelyDegraded() {
        Machine victim = followers.getFirst();
        Runnable cure = floor.inflict(DegradationKind.SLOW_DISK, victim);
        floor.within(Duration.ofSeconds(5), () -> victim.degradation() != null);
        cure.run();

        stall(() -> List.of(first, followers.getLast()), 14);

        assertThat(victim.degradation()).isNull();
        assertThat(floor.elections()).isEqualTo(electionsBefore);
    }

    @Test
    void machinesThatAllStallAlikeKeepTheirLeader() {
        stall(floor::members, 14);

        assertThat(floor.elections()).isEqualTo(electionsBefore);
    }

    @Test
    void stallsThatFollowTheLeadMoveItOnlyOnceForEachMemberAtFirst() {
        stall(() -> floor.members().stream().filter(Machine::leads).toList(), 60);

        assertThat(floor.elections()).isEqualTo(electionsBefore + 3);
    }

    private void stall(Supplier<List<Machine>> victims, int seconds) {
        for (int left = 2 * seconds; left > 0; left--) {
            victims.get().forEach(victim -> victim.host.pause(Duration.ofMillis(25)));
            floor.world.runFor(Duration.ofMillis(500));
        }
        floor.evidence.requireNoViolationSoFar();
    }
}
