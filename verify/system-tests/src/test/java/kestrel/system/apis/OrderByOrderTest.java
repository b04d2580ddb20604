package kestrel.system.apis;

import static kestrel.system.apis.TestVenue.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import kestrel.client.BlockingClient;
import kestrel.client.ClientOptions;
import kestrel.client.LocalOrders;
import kestrel.client.MarketFeed;
import kestrel.client.Report;
import kestrel.protocol.Key;
import kestrel.protocol.Ladder;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.market.Item;
import kestrel.protocol.market.OrderNews;
import kestrel.protocol.market.PublicOrder;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import quickfix.Message;
import quickfix.SocketInitiator;

/** The market feed's orders, held to what their owners are told. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class OrderByOrderTest {
    /** More than one piece of a book. */
    private static final int DEEP_ORDERS = 6000;

    private record Name(long account, long id, Side side, long levelPrice) {}

    @AutoClose
    private final TestVenue venue = new TestVenue(false);

    private final Map<Name, PublicOrder> owned = new ConcurrentHashMap<>();
    private final Random random = new Random(1);
    private long lastId;
    private int trades;

    @Test
    void feedsFromBeforeAndAmidTheTradingEndWithTheOwnersOrdersAndEachTradeTakesTheFirst() throws Exception {
        Pair pair = venue.newPair();
        long[] accounts = {venue.newAccount(), venue.newAccount(), venue.newAccount()};
        ClientOptions options = venue.folder().clientOptions(venue.folder().operator(), 0);
        try (BlockingClient client = BlockingClient.connect(options, PATIENCE, this::onReport);
                MarketFeed early = open(options, 0, pair)) {
            while (lastId < DEEP_ORDERS) {
                client.send(bid(accounts[0], pair, 2 + lastId % 50), 0);
            }
            Runnable trade = () ->
                    Stream.generate(() -> next(accounts, pair)).limit(1500).forEach(request -> client.send(request, 0));
            trade.run();
            try (MarketFeed late = open(options, 1, pair)) {
                trade.run();
                client.drain();
                client.send(bid(accounts[0], pair, 1), 0);
                client.drain();
                client.sync();

                for (MarketFeed feed : List.of(early, late)) {
                    LocalOrders book = readUpToLastBid(feed, pair);
                    Set<PublicOrder> unseen = new HashSet<>(owned.values());
                    assertThat(Stream.of(Side.values())
                                    .flatMap(side -> book.orders(side).stream())
                                    .filter(order -> !unseen.remove(new PublicOrder(
                                            order.publicId(), order.side(), order.price(), order.quantity(), 0))))
                            .isEmpty();
                    assertThat(unseen).isEmpty();
                }
            }
        }
        assertThat(trades).isGreaterThan(100);
    }

    @Test
    void anIdChangesOnlyWithTheOrdersPlaceOverFixAndWebSocket() throws Exception {
        Pair pair = venue.newPair();
        long account = venue.newAccount();
        BlockingQueue<Message> heard = new LinkedBlockingQueue<>();
        SocketInitiator initiator = QuickFix.connect(venue.folder(), venue.issue(Key.Access.TRADE, account), heard);
        try (WebClient web = venue.web(0, venue.folder().operator())) {
            Schemas schemas = new Schemas(web.get("/openapi.json").body());
            WebClient.Socket own = web.stream("accounts=" + account);
            String terms = "|40=2|54=1|44=10|55=" + pair.name();
            QuickFix.send(QuickFix.TRADING, "35=D|11=a|38=3" + terms);
            QuickFix.send(QuickFix.TRADING, "35=G|11=b|41=a|38=2" + terms);
            QuickFix.send(QuickFix.TRADING, "35=G|11=c|41=b|38=4" + terms);

            QuickFix.expect(heard, "150=0|198=100");
            QuickFix.expect(heard, "150=5|11=b|198=100");
            QuickFix.expect(heard, "150=5|11=c|198=300");
            own.awaitReport("{'event':'resting','pair_seq':2,'public_id':100}");
            own.reports.forEach(report -> schemas.check(report, "Report"));
            TestVenue.await(() ->
                    web.get("/v1/depth?pair=" + pair.name()).body().path("seq").asLong() == 3);
            WebClient.Socket market = web.open("/v1/market?with_orders=true&pairs=" + pair.name());
            market.next("depth");
            var news = market.next("orders");
            assertThat(schemas.check(news, "MarketMessage").findValuesAsString("public_id"))
                    .containsExactly("300");
        } finally {
            initiator.stop(true);
        }
    }

    private MarketFeed open(ClientOptions options, int gateway, Pair pair) throws InterruptedException {
        URI endpoint = URI.create(venue.folder().url(venue.httpAddress(gateway)));
        return MarketFeed.openWithOrders(options, List.of(endpoint), List.of(pair.name()), PATIENCE);
    }

    private LocalOrders readUpToLastBid(MarketFeed feed, Pair pair) throws InterruptedException {
        LocalOrders book = new LocalOrders(pair.id());
        for (boolean hasLast = false; !(hasLast && book.isComplete()); ) {
            Item item = Objects.requireNonNull(feed.poll(PATIENCE));
            for (PublicOrder order : item instanceof OrderNews news ? news.orders() : List.<PublicOrder>of()) {
                if (order.tradeSeq() != 0 && book.isComplete()) {
                    assertThat(book.orders(order.side()).getFirst().publicId()).isEqualTo(order.publicId());
                    trades++;
                }
                book.apply(new OrderNews(pair.id(), item.seq(), 0, List.of(order), false));
                hasLast |= order.price() == 1;
            }
            book.apply(item);
        }
        return book;
    }

    private Request next(long[] accounts, Pair pair) {
        long target = ++lastId - accounts.length * random.nextLong(1, 8);
        long account = accounts[(int) (lastId % accounts.length)];
        Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
        long price = random.nextLong(99, 102);
        long lots = random.nextLong(1, 5);
        Request order = new Request().limit(account, lastId, pair.id(), side, TimeInForce.GTC, price, lots);
        return switch (random.nextInt(10)) {
            case 0 -> order.cancel(account, lastId, pair.id(), target);
            case 1, 2 -> order.replace(account, lastId, pair.id(), target, price, lots);
            case 3, 4 ->
                order.quote(
                        account,
                        lastId,
                        pair.id(),
                        Ladder.builder()
                                .bid(price - 1, lots)
                                .bid(price - 2, 2)
                                .ask(price + 1, lots)
                                .build());
            case 5 -> order.withStop(price);
            default -> order;
        };
    }

    private Request bid(long account, Pair pair, long price) {
        return new Request().limit(account, ++lastId, pair.id(), Side.BUY, TimeInForce.GTC, price, 1);
    }

    private void onReport(Report report) {
        Side side = report.side;
        if (side == null || report.pairSeq == 0) {
            return;
        }
        Name name = new Name(report.account, report.clientOrderId, side, report.levelPrice);
        switch (report.event) {
            case RESTING -> owned.put(name, new PublicOrder(report.publicId, side, report.price, report.quantity, 0));
            case FILL ->
                owned.computeIfPresent(
                        name,
                        (_, was) -> new PublicOrder(
                                was.publicId(), side, was.price(), was.quantity() - report.quantity, 0));
            case DONE -> owned.remove(name);
            default -> {}
        }
    }
}
