package kestrel.bench.load;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import kestrel.client.Report;
import kestrel.pipeline.health.StageMarks;

/** One sender's times for the requests in the batches that {@link StageMarks} samples. */
public final class SampledRequests {
    private static final int MAX_KEPT = 1 << 20;

    /** Times are microseconds since the Unix epoch. */
    public record Journey(int shard, long due, long sealed, long heard) {}

    private final List<Journey> kept = new ArrayList<>();
    private final long epochMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) - System.nanoTime() / 1000;

    void onResult(Report result, long dueNanos, long nowNanos) {
        if (StageMarks.isSampled(result.timeMicros) && kept.size() < MAX_KEPT) {
            kept.add(new Journey(
                    result.shard, epochMicros + dueNanos / 1000, result.timeMicros, epochMicros + nowNanos / 1000));
        }
    }

    List<Journey> all() {
        return kept;
    }
}
