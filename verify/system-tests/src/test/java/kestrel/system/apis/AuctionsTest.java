package kestrel.system.apis;

import static kestrel.system.apis.QuickFix.TRADING;
import static kestrel.system.apis.QuickFix.expect;
import static kestrel.system.apis.QuickFix.field;
import static kestrel.system.apis.TestVenue.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.audit.Audit;
import kestrel.audit.AuditReport;
import kestrel.audit.Ledger;
import kestrel.client.BlockingClient;
import kestrel.client.ClientOptions;
import kestrel.client.Event;
import kestrel.client.LocalBook;
import kestrel.client.MarketFeed;
import kestrel.client.Report;
import kestrel.cluster.ProcessState;
import kestrel.pipeline.spec.Tuning;
import kestrel.protocol.Breaker;
import kestrel.protocol.Key;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Protection;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.market.Auction;
import kestrel.protocol.market.Indication;
import kestrel.protocol.market.Level;
import kestrel.protocol.operate.SetPairState;
import kestrel.protocol.operate.SetProtection;
import kestrel.protocol.operate.WithReference;
import kestrel.system.apis.WebClient.Socket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import quickfix.Group;
import quickfix.Message;
import quickfix.SocketInitiator;
import tools.jackson.databind.JsonNode;

/** Auctions and the breaker through each API, on a venue whose buyers and sellers are in different funds partitions. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class AuctionsTest {
    private static final int A_DAY = Breaker.MAX_MILLIS;

    @AutoClose
    private final TestVenue venue = new TestVenue(false, Tuning.DEFAULT, 2);

    @AutoClose
    private final WebClient web = venue.web(0, venue.folder().operator());

    private final Schemas schemas = new Schemas(web.get("/openapi.json").body());
    private long lastId;

    @Test
    void aListingOpensOverHttpAndWebSocketAsTheirDescriptionSays() throws InterruptedException {
        Pair pair = venue.newPair();
        long buyer = venue.newAccount();
        long seller = venue.newAccount();
        Socket own = web.stream("accounts=" + buyer);
        Socket market = web.open("/v1/market?pairs=" + pair.name());
        Jsons.assertHas(market.next("depth"), "{'state':'open','auction':null}");

        venue.operator().operate(new SetPairState(pair.id(), PairState.AUCTION));
        await(market, "MarketMessage", "{'type':'auction','auction':{'phase':'auction','volume':'0'}}");
        post(pair, buyer, "'side':'buy','price':'12','quantity':'3'").is(200, "{'event':'accepted'}");
        post(pair, seller, "'side':'sell','price':'8','quantity':'2','tif':'post_only'");
        String indication = "'auction':{'price':'10','volume':'2','imbalance':'1','imbalance_side':'buy'}";
        await(market, "MarketMessage", "{'type':'auction'," + indication + "}");
        schemas.check(web.get("/v1/depth?pair=" + pair.name()).body(), "Depth");
        web.get("/v1/depth?pair=" + pair.name()).is(200, "{" + indication + "}");
        schemas.check(web.get("/v1/listing").body(), "Listing");
        post(pair, buyer, "'side':'buy','price':'12','quantity':'1','tif':'ioc'")
                .is(422, "{'reason':'pair_auction'}");

        venue.operator().operate(new WithReference(new SetPairState(pair.id(), PairState.OPEN), 900));
        List<JsonNode> phases = new ArrayList<>();
        while (own.reports.stream().noneMatch(report -> report.has("uncross"))) {
            schemas.check(own.next(), "StreamMessage").path("notices").forEach(phases::add);
        }
        own.awaitReport("{'event':'fill','price':'9','quantity':'2','liquidity':'maker','fee':'0','uncross':true}");
        phases.removeIf(notice -> !notice.has("pair_seq"));
        Jsons.assertAll(
                phases,
                "{'type':'phase','change':'auction','pair_seq':1}",
                "{'change':'reference','pair_seq':4,'price':'9'}",
                "{'change':'uncross','pair_seq':5,'price':'9','volume':'2'}");
        await(market, "MarketMessage", "{'type':'auction','auction':null}");
        for (String read : List.of("/v1/fills", "/v1/history")) {
            schemas.check(web.get(read + "?account=" + seller).is(200, "{'fills':[{'uncross':true}]}"), "Fills");
        }
        assertThat(web.get("/v1/ledger").body().path("records"))
                .anyMatch(record ->
                        Jsons.has(record, Jsons.parse(Jsons.quote("{'pair':'" + pair.name() + "','uncross':true}"))));
        assertThat(venue.operator().balances(buyer))
                .extracting(row -> row.available() / 100_000_000)
                .containsExactlyInAnyOrder(1002L, 1000L - 2 * 9 - 12);
    }

    @Test
    void aStockFixEngineTripsTheBreakerAndTradesInItsUncross() throws Exception {
        Pair pair = venue.newPair();
        long buyer = venue.newAccount();
        long seller = venue.newAccount();
        guard(pair, A_DAY);
        send(order(buyer, pair, Side.BUY, 1000), order(buyer, pair, Side.BUY, 500));
        BlockingQueue<Message> heard = new LinkedBlockingQueue<>();
        SocketInitiator initiator = QuickFix.connect(venue.folder(), venue.issue(Key.Access.TRADE, seller), heard);
        try {
            String sell = "35=D|1=" + seller + "|55=" + pair.name() + "|54=2|";
            QuickFix.send(TRADING, sell + "11=far|40=1|38=0.002");
            expect(heard, "150=F|31=10");
            expect(heard, "150=C|58=expired|355=detail=band");
            QuickFix.send(TRADING, sell + "11=low|40=2|38=0.001|44=4");
            expect(heard, "150=0|11=low|636=Y");
            assertThat(field(expect(heard, "35=f|326=21"), 58)).startsWith("breaker pair_seq=5 ends_at_us=");
            // Market data follows the shard by itself, and may be behind the session.
            JsonNode paused = Jsons.parse(Jsons.quote("{'state':'auction','auction':{'phase':'breaker','price':'5'}}"));
            TestVenue.await(
                    () -> Jsons.has(web.get("/v1/depth?pair=" + pair.name()).body(), paused));

            venue.operator().operate(new SetPairState(pair.id(), PairState.OPEN));
            expect(heard, "35=f|326=3|58=uncross pair_seq=6 price=5 volume=0.001");
            expect(heard, "150=F|11=low|39=2|44=4|31=5|6=5|851=2|12=0|625=auction");
        } finally {
            initiator.stop(true);
        }
    }

    @Test
    void aFixSessionThatBeginsInAPauseIsNotToldThatThePairIsOpen() throws Exception {
        Pair pair = venue.newPair();
        long buyer = venue.newAccount();
        long seller = venue.newAccount();
        guard(pair, A_DAY);
        send(order(buyer, pair, Side.BUY, 1000), order(buyer, pair, Side.BUY, 500));
        send(order(seller, pair, Side.SELL, 500), order(seller, pair, Side.SELL, 500));
        BlockingQueue<Message> heard = new LinkedBlockingQueue<>();
        SocketInitiator initiator = QuickFix.connect(venue.folder(), venue.issue(Key.Access.TRADE, seller), heard);
        try {
            guard(pair, A_DAY - 1);
            Message news = expect(heard, "35=f|55=" + pair.name());
            assertThat(news.isSetField(326)).isFalse();
            assertThat(field(news, 58)).startsWith("terms maker_fee_bps=");
            QuickFix.send(TRADING, "35=e|324=paused|263=0|55=" + pair.name());
            assertThat(field(expect(heard, "35=f|324=paused|326=21"), 58))
                    .startsWith("state=auction")
                    .contains("paused_until_us=");

            venue.operator().operate(new SetProtection(pair.id(), Protection.NONE));
            expect(heard, "35=f|326=3");
            QuickFix.send(TRADING, "35=e|324=open|263=1|55=" + pair.name());
            assertThat(field(expect(heard, "35=f|324=open|326=17"), 58)).doesNotContain("paused");
        } finally {
            initiator.stop(true);
        }
    }

    @Test
    void norAreTheListingOrAStreamThatBeginsOrResumesInAPause() throws InterruptedException {
        Pair pair = venue.newPair();
        long buyer = venue.newAccount();
        long seller = venue.newAccount();
        guard(pair, A_DAY);
        send(order(buyer, pair, Side.BUY, 1000), order(buyer, pair, Side.BUY, 500));
        Socket earlier = web.stream("accounts=" + buyer);
        send(order(seller, pair, Side.SELL, 500), order(seller, pair, Side.SELL, 500));
        Socket later = web.stream("accounts=" + buyer);
        later.sync();
        assertThat(listedState(pair)).isEqualTo("auction");

        guard(pair, A_DAY - 1);
        Socket resumed = web.stream("accounts=" + buyer + "&cursor=" + later.cursor);

        assertThat(listedState(pair)).isEqualTo("auction");
        for (Socket stream : List.of(earlier, later, resumed)) {
            assertThat(noticedState(stream, pair, A_DAY - 1)).isEqualTo("auction");
        }

        venue.operator().operate(new SetPairState(pair.id(), PairState.OPEN));
        later.sync();
        guard(pair, A_DAY - 2);

        assertThat(listedState(pair)).isEqualTo("open");
        assertThat(noticedState(later, pair, A_DAY - 2)).isEqualTo("open");
    }

    @Test
    void newsOfAPairReadsTheSameWheneverItIsTold() throws InterruptedException {
        Pair pair = venue.newPair();
        long buyer = venue.newAccount();
        long seller = venue.newAccount();
        Socket first = web.stream("accounts=" + buyer);
        first.sync();
        String resumed = "accounts=" + buyer + "&cursor=" + first.cursor;
        guard(pair, A_DAY);
        send(order(buyer, pair, Side.BUY, 1000), order(buyer, pair, Side.BUY, 500));
        send(order(seller, pair, Side.SELL, 500), order(seller, pair, Side.SELL, 500));
        assertThat(listedState(pair)).isEqualTo("auction");
        guard(pair, A_DAY - 1);

        assertThat(noticedState(web.stream(resumed), pair, A_DAY)).isEqualTo("open");

        venue.operator().operate(new SetPairState(pair.id(), PairState.OPEN));
        assertThat(listedState(pair)).isEqualTo("open");

        assertThat(noticedState(web.stream(resumed), pair, A_DAY - 1)).isEqualTo("auction");
    }

    @Test
    void aStockFixEngineListsThePairsWithTheirTerms() throws Exception {
        List<String> added =
                Stream.generate(venue::newPair).limit(11).map(Pair::name).toList();
        BlockingQueue<Message> heard = new LinkedBlockingQueue<>();
        SocketInitiator initiator =
                QuickFix.connect(venue.folder(), venue.issue(Key.Access.TRADE, venue.newAccount()), heard);
        try {
            QuickFix.send(TRADING, "35=x|320=all|559=4");
            List<String> listed = new ArrayList<>();
            Message part;
            do {
                part = expect(heard, "35=y|320=all|560=0");
                for (Group pair : part.getGroups(146)) {
                    listed.add(pair.getString(55));
                }
            } while (!part.getBoolean(893));
            assertThat(listed).hasSize(part.getInt(393)).doesNotHaveDuplicates().containsAll(added);

            QuickFix.send(TRADING, "35=x|320=one|559=0|55=" + added.getLast());
            Group only = expect(heard, "35=y|320=one|393=1").getGroups(146).getFirst();
            assertThat(only.getString(561)).isEqualTo("0.001");
            assertThat(only.getString(58)).startsWith("state=open").contains("tick_size=0.01 lot_size=0.001");

            QuickFix.send(TRADING, "35=x|320=none|559=0|55=NO-PAIR");
            expect(heard, "35=y|320=none|560=2");
            QuickFix.send(TRADING, "35=e|324=none|263=0|55=NO-PAIR");
            expect(heard, "35=j|379=none|380=2");
        } finally {
            initiator.stop(true);
        }
    }

    @Test
    void aPauseEndsOnAnIdleVenueThoughEveryFundsLeaderDiesInIt() throws InterruptedException {
        Pair pair = venue.newPair();
        long buyer = venue.newAccount();
        long seller = venue.newAccount();
        guard(pair, 1500);
        List<String> leaders = venue.cluster().status().stream()
                .filter(ProcessState::isLeader)
                .map(ProcessState::name)
                .toList();
        BlockingQueue<Report> fills = new LinkedBlockingQueue<>();
        try (BlockingClient _ = BlockingClient.connect(options(), PATIENCE, report -> {
            if (report.event == Event.FILL && report.account == seller) {
                fills.add(report.copy());
            }
        })) {
            send(order(buyer, pair, Side.BUY, 1000), order(buyer, pair, Side.BUY, 500));
            send(order(seller, pair, Side.SELL, 500));
            send(order(seller, pair, Side.SELL, 500));
            venue.cluster().processes().kill(leaders);

            long firstMicros = fills.take().timeMicros;
            Report uncrossed = fills.take();
            assertThat(uncrossed.inUncross).isTrue();
            assertThat(uncrossed.timeMicros - firstMicros).isGreaterThanOrEqualTo(1_500_000);
        } finally {
            venue.cluster().up(PATIENCE);
        }
    }

    @Test
    void aLongUncrossIsOneStepThoughEveryShardAndLeaderIsKilledAtItsFirstFill() throws InterruptedException {
        int trades = 30_000;
        Pair pair = venue.newPair();
        long buyer = venue.newAccount();
        long seller = venue.newAccount();
        venue.operator().operate(new SetPairState(pair.id(), PairState.AUCTION));
        send(LongStream.range(0, trades)
                .mapToObj(i -> order(buyer, pair, Side.BUY, 1000 + i % 100))
                .toArray(Request[]::new));
        send(LongStream.rangeClosed(0, trades)
                .mapToObj(_ -> order(seller, pair, Side.SELL, 1000))
                .toArray(Request[]::new));
        List<String> victims = venue.cluster().status().stream()
                .filter(state -> state.isLeader() || !state.shards().isEmpty())
                .map(ProcessState::name)
                .toList();
        BlockingQueue<Report> fills = new LinkedBlockingQueue<>();
        CountDownLatch first = new CountDownLatch(1);
        LocalBook book = new LocalBook(pair.id());
        List<URI> endpoints = List.of(URI.create(venue.folder().url(venue.httpAddress(0))));
        try (MarketFeed feed = MarketFeed.open(options(), endpoints, List.of(pair.name()), PATIENCE);
                BlockingClient client = BlockingClient.connect(options(), PATIENCE, report -> {
                    if (report.event == Event.FILL && report.account == buyer) {
                        fills.add(report.copy());
                        first.countDown();
                    }
                })) {
            while (!book.auction().indication().equals(new Indication(1000, trades, -1))) {
                book.apply(Objects.requireNonNull(feed.poll(PATIENCE)));
            }
            venue.operator().operate(new SetPairState(pair.id(), PairState.OPEN));
            first.await();
            venue.cluster().processes().kill(victims);
            venue.cluster().up(PATIENCE);
            client.sync();
            while (book.bestBid() != null || !book.auction().equals(Auction.NONE)) {
                book.apply(Objects.requireNonNull(feed.poll(PATIENCE)));
            }
        }
        Report one = fills.element();
        assertThat(fills.stream().map(fill -> fill.tradeSeq))
                .isEqualTo(LongStream.rangeClosed(1, trades).boxed().toList());
        assertThat(fills)
                .allMatch(
                        fill -> fill.price == 1000 && fill.pairSeq == one.pairSeq && fill.timeMicros == one.timeMicros);
        assertThat(book.asks()).containsExactly(new Level(1000, 1, 1));
        assertThat(venue.operator().balances(buyer))
                .extracting(row -> row.available() / 100_000_000)
                .containsExactlyInAnyOrder(1030L, 700L);
        assertThat(Audit.run(venue.folder().spec())).matches(AuditReport::passed);
        List<Long> times = new ArrayList<>();
        try (Ledger ledger = new Ledger(venue.folder().spec())) {
            ledger.forEachTrade((micros, trade) -> {
                if (trade.pair == pair.id()) {
                    times.add(micros);
                }
            });
        }
        assertThat(times).hasSize(trades).containsOnly(one.timeMicros);
    }

    private void guard(Pair pair, int pauseMillis) {
        venue.operator()
                .operate(new SetProtection(pair.id(), Protection.NONE.with(new Breaker(1000, A_DAY, pauseMillis))));
    }

    private String listedState(Pair pair) {
        return web.get("/v1/listing")
                .is(200, "{}")
                .at("/pairs/" + pair.id() + "/state")
                .asString();
    }

    /** In the news of the breaker with this pause. */
    private static String noticedState(Socket stream, Pair pair, int pauseMillis) throws InterruptedException {
        JsonNode wanted =
                Jsons.parse(Jsons.quote("{'pair':'" + pair.name() + "','breaker_pause_ms':" + pauseMillis + "}"));
        while (true) {
            for (JsonNode notice : stream.next().path("notices")) {
                if (Jsons.has(notice, wanted)) {
                    return notice.required("state").asString();
                }
            }
        }
    }

    private ClientOptions options() {
        return venue.folder().clientOptions(venue.folder().operator(), 0);
    }

    /** Of one lot. */
    private Request order(long account, Pair pair, Side side, long price) {
        return new Request().limit(account, ++lastId, pair.id(), side, TimeInForce.GTC, price, 1);
    }

    /** Returns once the shard has had them all. */
    private void send(Request... orders) {
        try (BlockingClient client = BlockingClient.connect(options(), PATIENCE, _ -> {})) {
            for (Request order : orders) {
                client.send(order, 0);
            }
            client.drain();
            client.sync();
        }
    }

    private WebClient.Answer post(Pair pair, long account, String terms) {
        return web.post(
                "/v1/orders",
                "{'account':%s,'client_order_id':%s,'pair':'%s',%s}".formatted(account, ++lastId, pair.name(), terms));
    }

    private void await(Socket socket, String schema, String fields) throws InterruptedException {
        JsonNode wanted = Jsons.parse(Jsons.quote(fields));
        JsonNode message;
        do {
            message = schemas.check(socket.next(), schema);
        } while (!Jsons.has(message, wanted));
    }
}
