package kestrel.pipeline;

import static java.util.stream.LongStream.rangeClosed;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import kestrel.platform.RarePath;
import kestrel.simworld.SimDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Voter {@code a} takes the snapshot of voter {@code b}, and has a longer log. */
class FetchedSnapshotTest {
    private final Rig rig = new Rig(1);
    private final StampLog a = rig.stampLog("a", StampLog.VOTER);
    private final StampLog b = rig.stampLog("b", StampLog.VOTER);

    @BeforeEach
    void recordBeyondTheSnapshot() {
        a.snapshots = false;
        a.record(rangeClosed(1, 200));
        b.record(rangeClosed(1, 100));
        rig.runMillis(1000);
        assertThat(b.store().newestSnapshotEnd())
                .isPositive()
                .isLessThan(a.store().settled());
    }

    @Test
    void aLogThatGoesOnFromTheSnapshotIsKept() {
        long end = a.visible();

        fetch();

        assertThat(a.store().newestSnapshotEnd()).isEqualTo(b.store().newestSnapshotEnd());
        assertThat(a.visible()).isEqualTo(end);
    }

    @Test
    void aLogThatPartedFromTheOtherBeforeTheSnapshotIsReplaced() {
        b.record(rangeClosed(1001, 1050));
        rig.runMillis(1000);

        fetch();

        assertThat(a.visible()).isEqualTo(b.visible());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTrimmedLogWithNoSnapshotCountsAsLostOnlyIfItIsReplaced(boolean parted) {
        if (parted) {
            b.record(rangeClosed(1001, 1050));
            rig.runMillis(1000);
        }
        rig.world.host("a").kill();
        SimDisk disk = rig.world.host("a").disk();
        disk.delete(disk.files(Store.logPath(StampLog.VOTER)).getFirst());

        StampLog restarted = rig.stampLog("a", StampLog.VOTER);
        rig.await(() -> restarted.store().log() != null);

        assertThat(restarted.lostLog).isEqualTo(parted);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLogThatBeginsAfterTheOthersSnapshotIsKeptAndGetsALaterOne(boolean otherLags) {
        b.snapshots = false;
        long end = a.store().settled();
        if (!otherLags) {
            catchUp(end);
        }
        long earlier = Objects.requireNonNull(a.store().log())
                .segments()
                .starts()
                .headSet(b.store().newestSnapshotEnd(), true)
                .size();
        rig.world.host("a").kill();
        SimDisk disk = rig.world.host("a").disk();
        disk.files(Store.logPath(StampLog.VOTER)).stream()
                .limit(earlier)
                .toList()
                .forEach(disk::delete);

        StampLog restarted = rig.stampLog("a", StampLog.VOTER);
        rig.runMillis(1000);
        if (otherLags) {
            catchUp(end);
        }
        b.snapshots = true;
        rig.await(() -> restarted.store().log() != null);

        assertThat(restarted.lostLog).isFalse();
        assertThat(restarted.visible()).isEqualTo(b.visible());
    }

    /** A small snapshot comes as one piece and an empty one, and each is judged as it arrives. */
    @Test
    void aSnapshotThatIsNoLongerWantedOnceItHasBeenCheckedChangesNothing() {
        AtomicInteger judged = new AtomicInteger();

        rig.await(() -> {
            a.store().replaceWith(_ -> judged.incrementAndGet() <= 2);
            return judged.get() >= 2;
        });
        rig.world.runFor(Duration.ofSeconds(1));

        assertThat(rig.world.rarePaths()).doesNotContainKey(RarePath.COPIED_FROM_PEER);
    }

    private void catchUp(long end) {
        b.record(rangeClosed(101, 200));
        rig.await(() -> b.store().settled() == end);
    }

    private void fetch() {
        rig.await(() -> {
            a.store().replaceWith(_ -> true);
            return rig.world.rarePaths().containsKey(RarePath.COPIED_FROM_PEER);
        });
        rig.runMillis(500);
    }
}
