package kestrel.history;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import kestrel.protocol.Decoder;
import kestrel.protocol.Side;
import kestrel.protocol.market.Print;
import org.jspecify.annotations.Nullable;

/**
 * Answers a {@link MarketQuery} for one listing. It takes what it can from the largest parts, and goes down into one only if that lacks
 * the series, or has counted a trade which was later reversed.
 */
final class MarketSearch {
    private final MarketParts parts;
    private final int pair;
    private final NavigableSet<Long> reversed;

    private MarketSearch(MarketParts parts, int pair) {
        this.parts = parts;
        this.pair = pair;
        reversed = parts.reversed(pair);
    }

    static MarketPage run(MarketQuery query, MarketParts parts, long asOfStamp) {
        int pairLimit =
                parts.roots().stream().mapToInt(MarketPart::pairLimit).max().orElse(0);
        List<Integer> pairs = query.pairs().isEmpty()
                ? Stream.iterate(0, pair -> pair + 1).limit(pairLimit).toList()
                : query.pairs();
        return new MarketPage(
                asOfStamp,
                parts.missingBeforeMicros(),
                pairs.stream()
                        .map(pair -> new MarketSearch(parts, pair).rows(query, asOfStamp))
                        .filter(rows ->
                                !rows.candles().isEmpty() || !rows.trades().isEmpty())
                        .toList());
    }

    private MarketPage.Rows rows(MarketQuery query, long asOfStamp) {
        return switch (query.kind()) {
            case TRADES -> new MarketPage.Rows(pair, List.of(), trades(query.from(), query.limit()));
            case CANDLES -> new MarketPage.Rows(pair, new CandleWalk(query).run(), List.of());
            case TICKERS -> new MarketPage.Rows(pair, since(MarketPage.dayBefore(asOfStamp)), lastTrade());
        };
    }

    private List<Print> trades(long from, int limit) {
        List<PairSummary> all = parts.roots().stream()
                .map(root -> root.summary(pair))
                .filter(Objects::nonNull)
                .toList();
        if (all.isEmpty() || from > all.getLast().lastSeq()) {
            return List.of();
        }
        long first = Math.max(
                all.getFirst().firstSeq,
                from == MarketQuery.LATEST ? all.getLast().lastSeq() - limit + 1 : from);
        List<Print> found = new ArrayList<>();
        parts.roots().forEach(root -> addTrades(root, first, first + limit - 1, found));
        return found;
    }

    private void addTrades(MarketPart part, long first, long last, List<Print> found) {
        PairSummary summary = part.summary(pair);
        if (summary == null || summary.firstSeq > last || summary.lastSeq() < first) {
            return;
        }
        Decoder in = part.rows(pair, Series.TRADES);
        if (in == null) {
            part.children().forEach(child -> addTrades(parts.part(child), first, last, found));
            return;
        }
        TradeRows trade = new TradeRows();
        for (long seq = summary.firstSeq; seq <= last && trade.next(in); seq++) {
            if (seq >= first) {
                found.add(new Print(
                        seq, trade.timeMicros, trade.price, trade.lots, trade.takerSide, reversed.contains(seq)));
            }
        }
    }

    /** The last that has not been reversed, if any. Only its number, time and price are sure to be set. */
    private List<Print> lastTrade() {
        for (MarketPart root : parts.roots().reversed()) {
            PairSummary summary = root.summary(pair);
            long seq = summary == null ? 0 : summary.lastSeq();
            if (summary != null && !reversed.contains(seq)) {
                return List.of(new Print(seq, summary.lastMicros, summary.total.close, 0, Side.BUY));
            }
            while (reversed.contains(seq)) {
                seq--;
            }
            if (summary != null && seq >= summary.firstSeq) {
                return trades(seq, 1);
            }
        }
        return List.of();
    }

