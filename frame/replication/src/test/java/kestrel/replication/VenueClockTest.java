package kestrel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import kestrel.pipeline.mesh.Mesh;
import kestrel.platform.Agent;
import kestrel.protocol.Stamp;
import kestrel.simworld.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class VenueClockTest {
    private static final Duration HOUR = Duration.ofHours(1);

    private final World world = new World(1);
    private final Map<String, VenueClock> clocks = new HashMap<>();
    private final Map<String, Long> skewMicros = new HashMap<>();
    private long loggedMicros;

    @ParameterizedTest
    @ValueSource(longs = {3_600_000, -3_600_000, 500, -500, 50})
    void oneWallClockMovesNobodysTime(long jumpMillis) {
        start("a", "b", "c");
        world.host("a").jumpWallClock(Duration.ofMillis(jumpMillis));
        expectError(Duration.ZERO, 200, "a", "b", "c");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, -1})
    void theMonotonicClockDecidesBetweenTwoMembers(long hours) {
        start("a", "b", "c");
        world.host("c").kill();
        world.host("a").jumpWallClock(Duration.ofHours(hours));
        expectError(Duration.ZERO, 200, "a", "b");
        world.host("a").kill();
        start("a");
        expectError(Duration.ZERO, 200, "a", "b");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, -1})
    void twoMembersThatStartApartTakeTheTimeThatIsNearerToTheLogs(long hours) {
        loggedMicros = world.trueWallMicros();
        world.host("a").jumpWallClock(Duration.ofHours(hours));
        start("a", "b");
        expectError(Duration.ZERO, 100, "a", "b");
    }

    @Test
    void aSlowAnswerDoesNotMakeARightClockSeemBehindTheLog() {
        world.host("a").jumpWallClock(HOUR);
        start("a", "b");
        for (int pauses = 0; pauses < 300; pauses++) {
            // The answer comes in during some of these pauses, and is read only after them.
            world.runFor(Duration.ofNanos(50_000L * (pauses % 30)));
            world.host("a").pause(Duration.ofMillis(300));
            loggedMicros = world.trueWallMicros() + 200_000;
            world.runFor(Duration.ofMillis(300).plusNanos(1000));
            assertThat(clock("a").micros()).isLessThanOrEqualTo(world.trueWallMicros());
        }
    }

    @Test
    void aWrongGuessEndsWhenTheThirdMemberComes() {
        world.host("a").jumpWallClock(HOUR.negated());
        start("a", "b");
        expectError(HOUR.negated(), 1, "a", "b");
        start("c");
        expectError(Duration.ZERO, 1, "a", "b", "c");
    }

    /** Its readings of the others are then so vague that its own clock could be the middle one. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aFastClockBehindASlowLinkMovesNobodyElse(boolean restarts, boolean thirdIsAway) {
        start("a", "b", "c");
        if (thirdIsAway) {
            world.host("c").kill();
        }
        world.host("a").jumpWallClock(Duration.ofMillis(300));
        world.network().impair(world.host("a"), Duration.ofMillis(400), 1 << 30);
        if (restarts) {
            world.host("a").kill();
            start("a");
        }
        expectError(Duration.ZERO, 10, "b");

        world.network().impair(world.host("a"), Duration.ZERO, 1 << 30);
        expectError(Duration.ZERO, 5, "b");
        expectError(Duration.ZERO, 1, "a");
    }

    @Test
    void twoMembersThatStartApartPassOverAClockThatWasAsSlowBefore() {
        loggedMicros = world.trueWallMicros() - 12_000_000;
        world.host("a").jumpWallClock(Duration.ofSeconds(-12));
        skewMicros.put("a", -12_000_000L);
        start("a", "b");

        expectError(Duration.ZERO, 10, "a", "b");
        assertThat(clocks.values()).allMatch(clock -> clock.doubtMicros() == 0);
    }

    @ParameterizedTest
    @ValueSource(longs = {1100, -1100})
    void aLateAnswerDoesNotUndoThatChoice(long errorMillis) {
        loggedMicros = world.trueWallMicros();
        world.host("a").jumpWallClock(Duration.ofMillis(errorMillis));
        skewMicros.put("a", errorMillis * 1000);
        start("a", "b");

        world.host("b").pause(Duration.ofMillis(1500));
        world.runFor(Duration.ofMillis(1500));

        expectError(Duration.ZERO, 10, "a", "b");
    }

    @Test
    void aClockThatWasOnceSlowDoesNotMakeAFastOneBelievable() {
        loggedMicros = world.trueWallMicros();
        skewMicros.put("a", -12_000_000L);
        world.host("b").jumpWallClock(HOUR);
        start("a", "b");

        expectError(Duration.ZERO, 10, "a", "b");
    }

    @Test
    void aMemberAloneHasNoTime() {
        start("a");
        assertThat(clock("a").isSet()).isFalse();
    }

    @Test
    void aJumpOfEveryClockIsFollowedOnlyOnceItHasLastedAMinute() {
        start("a", "b", "c");
        Trio.NAMES.forEach(name -> world.host(name).jumpWallClock(HOUR));
        expectError(Duration.ZERO, 10, "a", "b", "c");
        world.host("b").kill();
        start("b");
        expectError(Duration.ZERO, 45, "a", "b", "c");
        world.runFor(Duration.ofSeconds(20));
        expectError(HOUR, 1, "a", "b", "c");
    }

    @Test
    void aPauseDoesNotMakeAWrongClockBelievable() {
        start("a", "b", "c");
        world.host("a").jumpWallClock(HOUR);
        for (int pauses = 0; pauses < 100; pauses++) {
            world.host("a").pause(Duration.ofMillis(900 + pauses));
            expectError(Duration.ZERO, 2, "a", "b", "c");
        }
    }

    /** The system knows of a suspension of its own, and not of one by its hypervisor. */
    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aMemberThatWasSuspendedNeverOffersTheTimeAtWhichItStopped(boolean known, boolean thirdIsAway) {
        start("a", "b", "c");
        if (thirdIsAway) {
            world.host("c").kill();
        }
        world.host("a").suspend(Duration.ofSeconds(30), known);
        world.runFor(Duration.ofSeconds(30));

        assertThat(world.runUntil(clock("a")::isSet, Duration.ofSeconds(2))).isTrue();

        assertThat(clock("a").micros() - world.trueWallMicros()).isBetween(-20_000L, 20_000L);
        expectError(Duration.ZERO, 70, "a", "b");
    }

    @Test
    void membersThatWereSuspendedTogetherGoOnAtTheTrueTime() {
        start("a", "b", "c");
        Trio.NAMES.forEach(name -> world.host(name).suspend(HOUR, true));
        world.runFor(HOUR.plusMillis(500));

        expectError(Duration.ZERO, 70, "a", "b", "c");
    }

    @ParameterizedTest
    @ValueSource(longs = {-20, 3600})
    void twoMembersThatStartOnTheEarlierOfTwoDistantTimesAreInDoubtUntilTheThirdComes(long errorSeconds) {
        loggedMicros = world.trueWallMicros() - 15_000_000;
        world.host("a").jumpWallClock(Duration.ofSeconds(errorSeconds));
        start("a", "b");
        assertThat(clocks.values())
                .allMatch(clock -> Math.abs(clock.doubtMicros() - Math.abs(errorSeconds) * 1_000_000) < 20_000);

        start("c");

        assertThat(clocks.values()).allMatch(clock -> clock.doubtMicros() == 0);
        expectError(Duration.ZERO, 1, "a", "b", "c");
    }

    @Test
    void twoMembersThatStartALittleApartTakeTheLaterTime() {
        world.host("a").jumpWallClock(Duration.ofMillis(-500));
        start("a", "b");

        assertThat(clocks.values()).allMatch(clock -> clock.doubtMicros() == 0);
        expectError(Duration.ZERO, 10, "a", "b");
    }

    /** With real members, which must have kept the error on their disks. */
    @ParameterizedTest
    @CsvSource({"a,200", "a,900", "b,900", "a,-900", "b,-200", "a,3000"})
    void aClockThatIsSteadilyALittleWrongMovesNoStampWhenTwoMembersRestart(String wrong, long errorMillis) {
        Trio trio = new Trio();
        trio.host(wrong).jumpWallClock(Duration.ofMillis(errorMillis));
        Trio.NAMES.forEach(trio::start);
        trio.runSeconds(5);
        trio.host("c").cutPower();
        trio.runSeconds(5);
        List<String> pair = List.of("a", "b");
        for (int restarts = 0; restarts < 2; restarts++) {
            pair.forEach(name -> trio.host(name).cutPower());
            trio.runSeconds(3);
            pair.forEach(trio::start);
            trio.commit();
            trio.runSeconds(5);
            trio.commit();

            long stamp = trio.member(trio.awaitLeader()).log().lastStamp();
            assertThat(Stamp.micros(stamp) - trio.world.trueWallMicros()).isBetween(-50_000L, 20_000L);
        }
    }

    @ParameterizedTest
    @CsvSource({"350,a", "350,b", "-350,a", "-350,b"})
    void slowFirstAnswersDoNotMakeSuchAClockBelievable(long errorMillis, String slow) {
        world.host("a").jumpWallClock(Duration.ofMillis(errorMillis));
        skewMicros.put("a", errorMillis * 1000);
        world.network().impair(world.host(slow), Duration.ofMillis(400), 1 << 30);
        start("a", "b");
        assertThat(world.runUntil(() -> clock("a").isSet() && clock("b").isSet(), Duration.ofSeconds(10)))
                .isTrue();
        expectError(Duration.ZERO, 5, "b");

        world.network().impair(world.host(slow), Duration.ZERO, 1 << 30);
        expectError(Duration.ZERO, 2, "b");
        expectError(Duration.ZERO, 5, "a", "b");
    }

    /** No skew tells of this clock, which went wrong while the two were down. */
    @ParameterizedTest
    @CsvSource({"1200,a", "1200,b", "-1200,a", "-1200,b"})
    void slowFirstAnswersGiveAtMostAGuess(long errorMillis, String slow) {
        loggedMicros = world.trueWallMicros();
        world.host("a").jumpWallClock(Duration.ofMillis(errorMillis));
        world.network().impair(world.host(slow), Duration.ofMillis(1250), 1 << 30);
        start("a", "b");
        assertThat(world.runUntil(() -> clock("a").isSet() && clock("b").isSet(), Duration.ofSeconds(20)))
                .isTrue();

        world.network().impair(world.host(slow), Duration.ZERO, 1 << 30);
        world.runFor(Duration.ofSeconds(8));
        for (VenueClock clock : clocks.values()) {
            assertThat(world.trueWallMicros() - clock.micros()).isBetween(-20_000L, clock.doubtMicros() + 20_000);
        }
    }

    @Test
    void twoMembersThatStartedWithSoundClocksDoNotFollowOneThatLaterMoves() {
        world.host("a").jumpWallClock(Duration.ofMillis(10));
        start("a", "b");
        world.host("a").jumpWallClock(Duration.ofMillis(500));

        expectError(Duration.ZERO, 10, "a", "b");
    }

    @ParameterizedTest
    @CsvSource({"3000,-3000", "3000,800", "-3000,800", "-3000,-1500", "3000,0"})
    void twoMembersThatPassedOverAClockDoNotFollowItWhenItIsSet(long errorMillis, long newErrorMillis) {
        loggedMicros = world.trueWallMicros() - 2_000_000;
        world.host("a").jumpWallClock(Duration.ofMillis(errorMillis));
        skewMicros.put("a", errorMillis * 1000);
        start("a", "b");

        world.host("a").jumpWallClock(Duration.ofMillis(newErrorMillis - errorMillis));

        expectError(Duration.ZERO, 10, "a", "b");
    }

    /** The skews that members write while they go by a guess only repeat that guess. */
    @Test
    void aWrongGuessStaysInDoubtUntilItsClockIsSet() {
        loggedMicros = world.trueWallMicros() - 15_000_000;
        world.host("a").jumpWallClock(Duration.ofSeconds(-20));
        start("a", "b");
        skewMicros.put("b", 20_000_000L);
        world.runFor(Duration.ofSeconds(2));
        assertThat(clocks.values()).allMatch(clock -> clock.doubtMicros() > 19_000_000);

        world.host("a").jumpWallClock(Duration.ofSeconds(20));
        world.runFor(Duration.ofSeconds(1));

        expectError(Duration.ZERO, 10, "a", "b");
    }

    @Test
    void aSmallSkewDoesNotExplainALargeDifference() {
        loggedMicros = world.trueWallMicros();
        skewMicros.put("a", -200_000L);
        world.host("b").jumpWallClock(Duration.ofMillis(1100));
        start("a", "b");

        expectError(Duration.ZERO, 10, "a", "b");
    }

    private void start(String... names) {
        for (String name : names) {
            world.host(name).<Agent>start(platform -> {
                Mesh mesh = new Mesh(platform, Trio.SPEC, name);
                mesh.listen();
                VenueClock clock = new VenueClock(
                        mesh,
                        Trio.NAMES.stream()
                                .filter(other -> !other.equals(name))
                                .map(mesh::link)
                                .toList(),
                        () -> loggedMicros,
                        () -> skewMicros.getOrDefault(name, 0L));
                clocks.put(name, clock);
                return nowNanos -> {
                    clock.step(nowNanos);
                    return mesh.step(nowNanos);
                };
            });
        }
        world.runFor(Duration.ofSeconds(1));
    }

    private void expectError(Duration error, int seconds, String... names) {
        for (int look = 0; look < seconds * 20; look++) {
            world.runFor(Duration.ofMillis(50));
            for (String name : names) {
                long micros = clock(name).micros() - world.trueWallMicros() - error.toNanos() / 1000;
                assertThat(micros).as(name).isBetween(-20_000L, 20_000L);
            }
        }
    }

    private VenueClock clock(String name) {
        return Objects.requireNonNull(clocks.get(name));
    }
}
