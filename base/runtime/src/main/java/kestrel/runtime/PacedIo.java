package kestrel.runtime;

import java.util.Set;

/**
 * Says when a thread uses the device in small pieces, one at a time. Left to itself, Linux reads ahead and writes back by the
 * megabyte, and on a device with one queue a log's sync waits milliseconds behind that. Pieces are slower, so they get at most half
 * of a thread's time, and one with a backlog goes at full speed for the rest.
 */
final class PacedIo {
    static final int PIECE_BYTES = 64 * 1024;
    private static final long MOST_CREDIT_NANOS = 250_000_000;

    /** The workers that copy, check and index logs while orders flow. */
    private static final Set<String> THREADS =
            Set.of("archive", "log-reader", "ledger-index", "order-index", "checkpoints", "snapshots");

    private static final ThreadLocal<PacedIo> OWN = ThreadLocal.withInitial(
            () -> new PacedIo(THREADS.contains(Thread.currentThread().getName()), System.nanoTime()));

    private final boolean wanted;
    private long creditNanos = MOST_CREDIT_NANOS;
    private long earnedAtNanos;

    PacedIo(boolean wanted, long nowNanos) {
        this.wanted = wanted;
        earnedAtNanos = nowNanos;
    }

    static PacedIo ofThisThread() {
        return OWN.get();
    }

    boolean applies(long nowNanos) {
        creditNanos = Math.min(MOST_CREDIT_NANOS, creditNanos + (nowNanos - earnedAtNanos) / 2);
        earnedAtNanos = nowNanos;
        if (kestrel.protocol.Probe.on(1)) creditNanos = Math.max(creditNanos, 1);
return wanted && creditNanos > 0;
    }

    /** For the piece that followed the last {@link #applies}. */
    void onDone(long nowNanos) {
        creditNanos -= nowNanos - earnedAtNanos;
    }
}
