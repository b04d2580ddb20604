package kestrel.web;

import kestrel.pipeline.spec.Tuning;
import kestrel.protocol.Stamp;
import kestrel.protocol.client.ReportCursor;

/**
 * Decides when a quiet WebSocket must send its client a newer cursor, so that the one which the client would resume
 * from never grows so old that the logs have been trimmed past it. A resumed stream's first cursor is as old as the one
 * that it came with.
 */
final class ToldCursor {
    private static final long MOST_STAMPS_BEHIND = Stamp.at(Tuning.CURSOR_NANOS / 1000);

    private long toldNanos;
    private long[] stamps = {};

    ToldCursor(long nowNanos) {
        toldNanos = nowNanos;
    }

    void onTold(ReportCursor told, long nowNanos) {
        toldNanos = nowNanos;
        if (stamps.length == 0) {
            stamps = new long[told.transferLane() + 1];
        }
        for (int log = 0; log < stamps.length; log++) {
            stamps[log] = told.stamp(log);
        }
    }

    /** Whether the peer must be told of this one, although there is nothing to report. */
    boolean isOutdatedBy(ReportCursor reached, long nowNanos) {
        for (int log = 0; log < stamps.length; log++) {
            if (reached.stamp(log) - stamps[log] >= MOST_STAMPS_BEHIND) {
                return true;
            }
        }
        return nowNanos - toldNanos >= Tuning.CURSOR_NANOS;
    }
}
