package kestrel.history;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import kestrel.log.Folder;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * Makes one {@link MarketFile}. A leaf keeps all its trades. A larger part keeps a series only while it is short, so that a file's size is
 * bounded. A long one is found in the smaller parts, of which a page then needs only a few.
 */
final class MarketFileWriter {
    private static final int MAX_ROWS = 1024;

    /** A candle takes as many bytes as four trades, so a leaf keeps none that are about as quick to make from those. */
    private static final int TRADES_PER_KEPT_CANDLE = 8;

    private final Span span;
    private final List<? extends MarketPart> parts;
    private final Encoder series = new Encoder();

    /** @param parts for a leaf its trades, and otherwise its children */
    MarketFileWriter(Span span, List<? extends MarketPart> parts) {
        this.span = span;
        this.parts = parts;
    }

    void write(Drafts drafts) {
        Folder folder = drafts.folder();
        int pairLimit = parts.stream().mapToInt(MarketPart::pairLimit).max().orElseThrow();
        Map<Integer, Encoder> entries = new TreeMap<>();
        for (int pair = 0; pair < pairLimit; pair++) {
            PairSummary summary = sumUp(pair);
            if (summary != null) {
                summary.write(entries.computeIfAbsent(pair, _ -> new Encoder(0)));
            }
        }
        for (Series kind : Series.ALL) {
            entries.forEach((pair, entry) -> {
                int start = series.size();
                if (kind == Series.TRADES ? addTrades(pair) : addCandles(pair, kind)) {
                    MarketFile.addChecksum(series, start, span);
                }
                entry.varint(start).varint(series.size() - start);
            });
        }
        Encoder directory = new Encoder();
        directory.list(
                parts.stream().flatMap(part -> part.reversals().stream()).toList(),
                (trade, out) -> out.varint(trade.pair()).varint(trade.tradeSeq()));
        directory.varint(pairLimit);
        entries.forEach((pair, entry) -> directory.varint(pair).blob(entry));
        MarketFile.addChecksum(directory, 0, span);
        Encoder head = MarketFile.header(folder, span, directory.size()).raw(directory);

        drafts.store(span.path(folder), draft -> {
            draft.append(head);
            draft.append(series);
            draft.sync();
        });
    }

    private @Nullable PairSummary sumUp(int pair) {
        PairSummary all = null;
        for (MarketPart part : parts) {
            PairSummary next = part.summary(pair);
            if (next != null) {
                all = all != null ? all : new PairSummary(next.firstSeq);
                all.add(next);
            }
        }
        return all;
    }

    /** Returns whether the file keeps them. */
    private boolean addTrades(int pair) {
        if (span.isLeaf()) {
            series.raw(Objects.requireNonNull(parts.getFirst().rows(pair, Series.TRADES)));
            return true;
        } else if (Objects.requireNonNull(sumUp(pair)).total.trades > MAX_ROWS) {
            return false;
        }
        TradeRows joined = new TradeRows();
        for (MarketPart part : withTradesOf(pair)) {
            Decoder in = Objects.requireNonNull(part.rows(pair, Series.TRADES));
            for (TradeRows trade = new TradeRows(); trade.next(in); ) {
                joined.write(trade.timeMicros, trade.price, trade.lots, trade.takerSide, series);
            }
        }
        return true;
    }

    /** Returns the same. */
    private boolean addCandles(int pair, Series kind) {
        boolean isLeaf = span.isLeaf();
        Candles joined = new Candles(kind.widthMicros);
        for (MarketPart part : withTradesOf(pair)) {
            List<Candle> candles = part.candles(pair, kind);
            if (candles == null && !part.isLeaf()) {
                return false;
            }
            (candles != null ? candles : part.candlesOfTrades(pair, kind, Set.of()))
                    .forEach(candle -> joined.at(candle.startMicros).merge(candle, true));
            if (!isLeaf && joined.size() > MAX_ROWS) {
                return false;
            }
        }
        if (isLeaf && joined.size() > Objects.requireNonNull(sumUp(pair)).total.trades / TRADES_PER_KEPT_CANDLE) {
            return false;
        }
        joined.list().forEach(candle -> candle.write(series));
        return true;
    }

    private List<? extends MarketPart> withTradesOf(int pair) {
        return parts.stream().filter(part -> part.summary(pair) != null).toList();
    }
}
