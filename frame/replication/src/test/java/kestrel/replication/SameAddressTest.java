package kestrel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.log.Cursor;
import kestrel.pipeline.mesh.Mesh;
import kestrel.replication.consensus.Membership;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Member {@code c} runs on, while the machine {@code d} takes its name and its address. Nobody is told. */
class SameAddressTest {
    private final Trio trio = new Trio();

    @BeforeEach
    void start() {
        trio.world.network().share(Trio.SPEC.process("c").address());
        Trio.NAMES.forEach(trio::start);
        trio.commit();
        trio.runSeconds(1);
    }

    @ParameterizedTest
    @CsvSource({"a,b,false", "b,a,false", "a,b,true", "b,a,true"})
    void theOldMachineCommitsNothingWithAMemberThatJoinsItsSide(String far, String near, boolean cloned) {
        cut("c", "a", "b", "d");
        trio.await(() -> trio.phaseAt("a") == Membership.Phase.OUT);
        startSecondMachine(cloned);

        assertOnlyTheNearSideCommits(far, near);
    }

    /** The leader's word is enough for a member that is out, so the third hears of the new machine from the leader alone. */
    @Test
    void norWithAMemberThatNeverReachedTheNewMachine() {
        cut("c", "a", "b", "d");
        trio.await(() -> trio.phaseAt("a") == Membership.Phase.OUT);
        String near = trio.awaitLeader();
        String far = near.equals("a") ? "b" : "a";
        cut("d", far);
        trio.host("d").disk().restore(trio.host("c").disk().image());
        trio.start("c", "d", Trio.SPEC);
        awaitMarkedIn("d");

        assertOnlyTheNearSideCommits(far, near);
    }

    /** The old machine then knows of no later incarnation, and the member must have it on its disk. */
    @Test
    void aMemberRemembersTheNewMachineThroughARestart() {
        cut("c", "a", "b", "d");
        trio.await(() -> trio.phaseAt("a") == Membership.Phase.OUT);
        startSecondMachine(false);
        trio.host("b").cutPower();
        trio.world.network().healAll();
        cut("c", "a", "d");
        cut("b", "a", "d");
        trio.start("b");
        trio.runSeconds(3);

        assertThat(trio.member("c").hasRecovered()).isFalse();
    }

    /** As with a reused DNS name, where the old machine can still dial out, and links to it are open. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ofTwoMachinesThatReachEveryoneOnlyTheOneThatIsDialledCounts(boolean cloned) {
        if (!cloned) {
            trio.world.network().reset(trio.host("c"), 1);
        }
        startSecondMachine(cloned);
        Cursor committed = trio.commit();

        for (int second = 0; second < 5; second++) {
            trio.runSeconds(1);
            assertThat(trio.member("d").hasRecovered()).isTrue();
            assertThat(trio.member("c").hasRecovered()).isFalse();
        }
        assertThat(trio.member("c").consensus.waitsFor()).startsWith("another machine has its name");

        trio.host("d").cutPower();
        awaitMarkedIn("c");
        trio.assertGoesOnFrom(committed);
    }

    @Test
    void aProcessThatWasLinkedToTheOldMachineFindsTheNewOne() {
        trio.host("gateway").start(platform -> {
            Mesh mesh = new Mesh(platform, Trio.SPEC, "gateway");
            var _ = mesh.link("c");
            return mesh;
        });
        trio.await(() -> trio.member("c").group.host.mesh().isDialledBy("gateway"));

        startSecondMachine(true);

        trio.await(() -> trio.member("d").group.host.mesh().isDialledBy("gateway"));
    }

    private void assertOnlyTheNearSideCommits(String far, String near) {
        cut(far, near, "d");
        trio.runSeconds(5);
        Cursor committed = trio.commit();
        long before = trio.member(far).log().commit();
        trio.world.network().healAll();
        cut(far, near, "d");
        cut("c", near, "d");
        List.of(far, "c").forEach(name -> trio.member(name).propose());
        trio.runSeconds(10);

        assertThat(trio.member(far).log().commit()).isEqualTo(before);
        assertThat(trio.member("c").hasRecovered()).isFalse();

        trio.host("d").cutPower();
        trio.world.network().healAll();
        awaitMarkedIn("c");
        trio.assertGoesOnFrom(committed);
    }

    private void startSecondMachine(boolean cloned) {
        if (cloned) {
            trio.host("d").disk().restore(trio.host("c").disk().image());
        }
        trio.start("c", "d", Trio.SPEC);
        awaitMarkedIn("d");
    }

    private void awaitMarkedIn(String machine) {
        trio.await(() -> trio.member(machine).consensus.isCurrent()
                && List.of("a", "b", machine).stream().allMatch(name -> trio.phaseAt(name) == Membership.Phase.ALL));
    }

    private void cut(String machine, String... others) {
        for (String other : others) {
            trio.world.network().cutBothWays(trio.host(machine), trio.host(other));
        }
    }
}
