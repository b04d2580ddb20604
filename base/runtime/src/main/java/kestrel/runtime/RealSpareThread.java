package kestrel.runtime;

import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import kestrel.platform.SpareThread;

/**
 * Sleeps until it is offered work, and polls for more while that keeps coming. If it loses its core in the middle of some, its owner has to
 * wait. So after such a stall it stays away for long enough that stalls cost the owner at most a twentieth of its time.
 */
public final class RealSpareThread implements SpareThread, AutoCloseable {
    /** Longer than the gap between two rounds of a busy machine. */
    private static final long LINGER_NANOS = 300_000;

    /** A piece of work takes tens of microseconds. */
    private static final long STALL_NANOS = 500_000;

    private static final int REST_PER_STALL = 20;
    private static final long LONGEST_REST_NANOS = 1_000_000_000;

    private final Thread thread;
    private final BooleanSupplier nothing = () -> false;
    private volatile BooleanSupplier work = nothing;
    private volatile boolean asleep;
    private volatile boolean closed;

    public RealSpareThread(String name) {
        thread = Thread.ofPlatform().name(name).daemon().start(this::serve);
    }

    @Override
    public void offer(BooleanSupplier next) {
        if (!next.equals(work)) {
            work = next;
        }
        if (asleep) {
            asleep = false;
            LockSupport.unpark(thread);
        }
    }

    @Override
    public void close() {
        closed = true;
        LockSupport.unpark(thread);
    }

    /** An offer that comes just as it falls asleep is missed, and the next one wakes it. */
    private void serve() {
        while (!closed) {
            long stallNanos = help();
            // The work would keep a machine that has been replaced in memory.
            work = nothing;
            if (stallNanos > 0) {
                LockSupport.parkNanos(this, Math.min(stallNanos * REST_PER_STALL, LONGEST_REST_NANOS));
            } else {
                asleep = true;
                LockSupport.park(this);
            }
        }
    }

    /** Returns how long it stalled, or zero if the work ran out. */
    private long help() {
        long nowNanos = System.nanoTime();
        for (long workedAt = nowNanos; nowNanos - workedAt < LINGER_NANOS; ) {
            long beganAt = nowNanos;
            boolean worked = work.getAsBoolean();
            nowNanos = System.nanoTime();
            if (!worked) {
                Thread.onSpinWait();
            } else if (nowNanos - beganAt > STALL_NANOS) {
                return nowNanos - beganAt;
            } else {
                workedAt = nowNanos;
            }
        }
        return 0;
    }
}
