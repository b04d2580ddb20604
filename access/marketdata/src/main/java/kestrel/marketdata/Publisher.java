package kestrel.marketdata;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongUnaryOperator;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Wiring;
import kestrel.pipeline.stream.Upstreams;
import kestrel.platform.Agent;
import kestrel.platform.MemoryBudget;
import kestrel.platform.Platform;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Reason;
import kestrel.protocol.Venue;
import kestrel.protocol.client.LaneEvent;
import kestrel.protocol.client.Notice;
import kestrel.protocol.client.ReversedFill;
import kestrel.protocol.funds.Fill;
import kestrel.protocol.market.Depth;
import kestrel.protocol.market.PairNews;
import kestrel.protocol.market.Print;
import kestrel.protocol.market.Reversal;
import kestrel.protocol.operate.ListingRules;
import org.jspecify.annotations.Nullable;

/** The market-data thread's work. It follows only the shards that somebody has lately asked about. */
final class Publisher implements Agent {
    private static final long PATIENCE_NANOS = 5_000_000_000L;
    private static final long LINGER_NANOS = 30_000_000_000L;
    /** After this, recent trades are refused if the ledger would have to vouch for any. */
    private static final long LEDGER_PATIENCE_NANOS = 1_000_000_000;

    /** After this, feeds start although the transfer lane is away. */
    private static final long LANE_PATIENCE_NANOS = 2_000_000_000;

    private static final int MAX_QUESTIONS = 65_536;

    private record Question<T>(
            int pair,
            boolean needsReversals,
            BiFunction<Mirror, LaneFollower, T> reading,
            CompletableFuture<T> answer,
            long askedNanos) {
        boolean canBeAnswered(LaneFollower lane, long nowNanos) {
            return !needsReversals
                    || lane.knowsAllReversals()
                    || (lane.hasStarted() && nowNanos - askedNanos > LEDGER_PATIENCE_NANOS);
        }

        void answerFrom(Mirror mirror, LaneFollower lane) {
            try {
                answer.complete(reading.apply(mirror, lane));
            } catch (MarketDataException refusal) {
                answer.completeExceptionally(refusal);
            }
        }

        void fail(Reason reason, String why) {
            answer.completeExceptionally(new MarketDataException(reason, why));
        }
    }

    private record Announced(Pair terms, long venueVersion) {}

    private final class Shard {
        final int index;
        final Set<Feed> feeds = new LinkedHashSet<>();
        final Set<Feed> starting = new LinkedHashSet<>();
        /** Those that have yet to get their first depth, which no news from before it may follow. */
        final Set<Feed> joining = new LinkedHashSet<>();

        final ArrayDeque<Question<?>> questions = new ArrayDeque<>();
        /** From the transfer lane. A reversal waits here until the mirror has its trade. */
        final ArrayDeque<LaneEvent> news = new ArrayDeque<>();

        ShardFollower follower;
        long usedNanos;
        /** When the first of those that are joining came. */
        long joinedNanos;

        /** Whether a feed may be of a pair that has been relisted. */
        boolean mayHaveMoves;

        Shard(int index) {
            this.index = index;
            follower = new ShardFollower(mesh, leaders, upstreams, index, twins.get(index));
        }

        boolean isInUse() {
            return !feeds.isEmpty() || !questions.isEmpty();
        }
    }

    private final Mesh mesh;
    private final Leaders leaders;
    private final Upstreams upstreams;
    private final int turn;
    private final Queues queues;
    private final long maxQueuedBytes;
    private final long maxBooksBytes;
    /** Until when each shard that did not fit is not tried again. */
    private final Map<Integer, Long> tooLargeUntil = new HashMap<>();

    /** By pair, its terms in the last news. The venue can be older than news that a new feed has missed. */
    private final Map<Integer, Announced> announced = new HashMap<>();

