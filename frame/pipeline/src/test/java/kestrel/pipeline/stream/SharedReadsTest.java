package kestrel.pipeline.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import kestrel.log.Cursor;
import kestrel.pipeline.Rig;
import kestrel.pipeline.StampLog;
import org.junit.jupiter.api.Test;

class SharedReadsTest {
    private static final int CONSUMERS = 400;
    private static final int BACKLOG_ROUNDS = 100;
    private static final int ROUNDS = 300;
    private static final int ENTRIES_A_ROUND = 10;

    private final Rig rig = new Rig(1);
    private final List<Upstream> streams = new ArrayList<>();
    private final long[] taken = new long[CONSUMERS];
    private final StampLog stampLog = rig.stampLog("a", "tape");
    private long recorded;

    @Test
    void aCrowdThatHasFallenOutOfTheCacheCatchesUpWithALogThatKeepsGrowing() {
        grow(BACKLOG_ROUNDS);
        Upstreams tool = rig.tool(this::takeInOrder);
        rig.world.host("tool").post(() -> {
            for (int i = 0; i < CONSUMERS; i++) {
                streams.add(tool.open(StreamSpec.prompt("tape"), List.of("a"), Cursor.START));
            }
        });

        grow(ROUNDS);

        assertThat(LongStream.of(taken).min().orElseThrow()).isGreaterThan(recorded - 10 * ENTRIES_A_ROUND);
    }

    private void grow(int rounds) {
        for (int round = 0; round < rounds; round++) {
            stampLog.record(LongStream.rangeClosed(recorded + 1, recorded + ENTRIES_A_ROUND));
            recorded += ENTRIES_A_ROUND;
            rig.world.host("a").post(() -> {});
            rig.runMillis(10);
        }
    }

    private void takeInOrder() {
        for (int i = 0; i < streams.size(); i++) {
            for (Upstream stream = streams.get(i); stream.hasNext(); stream.advance()) {
                if (stream.stamp() != ++taken[i] || stream.entry().i64() != -taken[i]) {
                    throw new AssertionError("consumer " + i + " was not given entry " + taken[i]);
                }
            }
        }
    }
}
