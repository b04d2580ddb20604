package kestrel.history;

import java.util.List;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Side;
import kestrel.protocol.Stamp;
import kestrel.protocol.market.Print;

/**
 * The answer to a {@link MarketQuery}.
 *
 * @param asOfStamp it reflects the whole ledger up to here
 * @param missingBeforeMicros zero, or the end of a part of the ledger that is lost. Nothing earlier is in the answer
 * @param listings those that have any rows, in the order that they were asked for in
 */
public record MarketPage(long asOfStamp, long missingBeforeMicros, List<Rows> listings) {
    /** Of one listing, oldest first. */
    public record Rows(int pair, List<Candle> candles, List<Print> trades) {}

    /** The start of a ticker's 24 hours, which is a whole minute. */
    public static long dayBefore(long stamp) {
        long micros = Math.max(0, Stamp.micros(stamp) - Series.DAYS.widthMicros);
        return micros - micros % Series.MINUTES.widthMicros;
    }

    void write(Encoder out) {
        out.i64(asOfStamp)
                .varint(missingBeforeMicros)
                .list(
                        listings,
                        (rows, item) -> item.varint(rows.pair)
                                .list(rows.candles, Candle::write)
                                .list(rows.trades, MarketPage::writeTrade));
    }

    public static MarketPage read(Decoder in) {
        return new MarketPage(
                in.i64(),
                in.varint(),
                in.list(rows -> new Rows(rows.count(), rows.list(Candle::read), rows.list(MarketPage::readTrade))));
    }

    private static void writeTrade(Print trade, Encoder out) {
        out.varint(trade.tradeSeq())
                .varint(trade.timeMicros())
                .varint(trade.price())
                .varint(trade.quantity());
        out.code(trade.takerSide()).flag(trade.reversed());
    }

    private static Print readTrade(Decoder in) {
        return new Print(in.varint(), in.varint(), in.varint(), in.varint(), in.code(Side.values()), in.flag());
    }
}
