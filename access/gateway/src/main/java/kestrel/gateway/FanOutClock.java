package kestrel.gateway;

import java.util.function.DoubleSupplier;

/**
 * The time by which a key earns its {@link FanOut}. That has fixed prices, for threads that get a core when they want one, so
 * this runs slower while other programs keep the gateway waiting. It recovers gradually, since the lighter load shortens that wait.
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
