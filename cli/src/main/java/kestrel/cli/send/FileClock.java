package kestrel.cli.send;

import kestrel.cli.input.OrderRow;
import kestrel.protocol.RequestOptions;

/**
 * Relates a file's {@code time_us} to the platform's clock.
 *
 * @param speed how many times faster the file's clock runs; infinite for as fast as possible
 */
record FileClock(long startNanos, long startMicros, double speed) {
    /** A file whose first time is later than this is taken to be on a clock of its own, such as the time of day. */
    private static final long LONGEST_LEAD_IN_MICROS = 10_000_000;

    static FileClock starting(long nowNanos, long firstMicros, double speed) {
        return new FileClock(nowNanos, firstMicros > LONGEST_LEAD_IN_MICROS ? firstMicros : 0, speed);
    }

    /** When a row is meant to be sent. Unpaced, that is whenever flow control lets it. */
    long intendedNanos(long timeMicros, long nowNanos) {
        if (Double.isInfinite(speed)) {
            return nowNanos;
        }
        return (long) (startNanos + Math.max(0, timeMicros - startMicros) * 1000.0 / speed);
    }

    long micros(long nowNanos) {
        return startMicros + (long) ((nowNanos - startNanos) / 1000.0 * (Double.isInfinite(speed) ? 1 : speed));
    }

    /**
     * A row's options, with their times moved from the file's clock to the wall clock. Unpaced, each is as long after the
     * row's sending as it is after the row's time in the file.
     */
    RequestOptions onWallClock(OrderRow row, long intendedWallMicros) {
        RequestOptions options = row.request.options();
        return options.withExpiry(wallMicros(options.expiresAt(), row, intendedWallMicros))
                .withValidUntil(wallMicros(options.validUntil(), row, intendedWallMicros));
    }

    private long wallMicros(long timePlusOne, OrderRow row, long intendedWallMicros) {
        double ahead = (timePlusOne - 1 - row.timeMicros) / (Double.isInfinite(speed) ? 1 : speed);
        return timePlusOne == 0 ? 0 : Math.max(1, intendedWallMicros + (long) Math.min(ahead, Long.MAX_VALUE / 2.0));
    }
}
