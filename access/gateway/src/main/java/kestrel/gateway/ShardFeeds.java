package kestrel.gateway;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import kestrel.platform.Agent;
import kestrel.protocol.Decoder;
import kestrel.protocol.client.ReportCursor;

/** One shard's live feed, which waits for nobody, and the few feeds on which resuming subscriptions catch up with it. */
final class ShardFeeds {
    static final int MAX_CATCH_UP_FEEDS = 4;

    /** The buffer of a stream whose window is full. */
    private static final long FEED_BYTES = 1 << 20;

    /** A subscription shares a feed that is at most this far behind it, unless it has no other way. */
    static final long SHARING_BYTES = 4 << 20;

    /** About one entry of a sweep, after which the other shards have their turn. */
    private static final long LIVE_BYTES_PER_STEP = 64 << 10;

    /** On top of twice what the live feed last took, so that catching up gains ground without making turns long. */
    private static final long CATCH_UP_BYTES_PER_STEP = 8 << 10;

    /** Times the square of the feeds running, the wait for another. Latecomers then share one pass over the log. */
    private static final long OPENING_GAP_NANOS = 20_000_000;

    /** Gathers a crowd that resumes together, so that it needs few feeds. */
    private static final long PLACING_NANOS = 2_000_000;

    private final int shard;
    private final int mostCatchUps;
    private final Backend backend;
    private final Router router;
    private final Set<Subscription> all;
    private final Gaps gaps;
    private final List<Feed> catchUps = new ArrayList<>();
    private List<Subscription> waiting = new ArrayList<>();
    private Feed live;
    private long liveBytes;
    private long placeNanos;
    private long openedNanos;

    ShardFeeds(int shard, Backend backend, Router router, Set<Subscription> all, Gaps gaps, long catchUpBytes) {
        mostCatchUps = Math.clamp(catchUpBytes / FEED_BYTES, 1, MAX_CATCH_UP_FEEDS);
        this.shard = shard;
        this.backend = backend;
        this.router = router;
        this.all = all;
        this.gaps = gaps;
        live = new Feed(shard, backend.openAtEnd(shard));
    }

    Backend.ShardStream liveStream() {
        return live.stream;
    }

    boolean isReachable() {
        return live.stream.isOpen() && live.stream.isReachable();
    }

    /** Whether the live feed has a position, and knows its stamp. */
    boolean hasPlace() {
        return live.stream.isOpen() && live.stream.stamp() != 0;
    }

    void place(ReportCursor cursor) {
        live.advance(cursor);
    }

    void add(Subscription subscription) {
        if (!joinLive(subscription)) {
            var _ = notePresent(subscription);
            waiting.add(subscription);
        }
    }

    void removeClosed() {
        waiting.removeIf(subscription -> subscription.closed);
        live.removeClosed();
        catchUps.forEach(Feed::removeClosed);
    }

    long step(long nowNanos) {
        boolean more = false;
        // These go first, so that one which has had the same entries as the live feed is seen to have caught up.
        for (int i = catchUps.size() - 1; i >= 0; i--) {
            Feed feed = catchUps.get(i);
            more |= pump(feed, CATCH_UP_BYTES_PER_STEP + 2 * liveBytes);
            if (isFinished(feed)) {
                catchUps.remove(i);
                disband(feed);
            }
        }
        long livePosition = live.stream.position();
        more |= pump(live, LIVE_BYTES_PER_STEP);
        liveBytes = Math.clamp(live.stream.position() - livePosition, 0, LIVE_BYTES_PER_STEP);
        if (live.stream.isExpired()) {
            Feed expired = live;
            live = new Feed(shard, backend.openAtEnd(shard));
            disband(expired);
        }
        boolean placing = !waiting.isEmpty() && live.stream.isOpen();
        if (placing && nowNanos >= placeNanos) {
            placeNanos = nowNanos + PLACING_NANOS;
            placeWaiting(nowNanos);
        }
        return more ? nowNanos : placing || !catchUps.isEmpty() ? nowNanos + PLACING_NANOS : Agent.IDLE;
    }

