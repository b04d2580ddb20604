package kestrel.web;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import kestrel.client.Markets;
import kestrel.history.MarketPage;
import kestrel.history.MarketQuery;
import kestrel.protocol.Key;
import kestrel.protocol.Pair;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Stamp;
import kestrel.protocol.market.Print;

/** Pages of trades and candles, and tickers. They come from the ledger, so every gateway gives the same. */
final class MarketCalls {
    private static final int DEFAULT_ROWS = 256;
    private static final long LATEST_MICROS = Stamp.micros(Long.MAX_VALUE);

    private MarketCalls() {}

    static int rows(Fields fields) {
        return (int) fields.count(Field.LIMIT, 1, Limits.MARKET_ROWS, DEFAULT_ROWS);
    }

    static CompletableFuture<Calls.Body> trades(int pair, Fields fields, ThreadContext context, Key key) {
        List<Pair> listings = listingsOf(pair, context.markets());
        if (!isActive(context) && !fields.has(Field.AFTER) && !fields.has(Field.LIMIT)) {
            context.requireMarketData(pair);
            return context.prices.trades(listings);
        }
        int limit = rows(fields);
        boolean forwards = fields.has(Field.AFTER);
        long from = forwards ? fields.count(Field.AFTER, 0, Long.MAX_VALUE - 1, 0) + 1 : MarketQuery.LATEST;
        return ask(MarketQuery.trades(idsOf(listings), from, limit + 1), context, key)
                .thenApply(page -> (markets, out) -> {
                    List<Map.Entry<Integer, Print>> all = page.listings().stream()
                            .flatMap(rows -> rows.trades().stream().map(trade -> Map.entry(rows.pair(), trade)))
                            .toList();
                    writeHead(page, markets, out.text("pair", listings.getLast().name()))
                            .name("trades")
                            .array();
                    cut(all, limit, forwards)
                            .forEach(trade -> Prices.writeTrade(trade.getKey(), trade.getValue(), markets, out));
                    out.endArray().flag("more", forwards && all.size() > limit);
                });
    }

    static CompletableFuture<Calls.Body> candles(int pair, Fields fields, ThreadContext context, Key key) {
        List<Pair> listings = listingsOf(pair, context.markets());
        Interval interval = Interval.of(fields);
        int limit = rows(fields);
        boolean forwards = fields.has(Field.FROM);
        long from = time(fields, Field.FROM, 0);
        long to = time(fields, Field.TO, LATEST_MICROS);
        if (from > to) {
            throw HttpError.malformed("from is after to");
        }
        // A candle is given whole if any of its period is wanted.
        MarketQuery query = MarketQuery.candles(
                idsOf(listings),
                interval.micros,
                forwards ? from - from % interval.micros : MarketQuery.LATEST,
                Math.ceilDiv(to, interval.micros) * interval.micros,
                limit + 1);
        return ask(query, context, key).thenApply(page -> (markets, out) -> {
            List<DecimalCandle> all =
                    List.copyOf(DecimalCandle.of(page.listings(), markets).values());
            List<DecimalCandle> shown = cut(all, limit, forwards);
            writeHead(page, markets, out.text("pair", listings.getLast().name()).text("interval", interval.word));
            out.name("candles").array();
            shown.forEach(candle -> candle.write(out.object()).endObject());
            out.endArray();
            if (all.size() > limit) {
                out.number(
                        forwards ? "next_from" : "next_to",
                        (forwards ? all.get(limit) : shown.getFirst()).startMicros());
            }
        });
    }

    /** @param pair or {@link Request#ALL_PAIRS} */
    static CompletableFuture<Calls.Body> tickers(int pair, ThreadContext context, Key key) {
        List<Integer> ids = pair == Request.ALL_PAIRS ? List.of() : idsOf(listingsOf(pair, context.markets()));
        return ask(MarketQuery.tickers(ids), context, key).thenApply(page -> (markets, out) -> {
            writeHead(page, markets, out)
                    .number("from_us", MarketPage.dayBefore(page.asOfStamp()))
                    .name("tickers")
                    .array();
            byName(page, markets).forEach((name, rows) -> {
                if (pair == Request.ALL_PAIRS || name.equals(markets.pair(pair).name())) {
                    Ticker.of(name, rows, markets).write(out);
                }
            });
            out.endArray();
        });
    }

    /** Every pair that is listed, with the rows of its listings. Those of a listing that the gateway has yet to hear of are left out. */
    static Map<String, List<MarketPage.Rows>> byName(MarketPage page, Markets markets) {
        List<Pair> known = markets.listing().pairs();
        Map<String, List<MarketPage.Rows>> pairs = new LinkedHashMap<>();
        known.forEach(pair -> pairs.computeIfAbsent(pair.name(), _ -> new ArrayList<>()));
        page.listings().stream()
                .filter(rows -> rows.pair() < known.size())
                .forEach(rows -> Objects.requireNonNull(
                                pairs.get(known.get(rows.pair()).name()))
                        .add(rows));
        return pairs;
    }

    static Json writeHead(MarketPage page, Markets markets, Json out) {
        out.number("history", markets.listing().history()).number("as_of", Stamp.micros(page.asOfStamp()));
        return page.missingBeforeMicros() == 0 ? out : out.number("missing_before_us", page.missingBeforeMicros());
    }

    static void requireActive(ThreadContext context) {
        if (!isActive(context)) {
            throw HttpError.of(Reason.NOT_ACTIVE, "market history starts once the venue's upgrade is finalized");
        }
    }

    private static boolean isActive(ThreadContext context) {
        return context.loop.apis().directory().venue().rulebook().includes(Rulebook.V0_7);
    }

    private static CompletableFuture<MarketPage> ask(MarketQuery query, ThreadContext context, Key key) {
        requireActive(context);
        return context.ledger.market(key, query);
    }

    private static long time(Fields fields, Field field, long otherwise) {
        return fields.has(field) ? Math.min(fields.micros(field), LATEST_MICROS) : otherwise;
    }

    private static <T> List<T> cut(List<T> rows, int limit, boolean keepsFirst) {
        int kept = Math.min(limit, rows.size());
        return keepsFirst ? rows.subList(0, kept) : rows.subList(rows.size() - kept, rows.size());
    }

    private static List<Pair> listingsOf(int pair, Markets markets) {
        return markets.listing().listingsOf(markets.pair(pair));
    }

    private static List<Integer> idsOf(List<Pair> listings) {
        return listings.stream().map(Pair::id).toList();
    }
}
