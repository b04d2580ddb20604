package kestrel.doors;

/**
 * Notices that the process has not been reading its sockets, as when it was paused or is starting. What is read just
 * afterwards may have lain there all the while. Safe from any thread.
 */
final class Pauses {
    static final long TICK_NANOS = 25_000_000;

    private static final long LEAST_NANOS = 4 * TICK_NANOS;
    /** How long the threads take to read what has waited. */
    private static final long BACKLOG_NANOS = 250_000_000;

    private long tickNanos;
    private long startNanos;
    private long readUpNanos;

    Pauses(long nowNanos) {
        tickNanos = nowNanos;
        startNanos = nowNanos;
        readUpNanos = nowNanos;
    }

    synchronized void onTick(long nowNanos) {
        if (nowNanos - tickNanos > LEAST_NANOS) {
            startNanos = earliestArrivalNanos(tickNanos);
            readUpNanos = nowNanos + BACKLOG_NANOS;
        }
        tickNanos = nowNanos;
    }

    /** Of what is read now. */
    synchronized long earliestArrivalNanos(long nowNanos) {
        if (nowNanos - tickNanos > LEAST_NANOS) {
            return earliestArrivalNanos(tickNanos);
        }
        return nowNanos < readUpNanos ? startNanos : nowNanos;
    }
}
