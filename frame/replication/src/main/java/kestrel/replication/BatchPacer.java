package kestrel.replication;

/**
 * Makes batches fewer and larger under a high, lasting load, on a leader that sleeps between turns. Every batch then wakes
 * a dozen threads down the chain, which costs more than a few hundred requests do. A burst is not held back.
 */
final class BatchPacer {
    /** What the log grows by at about 400,000 plain requests a second. */
    private static final long EASY_BYTES_PER_MILLI = 8000;

    private static final long GAP_NANOS_PER_BYTE = 160;
    private static final long LONGEST_GAP_NANOS = 600_000;

    /** Some thousand requests. */
    private static final long ENOUGH_BYTES = 12 * 1024;

    private static final long PERIOD_NANOS = 100_000_000;

    private long sinceNanos;
    private long logEndThen;
    private long gapNanos;

    BatchPacer(long logEnd, long nowNanos) {
        logEndThen = logEnd;
        sinceNanos = nowNanos;
    }

    /** A leader that polls uses its core whatever it does, and so would gain nothing. */
    void observe(long logEnd, boolean polls, long nowNanos) {
        if (nowNanos - sinceNanos >= PERIOD_NANOS) {
            long perMilli = (logEnd - logEndThen) / ((nowNanos - sinceNanos) / 1_000_000);
            gapNanos = polls
                    ? 0
                    : Math.clamp((perMilli - EASY_BYTES_PER_MILLI) * GAP_NANOS_PER_BYTE, 0, LONGEST_GAP_NANOS);
            logEndThen = logEnd;
            sinceNanos = nowNanos;
        }
    }

    /** How long after the last seal the next may come, if it would hold this much. */
    long sealGapNanos(long requestBytes) {
        return requestBytes < ENOUGH_BYTES ? gapNanos : 0;
    }

    /** Until shortly before then the requests stay queued, so that the machine gets few, large rounds. */
    long roundGapNanos(long requestBytes) {
        return sealGapNanos(requestBytes) * 4 / 5;
    }
}