    private final Runnable onIdle;
    private final Map<Integer, Shard> shards = new HashMap<>();
    private final Map<Feed, Shard> placed = new HashMap<>();
    private final Set<Feed> startedWithoutLane = new LinkedHashSet<>();
    // What came before the venue was known, or in this turn.
    private final Set<Feed> newFeeds = new LinkedHashSet<>();
    private final ArrayDeque<Question<?>> newQuestions = new ArrayDeque<>();
    private List<List<String>> twins = List.of();
    private List<Pair> pairs = List.of();
    private long version = -1;
    private long laneDueNanos;
    private long statesDueNanos = IDLE;
    private boolean hasNewsInWait;
    private @Nullable LaneFollower lane;

    Publisher(
            Platform platform,
            ClusterSpec spec,
            String gateway,
            Queues queues,
            LongUnaryOperator booksBytes,
            Runnable onIdle) {
        this.queues = queues;
        long heapBytes =
                MemoryBudget.usableBytes(platform.heapBytes(), spec.tuning().get(Setting.MEMORY_BYTES));
        maxQueuedBytes = MemoryBudget.marketDataBytes(heapBytes);
        maxBooksBytes = booksBytes.applyAsLong(heapBytes);
        this.onIdle = onIdle;
        mesh = new Mesh(platform, spec, "(market data of " + gateway + ")");
        leaders = new Leaders(mesh);
        upstreams = new Upstreams(mesh);
        turn = spec.processes().indexOf(spec.process(gateway));
    }

    void askDepth(int pair, int levels, CompletableFuture<Depth> answer) {
        enqueue(
                new Question<>(
                        pair,
                        false,
                        (mirror, _) -> mirror.market(pair).depth(levels, heading(mirror, pair)),
                        answer,
                        mesh.platform().nanos()),
                newQuestions);
    }

    void askTrades(int pair, CompletableFuture<List<Print>> answer) {
        enqueue(
                new Question<>(
                        pair,
                        true,
                        (mirror, reversals) ->
                                reversals.mark(pair, mirror.market(pair).recentTrades()),
                        answer,
                        mesh.platform().nanos()),
                newQuestions);
    }

    void start(Feed feed) {
        if (!feed.isClosed()) {
            newFeeds.add(feed);
        }
    }

    void stop(Feed feed) {
        newFeeds.remove(feed);
        startedWithoutLane.remove(feed);
        Shard shard = placed.remove(feed);
        if (shard != null) {
            shard.feeds.remove(feed);
            shard.starting.remove(feed);
            shard.joining.remove(feed);
            shard.follower.mirror.market(feed.pair).stop(feed);
        }
    }

    @Override
    public long step(long nowNanos) {
        Venue venue = leaders.venue();
        if (lane != null && lane.isLost()) {
            lane.close();
            lane = null;
            announced.clear();
            version = -1;
            endFeeds(placed.keySet());
        }
        if (venue != null && venue.version() != version) {
            version = venue.version();
            // Further changes must not keep putting off the wait for a lane that is silent.
            if (!pairs.equals(venue.listing().pairs()) && (statesDueNanos == IDLE || hasNewsInWait)) {
                hasNewsInWait = false;
                statesDueNanos = nowNanos + LANE_PATIENCE_NANOS;
            }
            pairs = venue.listing().pairs();
            twins = new Wiring(mesh.spec(), venue).laneCopies(turn);
            shards.values().forEach(shard -> shard.follower.useTwins(twins.get(shard.index)));
            shards.values().forEach(shard -> shard.mayHaveMoves = true);
            if (lane == null) {
                lane = new LaneFollower(mesh, leaders, upstreams, twins.getLast(), this::onNews);
                laneDueNanos = nowNanos + LANE_PATIENCE_NANOS;
            }
            lane.useTwins(twins.getLast(), venue.placement().settlement());
        }
        tooLargeUntil.values().removeIf(untilNanos -> untilNanos <= nowNanos);
        place(nowNanos);
        expire(newQuestions, nowNanos, 0);
        long due = lane == null ? IDLE : lane.step(nowNanos);
        if (lane != null && lane.hasPlace() && !startedWithoutLane.isEmpty()) {
            endFeeds(startedWithoutLane);
        }
        for (Shard shard : shards.values()) {
            due = Math.min(due, serve(shard, requireNonNull(lane), nowNanos));
        }
        tellStatesWithoutLane(nowNanos);
        queues.trim(placed.keySet(), maxQueuedBytes);
        shards.values().removeIf(shard -> closeIfUnused(shard, nowNanos));
        while (booksBytes() > maxBooksBytes) {
            dropOneShard(nowNanos);
        }
        if (shards.isEmpty() && tooLargeUntil.isEmpty() && newFeeds.isEmpty() && newQuestions.isEmpty()) {
            onIdle.run();
        }
        return Math.min(Math.min(due, upstreams.step(nowNanos)), mesh.step(nowNanos));
    }

