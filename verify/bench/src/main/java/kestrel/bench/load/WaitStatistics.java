package kestrel.bench.load;

import java.util.function.IntPredicate;
import java.util.function.LongPredicate;

/** What the requests of some accounts and pairs went through: their refusals, and their longest wait for a result. */
public final class WaitStatistics {
    private final LongPredicate accounts;
    private final IntPredicate pairs;
    private long refusals;
    private long firstRefusalNanos = Long.MAX_VALUE;
    private long lastRefusalNanos = Long.MIN_VALUE;
    private long longestWaitNanos;

    WaitStatistics(LongPredicate accounts, IntPredicate pairs) {
        this.pairs = pairs;
        this.accounts = accounts;
    }

    public long refusals() {
        return refusals;
    }

    /** From the first refusal to the last. */
    public long refusedForNanos() {
        return refusals == 0 ? 0 : lastRefusalNanos - firstRefusalNanos;
    }

    /** From when a request was due, through any retries. */
    public long longestWaitNanos() {
        return longestWaitNanos;
    }

    void refused(long account, int pair, long nowNanos) {
        if (accounts.test(account) && pairs.test(pair)) {
            refusals++;
            firstRefusalNanos = Math.min(firstRefusalNanos, nowNanos);
            lastRefusalNanos = nowNanos;
        }
    }

    void result(long account, int pair, long waitedNanos) {
        if (waitedNanos > longestWaitNanos && accounts.test(account) && pairs.test(pair)) {
            longestWaitNanos = waitedNanos;
        }
    }

    void add(WaitStatistics other) {
        refusals += other.refusals;
        firstRefusalNanos = Math.min(firstRefusalNanos, other.firstRefusalNanos);
        lastRefusalNanos = Math.max(lastRefusalNanos, other.lastRefusalNanos);
        longestWaitNanos = Math.max(longestWaitNanos, other.longestWaitNanos);
    }
}
