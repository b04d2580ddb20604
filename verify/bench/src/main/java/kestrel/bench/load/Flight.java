package kestrel.bench.load;

/**
 * Packs what a benchmark's sender must know of a request in flight (when it was due, its phase, flags and refusals)
 * into the 64-bit tag that the client library returns with each report. An object for each request would cost a cache
 * miss for each report.
 */
final class Flight {
    /** It prepares or clears up, outside the traffic's schedule. */
    static final long CHORE = 1;

    static final long MEASURED = 2;
    static final long REUSES_MONEY = 4;
    static final long CANCELS = 8;
    static final int MAX_REFUSALS = 7;
    static final int MAX_PHASE = 31;

    private static final int REFUSALS_SHIFT = 4;
    private static final int PHASE_SHIFT = 7;
    private static final int TIME_SHIFT = 12;
    private static final long EPOCH_NANOS = System.nanoTime();

    private Flight() {}

    /** The time has room for 26 days. */
    static long of(long intendedNanos, int phase, long flags) {
        return (intendedNanos - EPOCH_NANOS) << TIME_SHIFT | (long) phase << PHASE_SHIFT | flags;
    }

    static boolean is(long flight, long flag) {
        return (flight & flag) != 0;
    }

    static long intendedNanos(long flight) {
        return EPOCH_NANOS + (flight >> TIME_SHIFT);
    }

    /** The part of the run that the request belongs to, or zero. */
    static int phase(long flight) {
        return (int) (flight >> PHASE_SHIFT) & MAX_PHASE;
    }

    static int refusals(long flight) {
        return (int) (flight >> REFUSALS_SHIFT) & MAX_REFUSALS;
    }

    static long refusedAgain(long flight) {
        return refusals(flight) == MAX_REFUSALS ? flight : flight + (1 << REFUSALS_SHIFT);
    }
}
