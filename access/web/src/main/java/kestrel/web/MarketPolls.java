package kestrel.web;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import kestrel.client.Markets;
import kestrel.history.MarketPage;
import kestrel.history.MarketQuery;
import org.jspecify.annotations.Nullable;

/** Reads every pair's ticker, or its latest candles, for all the gateway's streams at once. So settlement's work does not grow with them. Safe from any thread. */
final class MarketPolls {
    static final long PERIOD_MILLIS = 500;

    /** The one before the running candle may have had its last trades since the last poll. */
    private static final int CANDLES = 2;

    /** By the pairs' names. */
    record Snapshot<T>(MarketPage page, Map<String, T> pairs) {}

    private final class Poll<T> {
        private @Nullable CompletableFuture<Snapshot<T>> latest;
        private long askedNanos;

        synchronized CompletableFuture<Snapshot<T>> read(
                MarketQuery query,
                Markets markets,
                long nowNanos,
                Function<Map.Entry<String, List<MarketPage.Rows>>, T> convert) {
            if (latest == null
                    || (latest.isDone() && nowNanos - askedNanos >= TimeUnit.MILLISECONDS.toNanos(PERIOD_MILLIS))) {
                askedNanos = nowNanos;
                latest = ledger.streamedMarket(query).thenApply(page -> {
                    Map<String, T> pairs = new LinkedHashMap<>();
                    MarketCalls.byName(page, markets)
                            .entrySet()
                            .forEach(pair -> pairs.put(pair.getKey(), convert.apply(pair)));
                    return new Snapshot<>(page, pairs);
                });
            }
            return latest;
        }
    }

    private final LedgerPages ledger;
    private final Poll<Ticker> tickers = new Poll<>();
    private final List<Poll<List<DecimalCandle>>> candles = Arrays.stream(Interval.values())
            .map(_ -> new Poll<List<DecimalCandle>>())
            .toList();

    MarketPolls(LedgerPages ledger) {
        this.ledger = ledger;
    }

    CompletableFuture<Snapshot<Ticker>> tickers(Markets markets, long nowNanos) {
        return tickers.read(
                MarketQuery.tickers(List.of()),
                markets,
                nowNanos,
                pair -> Ticker.of(pair.getKey(), pair.getValue(), markets));
    }

    /** Each pair's last two, oldest first. */
    CompletableFuture<Snapshot<List<DecimalCandle>>> candles(Interval interval, Markets markets, long nowNanos) {
        MarketQuery query =
                MarketQuery.candles(List.of(), interval.micros, MarketQuery.LATEST, Long.MAX_VALUE, CANDLES);
        return candles.get(interval.ordinal()).read(query, markets, nowNanos, pair -> {
            List<DecimalCandle> all =
                    List.copyOf(DecimalCandle.of(pair.getValue(), markets).values());
            return all.subList(Math.max(0, all.size() - CANDLES), all.size());
        });
    }
}
