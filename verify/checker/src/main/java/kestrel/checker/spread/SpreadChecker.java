package kestrel.checker.spread;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import kestrel.checker.Checker;
import kestrel.checker.FinalState;
import kestrel.checker.History;

/**
 * The director's end of a check whose {@link Share}s may be on other machines. Records go from each {@link Recording} straight to
 * the shares, so only the director's own history and the final listings pass through here.
 */
public final class SpreadChecker implements Checker {
    private static final long FIRST_POLL_NANOS = 200_000;
    private static final long LONGEST_POLL_NANOS = 100_000_000;

    private final Division division;
    private final List<? extends Share> shares;
    private final Outlets outlets;
    private final Recording own;
    private final LongConsumer whileFinishing;

    /**
     * Starts to send the director's own recording.
     *
     * @param whileFinishing is told now and then of the {@link #tick}, and may throw to end the wait
     */
    public SpreadChecker(
            Division division,
            List<? extends Share> shares,
            Outlets outlets,
            Recording own,
            LongConsumer whileFinishing) {
        this.division = division;
        this.shares = shares;
        this.outlets = outlets;
        this.own = own;
        this.whileFinishing = whileFinishing;
        own.startSending(outlets);
    }

    /** There is only one, for one thread at a time. Other threads need recordings. */
    @Override
    public History newHistory() {
        return own.history();
    }

    @Override
    public long violationCount() {
        return statuses().stream().mapToLong(Share.Status::violations).sum();
    }

    /** How far the slowest share has come. */
    public long tick() {
        return statuses().stream().mapToLong(Share.Status::tick).min().orElseThrow();
    }

    /** Waits for all other recordings to end too. */
    @Override
    public FinalState finish() {
        own.end();
        long pollNanos = FIRST_POLL_NANOS;
        for (long tick = tick(); tick != Long.MAX_VALUE; tick = tick()) {
            whileFinishing.accept(tick);
            LockSupport.parkNanos(pollNanos);
            pollNanos = Math.min(2 * pollNanos, LONGEST_POLL_NANOS);
        }
        try {
            return new SpreadListings(division, shares, outlets);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot reach the checker: " + e, e);
        }
    }

    @Override
    public void close() {
        own.close();
    }

    private List<Share.Status> statuses() {
        List<Share.Status> statuses = shares.stream().map(Share::status).toList();
        own.throwIfFailed();
        return statuses;
    }
}
