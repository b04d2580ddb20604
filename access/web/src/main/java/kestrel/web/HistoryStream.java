package kestrel.web;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import kestrel.client.Markets;
import org.jspecify.annotations.Nullable;

/**
 * A WebSocket of tickers or of running candles. It sends what differs from what it last sent, and only while the socket has room, so a slow
 * reader gets fewer and newer figures, and costs nothing.
 *
 * @param <T> what it knows of one pair
 */
final class HistoryStream<T> implements WebSocket.Stream {
    static final String TICKERS_PATH = "/v1/tickers/stream";
    static final String CANDLES_PATH = "/v1/candles/stream";

    /** A message with no rows then shows that the market is quiet, and the stream is not stuck. */
    private static final long QUIET_NANOS = 5_000_000_000L;

    /** Most of a pair's figures are shared with other streams. */
    private static final int PAIR_BYTES = 256;

    private interface Topic<T> {
        CompletableFuture<MarketPolls.Snapshot<T>> read(ThreadContext context);

        /** Writes the message's type, and starts its array. */
        void begin(Json out);

        void writeChange(String pair, @Nullable T told, T now, Json out);
    }

    private final WebSocket socket;
    private final ThreadContext context;
    private final Topic<T> topic;

    /** Empty for all, those that are listed later included. */
    private final List<String> pairs;

    private final Map<String, T> told = new HashMap<>();
    private long toldStamp = -1;
    private long toldNanos;
    private boolean reading;

    private HistoryStream(WebSocket socket, Topic<T> topic, List<String> pairs) {
        this.socket = socket;
        context = socket.thread;
        this.topic = topic;
        this.pairs = pairs;
        check();
    }

    static void openTickers(Exchange exchange) {
        exchange.query().check(0, Field.PAIRS.bit());
        open(exchange, new Tickers());
    }

    static void openCandles(Exchange exchange) {
        Fields fields = exchange.query();
        fields.check(Field.PAIRS.bit(), Field.INTERVAL.bit());
        open(exchange, new Candles(Interval.of(fields)));
    }

    private static <T> void open(Exchange exchange, Topic<T> topic) {
        MarketCalls.requireActive(exchange.connection.thread);
        Fields fields = exchange.query();
        Markets markets = exchange.markets();
        int[] ids = fields.has(Field.PAIRS) ? MarketStream.pairsOf(fields, exchange) : new int[0];
        if (ids.length > 0 || !fields.has(Field.PAIRS)) {
            List<String> names =
                    Arrays.stream(ids).mapToObj(id -> markets.pair(id).name()).toList();
            long bytes = (long) PAIR_BYTES
                    * (names.isEmpty() ? markets.listing().pairs().size() : names.size());
            WebSocket.open(exchange, bytes, null, socket -> new HistoryStream<>(socket, topic, names));
        }
    }

    @Override
    public boolean splitsLongMessages() {
        return true;
    }

    @Override
    public void check() {
        if (!reading && socket.isWritable()) {
            reading = true;
            var _ = topic.read(context)
                    .whenComplete((snapshot, failure) ->
                            context.loop.post(() -> socket.attempt(() -> onRead(snapshot, failure))));
        }
    }

    @Override
    public void onClose() {}

    private void onRead(MarketPolls.@Nullable Snapshot<T> snapshot, @Nullable Throwable failure) {
        reading = false;
        if (snapshot == null) {
            socket.close(Objects.requireNonNull(failure));
        } else if (!context.loop.apis().holdsLease()) {
            throw HttpError.outOfTouch();
        } else if (snapshot.page().asOfStamp() >= toldStamp) {
            // The other twin, which may answer next, can be a moment behind.
            tell(snapshot);
        }
    }

    private void tell(MarketPolls.Snapshot<T> snapshot) {
        List<String> changed = (pairs.isEmpty() ? snapshot.pairs().keySet() : pairs)
                .stream()
                        .filter(pair -> !Objects.equals(snapshot.pairs().get(pair), told.get(pair)))
                        .toList();
        if (changed.isEmpty() && toldStamp >= 0 && context.nanos() - toldNanos < QUIET_NANOS) {
            return;
        }
        toldStamp = snapshot.page().asOfStamp();
        toldNanos = context.nanos();
        Json out = context.json().object();
        topic.begin(MarketCalls.writeHead(snapshot.page(), context.markets(), out));
        for (String pair : changed) {
            T now = Objects.requireNonNull(snapshot.pairs().get(pair));
            topic.writeChange(pair, told.put(pair, now), now, out);
        }
        socket.send(out.endArray().endObject());
    }

    private static final class Tickers implements Topic<Ticker> {
        @Override
        public CompletableFuture<MarketPolls.Snapshot<Ticker>> read(ThreadContext context) {
            return context.marketPolls.tickers(context.markets(), context.nanos());
        }

        @Override
        public void begin(Json out) {
            out.text("type", "tickers").name("tickers").array();
        }

        @Override
        public void writeChange(String pair, @Nullable Ticker told, Ticker now, Json out) {
            now.write(out);
        }
    }

    private record Candles(Interval interval) implements Topic<List<DecimalCandle>> {
        @Override
        public CompletableFuture<MarketPolls.Snapshot<List<DecimalCandle>>> read(ThreadContext context) {
            return context.marketPolls.candles(interval, context.markets(), context.nanos());
        }

        @Override
        public void begin(Json out) {
            out.text("type", "candles")
                    .text("interval", interval.word)
                    .name("candles")
                    .array();
        }

        @Override
        public void writeChange(String pair, @Nullable List<DecimalCandle> told, List<DecimalCandle> now, Json out) {
            List<DecimalCandle> before = told == null ? List.of() : told;
            for (DecimalCandle old : before) {
                boolean isOlder =
                        now.size() > 1 && old.startMicros() < now.getFirst().startMicros();
                if (!isOlder && now.stream().noneMatch(candle -> candle.startMicros() == old.startMicros())) {
                    // All its trades have been reversed.
                    out.object()
                            .text("pair", pair)
                            .number("start_us", old.startMicros())
                            .number("trades", 0)
                            .endObject();
                }
            }
            now.stream()
                    .filter(candle -> !before.contains(candle))
                    .forEach(candle ->
                            candle.write(out.object().text("pair", pair)).endObject());
        }
    }
}
