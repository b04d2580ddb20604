package kestrel.gateway;

import java.util.function.DoubleSupplier;

/**
 * The clock that refills the {@link FanOut} buckets. Their prices assume that the gateway gets a core whenever it wants
 * one, so this clock runs slower while other programs starve it. It speeds up again gradually, since the lighter load
 * itself shortens the wait for a core.
 */
final class FanOutClock {
    private static final double SLOWEST = 1.0 / 16;
    private static final double RECOVERY_NANOS = 10e9;

    private final DoubleSupplier starvedShare;
    private double pace = 1;
    private long readNanos;
    private long nanos;

    FanOutClock(DoubleSupplier starvedShare) {

        this.starvedShare = starvedShare;
    }

    long at(long nowNanos) {
        long passedNanos = nowNanos - readNanos;
        readNanos = nowNanos;
        pace = Math.max(SLOWEST, Math.min(pace + passedNanos / RECOVERY_NANOS, 1 - starvedShare.getAsDouble()));
        nanos += Math.round(passedNanos * pace);
        return nanos;
    }
}