    /** While the lane is away, or cut from funds, only the venue shows that a pair has been halted or opened. */
    private void tellStatesWithoutLane(long nowNanos) {
        if (nowNanos >= statesDueNanos) {
            statesDueNanos = IDLE;
            placed.forEach((feed, shard) -> {
                Mirror mirror = shard.follower.mirror;
                mirror.market(feed.pair).tellState(heading(mirror, feed.pair));
            });
        }
    }

    private void place(long nowNanos) {
        // This thread may have its venue from a member that is behind, so what names another pair waits.
        newQuestions.removeIf(question -> {
            if (isTooLarge(question.pair)) {
                question.answer.completeExceptionally(tooLarge());
                return true;
            }
            Shard shard = shardOf(question.pair);
            if (shard != null) {
                enqueue(question, shard.questions);
            }
            return shard != null;
        });
        newFeeds.removeIf(feed -> {
            if (isTooLarge(feed.pair)) {
                feed.fail(tooLarge());
                return true;
            }
            Shard shard = shardOf(feed.pair);
            if (shard != null) {
                placed.put(feed, shard);
                shard.feeds.add(feed);
                shard.joinedNanos = shard.joining.isEmpty() ? nowNanos : shard.joinedNanos;
                shard.joining.add(feed);
                shard.mayHaveMoves |= pairs.get(feed.pair).state() == PairState.RELISTED;
            }
            return shard != null;
        });
    }

    private long booksBytes() {
        long total = 0;
        for (Shard shard : shards.values()) {
            total += shard.follower.mirror.bytes();
        }
        return total;
    }

    /** One that nobody uses goes first, and otherwise the largest. */
    private void dropOneShard(long nowNanos) {
        Shard shard = Collections.max(
                shards.values(),
                Comparator.<Shard, Boolean>comparing(each -> !each.isInUse())
                        .thenComparingLong(each -> each.follower.mirror.bytes()));
        shards.remove(shard.index);
        shard.follower.close();
        if (shard.isInUse()) {
            tooLargeUntil.put(shard.index, nowNanos + LINGER_NANOS);
            mesh.platform()
                    .note("the books of shard " + shard.index
                            + " do not fit in this gateway's memory for market data, so"
                            + " that is refused for them; give the gateway a larger heap");
            shard.questions.forEach(question -> question.answer.completeExceptionally(tooLarge()));
            for (Feed feed : List.copyOf(shard.feeds)) {
                stop(feed);
                feed.fail(tooLarge());
            }
        }
    }

    private boolean isTooLarge(int pair) {
        return pair >= 0
                && pair < pairs.size()
                && tooLargeUntil.containsKey(pairs.get(pair).shard());
    }

    private static MarketDataException tooLarge() {
        return new MarketDataException(
                Reason.AT_CAPACITY, "the gateway has no memory for the books of the pair's shard");
    }

