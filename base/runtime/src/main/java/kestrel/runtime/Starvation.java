package kestrel.runtime;

import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Measures how much of its time a thread waits for a core that other programs have taken. Off Linux, that is none. */
final class Starvation {
    private static final long ROUND_NANOS = 100_000_000;
    /** A process that has more of the machine than this is crowded by its own work. */
    private static final double OWN_SHARE = 1.0 / 3;
    /** With more of the machine idle, a thread waits only because several were woken onto one core. */
    private static final double IDLE_SHARE = 0.1;
    /** Below this wait, the host's cores are not worth a look. */
    private static final double SUSPECT_SHARE = 0.05;

    private final IdleCores idleCores = new IdleCores();
    private final int cores = Runtime.getRuntime().availableProcessors();
    private @Nullable Linux linux;
    private volatile double share;

    private Starvation() {}

    /** Call it before any thread has a core to itself. */
    static Starvation ofThisThread() {
        Starvation starvation = new Starvation();
        try {
            PinnableThread thread = new PinnableThread(PinnableThread.Kind.LOOP, Linux.threadId(), null);
            Thread.ofPlatform().name("starvation").daemon().start(() -> starvation.watch(thread));
        } catch (IOException _) {
            // Other systems do not say.
        }
        return starvation;
    }

    /** From 0 to about 1, over the last tenth of a second. Safe from any thread. */
    double share() {
        return share;
    }

    private void watch(PinnableThread thread) {
        long fromNanos = System.nanoTime();
        long usedNanos = processNanos();
        for (boolean alive = thread.measure(ROUND_NANOS); alive; ) {
            LockSupport.parkNanos(ROUND_NANOS);
            long passedNanos = System.nanoTime() - fromNanos;
            long newlyUsedNanos = processNanos() - usedNanos;
            fromNanos += passedNanos;
            usedNanos += newlyUsedNanos;
            alive = thread.measure((double) passedNanos);
            double ownShare = (double) newlyUsedNanos / cores / passedNanos;
            boolean waits = alive && thread.waitingShare > SUSPECT_SHARE;
            share = waits && othersFillMachine(ownShare, idleShare(passedNanos)) ? thread.waitingShare : 0;
        }
    }

    static boolean othersFillMachine(double ownShare, double idleShare) {
        return ownShare < OWN_SHARE && idleShare < IDLE_SHARE;
    }

    /** After a round with no look it counts that round's idle time too, so a verdict takes one round more. */
    private double idleShare(long passedNanos) {
        linux = linux == null ? new Linux() : linux;
        BitSet allowed = linux.allowedCores();
        try {
            return idleCores.nanos(allowed) / Math.max(1, allowed.cardinality()) / passedNanos;
        } catch (IOException _) {
            return 0;
        }
    }

    private static long processNanos() {
        return ProcessHandle.current()
                .info()
                .totalCpuDuration()
                .map(Duration::toNanos)
                .orElse(0L);
    }
}
