package kestrel.audit;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import kestrel.cluster.CommandException;
import kestrel.history.Historian;
import kestrel.history.MarketPage;
import kestrel.history.MarketQuery;
import kestrel.history.Page;
import kestrel.history.Search;
import kestrel.pipeline.health.Inspector;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Wiring;
import kestrel.pipeline.stream.Upstreams;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Split;
import kestrel.protocol.Venue;
import kestrel.protocol.client.Accounts;
import kestrel.runtime.EventLoop;
import kestrel.runtime.Futures;
import kestrel.runtime.LoopThread;
import org.jspecify.annotations.Nullable;

/**
 * Searches a running cluster's ledger, its funds logs, their archives, and its shards' logs. Calls block, may come from any thread,
 * and throw {@link CommandException}. A search reflects all that any client had been told when {@link #now} was called.
 */
public final class History implements AutoCloseable {
    private static final long RETRY_NANOS = 2_000_000;

    /** So that the feed of orders fails before its caller gives up. */
    private static final Duration FEED_PATIENCE = Duration.ofSeconds(5);

    private static final Duration TRIAL_PATIENCE = Duration.ofSeconds(2);

    /** Market history does without funds after this, and is then as new as the ledger happens to be. */
    private static final long MARKET_STAMP_MILLIS = 200;

    /** What a twin said: a page, or why it has none. */
    private record Said(@Nullable Page page, String problem, long watermark) {
        Said(@Nullable Page page, String problem) {
            this(page, problem, 0);
        }
    }

    private final ClusterSpec spec;
    private final LoopThread loop;
    /** Only the loop's thread uses it. */
    private final Inspector inspector;

    private final StandbyWait standby;
    private final WitnessWait witness;

    public History(ClusterSpec spec) {
        this.spec = spec;
        CompletableFuture<Inspector> made = new CompletableFuture<>();
        loop = LoopThread.start("history", EventLoop.Options.defaults().withNotes(_ -> {}), platform -> {
            made.complete(new Inspector(platform, spec));
            return made.join();
        });
        inspector = made.join();
        standby = new StandbyWait(loop, inspector);
        witness = new WitnessWait(loop, inspector);
    }

    /** Asks funds how far it has come. */
    public Moment now() {
        return now(Accounts.all());
    }

    /** The same without a partition that is away, unless it has any of these accounts. Its last transfers may then be missing. */
    public Moment now(Accounts needed) {
        long stamp = ToldStamp.await(loop, inspector, needed);
        return new Moment(new Wiring(spec, loop.call(() -> Objects.requireNonNull(inspector.venue()))), stamp);
    }

    /** The same, once the shards have made every trade that bears a time before a stamp, which may be {@link Long#MAX_VALUE}. */
    public Moment wholeBefore(long toStamp, Accounts needed) {
        Uncrosses.await(loop, inspector, toStamp);
        return now(needed);
    }

    /** A page of what the ledger holds already, with no wait for funds or for settlement to catch up. */
    public Page settledPage(Search search) {
        Optional<Venue> venue = loop.call(() -> Optional.ofNullable(inspector.venue()));
        Wiring wiring = venue.isPresent() ? new Wiring(spec, venue.get()) : now(Accounts.none()).wiring;
        int ledger = wiring.venue().placement().settlementIndex();
        return confirmed(
                page(wiring.service(ledger), wiring.twins(ledger), 0, search, ProgressTimeout.RECOVERY),
                wiring.venue());
    }

    /**
     * It has all that had been told before the call if settlement keeps up, and otherwise what the ledger holds. It shows no transfer, and
     * so waits for no standby or witness. Only under the rules of 0.7.0.
     */
    public MarketPage marketPage(MarketQuery query) {
        for (ProgressTimeout patience = new ProgressTimeout(FEED_PATIENCE); ; ) {
            long stamp = loop.await(loop.call(() -> ToldStamp.ofResults(inspector, MARKET_STAMP_MILLIS)));
            Optional<MarketPage> page = loop.await(loop.call(() -> askMarket(query, stamp)));
            if (page.isPresent()) {
                return page.get();
            }
            if (!patience.waitMore("")) {
                throw new CommandException("no twin of settlement can read the market's history");
            }
        }
    }

