package kestrel.funds;

import java.util.Arrays;
import kestrel.funds.tables.Lanes;
import kestrel.state.LeaderContext;

/**
 * Bounds the resting orders that some requests, while on their way, can make the shards trade or remove. Funds, the
 * gateways and settlement all have to take those results. So a window that was full for long stays shut for as long again,
 * and on any hardware leaves half of the time to everyone else.
 */
final class WorkWindow {
    /** A shorter wait was for the network, and not for work. */
    private static final long LEAST_REST_NANOS = 20_000_000;

    private static final long LONGEST_REST_NANOS = 500_000_000;

    /** What has gone to one shard, in two parts so that a steady stream of requests is seen to drain. */
    private static final class Sent {
        long olderOrders;
        long olderTicket;
        long newerOrders;
        long newerTicket;
    }

    private final Lanes lanes;
    private final LeaderContext context;
    private final Waiters waiters;
    private final long mostOrders;
    private Sent[] byShard = {};
    private long orders;
    private boolean full;
    private long fullSinceNanos;
    private long restUntilNanos;

    WorkWindow(Lanes lanes, LeaderContext context, Waiters waiters, long mostOrders) {
        this.lanes = lanes;
        this.context = context;
        this.waiters = waiters;
        this.mostOrders = mostOrders;
    }

    boolean isOpen() {
        return !full && waiters.hasPassed(restUntilNanos);
    }

    /** Counts what the request that has just been sent to the shard could meet there. */
    void add(int shard, long count) {
        while (byShard.length <= shard) {
            byShard = Arrays.copyOf(byShard, byShard.length + 1);
            byShard[byShard.length - 1] = new Sent();
        }
        byShard[shard].newerOrders += count;
        byShard[shard].newerTicket = lanes.sent(shard);
        orders += count;
        dropAnswered(shard);
        if (!full && !hasRoom()) {
            full = true;
            fullSinceNanos = Long.MAX_VALUE;
            waiters.add(this::reopen);
        }
    }

    private boolean reopen() {
        // Taken here, since after a lull the clock is right only once the waiters have their turn.
        fullSinceNanos = Math.min(fullSinceNanos, waiters.now());
        if (!hasRoom()) {
            return false;
        }
        long nanos = waiters.now() - fullSinceNanos;
        restUntilNanos = waiters.now() + (nanos < LEAST_REST_NANOS ? 0 : Math.min(nanos, LONGEST_REST_NANOS));
        full = false;
        waiters.wake();
        return true;
    }

    private boolean hasRoom() {
        for (int shard = 0; orders >= mostOrders && shard < byShard.length; shard++) {
            dropAnswered(shard);
        }
        return orders < mostOrders;
    }

    /** Nothing waits for a dead shard. */
    private void dropAnswered(int shard) {
        Sent sent = byShard[shard];
        long answered = context.isShardLive(shard) ? lanes.answered(shard) : Long.MAX_VALUE;
        while (answered >= sent.olderTicket && sent.olderOrders + sent.newerOrders > 0) {
            orders -= sent.olderOrders;
            sent.olderOrders = sent.newerOrders;
            sent.olderTicket = sent.newerTicket;
            sent.newerOrders = 0;
        }
    }
}
