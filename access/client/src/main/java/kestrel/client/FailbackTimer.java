package kestrel.client;

import java.util.random.RandomGenerator;

/** When a client that has left the gateway it prefers tries that one again. */
final class FailbackTimer {
    static final long FIRST_WAIT_NANOS = 5_000_000_000L;
    static final long LONGEST_WAIT_NANOS = 40_000_000_000L;
    /** A logon takes up to four round trips, and the first to a new process runs cold code. */
    private static final long LOGON_MARGIN_NANOS = 50_000_000;

    /** A crowd of any size then returns at about 1,000 a second. */
    private static final int PACES_TO_RETURN = 4;

    private final RandomGenerator random;
    private long waitNanos = FIRST_WAIT_NANOS;
    private long dueNanos;
    private boolean atHome;
    private boolean hasLeft;
    private long homeSinceNanos;
    private long paceNanos;

    FailbackTimer(RandomGenerator random) {
        this.random = random;
    }

    /** A gateway knows its own links to the cluster, but only a client can tell that the way to it is slow. */
    static boolean isAsNear(long logonNanos, long otherLogonNanos) {
        return logonNanos <= 2 * otherLogonNanos + LOGON_MARGIN_NANOS;
    }

    void onConnected(boolean home, long nowNanos) {
        if (home) {
            homeSinceNanos = nowNanos;
        } else {
            if (atHome) {
                // A gateway that keeps failing is given longer each time.
                boolean relapse = hasLeft && nowNanos - homeSinceNanos < LONGEST_WAIT_NANOS;
                waitNanos = relapse ? Math.min(2 * waitNanos, LONGEST_WAIT_NANOS) : FIRST_WAIT_NANOS;
                hasLeft = true;
            }
            schedule(nowNanos);
        }
        atHome = home;
    }

    /** The more connections a gateway has, the longer is its pace, and the longer they take to come back. */
    void onHomesPace(long nanos) {
        paceNanos = nanos;
    }

    /** Whether a try is due. If so, the next is planned. */
    boolean tryNow(long nowNanos) {
        boolean due = nowNanos >= dueNanos;
        if (due) {
            schedule(nowNanos);
        }
        return due;
    }

    long dueNanos() {
        return dueNanos;
    }

    /** The jitter brings a crowd back a few at a time. */
    private void schedule(long nowNanos) {
        dueNanos = nowNanos + waitNanos + random.nextLong(waitNanos + PACES_TO_RETURN * paceNanos);
    }
}
