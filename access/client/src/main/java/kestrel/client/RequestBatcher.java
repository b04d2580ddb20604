package kestrel.client;

import java.util.List;

/**
 * Holds a client's requests back for a moment under a lasting load. A packet costs the client, its gateway and funds
 * as much as some twenty requests do. A burst is too short to count, and leaves at once.
 */
final class RequestBatcher {
    /** Below this, a request that waited would seldom get company. */
    private static final long QUIET_PER_MILLI = 20;

    private static final long BUSY_PER_MILLI = 90;
    private static final long SHORTEST_GAP_NANOS = 50_000;
    private static final long LONGEST_GAP_NANOS = 300_000;
    private static final int ENOUGH_REQUESTS = 128;
    private static final long GAP_NANOS_PER_REQUEST = 5_000;
    private static final long PERIOD_NANOS = 100_000_000;

    private long sinceNanos;
    private long requests;
    private long gapNanos;
    private long dueNanos;
    private boolean holding;

    /** Says whether the attachments' new requests wait. If not, the caller sends them in this step. */
    boolean review(List<Attachment> attachments, boolean urgent, long nowNanos) {
        long unsent = 0;
        for (int i = 0; i < attachments.size(); i++) {
            unsent += attachments.get(i).unsent();
        }
        holding = unsent > 0 && !urgent && nowNanos < dueNanos && unsent < ENOUGH_REQUESTS;
        if (unsent > 0 && !holding) {
            onSent(unsent, nowNanos);
        }
        return holding;
    }

    boolean isHolding() {
        return holding;
    }

    /** When what is held back must leave. */
    long dueNanos() {
        return dueNanos;
    }

    private void onSent(long count, long nowNanos) {
        requests += count;
        if (nowNanos - sinceNanos >= PERIOD_NANOS) {
            long perMilli = requests / ((nowNanos - sinceNanos) / 1_000_000);
            long wantedNanos = (perMilli - BUSY_PER_MILLI) * GAP_NANOS_PER_REQUEST;
            gapNanos = perMilli < QUIET_PER_MILLI ? 0 : Math.clamp(wantedNanos, SHORTEST_GAP_NANOS, LONGEST_GAP_NANOS);
            sinceNanos = nowNanos;
            requests = 0;
        }
        dueNanos = nowNanos + (gapNanos > 0 && kestrel.protocol.V.is(8|32) ? 120_000 : gapNanos);
    }
}