    private @Nullable Shard shardOf(int pair) {
        return pair < 0 || pair >= pairs.size()
                ? null
                : shards.computeIfAbsent(pairs.get(pair).shard(), Shard::new);
    }

    private void onNews(LaneEvent event, long venueVersion) {
        int pair = event instanceof ReversedFill taker
                ? taker.fill().pair()
                : ((Notice.PairChanged) event).pair().id();
        if (event instanceof Notice.PairChanged changed) {
            announced.put(pair, new Announced(changed.pair(), venueVersion));
            hasNewsInWait = true;
        }
        Shard shard = pair < pairs.size() ? shards.get(pairs.get(pair).shard()) : null;
        if (shard != null && !shard.feeds.isEmpty()) {
            shard.news.add(
                    event.asTraded(Objects.requireNonNull(leaders.venue()).listing()));
        }
    }

    private Market.Heading heading(Mirror mirror, int pair) {
        Listing listing = requireNonNull(leaders.venue()).listing();
        Announced last = announced.get(pair);
        Pair terms = last != null && last.venueVersion > version ? last.terms : pairs.get(pair);
        return new Market.Heading(
                mirror.timeMicros(),
                listing.history(),
                ListingRules.asTraded(terms, listing).state(),
                mesh.platform().nanos());
    }

    /** Returns false if it must wait. */
    private boolean publish(LaneEvent event, Mirror mirror) {
        if (event instanceof Notice.PairChanged notice) {
            mirror.market(notice.pair().id()).tell(notice);
        } else if (event
                instanceof
                ReversedFill(long timeMicros, long _, long pairSeq, Fill fill, var _, long bookedMicros, var _)) {
            Market market = mirror.market(fill.pair());
            if (market.seq() < pairSeq || mirror.timeMicros() < bookedMicros) {
                return false;
            }
            Reversal reversal = new Reversal(
                    fill.pair(),
                    market.seq(),
                    timeMicros,
                    new Print(fill.tradeSeq(), fill.timeMicros(), fill.price(), fill.quantity(), fill.side(), true));
            // Its subscribers may have moved on to a later listing.
            Listing listing = requireNonNull(leaders.venue()).listing();
            listing.listingsOf(listing.pairs().get(fill.pair()))
                    .forEach(pair -> mirror.market(pair.id()).offer(reversal));
        }
        return true;
    }

    private long serve(Shard shard, LaneFollower reversals, long nowNanos) {
        if (shard.isInUse()) {
            shard.usedNanos = nowNanos;
        }
        if (shard.follower.isLost()) {
            reload(shard);
        }
        long due = Math.min(shard.follower.step(nowNanos), tellAuctions(shard.follower.mirror));
        if (shard.follower.lacksPublicIds() && shard.joining.stream().anyMatch(feed -> feed.wantsOrders)) {
            reload(shard);
            return nowNanos;
        }
        if (shard.mayHaveMoves && shard.follower.isReadable()) {
            moveFeeds(shard);
        }
        if (shard.starting.isEmpty() && shard.joining.isEmpty() && shard.questions.isEmpty() && shard.news.isEmpty()) {
            return due;
        }
        long freshNanos = shard.follower.checkFreshness(mesh.platform().nanos());
        if (freshNanos != Freshness.NEVER) {
            Mirror mirror = shard.follower.mirror;
            startFeeds(shard.starting, mirror, reversals, nowNanos);
            shard.questions.removeIf(question -> {
                boolean ready = freshNanos >= question.askedNanos && question.canBeAnswered(reversals, nowNanos);
                if (ready) {
                    question.answerFrom(mirror, reversals);
                }
                return ready;
            });
            if (shard.news.removeIf(event -> publish(event, mirror)) && statesDueNanos == IDLE) {
                // News that has waited for the shard can be older than a state that was told without the lane.
                statesDueNanos = nowNanos;
            }
            if (freshNanos >= shard.joinedNanos) {
                startFeeds(shard.joining, mirror, reversals, nowNanos);
            }
        }
        expire(shard.questions, nowNanos, shard.follower.progressNanos());
        return due;
    }

