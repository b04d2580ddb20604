package kestrel.pipeline.stream;

import static java.util.stream.LongStream.rangeClosed;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import kestrel.log.Cursor;
import kestrel.pipeline.Rig;
import kestrel.pipeline.StampLog;
import kestrel.protocol.Encoder;
import kestrel.protocol.Stamp;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The source has no time to spare: each of its turns takes 10 ms, and brings new entries. */
class BusySourceTest {
    private static final int TURN_MILLIS = 10;

    private final Rig rig = new Rig(1);
    private final StampLog source = rig.stampLog("a", StampLog.BUSY);
    private final List<Upstream> streams = new ArrayList<>();
    private final Upstreams consumer = rig.tool(this::take);
    private long micros;

    @ParameterizedTest
    @ValueSource(ints = {StreamSpec.WHOLE, StreamSpec.TRADES})
    void aConsumerThatIsASecondBehindCatchesUpBesideOthers(int lane) {
        source.pad(new Encoder().raw(new byte[200], 0, 200));
        runTurns(100, 200);
        Upstream behind = open(lane);
        open(StreamSpec.WHOLE_WITH_ARCHIVE);
        open(0);
        open(1);
        runTurns(150, 200);

        assertThat(turnsBehind(behind, 250)).isLessThan(2);
    }

    @Test
    void aConsumerKeepsUpWithTurnsThatMakeMoreThanOneMessage() {
        source.pad(new Encoder().raw(new byte[1000], 0, 1000));
        Upstream live = open(StreamSpec.WHOLE);
        runTurns(10, 1);
        runTurns(50, 150);

        assertThat(turnsBehind(live, 50)).isLessThan(2);
    }

    /** Each client that resumes has streams of its own, and a crowd of those must not take the source's time. */
    @Test
    void oneConsumersManyReplaysOfALogAreNotAllKeptUp() {
        source.pad(new Encoder().raw(new byte[200], 0, 200));
        runTurns(100, 200);
        for (int i = 0; i < 20; i++) {
            open(StreamSpec.WHOLE);
        }
        runTurns(10, 200);

        long turnBytes = source.visible() / 110;
        assertThat(streams.stream().mapToLong(Upstream::position).sum()).isBetween(10 * turnBytes, 80 * turnBytes);
    }

    private long turnsBehind(Upstream stream, int ofTurns) {
        return (source.visible() - stream.position()) / (source.visible() / ofTurns);
    }

    private Upstream open(int lane) {
        streams.add(consumer.open(new StreamSpec(StampLog.BUSY, lane, 0, 0), List.of("a"), Cursor.START));
        rig.world.host("tool").post(() -> {});
        return streams.getLast();
    }

    private void runTurns(int turns, int entriesInEach) {
        for (int turn = 0; turn < turns; turn++) {
            long from = micros;
            source.record(rangeClosed(1, entriesInEach).map(entry -> Stamp.at(from + entry)));
            micros += TURN_MILLIS * 1000;
            rig.world.host("a").post(() -> {});
            rig.runMillis(TURN_MILLIS);
        }
    }

    private void take() {
        for (Upstream stream : streams) {
            while (stream.hasNext()) {
                stream.advance();
            }
        }
    }
}
