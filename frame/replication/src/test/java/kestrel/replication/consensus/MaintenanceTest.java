package kestrel.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.pipeline.spec.Setting;
import kestrel.platform.RarePath;
import kestrel.replication.Trio;
import kestrel.simworld.SimDisk;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One member is in maintenance. Each story is told with its keeper as the leader, and with the third member. */
class MaintenanceTest {
    private final Trio trio = new Trio();
    private String away = "";
    private String keeper = "";
    private String third = "";

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void itsKeeperTakesItBackAfterTheThirdIsLostEvenWithAnEmptyDisk(boolean keeperLeads) {
        begin(keeperLeads);
        trio.host(away).kill();
        trio.runSeconds(10);
        Cursor committed = trio.commit();
        trio.host(third).cutPower();
        trio.host(away).disk().wipe();
        trio.runSeconds(2);
        trio.start(away);

        assertGoesOnFrom(committed);
        assertThat(trio.world.rarePaths()).containsKey(RarePath.MEMBER_TAKEN_BACK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void entriesThatOnlyItAndTheThirdHoldDoNotStandInTheWay(boolean restarts) {
        begin(false);
        Cursor committed = trio.commit();
        trio.world.network().cutBothWays(trio.host(third), trio.host(keeper));
        trio.host(third).post(trio.member(third)::propose);
        trio.await(() -> trio.member(away).log().log.durable() > committed.position());
        trio.host(third).cutPower();
        if (restarts) {
            trio.host(away).kill();
            trio.start(away);
        }

        assertGoesOnFrom(committed);
    }

    /** The third cannot tell this from a first return. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theThirdDoesNotTakeItBackSinceItMayHaveGoneOnWithItsKeeper(boolean keeperLeads) {
        begin(keeperLeads);
        trio.host(away).kill();
        SimDisk.Image old = trio.host(away).disk().image();
        List.of(away, keeper).forEach(name -> trio.world.network().cutBothWays(trio.host(third), trio.host(name)));
        trio.runSeconds(2);
        trio.start(away);
        Cursor committed = trio.commit();
        trio.host(keeper).cutPower();
        trio.host(away).cutPower();
        trio.host(away).disk().restore(old);
        trio.world.network().healAll();
        trio.start(away);
        trio.runSeconds(10);
        assertThat(trio.leader()).isEmpty();

        trio.start(keeper);
        assertGoesOnFrom(committed);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theThirdRestartsOnTheKeepersWord(boolean keeperLeads) {
        begin(keeperLeads);
        trio.host(away).kill();
        Cursor committed = trio.commit();
        trio.host(third).cutPower();
        trio.start(third);

        assertGoesOnFrom(committed);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void ifItStaysAwayItIsMarkedOutAndBothOthersCanRestart(boolean keeperLeads) {
        begin(keeperLeads);
        trio.host(away).kill();
        trio.runSeconds(Trio.SPEC.tuning().get(Setting.MAINTENANCE_MS) / 1000 + 1);
        Cursor committed = trio.commit();
        List.of(keeper, third).forEach(name -> trio.host(name).cutPower());
        List.of(keeper, third).forEach(trio::start);

        assertGoesOnFrom(committed);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void itCountsAgainOnceItsLeaseHasLapsedUnused(boolean keeperLeads) {
        begin(keeperLeads);
        trio.runSeconds(10);
        assertThat(phaseAt(keeper)).isEqualTo(Membership.Phase.MAINTENANCE);

        trio.member(away).group.mayStop = false;
        trio.await(() -> phaseAt(keeper) == Membership.Phase.ALL);
    }

    private void begin(boolean keeperLeads) {
        Trio.NAMES.forEach(trio::start);
        int leader = Trio.NAMES.indexOf(trio.awaitLeader());
        int member = keeperLeads ? Membership.keeper(Membership.keeper(leader)) : Membership.keeper(leader);
        away = Trio.NAMES.get(member);
        keeper = Trio.NAMES.get(Membership.keeper(member));
        third = Trio.NAMES.get(Membership.keeper(Membership.keeper(member)));
        trio.member(away).group.mayStop = true;
        trio.await(() -> Trio.NAMES.stream().allMatch(name -> phaseAt(name) == Membership.Phase.MAINTENANCE));
        trio.commit();
    }

    private Membership.Phase phaseAt(String name) {
        return Membership.of(trio.member(name).log().tail().epoch()).phase();
    }

    private void assertGoesOnFrom(Cursor committed) {
        assertThat(trio.commit().position()).isGreaterThan(committed.position());
        ReplicatedLog log = trio.member(trio.awaitLeader()).log();
        assertThat(log.log.segments().scan(Cursor.START, committed.position(), new Block(256)))
                .isEqualTo(committed);
    }
}
