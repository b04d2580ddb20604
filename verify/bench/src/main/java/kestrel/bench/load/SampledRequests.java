package kestrel.bench.load;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import kestrel.client.Report;
import kestrel.pipeline.health.StageMarks;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/** One sender's times for some of the requests in the batches that {@link StageMarks} samples, evenly over the run. */
public final class SampledRequests {
    private static final int MAX_KEPT = 1 << 16;

    public record Journey(int shard, long stampMicros, long dueNanos, long heardNanos) {
        public static Journey read(Decoder in) {
            return new Journey(in.count(), in.varint(), in.i64(), in.i64());
        }

        /** For a machine whose clock is so far ahead of this one's. */
        public void write(Encoder out, long offsetNanos) {
            out.varint(shard).varint(stampMicros).i64(dueNanos + offsetNanos).i64(heardNanos + offsetNanos);
        }
    }

    private List<Journey> kept = new ArrayList<>();
    private long seen;
    private long oneIn = 1;

    void onResult(Report result, long dueNanos, long nowNanos) {
        if (!StageMarks.isSampled(result.timeMicros) || seen++ % oneIn != 0) {
            return;
        }
        kept.add(new Journey(result.shard, result.timeMicros, dueNanos, nowNanos & ~3L | Math.min(3, (result.account - 1) / 50000)));
        if (kept.size() == MAX_KEPT) {
            kept = new ArrayList<>(IntStream.range(0, MAX_KEPT / 2)
                    .mapToObj(i -> kept.get(2 * i))
                    .toList());
            oneIn *= 2;
        }
    }

    List<Journey> all() {
        return kept;
    }
}
