package kestrel.marketdata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import kestrel.client.BlockingClient;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.client.TransferBatch;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.ClusterPlan;
import kestrel.cluster.Layout;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.Setting;
import kestrel.protocol.Asset;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.funds.Call;
import kestrel.protocol.market.AuctionNews;
import kestrel.protocol.market.Depth;
import kestrel.protocol.market.Item;
import kestrel.protocol.market.Level;
import kestrel.protocol.market.OrderNews;
import kestrel.protocol.market.PairNews;
import kestrel.protocol.market.Print;
import kestrel.protocol.market.Reversal;
import kestrel.protocol.market.Update;
import kestrel.protocol.operate.SetPairState;
import kestrel.runtime.EventLoop;
import kestrel.runtime.LoopThread;
import kestrel.system.FailureNotes;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Against a real cluster whose processes are threads of this JVM. */
@Timeout(120)
class MarketDataTest {
    private static final int ACCOUNTS = 8;
    private static final String LANE_APART = "lane-apart";
    private static final Listing LISTING = new Listing(
            1,
            1,
            List.of(new Asset(0, "USD", 2), new Asset(1, "AAA", Asset.DEFAULT_DECIMALS), new Asset(2, "BBB", 2)),
            List.of(
                    new Pair(0, "AAA-USD", 1, 0, 100, 7, 10, 25, 1000, 0),
                    new Pair(1, "BBB-USD", 2, 0, 10, 1, 0, 0, 1000, 0)));

    private final Map<String, LoopThread> nodes = new HashMap<>();
    private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
    private final List<MarketData> gateways = new ArrayList<>();
    private final AtomicLong lastPairSeq = new AtomicLong();
    private final NavigableMap<Long, Report> takerFills = new ConcurrentSkipListMap<>();
    private final List<Request> orders = new ArrayList<>();
    private final List<Subscriber> subscribers = new ArrayList<>();
    private final Random random = new Random(1);
    private ClusterFolder folder;
    private BlockingClient client;
    private long lastId;

    @BeforeEach
    void startVenue(@TempDir Path path, TestInfo test) {
        ClusterPlan plan = new ClusterPlan(Layout.SMALL);
        plan.matching = test.getTags().contains(LANE_APART) ? 3 : 2;
        plan.spares = 0;
        plan.tuning = plan.tuning
                .with(Setting.FUNDS_SEGMENT_BYTES, 1 << 20)
                .with(Setting.FUNDS_CACHE_BYTES, 1 << 20)
                .with(Setting.FAILURE_TIMEOUT_MS, 1_000);
        folder = ClusterFolder.create(path, plan, LISTING);
        folder.names().forEach(this::start);
        names(Role.GATEWAY).forEach(name -> gateways.add(new MarketData(folder::spec, name, failures::add)));
        client = BlockingClient.connect(folder.clientOptions(folder.operator(), 0), Duration.ofMinutes(1), this::hear);
        List<Call.Transfers.Row> deposits = new ArrayList<>();
        for (int account = 1; account <= ACCOUNTS; account++) {
            for (Asset asset : LISTING.assets()) {
                deposits.add(new Call.Transfers.Row(account, asset.id(), 1_000_000_000_000L));
            }
        }
        client.transfer(new TransferBatch("opening", deposits), _ -> {});
    }

    @AfterEach
    void stopVenue() {
        gateways.forEach(MarketData::close);
        client.close();
        nodes.values().forEach(LoopThread::close);
        assertThat(failures).isEmpty();
    }

