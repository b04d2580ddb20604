package kestrel.runtime;

import java.util.Set;
import kestrel.platform.DiskFile;

/**
 * Says when a thread uses the device in small pieces, one at a time. Left to itself, Linux reads ahead and writes back by the
 * megabyte, and on a device with one queue a log's sync waits milliseconds behind that. Pieces are slower, so they get only part
 * of a thread's time, and one with a backlog goes at full speed for the rest.
 */
final class PacedIo {
    /** With room for what callers add to a piece, such as a checksum, which would otherwise be a trip of its own. */
    static final int PIECE_BYTES = DiskFile.PIECE_BYTES + 4096;

    /** The workers beside the archive's that check and index logs while orders flow. Some of their work is waited for. */
    private static final Set<String> THREADS =
            Set.of("log-reader", "ledger-index", "order-index", "checkpoints", "snapshots");

    private static final ThreadLocal<PacedIo> OWN =
            ThreadLocal.withInitial(() -> of(Thread.currentThread().getName(), System.nanoTime()));

    private final double share;
    private final long mostCreditNanos;
    private long creditNanos;
    private long earnedAtNanos;

    private PacedIo(double share, long mostCreditNanos, long nowNanos) {
        this.share = share;
        this.mostCreditNanos = mostCreditNanos;
        creditNanos = mostCreditNanos;
        earnedAtNanos = nowNanos;
    }

    static PacedIo of(String threadName, long nowNanos) {
        if (threadName.equals("archive")) {
            // One stretch of a busy log can take seconds, and is no backlog. See journal/fix-at-the-peak.md.
            return new PacedIo(0.75, 2_000_000_000L, nowNanos);
        }
        return new PacedIo(0.5, THREADS.contains(threadName) ? 250_000_000 : 0, nowNanos);
    }

    static PacedIo ofThisThread() {
        return OWN.get();
    }

    boolean applies(long nowNanos) {
        creditNanos = Math.min(mostCreditNanos, creditNanos + (long) ((nowNanos - earnedAtNanos) * share));
        earnedAtNanos = nowNanos;
        return creditNanos > 0;
    }

    /** For the piece that followed the last {@link #applies}. */
    void onDone(long nowNanos) {
        creditNanos = Math.max(-mostCreditNanos, creditNanos - (nowNanos - earnedAtNanos));
    }
}
