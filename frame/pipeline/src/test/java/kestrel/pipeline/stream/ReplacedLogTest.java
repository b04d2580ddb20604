package kestrel.pipeline.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import kestrel.log.Cursor;
import kestrel.log.Log;
import kestrel.pipeline.Rig;
import kestrel.pipeline.StampLog;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.protocol.Encoder;
import org.junit.jupiter.api.Test;

class ReplacedLogTest {
    private static final int SLOT = 0;

    private final Rig rig = new Rig(1);
    private final StampLog empty = rig.stampLog("a", "tape");
    private final StampLog twin = rig.stampLog("b", "tape");
    private final Mesh consumer = rig.world.host("tool").start(platform -> new Mesh(platform, Rig.spec(), "tool"));
    private final Link link = consumer.link("a");
    private final List<StreamEnd> ends = new ArrayList<>();

    @Test
    void aStandbyThatAsksAboutItsCursorWhileTheLogIsReplacedIsToldToSubscribeAgain() {
        twin.record(LongStream.rangeClosed(1, 200));
        rig.runMillis(1000);
        Log log = Objects.requireNonNull(twin.store().log());
        Cursor end = new Cursor(log.end(), log.endChain());
        subscribeAsStandby();

        for (int turn = 1; turn <= 4000; turn++) {
            // News that must wait for its pace puts the subscription to sleep.
            empty.promise(turn);
            if (empty.visible() == 0) {
                empty.store().replaceWith(_ -> true);
            }
            rig.world.host("tool").post(() -> {
                end.write(link.begin(MessageType.CHECK_CHAIN).varint(SLOT));
                link.send();
            });
            rig.world.runFor(Duration.ofNanos(250_000));
        }

        assertThat(empty.visible()).isEqualTo(end.position());
        assertThat(ends).containsExactly(StreamEnd.ABSENT);
    }

    private void subscribeAsStandby() {
        consumer.on(MessageType.STREAM_DATA, (_, _) -> {});
        consumer.on(MessageType.STREAM_END, (_, message) -> {
            message.varint();
            message.varint();
            ends.add(message.code(StreamEnd.values()));
        });
        rig.await(link::isOpen);
        Encoder out = link.begin(MessageType.SUBSCRIBE).varint(SLOT).varint(1).varint(0);
        StreamSpec.prompt("tape").write(out);
        out.flag(false).flag(false);
        link.send();
    }
}
