package kestrel.runtime;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures the machine apart from the process's load, on a thread that only sleeps and does a fixed piece of work. A
 * quota, a crowded hypervisor or a stop signal makes it oversleep, and a slow processor makes the work take longer.
 */
final class ProcessorWatch {
    private static final long NAP_NANOS = 10_000_000;
    /** A sleeper may wait this long for a core that the process's own threads are using. */
    private static final long WAKING_NANOS = 5_000_000;

    private static final int NAPS_FOR_EACH_WORK = 4;
    private static final int WORK_STEPS = 8192;

    private final int[] table = new int[4096];
    private final long[] workTimes = new long[32];
    private final Stalls stalls = new Stalls();
    private volatile double stalledShare;
    private final AtomicLong stalledNanos = new AtomicLong();
    private volatile long workNanos;

    private ProcessorWatch() {}

    static ProcessorWatch start() {
        ProcessorWatch watch = new ProcessorWatch();
        Thread.ofPlatform().name("processor-watch").daemon().start(watch::run);
        return watch;
    }

    /** From 0 to 1. Safe from any thread. */
    double stalledShare() {
        return stalledShare;
    }

    /** In all. Safe from any thread. */
    long stalledNanos() {
        return stalledNanos.get();
    }

    /** The best of the last second, so that the process's own threads do not count. Zero at first. Safe from any thread. */
    long workNanos() {
        return workNanos;
    }

    private void run() {
        List<GarbageCollectorMXBean> pausing = ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(collector -> !collector.getName().endsWith("Cycles"))
                .toList();
        long collectedNanos = collectedNanos(pausing);
        long wokeAt = System.nanoTime();
        for (long naps = 0; ; naps++) {
            LockSupport.parkNanos(NAP_NANOS);
            long overNanos = System.nanoTime() - wokeAt - NAP_NANOS;
            wokeAt += overNanos + NAP_NANOS;
            // The collector's pauses come from the load, and would follow it to another machine.
            long newlyCollectedNanos = collectedNanos(pausing) - collectedNanos;
            collectedNanos += newlyCollectedNanos;
            if (overNanos - newlyCollectedNanos > WAKING_NANOS) {
                stalls.add(overNanos - newlyCollectedNanos, wokeAt);
                stalledNanos.addAndGet(overNanos - newlyCollectedNanos);
            }
            stalledShare = stalls.share(wokeAt);
            if (naps % NAPS_FOR_EACH_WORK == 0) {
                workTimes[(int) (naps / NAPS_FOR_EACH_WORK % workTimes.length)] = timeWork();
                workNanos = Arrays.stream(workTimes).min().orElseThrow();
            }
        }
    }

    private static long collectedNanos(List<GarbageCollectorMXBean> collectors) {
        return collectors.stream()
                        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                        .sum()
                * 1_000_000;
    }

    /** Hashing, look-ups and branches that cannot be foreseen, as in deciding an order. It takes about 30 µs. */
    private long timeWork() {
        long fromNanos = System.nanoTime();
        int key = table[0];
        for (int step = 0; step < WORK_STEPS; step++) {
            key = key * 0x9E3779B9 + step;
            int slot = (key >>> 16) % table.length;
            if (table[slot] < key) {
                table[slot] = Integer.rotateLeft(key, 7);
            } else {
                table[(slot + 1) % table.length] ^= key;
            }
        }
        return System.nanoTime() - fromNanos;
    }
}