    /** Each feed starts again with a depth. */
    private void reload(Shard shard) {
        shard.follower.close();
        shard.follower = new ShardFollower(mesh, leaders, upstreams, shard.index, twins.get(shard.index));
        shard.starting.addAll(shard.feeds);
        shard.starting.removeAll(shard.joining);
    }

    /** Takes each feed of a relisted pair to its next listing, once the mirror has seen the old book emptied. */
    private void moveFeeds(Shard shard) {
        Mirror mirror = shard.follower.mirror;
        shard.mayHaveMoves = false;
        for (Feed feed : shard.feeds) {
            Pair old = pairs.get(feed.pair);
            if (old.state() != PairState.RELISTED) {
                continue;
            }
            Pair next = pairs.stream()
                    .skip(old.id() + 1L)
                    .filter(pair -> pair.origin() == old.origin())
                    .findFirst()
                    .orElseThrow();
            shard.mayHaveMoves = true;
            if (mirror.market(next.id()).seq() != 0) {
                mirror.market(old.id()).stop(feed);
                for (Pair pair : List.of(old, next)) {
                    feed.offer(new Queues.Shared(new PairNews(
                            mirror.market(pair.id()).seq(),
                            new Notice.PairChanged(mirror.timeMicros(), Notice.Change.RELISTED, pair))));
                }
                feed.moveTo(next.id());
                if (!shard.joining.contains(feed)) {
                    shard.starting.add(feed);
                }
            }
        }
    }

    /** Returns when an indication that is behind can next be worked out. */
    private long tellAuctions(Mirror mirror) {
        if (mirror.inAuction.isEmpty()) {
            return IDLE;
        }
        mirror.inAuction.removeIf(market -> market.tellAuction(heading(mirror, market.pair)));
        return mirror.inAuction.stream()
                .mapToLong(market -> market.auction.restUntilNanos())
                .min()
                .orElse(IDLE);
    }

    private void startFeeds(Set<Feed> feeds, Mirror mirror, LaneFollower reversals, long nowNanos) {
        // A lane that began at a stalled twin's end first brings old news.
        if (!reversals.hasStarted() && nowNanos < laneDueNanos) {
            return;
        }
        for (Feed feed : feeds) {
            mirror.market(feed.pair).start(feed, heading(mirror, feed.pair));
            mirror.inAuction.add(mirror.market(feed.pair));
            queues.trim(placed.keySet(), maxQueuedBytes);
        }
        if (!reversals.hasPlace()) {
            startedWithoutLane.addAll(feeds);
        }
        feeds.clear();
    }

    /** An open feed must bring all news and reversals, and these may have missed some. */
    private void endFeeds(Set<Feed> feeds) {
        for (Feed feed : List.copyOf(feeds)) {
            stop(feed);
            feed.fail(Feed.missedNews());
        }
    }

    private static boolean closeIfUnused(Shard shard, long nowNanos) {
        boolean unused = nowNanos - shard.usedNanos > LINGER_NANOS;
        if (unused) {
            shard.follower.close();
        }
        return unused;
    }

    private static void enqueue(Question<?> question, ArrayDeque<Question<?>> queue) {
        if (queue.size() < MAX_QUESTIONS) {
            queue.add(question);
        } else {
            question.fail(Reason.OVERLOADED, "too many questions are waiting");
        }
    }

    private static void expire(ArrayDeque<Question<?>> questions, long nowNanos, long progressNanos) {
        while (!questions.isEmpty()
                && nowNanos - Math.max(questions.element().askedNanos, progressNanos) > PATIENCE_NANOS) {
            questions.remove().fail(Reason.SHARD_RECOVERING, "the pair's shard cannot be reached");
        }
    }
}
