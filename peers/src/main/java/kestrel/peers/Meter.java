package kestrel.peers;

import kestrel.bench.Latency;
import kestrel.bench.Summary;

/** Times answers that come in the order of their requests, from when each request was due. One thread owns it. */
public final class Meter {
    /** The warm-up's, then the measured time's. */
    private final Summary[] summaries = {new Summary(), new Summary()};

    private final Latency[] results = {summaries[0].latency("result"), summaries[1].latency("result")};
    private final long fromNanos;
    private final long endNanos;
    private long lastAnswerNanos;

    Meter(long fromNanos, long endNanos) {
        this.fromNanos = fromNanos;
        this.endNanos = endNanos;
        lastAnswerNanos = Long.MIN_VALUE;
    }

    public void answered(long dueNanos, long nowNanos) {
        // A branch first taken when the warm-up ends would discard the compiled code just then.
        int phase = (int) ((fromNanos - 1 - dueNanos) >>> 63);
        Summary summary = summaries[phase];
        summary.answered++;
        results[phase].record(nowNanos - dueNanos);
        summary.longestGapNanos = Math.max(summary.longestGapNanos, nowNanos - Math.max(dueNanos, lastAnswerNanos));
        lastAnswerNanos = nowNanos;
    }

    /** Call it when all that was sent has been answered. */
    public Summary finish(boolean everythingSent) {
        Summary summary = summaries[1];
        summary.sent = summary.answered;
        summary.elapsedNanos = Math.max(endNanos, lastAnswerNanos) - fromNanos;
        summary.figure("fell_behind", !everythingSent);
        return summary;
    }
}
