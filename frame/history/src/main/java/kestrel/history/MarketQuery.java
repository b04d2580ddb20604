package kestrel.history;

import java.util.List;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * A question about the market's history.
 *
 * @param pairs the ids of listings, or none for all that have traded
 * @param widthMicros of a candle, in whole minutes
 * @param from the first trade's number or the first candle's start, or {@link #LATEST} for the last that there are
 * @param to the start of the first candle that is not wanted
 * @param limit of trades or candles, for each listing
 * @param keyId see {@link Search#keyId}
 */
public record MarketQuery(
        Kind kind, List<Integer> pairs, long widthMicros, long from, long to, int limit, String keyId) {
    public static final long LATEST = -1;

    /** How long an asker waits for the answer, which is longer than a twin waits for its ledger. */
    public static final long PATIENCE_MILLIS = 2000;

    public enum Kind {
        TRADES,
        CANDLES,
        /** For each listing its last trade, and one candle for the last 24 hours. */
        TICKERS
    }

    public static MarketQuery trades(List<Integer> pairs, long firstSeq, int limit) {
        return new MarketQuery(Kind.TRADES, pairs, 0, firstSeq, Long.MAX_VALUE, limit, "");
    }

    public static MarketQuery candles(List<Integer> pairs, long widthMicros, long from, long to, int limit) {
        return new MarketQuery(Kind.CANDLES, pairs, widthMicros, from, to, limit, "");
    }

    public static MarketQuery tickers(List<Integer> pairs) {
        return new MarketQuery(Kind.TICKERS, pairs, 0, LATEST, Long.MAX_VALUE, 1, "");
    }

    public MarketQuery forKey(String key) {
        return new MarketQuery(kind, pairs, widthMicros, from, to, limit, key);
    }

    /** Asks for an answer that has everything up to a stamp, if the ledger gets there soon. */
    public Encoder message(long throughStamp) {
        Encoder out = new Encoder().i64(throughStamp).code(kind).list(pairs, (pair, item) -> item.varint(pair));
        Search.writeKey(keyId, out.varint(widthMicros).signed(from).varint(to).varint(limit));
        return out;
    }

    /** After the stamp. */
    static MarketQuery read(Decoder in) {
        return new MarketQuery(
                in.code(Kind.values()),
                in.list(Decoder::count),
                in.varint(),
                in.signed(),
                in.varint(),
                in.count(),
                Search.readKey(in));
    }
}
