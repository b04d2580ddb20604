package kestrel.runtime;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Polls a condition, on a thread that may block. Never for an event loop. */
public final class Wait {
    private static final long POLL_NANOS = 20_000_000;

    private Wait() {}

    /** Returns whether the condition came to hold within the limit. */
    public static boolean until(Duration limit, BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + limit.toNanos();
        while (!condition.getAsBoolean()) {
            long leftNanos = deadlineNanos - System.nanoTime();
            if (leftNanos <= 0) {
                return false;
            }
            LockSupport.parkNanos(Math.min(leftNanos, POLL_NANOS));
        }
        return true;
    }
}
