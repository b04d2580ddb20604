package kestrel.replication;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.MessageType;
import kestrel.replication.watch.FailureDetector;

/**
 * The order log leader's failure detector for whole partitions: it measures how long each has been overdue with a
 * batch, which drives the {@link AbsentPartitionTimers}. An idle venue writes nothing, so silence counts only after
 * another partition has had work for the lanes, while the partition has no leader, or while it has timers running.
 */
final class OverdueBatches {
    /** A failover takes a fraction of this. */
    static final long AWAY_MILLIS = 1000;

    private static final long PROBE_MILLIS = 200;
    private static final long NOT_OWED = Long.MAX_VALUE;

    private final Leaders leaders;
    private final FailureDetector detector;
    private final long[] owedSince = new long[Long.SIZE];
    private final long[] lastBatchAt = new long[Long.SIZE];

    OverdueBatches(Leaders leaders, FailureDetector detector) {
        this.leaders = leaders;
        this.detector = detector;
        Arrays.fill(owedSince, NOT_OWED);
    }

    long millis(int partition, long nowNanos) {
        return owedSince[partition] == NOT_OWED ? 0 : TimeUnit.NANOSECONDS.toMillis(nowNanos - owedSince[partition]);
    }

    /** For a silence that began under an earlier leader. */
    void raise(int partition, long millis, long nowNanos) {
        owedSince[partition] = Math.min(owedSince[partition], nowNanos - TimeUnit.MILLISECONDS.toNanos(millis));
    }

    void onBatch(int partition, boolean hasWork, int partitions, long nowNanos) {
        for (int other = 0; hasWork && other < partitions; other++) {
            owedSince[other] = Math.min(owedSince[other], nowNanos);
        }
        owedSince[partition] = NOT_OWED;
        lastBatchAt[partition] = nowNanos;
    }

    /**
     * @param isGuarded whether a partition has timers that its absence would bring due
     * @param nowNanos counts only the time for which this leader has run
     */
    void tick(int partitions, IntPredicate isGuarded, long lastStamp, long nowNanos) {
        for (int partition = 0; partition < partitions; partition++) {
            // A leader that hangs or is cut off keeps its link for seconds, which is longer than many timers.
            boolean owesSignOfLife = isGuarded.test(partition)
                    && TimeUnit.NANOSECONDS.toMillis(nowNanos - lastBatchAt[partition]) >= PROBE_MILLIS;
            if (owesSignOfLife || !detector.isLed(partition)) {
                owedSince[partition] = Math.min(owedSince[partition], nowNanos);
            }
            if (owesSignOfLife || millis(partition, nowNanos) >= PROBE_MILLIS) {
                probe(partition, lastStamp);
            }
        }
    }

    /** Asks for a batch after this stamp. */
    void probe(int partition, long lastStamp) {
        Link leader = leaders.leader(partition);
        if (leader != null) {
            leader.begin(MessageType.DEMAND).i64(lastStamp + 1);
            leader.send();
        }
    }
}
