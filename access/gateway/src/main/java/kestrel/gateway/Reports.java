package kestrel.gateway;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import kestrel.platform.Agent;
import kestrel.platform.Platform;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.MalformedException;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.client.ReportCursor;

/** Follows every shard's log, and gives each subscription its accounts' events once and in order, for every API. */
final class Reports implements Agent {
    private static final long TIDY_NANOS = 100_000_000;
    private static final long TURN_NANOS = 1_000_000;

    /** More than this waits only after a sweep, or in a gateway that is behind. */
    private static final long BACKLOG_BYTES = 8 << 10;

    /** Of all backlogs together, in one turn. Nothing is sent or forwarded until the turn ends. */
    private static final long TURN_BYTES = 128 << 10;

    /** Longer turns send fewer packets, so they grow by that much for each such time that the backlogs last. */
    private static final long PATIENCE_NANOS = 10_000_000;
    /**
     * What replays may do in a turn, and catch-up feeds too, beside what the live feeds last took. However many clients resume, the
     * live feeds so keep a fixed share of the loop, and nobody else is given a reason to move.
     */
    private static final long RESUMING_BYTES = 64 << 10;
    /**
     * In a crowd a live byte costs about ten times as much as a replayed one. And a replay that waits grows, since its client trades
     * meanwhile, so replays must keep up with the arrivals.
     */
    private static final int REPLAYED_PER_LIVE_BYTE = 5;
    /** The tail's part of the memory for catching up. */
    private static final int TAIL_PART = 3;

    private static final class Sync {
        final long id;
        final List<Long> stamps;
        int shard;

        Sync(long id, List<Long> stamps) {
            this.id = id;
            this.stamps = stamps;
        }
    }

    private final SequencedSet<Subscription> all = new LinkedHashSet<>();
    private final SubscriptionIndex index = new SubscriptionIndex();
    private final Map<Subscription, Sync> syncs = new LinkedHashMap<>();
    /** The last is the transfer lane. */
    private final ShardFeeds[] shards;

    private final int shardCount;
    private final Map<String, FanOut> fanOuts = new HashMap<>();
    private final EntryRouter router;
    private final SubscribedPartitions interest;
    private final FanOutClock crowdClock;
    private final Gaps gaps;
    private final Tail tail;
    private final Replays replays;
    private final SubscriptionStarts starts;
    final CursorHorizon horizon;
    private boolean untidy;
    private long tidyNanos;
    private int nextBacklog;
    private int nextCatchUp;
    private long resumingBytes;
    private long behindSinceNanos = Long.MAX_VALUE;

    Reports(
            Backend backend,
            int shardCount,
            Stopwatch stopwatch,
            Probe probe,
            long catchUpBytes,
            long tailNanos,
            Platform platform) {
        crowdClock = new FanOutClock(platform::crowdedShare);
        tail = new Tail(shardCount + 1, catchUpBytes / TAIL_PART, tailNanos);
        interest = new SubscribedPartitions(backend, tail);
        router = new EntryRouter(index, all, stopwatch, platform::nanos);
        this.shardCount = shardCount;
        shards = new ShardFeeds[shardCount + 1];
        horizon = new CursorHorizon(place -> shards[place].liveStream(), probe.partitionToAsk);
        gaps = new Gaps(backend, (subscription, shard) -> shards[shard].add(subscription));
        replays = new Replays(platform, tail, shards, index);
        Arrays.setAll(
                shards,
                shard -> new ShardFeeds(
                        shard,
                        backend,
                        shard < shardCount ? router : new NoticeRouter(index, all),
                        all,
                        gaps,
                        tail,
                        replays,
                        (catchUpBytes - catchUpBytes / TAIL_PART) / shards.length));
        starts = new SubscriptionStarts(shards, probe, this::follow);
    }

    void onListing(Listing listing) {
        interest.onListing(listing);
    }

    /** The shards, and then the transfer lane. */
    BitSet reachedLogs() {
        BitSet reached = new BitSet();
        for (int log = 0; log < shards.length; log++) {
            reached.set(log, shards[log].isReachable());
        }
        return reached;
    }

    int unreachableShards() {
        int count = 0;
        for (int shard = 0; shard < shardCount; shard++) {
            count += shards[shard].isReachable() ? 0 : 1;
        }
        return count;
    }

    /** Leaves out accounts that are not the key's. The sink may hear that the cursor has expired before this returns. */
    Subscription subscribe(Key key, Accounts wanted, ReportCursor cursor, boolean notices, ReportSink sink) {
        if (cursor.shards() != shardCount) {
            throw new MalformedException("a cursor needs " + shardCount + " shards");
        }
        Subscription subscription = new Subscription(
                wanted.within(key.firstAccount(), key.lastAccount()),
                cursor,
                notices,
                sink,
                fanOuts.computeIfAbsent(key.id(), _ -> new FanOut()));
        all.add(subscription);
        index.add(subscription);
        subscription.firstTailEntry = interest.add(subscription.accounts);
        // One that wants no reports has no place in the logs, and so none that could expire.
        if (!subscription.accounts.isEmpty()) {
            starts.add(subscription);
        }
        return subscription;
    }

    void close(Subscription subscription) {
        if (!subscription.closed) {
            interest.remove(subscription.accounts);
        }
        subscription.closed = true;
        for (Feed feed : subscription.feeds) {
            if (feed != null) {
                feed.leave(subscription);
            }
        }
        all.remove(subscription);
        subscription.fanOut.setAside.remove(subscription);
        subscription.fanOut.holding.remove(subscription);
        syncs.remove(subscription);
        untidy = true;
    }

