package kestrel.peers;

import kestrel.bench.Latency;
import kestrel.bench.Summary;

/** Times answers that come in the order of their requests, from when each request was due. One thread owns it. */
public final class Meter {
    private final Summary summary = new Summary();
    private final Latency result = summary.latency("result");
    private final long fromNanos;
    private final long endNanos;
    private long lastAnswerNanos;

    Meter(long fromNanos, long endNanos) {
        this.fromNanos = fromNanos;
        this.endNanos = endNanos;
        lastAnswerNanos = fromNanos;
    }

    public void answered(long dueNanos, long nowNanos) {
        if (dueNanos >= fromNanos) {
            summary.answered++;
            result.record(nowNanos - dueNanos);
            summary.longestGapNanos = Math.max(summary.longestGapNanos, nowNanos - Math.max(dueNanos, lastAnswerNanos));
            lastAnswerNanos = nowNanos;
        }
    }

    /** Call it when all that was sent has been answered. */
    public Summary finish(boolean everythingSent) {
        summary.sent = summary.answered;
        summary.elapsedNanos = Math.max(endNanos, lastAnswerNanos) - fromNanos;
        summary.figure("fell_behind", !everythingSent);
        return summary;
    }
}
