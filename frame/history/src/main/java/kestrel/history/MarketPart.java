package kestrel.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import kestrel.protocol.Decoder;
import kestrel.protocol.ledger.TradeId;
import org.jspecify.annotations.Nullable;

/**
 * The public trades and candles of one range of the ledger, whether they come from an index file or from a scan of the
 * ledger itself. Queries for market history combine such parts. Listings are named by their pairs' ids.
 */
interface MarketPart {
    /** Every listing that traded in it has an id below this. */
    int pairLimit();

    /** Null if the listing did not trade in it. */
    @Nullable
    PairSummary summary(int pair);

    /** For a listing that traded in it. Null if the part does not keep that series, and otherwise valid until the thread's next call for any part. */
    @Nullable
    Decoder rows(int pair, Series series);

    /** The trades that were reversed in it, wherever they were made. */
    List<TradeId> reversals();

    /** The smaller parts that it sums up. A part with none keeps all its trades. */
    List<Span> children();

    /** Whether it has no children, which takes no read to tell. */
    boolean isLeaf();

    /** For a listing that traded in it. Null if the part does not keep that series. */
    default @Nullable List<Candle> candles(int pair, Series series) {
        Decoder in = rows(pair, series);
        if (in == null) {
            return null;
        }
        List<Candle> candles = new ArrayList<>();
        while (in.hasRemaining()) {
            candles.add(Candle.read(in));
        }
        return candles;
    }

    /** Gathers a listing's trades into candles, but for those with these numbers. Only for a part that keeps them. */
    default List<Candle> candlesOfTrades(int pair, Series series, Set<Long> leftOut) {
        Candles candles = new Candles(series.widthMicros);
        long seq = Objects.requireNonNull(summary(pair)).firstSeq;
        Decoder in = Objects.requireNonNull(rows(pair, Series.TRADES));
        boolean takesAll = leftOut.isEmpty();
        for (TradeRows trade = new TradeRows(); trade.next(in); seq++) {
            if (takesAll || !leftOut.contains(seq)) {
                candles.at(trade.timeMicros).add(trade.price, trade.lots);
            }
        }
        return candles.list();
    }
}
