package kestrel.pipeline.health;

import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.stream.StreamSpec;
import kestrel.platform.Platform;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Stamp;

/** When the batches that clients were waiting for passed through a process. It notes nothing until a benchmark asks. */
public final class StageMarks {
    private static final int ONE_BATCH_IN = 8;
    private static final int MAX_BYTES = 4 << 20;

    public enum Question {
        /** Answered with the wall clock, by which the marks are timed. */
        CLOCK,
        /** Answered with the marks since the last such question. */
        GO_ON,
        STOP
    }

    public enum Point {
        SEALED,
        DECIDED,
        ORDERED,
        SENT,
        TAKEN
    }

    /**
     * A batch, a slice of it, or the results of that slice passed a point.
     *
     * @param shard whose input or results these are, or -1 for a whole batch
     * @param sourceStamp for {@link Point#ORDERED}, the batch's stamp in its partition
     */
    public record Mark(Point point, int shard, boolean isResult, long stamp, long sourceStamp, long atMicros) {
        public static Mark read(Decoder in) {
            return new Mark(in.code(Point.values()), (int) in.signed(), in.flag(), in.i64(), in.varint(), in.i64());
        }
    }

    private final Platform platform;
    private final Encoder marks = new Encoder(0);
    private boolean noting;

    public StageMarks(Mesh mesh) {
        platform = mesh.platform();
        mesh.onCall(MessageType.STAGE_MARKS, (message, answer) -> {
            Question question = message.code(Question.values());
            if (question == Question.CLOCK) {
                answer.accept(new Encoder().i64(platform.wallMicros()));
            } else {
                noting = question == Question.GO_ON;
                answer.accept(marks);
                marks.clear();
            }
        });
    }

    /** Whole batches are few, and are all noted. Their slices and results are sampled. */
    public static boolean isSampled(long stampMicros) {
        return stampMicros % ONE_BATCH_IN == 0;
    }

    public void onBatch(Point point, long stamp) {
        note(point, -1, false, stamp, 0);
    }

    public void onOrdered(long stamp, long sourceStamp) {
        note(Point.ORDERED, -1, false, stamp, sourceStamp);
    }

    public void onEntry(Point point, StreamSpec stream, long stamp) {
        if (!noting || stream.paceNanos() != 0) {
            return;
        }
        boolean isResult = ServiceNames.isShard(stream.service());
        if (!isResult && stream.lane() == StreamSpec.WHOLE) {
            onBatch(point, stamp);
        } else if (isSampled(Stamp.micros(stamp)) && stream.wantsAllOf(stamp)) {
            String name = stream.service();
            int shard = isResult ? Integer.parseInt(name, name.indexOf('-') + 1, name.length(), 10) : stream.lane();
            note(point, shard, isResult, stamp, 0);
        }
    }

    private void note(Point point, int shard, boolean isResult, long stamp, long sourceStamp) {
        if (noting && marks.size() < MAX_BYTES) {
            marks.code(point).signed(shard).flag(isResult).i64(stamp).varint(sourceStamp);
            marks.i64(platform.wallMicros());
        }
    }
}