    private boolean pump(Feed feed, long budgetBytes) {
        if (feed.blocker != null && feed.blocker.sink.isCongested() && feed.users() == 1) {
            return false;
        }
        feed.blocker = null;
        for (long spent = 0; spent < budgetBytes; ) {
            Decoder entry = feed.next();
            if (entry == null) {
                return false;
            }
            spent += entry.remaining() + 1;
            kestrel.platform.T.s(9,feed.stream.stamp(),shard);List<Subscription> served = router.route(feed, entry);
            feed.admitJoiners();
            if (feed != live && (setAsideCongested(feed, served) || hasCaughtUp(feed))) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether the feed should wait, which it does only when that holds up nobody else. */
    private boolean setAsideCongested(Feed feed, List<Subscription> served) {
        for (int i = 0; i < served.size(); i++) {
            Subscription member = served.get(i);
            if (member.feeds[shard] != feed || !member.sink.isCongested()) {
                continue;
            }
            if (feed.users() == 1) {
                feed.blocker = member;
                return true;
            }
            feed.leave(member);
            waiting.add(member);
        }
        return false;
    }

    private boolean hasCaughtUp(Feed feed) {
        return live.stream.isOpen() && feed.stream.position() >= live.stream.position();
    }

    private boolean isFinished(Feed feed) {
        boolean inTheWay = feed.blocker != null && !waiting.isEmpty() && catchUps.size() == mostCatchUps;
        return feed.users() == 0 || feed.stream.isExpired() || hasCaughtUp(feed) || inTheWay;
    }

    private void disband(Feed feed) {
        boolean expired = feed.stream.isExpired();
        boolean trimmed = expired && feed.stream.isTrimmed();
        long position = feed.stream.position();
        int chain = feed.stream.chain();
        List<Subscription> homeless = new ArrayList<>();
        feed.disband(all, homeless);
        for (Subscription subscription : homeless) {
            if (subscription.closed) {
                continue;
            }
            if (!expired || position(subscription) != position || subscription.cursor.chain(shard) != chain) {
                add(subscription);
            } else if (!trimmed || subscription.cursor.stamp(shard) == 0) {
                subscription.sink.onExpired(shard);
            } else {
                startGap(subscription);
            }
        }
    }

    private void startGap(Subscription subscription) {
        if (notePresent(subscription)) {
            gaps.add(subscription, shard);
        } else {
            waiting.add(subscription);
        }
    }

    /** Returns whether there is a place ahead of the subscription at which a gap could end. */
    private boolean notePresent(Subscription subscription) {
        if (!isBehindPresent(subscription) && hasPlace()) {
            live.advance(subscription.present());
        }
        return isBehindPresent(subscription);
    }

    private boolean isBehindPresent(Subscription subscription) {
        ReportCursor present = subscription.present();
        return present.position(shard) > position(subscription)
                && present.stamp(shard) >= subscription.cursor.stamp(shard);
    }

    private boolean joinLive(Subscription subscription) {
        if (!live.stream.isOpen() || subscription.cursor.isInGap(shard)) {
            return false;
        }
        if (position(subscription) == ReportCursor.UNSET) {
            live.advance(subscription.cursor);
        }
        if (position(subscription) < live.stream.position()) {
            return false;
        }
        live.join(subscription);
        return true;
    }

    private void placeWaiting(long nowNanos) {
        List<Subscription> crowd = waiting;
        waiting = new ArrayList<>();
        crowd.sort(Comparator.comparingLong(this::position));
        for (Subscription subscription : crowd) {
            boolean unset = position(subscription) == ReportCursor.UNSET;
            if (subscription.closed) {
                continue;
            }
            if (joinLive(subscription)) {
                if (unset) {
                    subscription.sink.onStarted();
                }
            } else if (subscription.cursor.isInGap(shard)) {
                startGap(subscription);
            } else if (subscription.sink.isCongested() || !joinCatchUp(subscription, nowNanos)) {
                waiting.add(subscription);
            }
        }
    }

    private boolean joinCatchUp(Subscription subscription, long nowNanos) {
        long position = position(subscription);
        int chain = subscription.cursor.chain(shard);
        Feed nearest = null;
        for (Feed feed : catchUps) {
            // A feed that has read nothing yet may have been opened at a false cursor, and cannot vouch for this one.
            boolean usable = feed.stream.position() < position
                    || (feed.stream.position() == position && feed.stream.chain() == chain);
            if (usable && (nearest == null || feed.stream.position() > nearest.stream.position())) {
                nearest = feed;
            }
        }
        if (nearest == null || position - nearest.stream.position() > SHARING_BYTES) {
            int running = catchUps.size();
            if (running == mostCatchUps || nowNanos - openedNanos < OPENING_GAP_NANOS * running * running) {
                return false;
            }
            openedNanos = nowNanos;
            nearest = new Feed(shard, backend.openAt(shard, position, chain));
            catchUps.add(nearest);
        }
        nearest.join(subscription);
        return true;
    }

    private long position(Subscription subscription) {
        return subscription.cursor.position(shard);
    }
}
