package kestrel.replication.site;

import kestrel.platform.Platform;

/**
 * Time for a lease, which may run fast but must not stand still. The monotonic clock does while its machine is suspended, and the wall
 * clock then leaps. So every leap of the wall clock, either way, counts as time that has passed.
 */
final class LeaseClock {
    /** The two clocks are not read at one moment. */
    private static final long JITTER_NANOS = 2_000_000;

    private static final long LONGEST_LEAP_MICROS = 3_600_000_000L;

    private final Platform platform;
    private long offsetMicros;
    private long leaptNanos;

    LeaseClock(Platform platform) {
        this.platform = platform;
        offsetMicros = platform.wallMicros() - platform.nanos() / 1000;
    }

    long nanos() {
        long now = platform.nanos();
        long offset = platform.wallMicros() - now / 1000;
        long leapNanos = Math.min(Math.abs(offset - offsetMicros), LONGEST_LEAP_MICROS) * 1000;
        offsetMicros = offset;
        leaptNanos += leapNanos > JITTER_NANOS ? leapNanos : 0;
        return now + leaptNanos;
    }
}