    @Test
    void booksThatOutgrowTheirMemoryAreLetGoAndRefused() throws Exception {
        long emptyBytes = new Mirror(1).bytes();
        MarketData small = new MarketData(
                folder::spec, names(Role.GATEWAY).getFirst(), failures::add, _ -> emptyBytes + (1 << 20));
        gateways.add(small);
        // This waits for the transfer lane. A feed waits only so long, and then ends for another reason.
        recentTrades(small);
        Semaphore woken = new Semaphore(0);
        Feed feed = small.subscribe(0, woken::release);
        woken.acquire();
        assertThat(feed.poll()).isInstanceOf(Depth.class);

        // Orders are refused while a busy host makes the shard look dead.
        while (lastPairSeq.get() < 30_000) {
            for (long left = 30_000 - lastPairSeq.get(); left > 0; left--) {
                long id = ++lastId;
                client.send(new Request().limit(1, id, 0, Side.BUY, TimeInForce.GTC, id, 1), id);
            }
            client.drain();
        }
        assertThatThrownBy(() -> {
                    while (true) {
                        Item item = feed.poll();
                        if (item == null) {
                            woken.acquire();
                        } else if (item instanceof Update update) {
                            assertThat(update.seq()).isLessThan(30_000);
                        }
                    }
                })
                .isInstanceOfSatisfying(
                        MarketDataException.class, e -> assertThat(e.reason()).isEqualTo(Reason.AT_CAPACITY));
        assertThatThrownBy(() -> small.depth(1, 1).get()).hasMessageContaining("no memory for the books");
    }

    @Test
    @Tag(LANE_APART)
    void aFeedThatBeganWithoutTheTransferLaneEndsWhenThatIsBack() throws Exception {
        List<List<String>> placed = client.venue().placement().twins();
        List<String> ofLane = placed.get(LISTING.transferLane());
        assertThat(ofLane).isNotEqualTo(placed.getFirst());
        ofLane.forEach(twin -> Objects.requireNonNull(nodes.remove(twin)).close());
        Semaphore woken = new Semaphore(0);
        Feed feed = gateways.getFirst().subscribe(0, woken::release);
        woken.acquire();
        assertThat(feed.poll()).isInstanceOf(Depth.class);
        assertThat(feed.poll()).isNull();

        ofLane.forEach(this::start);
        woken.acquire();
        assertThatThrownBy(feed::poll).hasMessageContaining("may have missed news");
    }

    @Test
    @Tag(LANE_APART)
    void newsThatWaitedForAShardDoesNotFollowALaterDepth() throws Exception {
        MarketData data = gateways.getFirst();
        recentTrades(data);
        Semaphore woken = new Semaphore(0);
        Feed earlier = data.subscribe(0, woken::release);
        assertThat(next(earlier, woken)).isInstanceOf(Depth.class);
        List<String> ofShard = client.venue().placement().twins().getFirst();
        ofShard.forEach(twin -> Objects.requireNonNull(nodes.remove(twin)).close());
        awaitRefusedDepth(data);
        client.operate(new SetPairState(0, PairState.POST_ONLY));
        awaitRefusedDepth(data);
        earlier.close();
        client.operate(new SetPairState(0, PairState.HALTED));
        awaitRefusedDepth(data);
        ofShard.forEach(this::start);

        Feed later = data.subscribe(0, woken::release);
        assertThat(((Depth) next(later, woken)).state()).isEqualTo(PairState.HALTED);
        client.operate(new SetPairState(0, PairState.CANCEL_ONLY));

        assertThat(((PairNews) next(later, woken)).notice().pair().state()).isEqualTo(PairState.CANCEL_ONLY);
    }

    @Test
    @Tag(LANE_APART)
    void aFeedWithoutTheTransferLaneIsToldOfAHaltThoughPairsKeepChanging() throws Exception {
        MarketData data = gateways.getFirst();
        recentTrades(data);
        Semaphore woken = new Semaphore(0);
        Feed feed = data.subscribe(0, woken::release);
        assertThat(next(feed, woken)).isInstanceOf(Depth.class);
        List<String> ofLane = client.venue().placement().twins().get(LISTING.transferLane());
        ofLane.forEach(twin -> Objects.requireNonNull(nodes.remove(twin)).close());

        client.operate(new SetPairState(0, PairState.HALTED));
        Item told = null;
        for (int change = 0; change < 300 && told == null; change++) {
            client.operate(new SetPairState(1, change % 2 == 0 ? PairState.HALTED : PairState.OPEN));
            Thread.sleep(100);
            told = feed.poll();
        }

        assertThat(told)
                .isInstanceOfSatisfying(
                        AuctionNews.class, news -> assertThat(news.state()).isEqualTo(PairState.HALTED));
    }

