package kestrel.runtime;

import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import kestrel.platform.SpareThread;
import org.jspecify.annotations.Nullable;

/**
 * Sleeps until it is offered work, and polls for more while that keeps coming. It is of use only on a core that is idle: its owner has to wait
 * for whatever it was doing when it lost its core. So it stays away while the host is crowded, and after a stall.
 */
public final class RealSpareThread implements SpareThread, AutoCloseable {
    /** Longer than a busy machine spends on anything else. A wake costs its owner as much as a piece of work saves. */
    private static final long LINGER_NANOS = 1_000_000;

    /** A piece of work takes tens of microseconds. */
    private static final long STALL_NANOS = 500_000;

    private static final long LOOK_GAP_NANOS = 20_000_000;
    private static final long REST_NANOS = 50_000_000;

    private enum State {
        ASLEEP,
        /** Woken, and not yet running, or staying away. */
        AWAY,
        HELPING
    }

    private final Thread thread;
    private final BooleanSupplier isHostCrowded;
    private volatile @Nullable BooleanSupplier work;
    private volatile State state = State.ASLEEP;
    private volatile boolean closed;
    private long lookAtNanos = System.nanoTime();

    public RealSpareThread(String name, BooleanSupplier isHostCrowded) {
        this.isHostCrowded = isHostCrowded;
        thread = Thread.ofPlatform().name(name).daemon().unstarted(this::serve);
        thread.start();
    }

    @Override
    public boolean offer(BooleanSupplier next) {
        if (!next.equals(work)) {
            work = next;
        }
        State found = state;
        if (found == State.ASLEEP) {
            state = State.AWAY;
            LockSupport.unpark(thread);
        }
        return found == State.HELPING;
    }

    @Override
    public void close() {
        closed = true;
        LockSupport.unpark(thread);
    }

    /** An offer that comes just as it falls asleep is missed, and the next one wakes it. */
    private void serve() {
        while (!closed) {
            LockSupport.park(this);
            if (!help()) {
                state = State.AWAY;
                LockSupport.parkNanos(this, REST_NANOS);
            }
            // The work would keep a machine that has been replaced in memory.
            work = null;
            state = State.ASLEEP;
        }
    }

    /** Returns true once the work has run out, and false if it is short of a core. */
    private boolean help() {
        long nowNanos = System.nanoTime();
        for (long workedAt = nowNanos; nowNanos - workedAt < LINGER_NANOS; ) {
            if (nowNanos - lookAtNanos >= 0) {
                if (isHostCrowded.getAsBoolean()) {
                    return false;
                }
                lookAtNanos = nowNanos + LOOK_GAP_NANOS;
            }
            if (state != State.HELPING) {
                state = State.HELPING;
            }
            long beganAt = nowNanos;
            BooleanSupplier offered = work;
            boolean worked = offered != null && offered.getAsBoolean();
            nowNanos = System.nanoTime();
            if (!worked) {
                Thread.onSpinWait();
            } else if (nowNanos - beganAt > STALL_NANOS) {
                return false;
            } else {
                workedAt = nowNanos;
            }
        }
        return true;
    }
}
