package kestrel.funds.shares;

import kestrel.funds.Waiters;
import kestrel.funds.results.Lanes;
import kestrel.state.LeaderContext;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * A flow-control window on matching work: it bounds the resting orders that some requests in flight can make the shards
 * trade or remove. Funds, the gateways and settlement all have to take those results. So a window that was full for
 * long stays shut for as long again, which on any hardware leaves half of the time to everyone else.
 */
public final class WorkWindow {
    /** A shorter wait was for the network, and not for work. */
    private static final long LEAST_REST_NANOS = 20_000_000;

    private static final long LONGEST_REST_NANOS = 500_000_000;

    /** What has gone to one place on a shard, in two parts so that a steady stream of requests is seen to drain. */
    private static final class Sent {
        int shard;
        long olderOrders;
        long olderTicket;
        long newerOrders;
        long newerTicket;

        long orders() {
            return olderOrders + newerOrders;
        }
    }

    private final Lanes lanes;
    private final LeaderContext context;
    private final Waiters waiters;
    private final long mostOrders;
    private final Int2ObjectHashMap<Sent> byPlace = new Int2ObjectHashMap<>();
    private long orders;
    private boolean full;
    private long fullSinceNanos;
    private long restUntilNanos;

    public WorkWindow(Lanes lanes, LeaderContext context, Waiters waiters, long mostOrders) {
        this.lanes = lanes;
        this.context = context;
        this.waiters = waiters;
        this.mostOrders = mostOrders;
    }

    public boolean isOpen() {
        return !full && waiters.hasPassed(restUntilNanos);
    }

    /** Counts what the request that has just been sent to the shard could meet there. */
    public void add(int shard, long count) {
        add(shard, shard, count, Long.MAX_VALUE);
    }

    /** The same for a place on the shard, such as a book, where all the requests on their way can meet only so many together. */
    void add(int place, int shard, long count, long together) {
        Sent sent = byPlace.computeIfAbsent(place, (int _) -> new Sent());
        sent.shard = shard;
        dropAnswered(sent);
        long more = Math.clamp(together - sent.orders(), 0, count);
        // What an earlier request was counted for may be left to this one, so it counts until this one's answer.
        long inherited = Math.min(count - more, sent.olderOrders);
        sent.olderOrders -= inherited;
        sent.newerOrders += more + inherited;
        sent.newerTicket = lanes.sent(shard);
        orders += more;
        dropAnswered(sent);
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
        if (orders >= mostOrders) {
            for (var each = byPlace.values().iterator(); each.hasNext(); ) {
                Sent sent = each.next();
                dropAnswered(sent);
                if (sent.orders() == 0) {
                    each.remove();
                }
            }
        }
        return orders < mostOrders;
    }

    /** Nothing waits for a dead shard. */
    private void dropAnswered(Sent sent) {
        long answered = context.isShardLive(sent.shard) ? lanes.answered(sent.shard) : Long.MAX_VALUE;
        while (answered >= sent.olderTicket && sent.orders() > 0) {
            orders -= sent.olderOrders;
            sent.olderOrders = sent.newerOrders;
            sent.olderTicket = sent.newerTicket;
            sent.newerOrders = 0;
        }
    }
}