    @Test
    @Tag(LANE_APART)
    void newsThatWaitedForAShardIsNotTheLastWordOnceItIsOutOfDate() throws Exception {
        MarketData data = gateways.getFirst();
        recentTrades(data);
        Semaphore woken = new Semaphore(0);
        Feed feed = data.subscribe(0, woken::release);
        assertThat(next(feed, woken)).isInstanceOf(Depth.class);
        List<String> ofShard = client.venue().placement().twins().getFirst();
        List<String> ofLane = client.venue().placement().twins().get(LISTING.transferLane());
        ofShard.forEach(twin -> Objects.requireNonNull(nodes.remove(twin)).close());
        awaitRefusedDepth(data);
        client.operate(new SetPairState(0, PairState.POST_ONLY));
        awaitRefusedDepth(data);
        ofLane.stream().map(nodes::remove).filter(Objects::nonNull).forEach(LoopThread::close);
        client.operate(new SetPairState(0, PairState.HALTED));
        while (lastState(feed, PairState.OPEN) != PairState.HALTED) {
            woken.acquire();
        }

        ofShard.stream().filter(twin -> !ofLane.contains(twin)).forEach(this::start);
        // The second answer comes after the turn that told the news.
        awaitDepth(data);
        awaitDepth(data);

        assertThat(lastState(feed, PairState.HALTED)).isEqualTo(PairState.HALTED);
    }

    @Test
    void tradesThatOnlyTheLedgerCanVouchForAreRefusedAndNotLeftOut() throws Exception {
        trade(200);
        client.drain();
        names(Role.SETTLEMENT)
                .forEach(twin -> Objects.requireNonNull(nodes.remove(twin)).close());

        Reason refusal;
        do {
            refusal = gateways.getFirst()
                    .trades(0)
                    .handle((_, failure) -> failure instanceof MarketDataException e ? e.reason() : null)
                    .get();
        } while (refusal == Reason.SHARD_RECOVERING);
        assertThat(refusal).isEqualTo(Reason.NOT_READY);

        names(Role.SETTLEMENT).forEach(this::start);
        assertThat(recentTrades(gateways.getFirst()))
                .last()
                .extracting(Print::tradeSeq)
                .isEqualTo(takerFills.lastKey());
    }

    @Test
    void recentTradesAndTheBooksTimeOutlastARestartOfBothTwins() throws Exception {
        trade(2_000);
        client.drain();
        for (String twin : names(Role.MATCHING)) {
            Objects.requireNonNull(nodes.remove(twin)).close();
            start(twin);
        }
        client.sync();

        assertThat(recentTrades(gateways.getFirst()))
                .last()
                .extracting(Print::tradeSeq)
                .isEqualTo(takerFills.lastKey());
        assertThat(gateways.getFirst().depth(0, 1).get().timeMicros()).isPositive();
    }

    @Test
    void aRebuiltBookEqualsTheVenuesWhenEitherTwinDiesAndHasTheSameNumbersOnEveryGateway() throws Exception {
        Subscriber early = new Subscriber(gateways.get(0));
        early.readThrough(0);
        trade(30_000);
        // The book now takes several pages, which are read while it changes and one twin dies.
        Subscriber late = new Subscriber(gateways.get(1));
        trade(5_000);
        for (String twin : names(Role.MATCHING)) {
            Objects.requireNonNull(nodes.remove(twin)).close();
            trade(5_000);
            client.drain();
            start(twin);
            trade(1_000);
            client.drain();
            early.readThrough(lastPairSeq.get());
        }
        late.readThrough(lastPairSeq.get());

        Map<Side, NavigableMap<Long, Level>> expected = listedBook();
        assertThat(expected.values().stream()
                        .flatMap(side -> side.values().stream())
                        .mapToInt(Level::orders)
                        .sum())
                .isGreaterThan(2048);
        assertThat(early.book).isEqualTo(expected);
        assertThat(late.book).isEqualTo(expected);
        assertThat(early.depths).isOne();
        assertThat(late.updates).isNotEmpty();
        assertThat(early.updates).endsWith(late.updates.toArray(Update[]::new));
        List<Print> prints =
                early.updates.stream().flatMap(each -> each.trades().stream()).toList();
        assertThat(prints.stream().map(Print::tradeSeq)).containsExactlyElementsOf(takerFills.keySet());
        assertThat(prints).allSatisfy(print -> {
            Report fill = Objects.requireNonNull(takerFills.get(print.tradeSeq()));
            assertThat(print)
                    .isEqualTo(new Print(fill.tradeSeq, print.timeMicros(), fill.price, fill.quantity, side(fill)));
        });
        assertThat(gateways.get(0).trades(0).get())
                .isEqualTo(prints.subList(prints.size() - Market.RECENT_TRADES, prints.size()));
        assertThat(gateways.get(1).depth(0, 3).get().asks())
                .isEqualTo(late.side(Side.SELL).values().stream().limit(3).toList());
    }