    /** Asks every twin at once, so that one which has stalled costs nothing. It takes the first page that has the stamp, or else the newest. */
    private CompletableFuture<Optional<MarketPage>> askMarket(MarketQuery query, long stamp) {
        Venue venue = inspector.venue();
        if (venue == null) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        if (stamp > 0) {
            inspector.demand(stamp);
        }
        List<String> twins = venue.placement().settlement();
        List<Optional<MarketPage>> said = new CopyOnWriteArrayList<>();
        CompletableFuture<Boolean> isDecided = new CompletableFuture<>();
        for (String twin : twins) {
            inspector.call(twin, MessageType.ASK_MARKET, query.message(stamp), answer -> {
                MarketPage page = !isDecided.isDone()
                                && answer != null
                                && answer.code(Historian.Answer.values()) == Historian.Answer.FOUND
                        ? MarketPage.read(answer)
                        : null;
                said.add(Optional.ofNullable(page));
                if (said.size() == twins.size() || (page != null && stamp > 0 && page.asOfStamp() >= stamp)) {
                    isDecided.complete(true);
                }
            });
        }
        return isDecided
                .completeOnTimeout(true, MarketQuery.PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
                .thenApply(_ ->
                        said.stream().flatMap(Optional::stream).max(Comparator.comparingLong(MarketPage::asOfStamp)));
    }

    @Override
    public void close() {
        loop.close();
    }

    /** Returns the page once nothing can undo its transfers unnoticed. */
    private Page confirmed(Page page, Venue venue) {
        return witness.forAllOf(standby.forAllOf(page, venue));
    }

    /** It waits for as long as the log keeps moving. */
    private Page page(String service, List<String> copies, long throughStamp, Search search, Duration limit) {
        Encoder question = Historian.question(service, throughStamp, search);
        ProgressTimeout patience = new ProgressTimeout(limit);
        for (long watermark = 0; ; LockSupport.parkNanos(RETRY_NANOS)) {
            if (throughStamp > 0) {
                loop.post(() -> inspector.demand(throughStamp));
            }
            List<String> problems = new ArrayList<>();
            Page furthest = null;
            for (String twin : copies) {
                Said said = ask(twin, question);
                if (said.page == null) {
                    problems.add(twin + " " + said.problem);
                    watermark = Math.max(watermark, Math.min(throughStamp, said.watermark));
                } else if (throughStamp > 0 || said.page.next() != Page.END) {
                    return said.page;
                } else if (furthest == null || said.page.reached() > furthest.reached()) {
                    // With no stamp to reach, this end may be that of a twin which has stalled.
                    furthest = said.page;
                }
            }
            if (furthest != null) {
                return furthest;
            }
            if (patience.isOver(watermark)) {
                throw new CommandException("cannot search the " + service + " log: " + String.join("; ", problems));
            }
        }
    }

    private Said ask(String twin, Encoder question) {
        CompletableFuture<Said> said = new CompletableFuture<>();
        loop.post(() -> inspector.call(
                twin,
                MessageType.SEARCH,
                question,
                answer -> said.complete(
                        answer == null
                                ? new Said(null, "cannot be reached")
                                : switch (answer.code(Historian.Answer.values())) {
                                    case FOUND -> new Said(Page.read(answer), "");
                                    case LATER -> new Said(null, "has not caught up", answer.i64());
                                    case FAILED -> new Said(null, "says that " + answer.text());
                                })));
        return loop.await(said);
    }

    /** The cluster up to one stamp. */
    public final class Moment {
        private final Wiring wiring;
        private final long stamp;

        private Moment(Wiring wiring, long stamp) {
            this.wiring = wiring;
            this.stamp = stamp;
        }

        public Listing listing() {
            return wiring.venue().listing();
        }

        public void readLedger(Search search, Consumer<Page> pages) {
            read(wiring.venue().placement().settlementIndex(), search, pages);
        }

        /** For a part that the caller can do without. It gives up soon, and is empty if that part cannot be read whole, as at a gap. */
        Optional<List<Page>> tryLedger(Search search) {
            int ledger = wiring.venue().placement().settlementIndex();
            List<Page> pages = new ArrayList<>();
            try {
                read(wiring.service(ledger), wiring.twins(ledger), search, TRIAL_PATIENCE, pages::add);
                return Optional.of(pages);
            } catch (CommandException _) {
                return Optional.empty();
            }
        }

        /** As {@link #readLedger}, for a reader that shows transfers. It fails at one that a promotion could still lose. */
        public void readPostings(Search search, Consumer<Page> pages) {
            readLedger(search, page -> pages.accept(confirmed(page, wiring.venue())));
        }

        public void readShard(int shard, Search search, Consumer<Page> pages) {
            read(shard, search, pages);
        }

        /** One page of each shard. The last twin is the one that clients are the least likely to wait for. */
        public Map<Integer, Page> shardPages(Map<Integer, Search> searches) {
            Map<Integer, CompletableFuture<Page>> asked = new TreeMap<>();
            searches.forEach((shard, search) -> asked.put(
                    shard,
                    CompletableFuture.supplyAsync(
                            () -> page(
                                    wiring.service(shard), wiring.twins(shard).reversed(), search, FEED_PATIENCE),
                            Thread::startVirtualThread)));
            Map<Integer, Page> pages = new TreeMap<>();
            asked.forEach((shard, page) -> pages.put(shard, Futures.join(page)));
            return pages;
        }

        long stamp() {
            return stamp;
        }

        Wiring wiring() {
            return wiring;
        }

        /** From the log's start, or from its fork. It asks the member with that index first. */
        void readFunds(int partition, int member, Search search, Consumer<Page> pages) {
            Split split = wiring.venue().placement().split(partition);
            Search all = search.from(split == null ? 0 : split.start().position());
            read(ServiceNames.funds(partition), members(partition, member), all, pages);
        }

        Page fundsPage(int partition, int member, Search search) {
            return page(ServiceNames.funds(partition), members(partition, member), search);
        }

        private List<String> members(int partition, int first) {
            return Upstreams.preferring(wiring.spec().members(partition), first);
        }

        /** Empty if that twin gives no page now. */
        Optional<Page> askTwin(String twin, int shard, Search search) {
            return Optional.ofNullable(ask(twin, Historian.question(wiring.service(shard), 0, search)).page);
        }

        /** One page, which may be empty without being the last. */
        public Page ledgerPage(Search search) {
            int ledger = wiring.venue().placement().settlementIndex();
            Page page = page(wiring.service(ledger), wiring.twins(ledger), search);
            return search.topic() == Search.Topic.FEED ? confirmed(page, wiring.venue()) : page;
        }

        private void read(int index, Search search, Consumer<Page> pages) {
            read(wiring.service(index), wiring.twins(index), search, pages);
        }

        private void read(String service, List<String> copies, Search search, Consumer<Page> pages) {
            read(service, copies, search, ProgressTimeout.RECOVERY, pages);
        }

        private void read(String service, List<String> copies, Search search, Duration limit, Consumer<Page> pages) {
            for (long next = search.position(); next != Page.END; ) {
                Page page = page(service, copies, search.from(next), limit);
                pages.accept(page);
                next = page.next();
            }
        }

        private Page page(String service, List<String> copies, Search search) {
            return page(service, copies, search, ProgressTimeout.RECOVERY);
        }

        private Page page(String service, List<String> copies, Search search, Duration limit) {
            return History.this.page(service, copies, stamp, search.before(stamp + 1), limit);
        }
    }
}
