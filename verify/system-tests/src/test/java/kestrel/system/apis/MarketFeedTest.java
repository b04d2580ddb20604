package kestrel.system.apis;

import static kestrel.system.apis.TestVenue.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.client.BlockingClient;
import kestrel.client.ClientException;
import kestrel.client.ClientOptions;
import kestrel.client.LocalBook;
import kestrel.client.MarketFeed;
import kestrel.cluster.Credential;
import kestrel.protocol.Key;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.market.Depth;
import kestrel.protocol.market.Item;
import kestrel.protocol.market.Level;
import kestrel.protocol.market.Print;
import kestrel.protocol.market.Update;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;

/** The Java library's market data, over TLS. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class MarketFeedTest {
    private static final int DEEP_LEVELS = 900;

    @AutoClose
    private final TestVenue venue = new TestVenue(true);

    private final List<Print> trades = new ArrayList<>();
    private long lastId;
    private int depths;

    @Test
    void aLocalBookStaysRightWhenItsGatewayIsPausedAndTheNextKilled() throws Exception {
        Pair pair = venue.newPair();
        long seller = venue.newAccount();
        long buyer = venue.newAccount();
        LocalBook book = new LocalBook(pair.id());
        ClientOptions options = options(venue.folder().operator());
        try (BlockingClient client = BlockingClient.connect(options, PATIENCE, _ -> {});
                MarketFeed feed = open(options, pair.name())) {
            for (int level = 0; level < DEEP_LEVELS; level++) {
                client.send(order(seller, pair, Side.SELL, 100 + level), 0);
            }
            client.send(order(buyer, pair, Side.BUY, 50), 0);
            readUntil(feed, book, () -> book.seq() == DEEP_LEVELS + 1);
            client.send(order(buyer, pair, Side.BUY, 5000), 0);
            readUntil(feed, book, () -> trades.size() == 1);
            for (boolean kill : List.of(false, true)) {
                int depthsBefore = depths;
                long seqBefore = book.seq();
                List<String> victim = List.of(
                        feed.endpoint().getPort() == venue.httpAddress(0).port() ? "gateway-0" : "gateway-1");
                if (kill) {
                    venue.cluster().processes().kill(victim);
                } else {
                    venue.cluster().processes().pause(victim);
                }
                readUntil(feed, book, () -> depths > depthsBefore);
                if (!kill) {
                    venue.cluster().processes().resume(victim);
                }
                client.send(order(buyer, pair, Side.BUY, 5000), 0);
                readUntil(feed, book, () -> book.seq() > seqBefore);
            }
            assertThat(feed.isConnected()).isTrue();
            assertThat(feed.history()).isEqualTo(client.markets().listing().history());
        } finally {
            venue.cluster().up(PATIENCE);
        }
        assertThat(trades).extracting(Print::price).containsExactly(100L, 101L, 102L);
        assertThat(book.bids()).containsExactly(new Level(50, 1, 1));
        assertThat(book.asks())
                .isEqualTo(LongStream.range(103, 100 + DEEP_LEVELS)
                        .mapToObj(price -> new Level(price, 1, 1))
                        .toList());
    }

    @Test
    void mistakesAreNamed() {
        ClientOptions good = options(venue.folder().operator());
        assertThatThrownBy(() -> open(options(new Credential("nobody", "wrong")), "BTC-USD"))
                .isInstanceOfSatisfying(
                        ClientException.class, e -> assertThat(e.code()).isEqualTo("bad_key"));
        assertThatThrownBy(() -> open(good, "no such pair"))
                .isInstanceOfSatisfying(
                        ClientException.class, e -> assertThat(e.code()).isEqualTo("unknown_pair"));
        List<URI> clear = List.of(URI.create("http://" + venue.httpAddress(0)));
        assertThatThrownBy(() -> MarketFeed.open(good, clear, List.of("BTC-USD"), PATIENCE))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("in the clear");
    }

    @Test
    void aFeedIsConnectedOnlyOnceEveryPairHasItsDepth() throws Exception {
        try (MarketFeed feed = open(
                options(venue.folder().operator()),
                venue.newPair().name(),
                venue.newPair().name())) {
            assertThat(feed.poll(PATIENCE)).isInstanceOf(Depth.class);
            assertThat(feed.isConnected()).isFalse();
            while (!feed.isConnected()) {
                assertThat(feed.poll(PATIENCE)).isInstanceOf(Depth.class);
            }
        }
    }

    @Test
    void aRevokedKeysFeedEnds() throws Exception {
        Credential key = venue.issue(Key.Access.READ, venue.newAccount());
        try (MarketFeed feed = open(options(key), "BTC-USD")) {
            assertThat(feed.poll(Duration.ZERO)).isInstanceOf(Depth.class);
            venue.revoke(key);
            assertThatThrownBy(() -> readUntil(feed, new LocalBook(0), () -> false))
                    .isInstanceOfSatisfying(
                            ClientException.class, e -> assertThat(e.code()).isEqualTo("bad_key"));
        }
    }

    private ClientOptions options(Credential key) {
        return venue.folder().clientOptions(key, 0);
    }

    private MarketFeed open(ClientOptions options, String... pairs) throws InterruptedException {
        List<URI> endpoints = Stream.of(0, 1)
                .map(gateway -> URI.create(venue.folder().url(venue.httpAddress(gateway))))
                .toList();
        return MarketFeed.open(options, endpoints, List.of(pairs), PATIENCE);
    }

    private Request order(long account, Pair pair, Side side, long price) {
        return new Request().limit(account, ++lastId, pair.id(), side, TimeInForce.GTC, price, 1);
    }

    private void readUntil(MarketFeed feed, LocalBook book, BooleanSupplier done) throws InterruptedException {
        while (!done.getAsBoolean()) {
            Item item = Objects.requireNonNull(feed.poll(PATIENCE));
            book.apply(item);
            depths += item instanceof Depth ? 1 : 0;
            if (item instanceof Update update) {
                trades.addAll(update.trades());
            }
        }
    }
}
