package kestrel.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GarbageTest {
    private static final long LARGE_BYTES = 100 << 20;

    private int collections;

    @Test
    void isCollectedOnceBeforeALargeStateFollowsADroppedOne() {
        Garbage garbage = new Garbage(() -> collections++);
        garbage.beforeLoad(LARGE_BYTES);
        garbage.onStateDropped();
        garbage.beforeLoad(1000);
        assertThat(collections).isZero();

        garbage.beforeLoad(LARGE_BYTES);
        garbage.beforeLoad(LARGE_BYTES);
        assertThat(collections).isOne();
    }
}
