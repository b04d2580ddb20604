package kestrel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import org.junit.jupiter.api.Test;

class CollectorTest {
    @Test
    void aDroppedArrayIsGoneOnceItReturns() {
        WeakReference<long[]> dropped = new WeakReference<>(new long[1 << 20]);
        Collector.collectAll();
        assertThat(dropped.get()).isNull();
    }
}
