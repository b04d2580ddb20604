package kestrel.gateway;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import kestrel.platform.Agent;
import kestrel.protocol.Decoder;
import kestrel.protocol.client.ReportCursor;

/**
 * One shard's live feed, which waits for nobody, and the few feeds on which subscriptions that have missed much catch up with it. Those
 * read the {@link Tail} if it reaches back far enough, and otherwise the shard's log.
 */
final class ShardFeeds {
    /** Of each kind. */
    static final int MAX_CATCH_UP_FEEDS = 4;

    /** The buffer of a stream whose window is full. */
    private static final long FEED_BYTES = 1 << 20;

    /** A subscription shares a feed that is at most this far behind it, unless it has no other way. */
    static final long SHARING_BYTES = 4 << 20;

    /** About one entry of a sweep, after which the other shards have their turn. */
    private static final long LIVE_BYTES_PER_STEP = 64 << 10;

    /** On top of twice what the live feed last took, so that catching up gains ground without making turns long. */
    private static final long CATCH_UP_BYTES_PER_STEP = 8 << 10;

    /** For a feed that others have left nothing, so that a stream of later ones cannot starve it. */
    private static final long LEAST_BYTES_PER_STEP = 1 << 10;

    /** Times the square of the feeds running, the wait for another. Latecomers then share one pass over the log. */
    private static final long OPENING_GAP_NANOS = 20_000_000;

    /** Gathers a crowd that resumes together, so that it needs few feeds. */
    private static final long PLACING_NANOS = 2_000_000;
    /** For each that found no feed, the wait until they are tried again. So trying takes a fixed share of the time. */
    private static final long RETRY_NANOS_EACH = 40_000;

    private final int shard;
    private final int mostCatchUps;
    private final Backend backend;
    private final Router router;
    private final SequencedSet<Subscription> all;
    private final Gaps gaps;
    private final Tail tail;
    private final Replays replays;
    private final List<Feed> catchUps = new ArrayList<>();
    private List<Subscription> arrived = new ArrayList<>();
    private List<Subscription> waiting = new ArrayList<>();
    private Feed live;
    private long liveBytes;
    private boolean catchUpsHaveMore;
    private long placeNanos;
    private long retryNanos;
    private long openedNanos;

    ShardFeeds(
            int shard,
            Backend backend,
            Router router,
            SequencedSet<Subscription> all,
            Gaps gaps,
            Tail tail,
            Replays replays,
            long catchUpBytes) {
        this.tail = tail;
        this.replays = replays;
        mostCatchUps = Math.clamp(catchUpBytes / FEED_BYTES, 1, MAX_CATCH_UP_FEEDS);
        this.shard = shard;
        this.backend = backend;
        this.router = router;
        this.all = all;
        this.gaps = gaps;
        live = new Feed(shard, backend.openAtEnd(shard), tail);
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
        if (joinLive(subscription)) {
            return;
        }
        if (tail.mayHold(shard, subscription.cursor)) {
            replays.add(subscription, shard);
        } else {
            catchUp(subscription);
        }
    }

    void catchUp(Subscription subscription) {
        var _ = notePresent(subscription);
        arrived.add(subscription);
    }

    /** Gives a subscription the next entry of a feed that is at its place. Returns false if it was closed or set aside meanwhile. */
    boolean replay(Feed feed, Subscription subscription, SubscriptionIndex ofItAlone) {
        feed.joinAlone(subscription, ofItAlone);
        var _ = router.route(feed, Objects.requireNonNull(feed.next()));
        boolean stayed = subscription.feeds[shard] == feed;
        if (stayed) {
            feed.leave(subscription);
        }
        return stayed;
    }

    void removeClosed() {
        arrived.removeIf(subscription -> subscription.closed);
        waiting.removeIf(subscription -> subscription.closed);
        live.removeClosed();
        catchUps.forEach(Feed::removeClosed);
    }

    /** What the live feed took in its last step. */
    long liveBytes() {
        return liveBytes;
    }

