package kestrel.replication;

import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps a log that cannot be trimmed within its disk. Every answer takes a logged batch, and a refusal a record too, so refusing
 * orders only slows the log's growth. With little room left, requests are therefore decided in <em>servings</em>, up to half a
 * second apart, in which a session's refusals share one record. Each key is charged for what it has logged beyond its cancels,
 * and one that is in debt waits.
 */
final class Rations {
    /** The room falls to a third in this time, at the most. */
    private static final long LASTS_SECONDS = 12 * 3600;

    /** Lets a few sessions go on, at under 50 MB a day. */
    private static final long LEAST_BYTES_PER_SECOND = 512;

    /** A gateway's lease outlasts two such gaps. */
    static final long LONGEST_GAP_NANOS = 500_000_000;

    private static final long SHORTEST_GAP_NANOS = 10_000_000;
    private static final long EMPTY_BATCH_BYTES = 40;
    private static final double SECOND_NANOS = 1e9;

    /** In bytes, by key tag. */
    private final Map<Long, Double> debts = new TreeMap<>();

    private double bytesPerNano;
    private long servedAtNanos;
    private long dueAtNanos;

    /** Begins a serving, with this much room left. */
    void serve(long nowNanos, long roomBytes) {
        bytesPerNano = Math.max(LEAST_BYTES_PER_SECOND, roomBytes / LASTS_SECONDS) / SECOND_NANOS;
        double repaid =
                Math.max(0, (nowNanos - servedAtNanos) * bytesPerNano - EMPTY_BATCH_BYTES) / Math.max(1, debts.size());
        debts.replaceAll((_, debt) -> debt - repaid);
        debts.values().removeIf(debt -> debt <= 0);
        servedAtNanos = nowNanos;
    }

    boolean allows(long keyTag) {
        return debts.getOrDefault(keyTag, 0.0) <= bytesPerNano * LONGEST_GAP_NANOS;
    }

    void charge(long keyTag, long bytes) {
        if (bytes > 0) {
            debts.merge(keyTag, (double) bytes, Double::sum);
        }
    }

    /** The next is due once all that is owed has been earned. */
    void endServing() {
        double owed = EMPTY_BATCH_BYTES
                + debts.values().stream().mapToDouble(Double::doubleValue).sum();
        dueAtNanos = servedAtNanos + Math.clamp((long) (owed / bytesPerNano), SHORTEST_GAP_NANOS, LONGEST_GAP_NANOS);
    }

    long dueAtNanos() {
        return dueAtNanos;
    }
}
