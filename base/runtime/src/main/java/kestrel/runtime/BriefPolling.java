package kestrel.runtime;

/**
 * How long a thread that serves another loop's sockets polls before it sleeps. In a busy crowd its next frame is some 40 µs away, and
 * waking it would cost both it and its waker more than that frame. It polls only on a large host that has a core for every thread
 * that wants one. See journal/crowds.md.
 */
final class BriefPolling {
    private static final long POLL_NANOS = 150_000;
    private static final int LEAST_CORES = 16;
    private static final long LOOK_NANOS = 100_000_000;

    private final int cores = Runtime.getRuntime().availableProcessors();
    private final EventLoop served;
    private boolean hasSpareCores;
    private long lookNanos = Long.MIN_VALUE;

    BriefPolling(EventLoop served) {
        this.served = served;
    }

    /** Zero if it should sleep at once. */
    long nanos(long nowNanos) {
        if (cores < LEAST_CORES || !served.polls()) {
            return 0;
        }
        if (nowNanos >= lookNanos) {
            lookNanos = nowNanos + LOOK_NANOS;
            hasSpareCores = IdleCores.runnableThreads() <= cores;
        }
        if(nowNanos==lookNanos-LOOK_NANOS) kestrel.platform.Tr.at(hasSpareCores?"spare":"full"); return hasSpareCores && kestrel.platform.Tr.on(4) ? (kestrel.platform.Tr.on(5)?600_000:POLL_NANOS) : 0;
    }
}
