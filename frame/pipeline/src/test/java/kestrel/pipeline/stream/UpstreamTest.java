package kestrel.pipeline.stream;

import static java.util.stream.LongStream.rangeClosed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import kestrel.log.Cursor;
import kestrel.log.Segments;
import kestrel.pipeline.Rig;
import kestrel.pipeline.StampLog;
import kestrel.pipeline.Store;
import kestrel.platform.RarePath;
import kestrel.protocol.Bytes;
import kestrel.protocol.Encoder;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class UpstreamTest {
    @Test
    void goesOnFromTheOtherCopyWhenOneIsKilled() {
        Twins twins = new Twins(1);
        twins.recordAndTake(100);
        twins.rig.world.host("a").kill();

        twins.recordAndTake(200);
    }

    @Test
    void leavesAPausedCopyLongBeforeItsLinkTimesOut() {
        Twins twins = new Twins(1);
        twins.recordAndTake(100);
        // Time to settle on the preferred copy, whichever answered first.
        twins.rig.runMillis(1000);
        long switchesBefore = twins.switches();
        twins.rig.world.host("a").pause(Duration.ofSeconds(10));
        twins.record(200);
        twins.rig.runMillis(300);

        assertThat(twins.taken).hasSize(200);
        assertThat(twins.switches()).isGreaterThan(switchesBefore);
    }

    @Test
    void leavesAPausedReplicaWithinMillisecondsUnderSteadyTraffic() {
        Twins twins = settledOnA();
        twins.rig.world.host("a").pause(Duration.ofSeconds(10));
        long owed = twins.recorded + 1;
        twins.recordEachMillisecond(20);

        assertThat(twins.taken).contains(owed);
    }

    @Test
    void leavesASilentReplicaEvenIfNoOtherIsAheadAsDuringAnElection() {
        Twins twins = settledOnA();
        twins.rig.world.host("a").pause(Duration.ofSeconds(10));
        twins.rig.runMillis(30);
        twins.recordEachMillisecond(1);
        twins.rig.runMillis(3);

        assertThat(twins.taken).contains(twins.recorded);
    }

    @Test
    void staysWithAReplicaThatHasNothingToSendHoweverFarItIs() {
        Twins twins = new Twins(1);
        List.of("a", "b")
                .forEach(name ->
                        twins.rig.world.network().impair(twins.rig.world.host(name), Duration.ofMillis(60), 1 << 30));
        twins.recordAndTake(1);
        twins.recordEachMillisecond(200);
        twins.rig.runMillis(1000);
        long switchesBefore = twins.switches();
        for (int burst = 0; burst < 20; burst++) {
            twins.recordEachMillisecond(50);
            twins.rig.runMillis(300);
        }

        // Each burst ends in a probe. Only the few that meet a replica's own stall on its disk may count against it.
        assertThat(twins.switches() - switchesBefore).isLessThan(5);
    }

    @Test
    void aLearnerKeepsItsReplicaWhileTheBacklogDelaysThatOnesTip() {
        Twins twins = settledOnA();
        twins.stream.close();
        twins.record(twins.recorded + 110_000);
        twins.rig.world.network().window(4 << 20);
        twins.rig.runMillis(1000);
        List.of("a", "b")
                .forEach(name ->
                        twins.rig.world.network().impair(twins.rig.world.host(name), Duration.ZERO, 14_000_000));
        long switchesBefore = twins.switches();
        Upstream learner = twins.upstreams.open(
                new StreamSpec("tape", StreamSpec.WHOLE_WITH_ARCHIVE, 0, 0), List.of("a", "b"), Cursor.START);
        twins.rig.world.host("tool").post(() -> {});
        twins.recordEachMillisecond(150);

        assertThat(learner.waitingBytes()).isGreaterThan(1_900_000);
        assertThat(twins.switches()).isEqualTo(switchesBefore);
    }

    @Test
    void aNewStreamStartsOnTheReplicaThatAnswers() {
        Twins twins = new Twins(1);
        twins.recordAndTake(10);
        twins.rig.runMillis(1000);
        twins.rig.world.host("a").pause(Duration.ofSeconds(10));
        Upstream late = twins.upstreams.open(StreamSpec.prompt("tape"), List.of("a", "b"), Cursor.START);
        twins.rig.world.host("tool").post(() -> {});
        twins.rig.runMillis(10);

        assertThat(late.hasNext()).isTrue();
    }

    @Test
    void takesAReplicaThatWasAwayBackOnlyAfterTenSeconds() {
        Twins twins = settledOnA();
        twins.rig.world.host("a").kill();
        twins.rig.runMillis(1000);
        StampLog back = twins.rig.stampLog("a", "tape");
        back.promise(twins.recorded);

        twins.rig.runMillis(8000);
        assertThat(back.isAwaited()).isFalse();
        twins.rig.runMillis(3000);
        assertThat(back.isAwaited()).isTrue();
    }

    @Test
    void aReplicaOnProbationStillStandsInForASilentOne() {
        Twins twins = settledOnA();
        twins.rig.world.network().cutBothWays(twins.rig.world.host("a"), twins.rig.world.host("tool"));
        twins.recordEachMillisecond(100);
        twins.rig.runMillis(4000);
        twins.rig.world.network().healAll();
        twins.rig.runMillis(4000);
        twins.recordEachMillisecond(100);
        assertThat(twins.a.isAwaited()).isFalse();

        twins.rig.world.host("b").pause(Duration.ofSeconds(10));
        long owed = twins.recorded + 1;
        twins.recordEachMillisecond(20);
        assertThat(twins.taken).contains(owed);
    }

    private static Twins settledOnA() {
        Twins twins = new Twins(1);
        twins.recordAndTake(1);
        twins.rig.runMillis(1000);
        twins.recordEachMillisecond(100);
        assertThat(twins.a.isAwaited()).isTrue();
        return twins;
    }

    @Test
    void movesAtOnceWhenAnotherCopyBecomesThePreferredOne() {
        for (int phaseMillis = 0; phaseMillis < 500; phaseMillis += 100) {
            Twins twins = new Twins(1);
            twins.recordAndTake(10);
            twins.rig.runMillis(1000 + phaseMillis);

            twins.stream.useCopies(List.of("b", "a"));
            twins.rig.world.host("tool").post(() -> {});
            twins.rig.runMillis(10);
            twins.rig.world.host("a").pause(Duration.ofSeconds(1));
            twins.record(11);
            twins.rig.world.host("b").post(() -> {});
            twins.rig.runMillis(10);

            assertThat(twins.taken).hasSize(11);
        }
    }

    @Test
    void aCopyThatWasLetGoDoesNotTakeAnotherStreamsPlace() {
        Twins twins = new Twins(1);
        Upstream moving = twins.upstreams.open(StreamSpec.prompt("tape"), List.of("a"), Cursor.START);
        twins.recordAndTake(10);
        twins.rig.await(moving::hasNext);

        moving.useCopies(List.of("b"));
        Upstream later = twins.upstreams.open(StreamSpec.prompt("tape"), List.of("a"), Cursor.START);
        moving.slowTo(1_000_000);
        twins.rig.runMillis(1000);
        twins.recordAndTake(20);
        twins.rig.runMillis(1000);

        assertThat(later.tip()).isEqualTo(twins.a.visible());
    }

    @Test
    void leavesACopyThatIsOnlySlowAndStaysAway() {
        Twins twins = new Twins(1);
        twins.recordAndTake(10);
        twins.rig.runMillis(1000);
        int late = 0;
        for (int round = 0; round < 100; round++) {
            twins.rig.world.network().stall(twins.rig.world.host("a"), 1, Duration.ofMillis(25));
            twins.record(twins.recorded + 1);
            List.of("a", "b").forEach(copy -> twins.rig.world.host(copy).post(() -> {}));
            twins.rig.runMillis(15);
            late += twins.taken.size() < twins.recorded ? 1 : 0;
            twins.rig.runMillis(25);
        }

        assertThat(late).isBetween(1, 20);
    }

    @Test
    void aClaimedCursorIntoAPayloadThatReadsAsAnEntryGivesNothing() {
        Twins twins = new Twins(1);
        Encoder forged = new Encoder().i32(77).varint(2 * Long.BYTES).i64(1).i64(666);
        forged.i32(Bytes.crc32c(forged.array(), 0, forged.size()));
        twins.a.pad(forged);
        twins.b.pad(forged);
        twins.recordUntilTheStartIsOnlyOnDisk();
        // Past the first entry's length, stamp and number, and the forged chain.
        Cursor inside = new Cursor(1 + 2 * Long.BYTES + Integer.BYTES, 77);

        Upstream claimed = twins.upstreams.openClaimed(StreamSpec.prompt("tape"), List.of("a", "b"), inside);
        twins.rig.await(() -> claimed.hasNext() || claimed.isDiverged());

        assertThat(claimed.hasNext()).isFalse();
    }

    @Test
    void aClaimedCursorThatIsGenuineIsServedFromDisk() {
        Twins twins = new Twins(1);
        twins.recordAndTake(20);
        Cursor genuine = twins.stream.cursor();
        twins.recordUntilTheStartIsOnlyOnDisk();

        Upstream claimed = twins.upstreams.openClaimed(StreamSpec.prompt("tape"), List.of("a", "b"), genuine);
        twins.rig.await(claimed::hasNext);

        assertThat(claimed.stamp()).isEqualTo(21);
    }

    @Test
    void stopsWhenAStandbyHasAnotherHistory() {
        Twins twins = new Twins(1);
        twins.a.record(rangeClosed(1, 5));
        twins.b.record(rangeClosed(2, 6));
        twins.rig.await(twins.stream::isDiverged);

        assertThatThrownBy(twins.stream::requireOneHistory).hasMessageContaining("data has been lost or changed");
    }

    @Test
    void saysSoWhenEveryCopyHasTrimmedItsPosition() {
        Twins twins = new Twins(1);
        twins.recordAndTake(100);
        twins.stream.pin(StampLog.CONSUMER, twins.stream.position());
        twins.rig.await(() -> twins.a.status().start() > 0 && twins.b.status().start() > 0);

        Upstream late = twins.upstreams.open(StreamSpec.prompt("tape"), List.of("a", "b"), Cursor.START);
        twins.rig.await(late::isTrimmed);
        assertThat(late.hasNext()).isFalse();
    }

    @Test
    void waitsForAnAbsentCopyWhenTheOtherIsDamaged() {
        Twins twins = new Twins(1);
        twins.recordUntilTheStartIsOnlyOnDisk();
        twins.rig.world.host("b").kill();
        twins.damageFirstEntry("a");

        Upstream late = twins.upstreams.open(StreamSpec.prompt("tape"), List.of("a", "b"), Cursor.START);
        twins.rig.await(late::isUnreadable);
        twins.rig.runMillis(5000);
        assertThat(late.isUnreadableEverywhere()).isFalse();

        twins.rig.stampLog("b", "tape");
        twins.rig.await(late::hasNext);
        assertThat(late.stamp()).isEqualTo(1);
    }

    @Test
    void waitsWhileEveryCopyIsStillBeingRepaired() {
        Twins twins = new Twins(1);
        twins.recordUntilTheStartIsOnlyOnDisk();
        for (String copy : List.of("a", "b")) {
            twins.rig.world.host(copy).kill();
            twins.damageFirstEntry(copy);
        }
        List.of("a", "b").forEach(copy -> twins.rig.stampLog(copy, "tape"));

        Upstream late = twins.upstreams.open(StreamSpec.prompt("tape"), List.of("a", "b"), Cursor.START);

        assertThat(twins.rig.world.runUntil(late::isUnreadableEverywhere, Duration.ofSeconds(5)))
                .isFalse();
    }

    @Test
    void saysSoWhenNoCopyCanReadItsPosition() {
        Twins twins = new Twins(1);
        twins.recordUntilTheStartIsOnlyOnDisk();

        Upstream lost = twins.upstreams.open(StreamSpec.prompt("tape"), List.of("a", "b"), new Cursor(3, 7));
        twins.rig.await(lost::isUnreadableEverywhere);
        assertThat(lost.hasNext()).isFalse();
    }

    @Property(tries = 60, seed = "1", shrinking = ShrinkingMode.OFF)
    void givesEveryEntryOnceAndInOrderThroughAnyFaults(@ForAll long seed) {
        Twins twins = new Twins(seed);
        SplittableRandom random = new SplittableRandom(seed);
        var world = twins.rig.world;
        for (int round = 0; round < 30; round++) {
            twins.record(twins.recorded + random.nextInt(40));
            var copy = world.host(random.nextBoolean() ? "a" : "b");
            switch (random.nextInt(5)) {
                case 0 -> copy.pause(Duration.ofMillis(random.nextInt(400)));
                case 1 -> world.network().cut(copy, world.host("tool"));
                case 2 -> world.network().reset(copy, 1);
                case 3 -> world.network().stall(copy, 1, Duration.ofMillis(random.nextInt(400)));
                default -> world.network().healAll();
            }
            twins.rig.runMillis(random.nextInt(150));
        }
        world.network().healAll();

        twins.recordAndTake(twins.recorded + 1);
        assertThat(twins.stream.isDiverged()).isFalse();
    }

    private static final class Twins {
        final Rig rig;
        final StampLog a;
        final StampLog b;
        final Upstreams upstreams;
        final Upstream stream;
        final List<Long> taken = new ArrayList<>();
        long recorded;

        Twins(long seed) {
            rig = new Rig(seed);
            a = rig.stampLog("a", "tape");
            b = rig.stampLog("b", "tape");
            upstreams = rig.tool(this::take);
            stream = upstreams.open(StreamSpec.prompt("tape"), List.of("a", "b"), Cursor.START);
        }

        void recordUntilTheStartIsOnlyOnDisk() {
            for (int upTo = 100; upTo <= 300; upTo += 100) {
                recordAndTake(upTo);
                rig.runMillis(300);
            }
        }

        void damageFirstEntry(String copy) {
            var disk = rig.world.host(copy).disk();
            disk.flipBit(disk.files(Store.logPath("tape")).getFirst(), Segments.HEADER_BYTES + 2, 0);
        }

        long switches() {
            return rig.world.rarePaths().getOrDefault(RarePath.STREAM_SWITCHED, 0L);
        }

        void record(long upTo) {
            a.record(rangeClosed(recorded + 1, upTo));
            b.record(rangeClosed(recorded + 1, upTo));
            recorded = upTo;
        }

        void recordEachMillisecond(int times) {
            for (int i = 0; i < times; i++) {
                record(recorded + 1);
                List.of("a", "b").forEach(name -> rig.world.host(name).post(() -> {}));
                rig.runMillis(1);
            }
        }

        void recordAndTake(long upTo) {
            record(upTo);
            rig.await(() -> taken.size() >= upTo);
            assertThat(taken).isEqualTo(rangeClosed(1, upTo).boxed().toList());
        }

        private void take() {
            for (; stream.hasNext(); stream.advance()) {
                assertThat(stream.entry().i64()).isEqualTo(-stream.stamp());
                taken.add(stream.stamp());
            }
            assertThat(stream.watermark()).isLessThanOrEqualTo(taken.isEmpty() ? 0 : taken.getLast());
        }
    }
}
