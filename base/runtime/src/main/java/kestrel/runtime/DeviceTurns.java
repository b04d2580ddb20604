package kestrel.runtime;

import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Has one background thread give way to the funds logs on a {@link SharedDevice}. Before each piece it waits for the seat, and for a while
 * after a log's slow sync. It pays for that with time that it has spent away from the device, so a thread with a backlog soon ceases
 * to wait, and nothing that a log does can make a backlog endless. See journal/sharing-a-disk.md.
 */
final class DeviceTurns {
    /**
     * How long each thread may wait, for each unit of its time away from the device. Snapshots and spare segments that are late only
     * come more seldom, but the others must do all of their work. Consumers wait for the threads that write and read other logs.
     */
    private static final Map<String, Integer> PATIENCE = Map.of(
            "snapshots", 3, "log-upkeep", 3, "archive", 1, "order-index", 1, "ledger-index", 1, "checkpoints", 1);

    private static final long MOST_CREDIT_NANOS = 3_000_000_000L;
    private static final long POLL_NANOS = 100_000;

    /** A smaller call is little in the way, and a thread may have to make very many. */
    private static final long LEAST_BYTES = 32 * 1024;

    private static final ThreadLocal<DeviceTurns> OWN =
            ThreadLocal.withInitial(() -> new DeviceTurns(Thread.currentThread().getName(), System.nanoTime()));

    private final int patience;
    private long creditNanos;
    private long leftAtNanos;
    private long askedAtNanos;
    private long enteredAtNanos;
    private boolean hasSeat;
    private @Nullable SharedDevice device;

    DeviceTurns(String threadName, long nowNanos) {
        patience = PATIENCE.getOrDefault(threadName, 0);
        leftAtNanos = nowNanos;
    }

    /** Null if the thread does not give way with a call of this size. */
    static @Nullable DeviceTurns ofThisThread(long bytes) {
        DeviceTurns own = OWN.get();
        return own.patience > 0 && bytes >= LEAST_BYTES ? own : null;
    }

    /** Blocks for up to {@link SharedDevice#LONGEST_NANOS}. A call of {@link #leave} must follow. */
    void enter(SharedDevice wanted) {
        ask(wanted, System.nanoTime());
        for (long nanos = tryEnter(System.nanoTime()); nanos > 0; nanos = tryEnter(System.nanoTime())) {
            LockSupport.parkNanos(nanos);
        }
    }

    void ask(SharedDevice wanted, long nowNanos) {
        device = wanted;
        creditNanos = Math.min(MOST_CREDIT_NANOS, creditNanos + (nowNanos - leftAtNanos) * patience);
        askedAtNanos = nowNanos;
    }

    /** Returns zero if the thread may go ahead, and otherwise how long until it should try again. */
    long tryEnter(long nowNanos) {
        long waitedNanos = nowNanos - askedAtNanos;
        long mayWaitNanos = Math.min(creditNanos, SharedDevice.LONGEST_NANOS) - waitedNanos;
        if (device != null && device.hasBusyLog(nowNanos)) {
            long restNanos = device.restNanos(nowNanos);
            hasSeat = restNanos == 0 && device.takeSeat(nowNanos);
            if (!hasSeat && mayWaitNanos > 0) {
                return Math.min(mayWaitNanos, Math.max(restNanos, POLL_NANOS));
            }
        }
        creditNanos -= waitedNanos;
        enteredAtNanos = nowNanos;
        return 0;
    }

    void leave(long nowNanos) {
        if (device != null && hasSeat) {
            device.leaveSeat(enteredAtNanos);
        }
        hasSeat = false;
        leftAtNanos = nowNanos;
    }
}