    /** Tells the sink once it has had each shard's events up to that shard's stamp. */
    void sync(Subscription subscription, long id, List<Long> stamps) {
        if (stamps.size() != shardCount && stamps.size() != shards.length) {
            throw new MalformedException("a sync needs " + shardCount + " stamps, and may have one more");
        }
        syncs.put(subscription, new Sync(id, stamps));
    }

    @Override
    public long step(long nowNanos) {
        router.nowNanos = crowdClock.at(nowNanos);
        if (!router.crowded.isEmpty()) {
            router.crowded.removeIf(key -> !giveTurns(key, router.nowNanos));
        }
        tail.trim(nowNanos);
        long due = stepResuming(nowNanos);
        due = Math.min(due, stepShards(nowNanos));
        due = router.crowded.isEmpty() ? due : Math.min(due, nowNanos + TURN_NANOS);
        due = Math.min(due, starts.step(nowNanos));
        due = Math.min(due, gaps.step(nowNanos));
        due = Math.min(due, horizon.step(nowNanos));
        interest.review(nowNanos);
        if (!syncs.isEmpty()) {
            finishSyncs();
        }
        if (untidy && nowNanos >= tidyNanos) {
            untidy = false;
            tidyNanos = nowNanos + TIDY_NANOS;
            index.removeClosed();
            Arrays.stream(shards).forEach(ShardFeeds::removeClosed);
        }
        due = replays.isEmpty() ? due : nowNanos;
        return untidy ? Math.min(due, tidyNanos) : due;
    }

    /** All the work that resuming clients have caused, as bytes of entries. */
    long resumingBytes() {
        return resumingBytes;
    }

    private long stepResuming(long nowNanos) {
        long liveBytes = 0;
        for (ShardFeeds shard : shards) {
            liveBytes += shard.liveBytes();
        }
        long allowance = RESUMING_BYTES + liveBytes;
        resumingBytes += replays.serve(RESUMING_BYTES + REPLAYED_PER_LIVE_BYTE * liveBytes);
        // Twice as much, since a feed must outrun the live one.
        long endBytes = resumingBytes + 2 * allowance;
        for (int left = shards.length; left > 0; left--) {
            if (resumingBytes >= endBytes) {
                return nowNanos;
            }
            resumingBytes += shards[nextCatchUp].stepCatchUps();
            nextCatchUp = nextCatchUp + 1 == shards.length ? 0 : nextCatchUp + 1;
        }
        return IDLE;
    }

    /** Shards with a backlog take turns, and the others pass them. */
    private long stepShards(long nowNanos) {
        long due = IDLE;
        long sinceNanos = Math.min(nowNanos, behindSinceNanos);
        long allowance = TURN_BYTES * (1 + (nowNanos - sinceNanos) / PATIENCE_NANOS);
        int first = nextBacklog;
        nextBacklog = 0;
        behindSinceNanos = Long.MAX_VALUE;
        for (int i = first; i < first + shards.length; i++) {
            int shard = i < shards.length ? i : i - shards.length;
            long waiting = shards[shard].liveStream().waitingBytes();
            if (waiting <= BACKLOG_BYTES || allowance > 0) {
                due = Math.min(due, shards[shard].step(nowNanos));
                allowance -= waiting <= BACKLOG_BYTES
                        ? 0
                        : waiting - shards[shard].liveStream().waitingBytes();
            } else if (behindSinceNanos == Long.MAX_VALUE) {
                nextBacklog = shard;
                behindSinceNanos = sinceNanos;
                due = nowNanos;
            }
        }
        return due;
    }

    /** Returns whether any of the key's subscriptions still wait for one. */
    private boolean giveTurns(FanOut key, long nowNanos) {
        while (!key.holding.isEmpty() && key.affordsSending(nowNanos)) {
            key.holding.removeFirst().sink.sendHeld();
        }
        if (!key.setAside.isEmpty() && key.givesTurn(nowNanos)) {
            Subscription next = key.setAside.removeFirst();
            next.setAsideIn.stream().forEach(shard -> shards[shard].add(next));
            next.setAsideIn.clear();
        }
        return !key.setAside.isEmpty() || !key.holding.isEmpty();
    }

    /** One with no place in the lane starts where its reports do, so that it misses the reversal of none of their fills. */
    private void follow(Subscription subscription, long laneStamp) {
        for (int shard = 0; shard < shardCount; shard++) {
            shards[shard].add(subscription);
        }
        if (subscription.takesNotices) {
            if (subscription.cursor.position(shardCount) == ReportCursor.UNSET && laneStamp != 0) {
                subscription.cursor.startAt(shardCount, laneStamp);
            }
            shards[shardCount].add(subscription);
        }
    }

    private void finishSyncs() {
        Map<Subscription, Sync> finished = new LinkedHashMap<>();
        syncs.forEach((subscription, sync) -> {
            if (isReached(subscription, sync)) {
                finished.put(subscription, sync);
            }
        });
        finished.forEach((subscription, sync) -> {
            syncs.remove(subscription);
            subscription.sink.onSynced(sync.id);
        });
    }

    private boolean isReached(Subscription subscription, Sync sync) {
        for (; sync.shard < sync.stamps.size() && !subscription.accounts.isEmpty(); sync.shard++) {
            Feed feed = subscription.feeds[sync.shard];
            // Notices that have not started will start after this stamp, so none are owed.
            boolean owed = sync.shard < shardCount || subscription.cursor.position(sync.shard) != ReportCursor.UNSET;
            if (owed && (feed == null ? 0 : feed.stream.watermark()) < sync.stamps.get(sync.shard)) {
                return false;
            }
        }
        return true;
    }
}
