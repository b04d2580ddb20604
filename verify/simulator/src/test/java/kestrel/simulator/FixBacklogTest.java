package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import kestrel.pipeline.spec.Setting;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** On machines that have little room for stored messages. */
class FixBacklogTest extends FixScene {
    private static final int BATCHES = 80;
    private static final int BATCH = 1000;

    FixBacklogTest() {
        super(TUNING.with(Setting.MEMORY_BYTES, 1 << 30));
    }

    @Tag("slow")
    @Test
    void aDropCopyThatReturnsToMoreThanItsKeysRoomGetsItAll() {
        ann.logOut();
        ScriptedFirm copy = dropCopy().logOn(0, "|9002=2");
        copy.logOut();
        for (long batch = 0; batch < BATCHES; batch++) {
            fromDesk(LongStream.range(batch * BATCH, (batch + 1) * BATCH)
                    .mapToObj(id -> new Request().limit(2, (1L << 40) + id, 0, Side.BUY, TimeInForce.IOC, 1, 1))
                    .toArray(Request[]::new));
        }
        assertThat(copy.logOn(1, "|9002=2").sync()).hasSize(2 * BATCHES * BATCH);
    }
}