    @Test
    void aFirstQuestionFindsEarlierTradesAndAPairNotHeardOfIsRefusedRetryably() throws Exception {
        trade(200);
        client.drain();
        assertThat(Thread.getAllStackTraces().keySet())
                .noneMatch(each -> each.getName().equals("market-data"));

        assertThat(gateways.get(0).trades(0).get().stream().map(Print::tradeSeq))
                .isNotEmpty()
                .containsExactlyElementsOf(takerFills.keySet());
        assertThatThrownBy(gateways.get(0).depth(2, 1)::get)
                .cause()
                .isInstanceOfSatisfying(
                        MarketDataException.class, e -> assertThat(e.reason()).isEqualTo(Reason.SHARD_RECOVERING));
    }

    private static Item next(Feed feed, Semaphore woken) throws InterruptedException {
        Item item;
        while ((item = feed.poll()) == null || item instanceof AuctionNews) {
            if (item == null) {
                woken.acquire();
            }
        }
        return item;
    }

    private static PairState lastState(Feed feed, PairState before) {
        PairState last = before;
        for (Item item = feed.poll(); item != null; item = feed.poll()) {
            last = switch (item) {
                case Depth depth -> depth.state();
                case AuctionNews news -> news.state();
                case PairNews news -> news.notice().pair().state();
                default -> last;
            };
        }
        return last;
    }

    /** That takes seconds, in which the lane's news comes. */
    private static void awaitRefusedDepth(MarketData data) throws Exception {
        while (givesDepth(data)) {
            Thread.sleep(10);
        }
    }

    private static void awaitDepth(MarketData data) throws Exception {
        while (!givesDepth(data)) {
            Thread.sleep(10);
        }
    }

    private static boolean givesDepth(MarketData data) throws Exception {
        return data.depth(0, 1).handle((_, failure) -> failure == null).get();
    }

    /** On a busy host the twins may take longer to answer than one question waits. */
    private static List<Print> recentTrades(MarketData data) throws Exception {
        CompletableFuture<List<Print>> trades;
        do {
            trades = data.trades(0);
        } while (trades.handle((_, failure) -> failure instanceof MarketDataException refusal
                        && (refusal.reason() == Reason.SHARD_RECOVERING || refusal.reason() == Reason.NOT_READY))
                .get());
        return trades.get();
    }

    private Map<Side, NavigableMap<Long, Level>> listedBook() {
        Map<Side, NavigableMap<Long, Level>> book = emptyBook();
        client.listOrders(order -> {
            if (order.pair() == 0) {
                Objects.requireNonNull(book.get(order.side()))
                        .merge(
                                order.price(),
                                new Level(order.price(), order.quantity(), 1),
                                (a, b) -> new Level(a.price(), a.quantity() + b.quantity(), a.orders() + 1));
            }
        });
        return book;
    }

