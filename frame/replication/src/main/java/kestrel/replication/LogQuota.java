package kestrel.replication;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.DoubleStream;

/**
 * Keeps a log that cannot be trimmed within its disk. Every answer takes a logged batch, and a refusal a record too, so refusing
 * orders only slows the log's growth. With little room left, requests are therefore decided in <em>servings</em>, up to half a
 * second apart, in which a session's refusals share one record. Each connection is charged for what it has logged beyond its cancels,
 * and one that is in debt waits. Keys earn equal parts. A new connection has no debt, so a key's whole debt is bounded too.
 */
final class LogQuota {
    /** What a message may cost, and so how much its key may owe when it is decided. */
    enum Claim {
        /** Cancels alone. Their session was attached by an ordinary call, which bounds how many connections can send them. */
        CANCELS,
        ORDINARY,
        /** A long call, such as a large piece of a session store, or the opening of a session store, with which a FIX session comes back for more. */
        LARGE
    }

    /** The room falls to a third in this time, at the most. */
    private static final long LASTS_SECONDS = 12 * 3600;

    /** Lets a few sessions go on, at under 50 MB a day. */
    private static final long LEAST_BYTES_PER_SECOND = 512;

    /** A gateway's lease outlasts two such gaps. */
    static final long LONGEST_GAP_NANOS = 500_000_000;

    private static final long SHORTEST_GAP_NANOS = 10_000_000;
    private static final long EMPTY_BATCH_BYTES = 40;
    private static final double SECOND_NANOS = 1e9;

    /** What a key may owe through connections that each owe little, in nanoseconds of the whole rate. */
    private static final long OVERDRAFT_NANOS = 600_000_000_000L;

    /** Large claims stop at a third of that, or sooner if the room is nearly gone, so that the rest is left to the others. */
    private static final long LARGE_OVERDRAFT_PART = 216;

    private static final long LEAST_LARGE_OVERDRAFT = 8 << 10;

    /** What one key's connections owe, in bytes. */
    private static final class Debts {
        final Map<Long, Double> byConnection = new TreeMap<>();
        double total;

        void repay(double bytes) {
            double each = fairShare(bytes, byConnection.values().stream().mapToDouble(Double::doubleValue));
            byConnection.replaceAll((_, debt) -> debt - each);
            byConnection.values().removeIf(debt -> debt <= 0);
            total = byConnection.values().stream()
                    .mapToDouble(Double::doubleValue)
                    .sum();
        }
    }

    private final Map<Long, Debts> byKey = new TreeMap<>();

    private double bytesPerNano;
    private double largeOverdraft;
    private long servedAtNanos;
    private long dueAtNanos;

    /** Begins a serving, with this much room left. */
    void serve(long nowNanos, long roomBytes) {
        bytesPerNano = Math.max(LEAST_BYTES_PER_SECOND, roomBytes / LASTS_SECONDS) / SECOND_NANOS;
        largeOverdraft = Math.max(LEAST_LARGE_OVERDRAFT, roomBytes / LARGE_OVERDRAFT_PART);
        double earned = Math.max(0, (nowNanos - servedAtNanos) * bytesPerNano - EMPTY_BATCH_BYTES);
        double each = fairShare(earned, byKey.values().stream().mapToDouble(debts -> debts.total));
        byKey.values().forEach(debts -> debts.repay(each));
        byKey.values().removeIf(debts -> debts.byConnection.isEmpty());
        servedAtNanos = nowNanos;
    }

    boolean allows(long keyTag, long connection, Claim claim) {
        Debts debts = byKey.get(keyTag);
        return debts == null
                || (debts.total <= overdraft(claim)
                        && debts.byConnection.getOrDefault(connection, 0.0) <= bytesPerNano * LONGEST_GAP_NANOS);
    }

    private double overdraft(Claim claim) {
        return switch (claim) {
            case CANCELS -> Double.POSITIVE_INFINITY;
            case ORDINARY -> bytesPerNano * OVERDRAFT_NANOS;
            case LARGE -> largeOverdraft;
        };
    }

    void charge(long keyTag, long connection, long bytes) {
        if (bytes > 0) {
            Debts debts = byKey.computeIfAbsent(keyTag, _ -> new Debts());
            debts.byConnection.merge(connection, (double) bytes, Double::sum);
            debts.total += bytes;
        }
    }

    /** The next is due once all that is owed has been earned. */
    void endServing() {
        double owed = EMPTY_BATCH_BYTES
                + byKey.values().stream().mapToDouble(debts -> debts.total).sum();
        dueAtNanos = servedAtNanos + Math.clamp((long) (owed / bytesPerNano), SHORTEST_GAP_NANOS, LONGEST_GAP_NANOS);
    }

    long dueAtNanos() {
        return dueAtNanos;
    }

    /** The most that any one of the claims gets of the bytes, if what the small ones leave goes to the others. */
    static double fairShare(double bytes, DoubleStream claims) {
        double[] rising = claims.sorted().toArray();
        double left = bytes;
        for (int i = 0; i < rising.length; i++) {
            if (rising[i] * (rising.length - i) > left) {
                return left / (rising.length - i);
            }
            left -= rising[i];
        }
        return bytes;
    }
}