    /**
     * Returns the bytes read. The feed that is nearest to the live one is served first, since with equal shares none of them might outrun
     * it. Call it before {@link #step}, so that a feed which has had the same entries as the live one is seen to have caught up.
     */
    long stepCatchUps() {
        long bytes = 0;
        if (catchUps.size() > 1) {
            catchUps.sort(Comparator.comparingLong(feed -> feed.stream.position()));
        }
        for (int i = catchUps.size() - 1; i >= 0; i--) {
            Feed feed = catchUps.get(i);
            long before = feed.stream.position();
            catchUpsHaveMore |=
                    pump(feed, Math.max(LEAST_BYTES_PER_STEP, CATCH_UP_BYTES_PER_STEP + 2 * liveBytes - bytes));
            bytes += feed.stream.position() - before;
            if (isFinished(feed)) {
                catchUps.remove(i);
                disband(feed);
            }
        }
        return bytes;
    }

    long step(long nowNanos) {
        long livePosition = live.stream.position();
        boolean more = pump(live, LIVE_BYTES_PER_STEP) || catchUpsHaveMore;
        catchUpsHaveMore = false;
        liveBytes = Math.clamp(live.stream.position() - livePosition, 0, LIVE_BYTES_PER_STEP);
        if (live.stream.isExpired()) {
            Feed expired = live;
            tail.forget(shard);
            live = new Feed(shard, backend.openAtEnd(shard), tail);
            disband(expired);
        }
        boolean placing = !(arrived.isEmpty() && waiting.isEmpty()) && live.stream.isOpen();
        if (placing && nowNanos >= placeNanos) {
            placeNanos = nowNanos + PLACING_NANOS;
            placeWaiting(nowNanos);
            more |= !catchUps.isEmpty();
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
            int n0 = entry.remaining(); long t0 = System.nanoTime(); List<Subscription> served = router.route(feed, entry); if (n0 > 2048 || kestrel.protocol.Stamp.micros(feed.stream.stamp()) % 4 == 0) kestrel.protocol.Span.end('G', t0, n0, shard, feed.stream.stamp());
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
        boolean inTheWay = feed.blocker != null && !waiting.isEmpty() && running(feed.readsTail()) == mostCatchUps;
        boolean outrun = feed.stream instanceof Tail.Reading reading && reading.isOutrun();
        return feed.users() == 0 || outrun || feed.stream.isExpired() || hasCaughtUp(feed) || inTheWay;
    }

    private void disband(Feed feed) {
        boolean expired = feed.stream.isExpired();
        boolean trimmed = expired && feed.stream.isTrimmed();
        long position = feed.stream.position();
        int chain = feed.stream.chain();
        List<Subscription> unplaced = new ArrayList<>();
        feed.disband(all, unplaced);
        for (Subscription subscription : unplaced) {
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
        List<Subscription> crowd = arrived;
        arrived = new ArrayList<>();
        if (nowNanos >= retryNanos) {
            retryNanos = nowNanos + RETRY_NANOS_EACH * waiting.size();
            crowd.addAll(waiting);
            waiting = new ArrayList<>();
        }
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
        long kept = tail.entryAfter(shard, subscription);
        boolean fromTail = kept != Tail.NONE;
        Feed nearest = null;
        for (Feed feed : catchUps) {
            // A feed that has read nothing yet may have been opened at a false cursor, and cannot vouch for this one.
            boolean usable = feed.stream.position() < position
                    || (feed.stream.position() == position && feed.stream.chain() == chain);
            if (usable
                    && feed.readsTail() == fromTail
                    && (nearest == null || feed.stream.position() > nearest.stream.position())) {
                nearest = feed;
            }
        }
        if (nearest == null || position - nearest.stream.position() > SHARING_BYTES) {
            long running = running(fromTail);
            if (running == mostCatchUps
                    || (!fromTail && nowNanos - openedNanos < OPENING_GAP_NANOS * running * running)) {
                return false;
            }
            openedNanos = fromTail ? openedNanos : nowNanos;
            nearest = new Feed(shard, fromTail ? tail.readFrom(kept) : backend.openAt(shard, position, chain));
            catchUps.add(nearest);
        }
        nearest.join(subscription);
        return true;
    }

    private long running(boolean fromTail) {
        return catchUps.stream().filter(feed -> feed.readsTail() == fromTail).count();
    }

    private long position(Subscription subscription) {
        return subscription.cursor.position(shard);
    }
}
