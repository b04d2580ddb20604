package kestrel.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.log.Cursor;
import kestrel.pipeline.spec.Setting;
import kestrel.replication.Member;
import kestrel.replication.Trio;
import kestrel.simworld.SimDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Member {@code c} is in maintenance, and each story is told of both others. */
class MaintenanceTest {
    private static final String AWAY = "c";

    private final Trio trio = new Trio();

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void itCountsUntilItStops(String lost) {
        begin();
        Cursor committed = trio.commit();
        trio.host(lost).cutPower();

        trio.assertGoesOnFrom(committed);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void itCountsAsSoonAsItHasRecovered(String lost) {
        begin();
        trio.host(AWAY).kill();
        trio.runSeconds(10);
        Cursor committed = trio.commit();
        trio.await(trio.start(AWAY)::hasRecovered);
        trio.host(lost).cutPower();

        trio.assertGoesOnFrom(committed);
    }

    @Test
    void entriesThatOnlyItAndALostLeaderHoldDoNotStandInTheWay() {
        begin();
        String leader = trio.awaitLeader();
        trio.world.network().cutBothWays(trio.host("a"), trio.host("b"));
        Cursor committed = trio.commit();
        trio.host(leader).cutPower();

        trio.assertGoesOnFrom(committed);
    }

    /** The member that it reaches cannot tell this from a first return. */
    @ParameterizedTest
    @CsvSource({"a,b", "b,a"})
    void itWaitsForBothOthersSinceItMayHaveGoneOnWithEither(String partner, String third) {
        begin();
        SimDisk.Image old = trio.host(AWAY).disk().image();
        List.of(AWAY, partner).forEach(name -> trio.world.network().cutBothWays(trio.host(third), trio.host(name)));
        trio.runSeconds(2);
        Cursor committed = trio.commit();
        trio.host(partner).cutPower();
        trio.host(AWAY).cutPower();
        trio.host(AWAY).disk().restore(old);
        trio.world.network().healAll();
        trio.start(AWAY);
        trio.runSeconds(10);
        assertThat(trio.leader()).isEmpty();

        trio.start(partner);
        trio.assertGoesOnFrom(committed);
    }

    @Test
    void ifItStaysAwayItIsMarkedOutAndBothOthersCanRestart() {
        begin();
        trio.host(AWAY).kill();
        trio.runSeconds(Trio.SPEC.tuning().get(Setting.MAINTENANCE_MS) / 1000 - 1);
        assertThat(trio.phaseAt("a")).isEqualTo(Membership.Phase.ALL);
        trio.runSeconds(2);
        Cursor committed = trio.commit();
        List.of("a", "b").forEach(name -> trio.host(name).cutPower());
        List.of("a", "b").forEach(trio::start);

        trio.assertGoesOnFrom(committed);
    }

    @Test
    void aLaterLeaderWaitsForItToo() {
        begin();
        trio.host(AWAY).kill();
        trio.world.network().cutBothWays(trio.host("a"), trio.host("b"));
        trio.await(() -> trio.leader().isEmpty());
        trio.world.network().healAll();
        trio.commit();
        trio.runSeconds(10);

        assertThat(trio.phaseAt("a")).isEqualTo(Membership.Phase.ALL);
    }

    @Test
    void aLogThatAnEarlierReleaseLeftInMaintenanceGoesOn() {
        for (String name : Trio.NAMES) {
            trio.host(name).disk().wipe();
            Member.init(Trio.SPEC, trio.host(name).disk(), new Membership(Membership.Phase.MAINTENANCE, 2));
            trio.start(name);
        }
        trio.commit();

        trio.await(() -> trio.phaseAt(AWAY) == Membership.Phase.ALL);
    }

    private void begin() {
        Trio.NAMES.forEach(trio::start);
        trio.commit();
        trio.enterMaintenance(AWAY);
    }
}
