package kestrel.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import kestrel.platform.Agent;
import kestrel.protocol.client.ReportCursor;
import kestrel.protocol.funds.Reply;
import org.jspecify.annotations.Nullable;

/**
 * Gives a subscription a place, with a true stamp, in every shard's log before it is told anything. A cursor that lacked one would
 * start there anew at each resume, and miss the fills between. Where the gateway has no such place, as for a shard that is down,
 * it takes the one that funds has.
 */
final class SubscriptionStarts implements Agent {
    private static final long RETRY_NANOS = 20_000_000;

    private final ShardFeeds[] shards;
    private final Probe probe;
    private final ObjLongConsumer<Subscription> onPlaced;
    private final List<Subscription> waiting = new ArrayList<>();
    private boolean asking;
    private long askNanos;

    /** {@code onPlaced} also gets the stamp from which the transfer lane starts if the cursor has no place there, or zero for now. */
    SubscriptionStarts(ShardFeeds[] shards, Probe probe, ObjLongConsumer<Subscription> onPlaced) {
        this.shards = shards;
        this.probe = probe;
        this.onPlaced = onPlaced;
    }

    void add(Subscription subscription) {
        ReportCursor cursor = subscription.cursor;
        long resumedStamp = cursor.earliestStamp();
        if (resumedStamp != 0) {
            // Releases up to 0.4.0 gave out such cursors. The ledger has the fills since.
            for (int shard = 0; shard < cursor.shards(); shard++) {
                if (cursor.position(shard) == ReportCursor.UNSET) {
                    cursor.startAt(shard, resumedStamp);
                }
            }
            onPlaced.accept(subscription, resumedStamp);
        } else if (!place(subscription, null)) {
            subscription.isStarting = true;
            waiting.add(subscription);
        }
    }

    @Override
    public long step(long nowNanos) {
        if (!waiting.isEmpty()) {
            placeWaiting(null);
        }
        if (!waiting.isEmpty() && !asking && nowNanos >= askNanos) {
            asking = true;
            askNanos = nowNanos + RETRY_NANOS;
            probe.ask(places -> {
                asking = false;
                placeWaiting(places);
            });
        }
        return Math.min(probe.step(nowNanos), waiting.isEmpty() ? IDLE : nowNanos + RETRY_NANOS);
    }

    private void placeWaiting(Reply.@Nullable Places ofFunds) {
        waiting.removeIf(subscription -> subscription.closed || place(subscription, ofFunds));
    }

    /** Returns false, having done nothing, if it needs funds' places and has none. */
    private boolean place(Subscription subscription, Reply.@Nullable Places ofFunds) {
        ReportCursor cursor = subscription.cursor;
        if (ofFunds == null && !canPlaceAlone(subscription)) {
            return false;
        }
        int[] placing = unset(cursor).toArray();
        IntStream.of(placing).filter(shard -> shards[shard].hasPlace()).forEach(shard -> shards[shard].place(cursor));
        long laneStamp = shards[cursor.transferLane()].hasPlace() ? 0 : cursor.earliestStamp();
        if (ofFunds != null) {
            laneStamp = shards[cursor.transferLane()].hasPlace() || laneStamp != 0 ? laneStamp : ofFunds.laneStamp();
            IntStream.of(placing)
                    .filter(shard -> !isAtPresent(shard))
                    .forEach(shard -> cursor.advance(shard, ofFunds.taken()));
        }
        boolean hasWaited = subscription.isStarting;
        subscription.isStarting = false;
        onPlaced.accept(subscription, laneStamp);
        if (hasWaited && !subscription.closed) {
            subscription.sink.onStarted();
        }
        return true;
    }

    /** The lane can start at a shard's stamp, but a cursor that came with a list of orders has none. */
    private boolean canPlaceAlone(Subscription subscription) {
        ReportCursor cursor = subscription.cursor;
        int lane = cursor.transferLane();
        boolean findsLane = !subscription.takesNotices
                || cursor.position(lane) != ReportCursor.UNSET
                || shards[lane].hasPlace()
                || unset(cursor).findAny().isPresent();
        return findsLane && unset(cursor).allMatch(this::isAtPresent);
    }

    /** From an old place a client would get fills whose reversals the lane has passed. */
    private boolean isAtPresent(int shard) {
        return shards[shard].hasPlace() && shards[shard].isReachable();
    }

    private static IntStream unset(ReportCursor cursor) {
        return IntStream.range(0, cursor.shards()).filter(shard -> cursor.position(shard) == ReportCursor.UNSET);
    }
}
