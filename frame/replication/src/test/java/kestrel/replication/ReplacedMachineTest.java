package kestrel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.RecordFile;
import kestrel.pipeline.mesh.Relocation;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.platform.Address;
import kestrel.protocol.Encoder;
import kestrel.protocol.Enrolment;
import kestrel.protocol.Listing;
import kestrel.protocol.Placement;
import kestrel.protocol.Venue;
import kestrel.replication.consensus.Membership;
import kestrel.simworld.SimDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Member {@code c} is cut off, runs on, and is replaced by the machine {@code d}. No other host's cluster file ever says so. */
class ReplacedMachineTest {
    enum Disk {
        INTACT,
        OLD,
        EMPTY
    }

    private final Trio trio = new Trio();
    private Venue venue = new Venue(1, new Listing(1, 1, List.of(), List.of()), List.of(), new Placement(List.of()));

    @BeforeEach
    void start() {
        Trio.NAMES.forEach(trio::start);
        trio.commit();
        trio.runSeconds(1);
    }

    @ParameterizedTest
    @CsvSource({"a,INTACT", "a,OLD", "a,EMPTY", "b,INTACT", "b,OLD", "b,EMPTY"})
    void itMakesNoSecondVenueWithAMemberThatWasInMaintenance(String away, Disk disk) {
        trio.enterMaintenance(away);
        trio.host(away).cutPower();
        SimDisk.Image old = trio.host(away).disk().image();
        cut("c", "a", "b", "d");
        trio.start(away);
        replace();
        Cursor committed = trio.commit();

        assertWaitsBesideTheOldMachine(away, disk, old);
        trio.assertGoesOnFrom(committed);
    }

    @ParameterizedTest
    @CsvSource({"a,INTACT", "a,OLD", "a,EMPTY", "b,INTACT", "b,OLD", "b,EMPTY"})
    void itsLogDoesNotExcuseAMemberThatWasOut(String restarted, Disk disk) {
        trio.host("b").cutPower();
        trio.runSeconds(5);
        // From an earlier absence.
        SimDisk.Image old = trio.host(restarted).disk().image();
        trio.start("b");
        trio.runSeconds(5);
        trio.host("b").cutPower();
        trio.await(() -> trio.phaseAt("c") == Membership.Phase.OUT);
        cut("c", "a", "b", "d");
        trio.start("b");
        replaceWithAMemberOut();
        Cursor committed = trio.commit();

        assertWaitsBesideTheOldMachine(restarted, disk, old);
        trio.assertGoesOnFrom(committed);
    }

    /** The two then have the very files of two members that restart while the third is out. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itMakesNoSecondVenueWithAnImageFromItsLastMoment(boolean reboots) {
        SimDisk.Image old = imageAsItIsCutOffWithAMemberOut();
        replaceWithAMemberOut();
        Cursor committed = trio.commit();
        if (reboots) {
            restart("c", Disk.INTACT, old);
        }

        assertWaitsBesideTheOldMachine("a", Disk.OLD, old);
        trio.assertGoesOnFrom(committed);
    }

    @Nested
    @ParameterizedClass
    @ValueSource(booleans = {false, true})
    class WithWrongClocks {
        @Parameter
        boolean stampsLeap;

        @BeforeEach
        void chooseStamps() {
            trio.stampsLeap = stampsLeap;
        }

        @ParameterizedTest
        @CsvSource({"a,-30", "c,-30", "a,3600", "b,3600", "d,3600", "d,-3600"})
        void norIfOneClockIsWrong(String machine, int seconds) {
            SimDisk.Image old = imageAsItIsCutOffWithAMemberOut();
            trio.host(machine).jumpWallClock(Duration.ofSeconds(seconds));
            replaceWithAMemberOut();
            Cursor committed = trio.commit();

            assertWaitsBesideTheOldMachine("a", Disk.OLD, old);
            trio.assertGoesOnFrom(committed);
        }

        /** As when a time server that both follow is wrong. */
        @ParameterizedTest
        @CsvSource({"30,false", "90,false", "90,true"})
        void norIfBothClocksAreSetBack(int seconds, boolean reboots) {
            SimDisk.Image old = imageAsItIsCutOffWithAMemberOut();
            replaceWithAMemberOut();
            trio.commit();
            List.of("a", "c").forEach(name -> trio.host(name).jumpWallClock(Duration.ofSeconds(-seconds)));
            if (reboots) {
                restart("c", Disk.INTACT, old);
            }

            assertWaitsBesideTheOldMachine("a", Disk.OLD, old, seconds);
        }

        @Test
        void itsSuccessorIsNotHurriedByTwoClocksThatLeapAhead() {
            var _ = imageAsItIsCutOffWithAMemberOut();
            List.of("a", "d").forEach(name -> trio.host(name).jumpWallClock(Duration.ofHours(1)));
            move("d");
            Member successor = trio.start("c", "d", movedFile());

            trio.runSeconds(30);
            assertThat(successor.hasRecovered()).isFalse();
            trio.await(successor::hasRecovered);
        }

