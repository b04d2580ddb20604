package kestrel.web;

import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import kestrel.client.Markets;
import kestrel.marketdata.Feed;
import kestrel.protocol.Encoder;
import kestrel.protocol.PairState;
import kestrel.protocol.Reason;
import kestrel.protocol.UnlistedPair;
import kestrel.protocol.market.Item;
import kestrel.protocol.market.ItemCodec;
import kestrel.protocol.market.PairNews;
import org.jspecify.annotations.Nullable;

/**
 * The market data WebSocket. It takes from its feeds only while the socket has room, so a slow subscriber costs a
 * bounded queue, and gets a fresh depth if that overflows.
 */
final class MarketStream implements WebSocket.Stream {
    static final String PATH = "/v1/market";

    /** Before the thread's other connections get their turn. */
    private static final int MESSAGES_PER_TURN = 64;

    /** With nothing queued. */
    private static final int FEED_BYTES = 512;

    private final WebSocket socket;
    private final int[] pairs;
    private final boolean binary;

    private final List<Feed> feeds = new ArrayList<>();
    /** The indexes of feeds that have an item, served in rotation. A feed wakes once until it has run dry. */
    private final ArrayDeque<Integer> awake = new ArrayDeque<>();

    private boolean drainPending;

    /** An item of a relisted pair whose new terms this thread has yet to hear of. */
    private @Nullable Item early;

    private MarketStream(WebSocket socket, int[] pairs, boolean withOrders, boolean binary) {
        this.socket = socket;
        this.pairs = pairs;
        this.binary = binary;
        for (int pair : pairs) {
            int index = feeds.size();
            feeds.add(socket.thread
                    .prices
                    .data()
                    .subscribe(
                            pair,
                            withOrders,
                            () -> socket.thread.loop.post(() -> {
                                awake.add(index);
                                drainSoon();
                            })));
        }
    }

    static void open(Exchange exchange) {
        Fields fields = exchange.query();
        fields.check(Field.PAIRS.bit(), Field.WITH_ORDERS.bit());
        boolean withOrders = fields.flag(Field.WITH_ORDERS);
        if (withOrders && !exchange.connection.thread.loop.apis().directory().hasPublicIds()) {
            throw HttpError.of(Reason.NOT_ACTIVE, "the feed by order starts once the venue's upgrade is finalized");
        }
        int[] pairs = pairsOf(fields, exchange);
        if (pairs.length == 0) {
            return;
        }
        exchange.connection.thread.requireMarketData(pairs);
        boolean binary = exchange.request
                .headers()
                .containsValue(HttpHeaderNames.SEC_WEBSOCKET_PROTOCOL, ItemCodec.SUBPROTOCOL, false);
        WebSocket.open(
                exchange,
                (long) FEED_BYTES * pairs.length,
                binary ? ItemCodec.SUBPROTOCOL : null,
                socket -> new MarketStream(socket, pairs, withOrders, binary));
    }

    /** The ids of the pairs that a stream asks for. If there are none, the exchange is being answered with an error. */
    static int[] pairsOf(Fields fields, Exchange exchange) {
        Markets markets = exchange.markets();
        List<String> names = List.of(fields.text(Field.PAIRS).split(",", -1));
        for (String name : names) {
            if (UnlistedPair.isCode(markets.pairOrCode(name))) {
                exchange.ask(0, () -> exchange.connection.thread.failUnlisted(name, markets), _ -> {});
                return new int[0];
            }
        }
        int[] pairs = names.stream().mapToInt(markets::pairOrCode).distinct().toArray();
        if (pairs.length > Limits.MARKET_PAIRS) {
            throw HttpError.malformed("a stream takes at most " + Limits.MARKET_PAIRS + " pairs");
        }
        return pairs;
    }

    /** Silence would look like a quiet market. */
    @Override
    public void check() {
        socket.thread.requireMarketData(pairs);
        if (early != null) {
            send(early);
            drainSoon();
        }
    }

    @Override
    public void onWritable() {
        drainSoon();
    }

    @Override
    public void onClose() {
        feeds.forEach(Feed::close);
    }

    private void drainSoon() {
        if (!drainPending && early == null && !awake.isEmpty() && socket.isWritable()) {
            drainPending = true;
            socket.thread.loop.atEndOfTurn(() -> socket.attempt(this::drain));
        }
    }

    private void drain() {
        drainPending = false;
        if (!socket.thread.loop.apis().holdsLease()) {
            throw HttpError.outOfTouch();
        }
        for (int left = MESSAGES_PER_TURN;
                left > 0 && early == null && socket.isWritable() && !awake.isEmpty();
                left--) {
            Integer index = awake.removeFirst();
            Item item = feeds.get(index).poll();
            if (item != null) {
                awake.add(index);
                send(item);
            }
        }
        drainSoon();
    }

    private void send(Item item) {
        early = item.pair() < socket.thread.markets().listing().pairs().size() ? null : item;
        if (early != null) {
            return;
        }
        if (binary) {
            socket.send(ItemCodec.write(item, new Encoder()));
        } else if (!(item instanceof PairNews news && news.notice().pair().state() == PairState.RELISTED)) {
            // Only those who know pairs by id need to hear that an id has ended.
            socket.send(Prices.message(item, socket.thread.markets(), socket.thread.json()));
        }
    }
}