    private void trade(int requests) {
        for (int left = requests; left > 0; left--) {
            Side side = Side.values()[random.nextInt(2)];
            long lots = 1L + random.nextInt(9);
            Request request = new Request();
            int dice = orders.isEmpty() ? 0 : random.nextInt(10);
            if (dice < 7) {
                TimeInForce tif = dice == 6 ? TimeInForce.values()[random.nextInt(4)] : TimeInForce.GTC;
                long account = 1L + random.nextInt(ACCOUNTS);
                orders.add(request.limit(account, ++lastId, random.nextInt(2), side, tif, price(side), lots));
            } else {
                Request old = orders.get(random.nextInt(orders.size()));
                if (dice == 7) {
                    request.cancel(old.account, ++lastId, old.pair, old.clientOrderId);
                } else {
                    long price = dice == 8 ? old.price : price(old.side);
                    request.replace(old.account, ++lastId, old.pair, old.clientOrderId, price, lots);
                }
            }
            client.send(request, lastId);
            subscribers.forEach(Subscriber::readWaiting);
        }
    }

    private long price(Side side) {
        long behind = random.nextInt(60) - 8L;
        return side == Side.BUY ? 1000 - behind : 1000 + behind;
    }

    private void hear(Report report) {
        if (report.pair == 0) {
            lastPairSeq.accumulateAndGet(report.pairSeq, Math::max);
            if (report.event == Event.FILL && !report.maker) {
                takerFills.put(report.tradeSeq, report.copy());
            }
        }
    }

    private List<String> names(Role role) {
        return folder.members(role).stream().map(ProcessSpec::name).toList();
    }

    private void start(String name) {
        EventLoop.Options options = FailureNotes.keptFor(folder, name);
        nodes.put(name, LoopThread.start(name, options, loop -> folder.newNode(name, loop)));
    }

    private static Side side(Report fill) {
        return Objects.requireNonNull(fill.side);
    }

    private static Map<Side, NavigableMap<Long, Level>> emptyBook() {
        return Map.of(Side.BUY, new TreeMap<>(), Side.SELL, new TreeMap<>());
    }

    /** Rebuilds pair 0's book, and checks that each update follows on and names the best prices. */
    private final class Subscriber {
        final Map<Side, NavigableMap<Long, Level>> book = emptyBook();
        final List<Update> updates = new ArrayList<>();
        int depths;
        private final Semaphore woken = new Semaphore(0);
        private final Feed feed;
        private long seq = -1;

        Subscriber(MarketData data) {
            feed = data.subscribe(0, woken::release);
            subscribers.add(this);
        }

        NavigableMap<Long, Level> side(Side side) {
            return Objects.requireNonNull(book.get(side));
        }

        void readThrough(long pairSeq) throws InterruptedException {
            for (readWaiting(); seq < pairSeq; readWaiting()) {
                assertThat(woken.tryAcquire(1, TimeUnit.MINUTES)).isTrue();
            }
        }

        void readWaiting() {
            for (Item item; (item = feed.poll()) != null; ) {
                switch (item) {
                    case OrderNews news -> throw new AssertionError("nobody asked for " + news);
                    case AuctionNews news -> throw new AssertionError("no auction is held here: " + news);
                    case Depth depth -> {
                        depths++;
                        book.values().forEach(Map::clear);
                        apply(depth, depth.bids(), depth.asks());
                    }
                    case Update update -> follow(update);
                    case Reversal _, PairNews _ -> {}
                }
            }
        }

        private void follow(Update update) {
            assertThat(update.previousSeq()).isEqualTo(seq);
            List<Level> before = best();
            apply(update, update.bids(), update.asks());
            assertThat(best())
                    .isEqualTo(Stream.of(update.bestBid(), update.bestAsk())
                            .filter(Objects::nonNull)
                            .toList());
            assertThat(update.bestChanged()).isEqualTo(!before.equals(best()));
            updates.add(update);
        }

        private List<Level> best() {
            return Stream.of(side(Side.BUY).lastEntry(), side(Side.SELL).firstEntry())
                    .filter(Objects::nonNull)
                    .map(Map.Entry::getValue)
                    .toList();
        }

        private void apply(Item item, List<Level> bids, List<Level> asks) {
            seq = item.seq();
            Map.of(Side.BUY, bids, Side.SELL, asks)
                    .forEach((side, levels) -> levels.forEach(level ->
                            side(side).compute(level.price(), (_, _) -> level.quantity() == 0 ? null : level)));
        }
    }
}
