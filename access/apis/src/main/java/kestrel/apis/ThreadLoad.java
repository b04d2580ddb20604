package kestrel.apis;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * How much one thread of an API has to do. A connection stays on its thread for good, and its load shows only later. So it goes to the
 * thread with the fewest connections, unless that one is clearly busier than another. It belongs to the thread that accepts.
 */
final class ThreadLoad {
    static final long PERIOD_MILLIS = 500;

    /** Smaller differences come and go with the traffic, and with code that is not compiled yet. */
    private static final double CLEAR_DIFFERENCE = 0.25;

    private final AtomicInteger connections = new AtomicInteger();
    private double busyShare;
    private long workedNanos;
    /** Those that came in this period and in the one before, which {@link #busyShare} does not fully show. */
    private int newcomers;

    private int earlierNewcomers;

    static int indexOfLightest(List<ThreadLoad> threads) {
        double busy = threads.stream().mapToDouble(each -> each.busyShare).sum();
        int settled = threads.stream().mapToInt(ThreadLoad::settled).sum();
        double sharePerConnection = busy / Math.max(threads.size(), settled);
        double least = threads.stream()
                .mapToDouble(each -> each.expectedShare(sharePerConnection))
                .min()
                .orElseThrow();
        return threads.indexOf(threads.stream()
                .filter(each -> each.expectedShare(sharePerConnection) <= least + CLEAR_DIFFERENCE)
                .min(Comparator.comparingInt(ThreadLoad::connections))
                .orElseThrow());
    }

    int connections() {
        return connections.get();
    }

    void onDealt() {
        connections.incrementAndGet();
        newcomers++;
    }

    /** Safe from any thread. */
    void onClosed() {
        connections.decrementAndGet();
    }

    /** Once in each period, with the processor time that the thread has worked since its start. */
    void onMeasured(long totalNanos, long passedNanos) {
        busyShare = Math.clamp((double) (totalNanos - workedNanos) / passedNanos, 0, 1);
        workedNanos = totalNanos;
        earlierNewcomers = newcomers;
        newcomers = 0;
    }

    private int settled() {
        return Math.max(0, connections() - newcomers - earlierNewcomers);
    }

    private double expectedShare(double sharePerConnection) {
        return busyShare + (connections() - settled()) * sharePerConnection;
    }
}