        @ParameterizedTest
        @CsvSource({"3600,-3600", "-3600,3600", "20,0", "0,20"})
        void clocksThatStayWrongNeitherStopARestartNorStretchItsTime(int atA, int atC) {
            trio.host("a").jumpWallClock(Duration.ofSeconds(atA));
            trio.host("c").jumpWallClock(Duration.ofSeconds(atC));
            trio.host("b").cutPower();
            trio.runSeconds(60);
            List.of("a", "c").forEach(name -> trio.host(name).cutPower());
            trio.runSeconds(15);
            List.of("a", "c").forEach(trio::start);
            SimDisk.Image old = imageAsItIsCutOffWithAMemberOut();
            replaceWithAMemberOut();

            assertWaitsBesideTheOldMachine("a", Disk.OLD, old);
        }
    }

    @Test
    void aLateCommitDoesNotLengthenTheLease() {
        trio.host("b").cutPower();
        trio.runSeconds(5);
        List<String> pair = List.of("a", "c");
        trio.commit();
        trio.runSeconds(1);
        pair.forEach(name -> trio.host(name).disk().writeTakes(Duration.ofSeconds(10)));
        long late = trio.commit().position();
        trio.await(() -> pair.stream().allMatch(name -> trio.member(name).log().commit() >= late));
        cut("a", "c");
        pair.forEach(name -> trio.host(name).disk().writeTakes(Duration.ZERO));
        trio.runSeconds(12);
        pair.forEach(name -> trio.host(name).cutPower());
        trio.runSeconds(13);

        trio.world.network().healAll();
        pair.forEach(trio::start);
        trio.runSeconds(5);
        assertThat(pair).noneMatch(name -> trio.member(name).hasRecovered());
    }

    @Test
    void theFirstCommitAfterALongCutIsALeaseAtOnce() {
        trio.host("b").cutPower();
        trio.runSeconds(5);
        cut("a", "c");
        trio.runSeconds(60);
        trio.world.network().healAll();
        trio.awaitLeader();
        trio.world.runFor(Duration.ofMillis(200));

        List.of("a", "c").forEach(name -> trio.host(name).cutPower());
        List.of("a", "c").forEach(trio::start);
        trio.commit();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b", "d"})
    void aSuccessorThatHasCountedRestartsWithoutAMemberThatIsOut(String emptied) {
        trio.host("c").cutPower();
        replace();
        trio.host("b").cutPower();
        trio.runSeconds(100);
        List.of("a", "d").forEach(name -> trio.host(name).cutPower());
        trio.host(emptied).disk().wipe();
        trio.runSeconds(20);
        trio.start("a");
        trio.start("c", "d", movedFile());

        trio.commit();
    }

    @Test
    void membersOfAnEarlierReleaseRecoverAgainOnceTheirStateTellsOfTheMove() {
        trio.host("c").cutPower();
        replace();
        Cursor committed = trio.commit();
        List.of("a", "b", "d").forEach(name -> trio.host(name).cutPower());
        trio.start("c").stopServing();
        for (String name : List.of("a", "b")) {
            Folder data = new Folder(trio.host(name).disk(), "", Trio.SPEC.id());
            data.disk().delete(data.file("relocations"));
            RecordFile.replace(
                    data,
                    "term",
                    new Encoder().varint(trio.member(name).group.term()).signed(-1));
            trio.start(name).stopServing();
        }
        trio.await(() -> trio.member("a").hasRecovered() && trio.member("b").hasRecovered());

        trio.host("a").post(() -> trio.member("a").leaders.offer(1, venue));
        trio.runSeconds(5);
        assertThat(List.of("a", "b")).noneMatch(name -> trio.member(name).hasRecovered());

        trio.start("c", "d", movedFile());
        trio.assertGoesOnFrom(committed);
    }

    @ParameterizedTest
    @EnumSource
    void itsWordDoesNotStandForItsSuccessorsAfterALossOfPower(Disk disk) {
        SimDisk.Image old = trio.host("a").disk().image();
        trio.host("c").cutPower();
        replace();
        trio.host("b").cutPower();
        Cursor committed = trio.commit();
        trio.host("d").cutPower();
        trio.start("c");
        restart("a", disk, old);
        trio.runSeconds(1);
        trio.start("b");
        trio.runSeconds(10);
        assertThat(trio.leader()).isEmpty();

        trio.start("c", "d", movedFile());
        trio.assertGoesOnFrom(committed);
    }

    @Test
    void aMemberThatItHasToldThatItIsOutRecoversAgainBeforeItVotes() {
        trio.host("b").cutPower();
        trio.runSeconds(5);
        trio.host("a")
                .post(() -> trio.member("a")
                        .consensus
                        .handOver(
                                "c"::equals,
                                trio.member("a").group.host.platform().nanos()));
        trio.await(() -> trio.leader().equals(Optional.of("c")));
        cut("a", "b", "c");
        trio.await(trio.start("b")::hasRecovered);

        move("d");
        trio.world.network().healAll();
        trio.runSeconds(10);
        assertThat(trio.member("b").hasRecovered()).isFalse();
        assertThat(trio.leader()).isEmpty();
    }

    @Test
    void itsSuccessorWaitsUntilBothOthersKnow() {
        cut("a", "b", "c");
        cut("d", "b", "c");
        Enrolment successor = enrolment("d");
        trio.host("a").post(() -> trio.member("a").leaders.relocate(Relocation.of(successor, 1, venue)));
        trio.start("c", "d", Trio.SPEC.with(venue.placement().withEnrolled(List.of(successor))));
        trio.runSeconds(2);
        Cursor committed = trio.commit();
        assertThat(trio.member("d").hasRecovered()).isFalse();

        trio.world.network().healAll();
        trio.await(trio.member("d")::hasRecovered);
        assertThat(trio.member("c").hasRecovered()).isFalse();
        trio.assertGoesOnFrom(committed);
    }

    @Test
    void itsSuccessorWaitsIfNeitherOtherKnows() {
        trio.start("c", "d", Trio.SPEC.with(venue.placement().withEnrolled(List.of(enrolment("d")))));
        trio.runSeconds(10);
        assertThat(trio.member("d").hasRecovered()).isFalse();

        move("d");
        trio.await(trio.member("d")::hasRecovered);
    }

    @Test
    void ifItGetsTheNameBackItRecoversBeforeItVotes() {
        cut("c", "a", "b", "d");
        replace();
        cut("b", "a", "d");
        trio.runSeconds(1);
        Cursor committed = trio.commit();
        trio.host("d").cutPower();
        move("c");

        trio.world.network().healAll();
        cut("a", "b", "c");
        trio.runSeconds(10);
        assertThat(trio.leader()).isEmpty();

        trio.world.network().healAll();
        trio.assertGoesOnFrom(committed);
    }

    private void assertWaitsBesideTheOldMachine(String name, Disk disk, SimDisk.Image old) {
        assertWaitsBesideTheOldMachine(name, disk, old, 10);
    }

    private void assertWaitsBesideTheOldMachine(String name, Disk disk, SimDisk.Image old, int seconds) {
        String third = name.equals("a") ? "b" : "a";
        trio.world.network().healAll();
        cut("c", third, "d");
        cut(name, third, "d");
        restart(name, disk, old);
        trio.runSeconds(seconds);
        assertThat(trio.member(name).hasRecovered()).isFalse();

        trio.world.network().healAll();
        trio.await(() -> trio.member(name).hasRecovered() && !trio.member("c").hasRecovered());
    }

    private SimDisk.Image imageAsItIsCutOffWithAMemberOut() {
        trio.host("b").cutPower();
        trio.runSeconds(5);
        trio.commit();
        cut("c", "a", "b", "d");
        trio.start("b");
        return trio.host("a").disk().image();
    }

    /** Returns as soon as the successor counts, which leaves the old machine's last commit as fresh as it can be. */
    private void replaceWithAMemberOut() {
        move("d");
        Member successor = trio.start("c", "d", movedFile());
        assertThat(trio.world.runUntil(successor::hasRecovered, Duration.ofSeconds(35)))
                .isTrue();
        trio.await(() -> Stream.of("a", "b", "d").allMatch(name -> trio.phaseAt(name) == Membership.Phase.ALL));
    }

    private void replace() {
        move("d");
        trio.start("c", "d", movedFile());
        trio.runSeconds(5);
        assertThat(List.of("a", "b", "d"))
                .allMatch(name -> trio.member(name).hasRecovered() && trio.phaseAt(name) == Membership.Phase.ALL);
    }

    /** Both survivors are told, and then hear that it is logged. */
    private void move(String machine) {
        Relocation relocation = Relocation.of(enrolment(machine), venue.version(), venue);
        List<String> survivors = List.of("a", "b");
        survivors.forEach(
                name -> trio.host(name).post(() -> trio.member(name).leaders.relocate(relocation)));
        trio.await(() -> !trio.member("a").leaders.relocations().isEmpty());
        venue = Objects.requireNonNull(trio.member("a").relocations.plan(venue));
        survivors.forEach(
                name -> trio.host(name).post(() -> trio.member(name).leaders.offer(1, venue)));
        trio.await(() -> survivors.stream()
                .allMatch(name -> venue.equals(trio.member(name).leaders.venue())));
    }

    private ClusterSpec movedFile() {
        return Trio.SPEC.with(venue.placement());
    }

    private static Enrolment enrolment(String machine) {
        return Trio.SPEC.process("c").movedTo(new Address(machine, 1), machine).enrolment();
    }

    private void restart(String name, Disk disk, SimDisk.Image old) {
        trio.host(name).cutPower();
        switch (disk) {
            case INTACT -> {}
            case OLD -> trio.host(name).disk().restore(old);
            case EMPTY -> trio.host(name).disk().wipe();
        }
        trio.start(name);
    }

    private void cut(String machine, String... others) {
        for (String other : others) {
            trio.world.network().cutBothWays(trio.host(machine), trio.host(other));
        }
    }
}
