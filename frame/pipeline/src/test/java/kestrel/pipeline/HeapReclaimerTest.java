package kestrel.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HeapReclaimerTest {
    private static final long LARGE_BYTES = 100 << 20;

    private int collections;

    @Test
    void isCollectedOnceBeforeALargeStateFollowsADroppedOne() {
        HeapReclaimer garbage = new HeapReclaimer(() -> collections++);
        garbage.beforeLoad(LARGE_BYTES);
        garbage.onStateDropped();
        garbage.beforeLoad(1000);
        assertThat(collections).isZero();

        garbage.beforeLoad(LARGE_BYTES);
        garbage.beforeLoad(LARGE_BYTES);
        assertThat(collections).isOne();
    }

    @Test
    void garbageIsCollectedWheneverItHasGrownAndAGrowingStateIsNone() {
        HeapReclaimer garbage = new HeapReclaimer(() -> {});
        assertThat(garbage.isDue(LARGE_BYTES, 0, 0)).isFalse();
        assertThat(garbage.isDue(3 * LARGE_BYTES, 2 * LARGE_BYTES, 0)).isFalse();
        assertThat(garbage.isDue(4 * LARGE_BYTES, 2 * LARGE_BYTES, 0)).isTrue();

        garbage.onCollected();
        assertThat(garbage.isDue(4 * LARGE_BYTES, 2 * LARGE_BYTES, 0))
                .as("what the collection has left is in use")
                .isFalse();
    }

    @Test
    void whereClientsWaitGarbageIsLeftUntilTheHeapNearsItsShare() {
        HeapReclaimer garbage = new HeapReclaimer(() -> {});
        assertThat(garbage.isDue(LARGE_BYTES, 0, 5 * LARGE_BYTES)).isFalse();
        assertThat(garbage.isDue(4 * LARGE_BYTES, 0, 5 * LARGE_BYTES)).isFalse();
        assertThat(garbage.isDue(6 * LARGE_BYTES, 0, 5 * LARGE_BYTES)).isTrue();
    }

    @Test
    void aStoreAsksForOneBeforeItLoadsAStateAgain() {
        Rig rig = new Rig(1);
        var machine = rig.world.host("a");
        StampLog first = rig.stampLog("a", StampLog.HEAVY);
        first.record(LongStream.of(1));
        rig.await(() -> first.store().newestSnapshotEnd() > 0);
        machine.kill();
        StampLog restarted = rig.stampLog("a", StampLog.HEAVY);
        assertThat(machine.collections()).isZero();

        AtomicBoolean loaded = new AtomicBoolean();
        machine.post(() -> restarted.store().reloadState(_ -> loaded.set(true)));
        rig.await(loaded::get);
        assertThat(machine.collections()).isOne();
    }
}