    /** One candle from a whole minute on, or none if nothing has traded. */
    private List<Candle> since(long micros) {
        Candle total = new Candle(micros);
        parts.roots().forEach(root -> addSince(root, total));
        return total.trades == 0 ? List.of() : List.of(total);
    }

    /** It goes down to a leaf where it must, since summaries are in memory and rows are not. */
    private void addSince(MarketPart part, Candle total) {
        PairSummary summary = part.summary(pair);
        if (summary == null || summary.lastMicros < total.startMicros) {
            return;
        }
        if (summary.firstMicros >= total.startMicros && reversedIn(summary).isEmpty()) {
            total.merge(summary.total, true);
        } else if (!part.isLeaf()) {
            part.children().forEach(child -> addSince(parts.part(child), total));
        } else if (part.rows(pair, Series.MINUTES) == null) {
            addTradesSince(part, summary, total);
        } else {
            Objects.requireNonNull(candlesOf(part, summary, Series.MINUTES)).stream()
                    .filter(minute -> minute.startMicros >= total.startMicros)
                    .forEach(minute -> total.merge(minute, true));
        }
    }

    /** Making a candle for each minute first would take four times as long. */
    private void addTradesSince(MarketPart leaf, PairSummary summary, Candle total) {
        Decoder in = Objects.requireNonNull(leaf.rows(pair, Series.TRADES));
        Long nextReversed = reversed.ceiling(summary.firstSeq);
        long seq = summary.firstSeq;
        for (TradeRows trade = new TradeRows(); trade.next(in); seq++) {
            if (nextReversed != null && nextReversed == seq) {
                nextReversed = reversed.higher(seq);
            } else if (trade.timeMicros >= total.startMicros) {
                total.add(trade.price, trade.lots);
            }
        }
    }

    /** Null if they must come from the part's children. */
    private @Nullable List<Candle> candlesOf(MarketPart part, PairSummary summary, Series series) {
        Set<Long> leftOut = reversedIn(summary);
        List<Candle> kept = leftOut.isEmpty() ? parts.candles(part, pair, series) : null;
        return kept == null && part.isLeaf() ? parts.candlesWithout(part, pair, series, leftOut) : kept;
    }

    private Set<Long> reversedIn(PairSummary summary) {
        return reversed.isEmpty() ? Set.of() : reversed.subSet(summary.firstSeq, true, summary.lastSeq(), true);
    }

    /** Goes on from the query's start, or back from its end, until a candle beyond the limit shows that those within it are complete. */
    private final class CandleWalk {
        private final MarketQuery query;
        private final boolean forwards;
        private final Series series;
        private final Candles found;

        CandleWalk(MarketQuery query) {
            this.query = query;
            forwards = query.from() != MarketQuery.LATEST;
            series = Series.toMake(query.widthMicros());
            found = new Candles(query.widthMicros());
        }

        List<Candle> run() {
            inOrder(parts.roots()).forEach(this::visit);
            List<Candle> all = found.list();
            int surplus = Math.max(0, all.size() - query.limit());
            return forwards ? all.subList(0, all.size() - surplus) : all.subList(surplus, all.size());
        }

        private void visit(MarketPart part) {
            PairSummary summary = isFull() ? null : part.summary(pair);
            if (summary == null || summary.lastMicros < query.from() || summary.firstMicros >= query.to()) {
                return;
            }
            List<Candle> candles = candlesOf(part, summary, series);
            if (candles == null) {
                inOrder(part.children()).stream().takeWhile(_ -> !isFull()).forEach(child -> visit(parts.part(child)));
                return;
            }
            for (Candle candle : inOrder(candles)) {
                if (candle.startMicros >= query.from() && candle.startMicros < query.to() && !isFull()) {
                    found.at(candle.startMicros).merge(candle, forwards);
                }
            }
        }

        private boolean isFull() {
            return found.size() > query.limit();
        }

        private <T> List<T> inOrder(List<T> oldestFirst) {
            return forwards ? oldestFirst : oldestFirst.reversed();
        }
    }
}
