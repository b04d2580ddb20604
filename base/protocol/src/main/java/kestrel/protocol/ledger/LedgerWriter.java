package kestrel.protocol.ledger;

import kestrel.protocol.Encoder;
import kestrel.protocol.FeeRates;
import kestrel.protocol.Pair;
import kestrel.protocol.Side;
import kestrel.protocol.Transfer;
import kestrel.protocol.TransferCodec;
import kestrel.protocol.operate.Operated;

/**
 * Writes one ledger entry: its source lane, then records. An entry that is given no record stays empty.
 *
 * <p>A trade's first byte holds, from the low bit: the kind (2 bits), whether the request is that of the trade before,
 * maker post-only, taker sells, taker is a market order, and the taker's time in force (2). That leaves no room, so a trade with
 * {@link kestrel.protocol.TradeTotals} has their flags in a byte before it, which also marks a trade of an uncross.
 * A trade with a quote's level, a stop or a fee class's rates has one more byte before that.
 */
public final class LedgerWriter {
    static final int KIND_MASK = 3;
    static final int SAME_REQUEST = 1 << 2;
    static final int MAKER_POST_ONLY = 1 << 3;
    static final int TAKER_SELLS = 1 << 4;
    static final int TAKER_MARKET = 1 << 5;
    static final int TIF_SHIFT = 6;
    static final int PROMPT = LedgerRecord.PAIR.ordinal() | 1 << 2;
    static final int TOTALS = LedgerRecord.PAIR.ordinal() | 1 << 3;
    static final int TOTALS_SHIFT = 4;
    static final int IN_UNCROSS = 1 << 7;
    static final int LEVELS = LedgerRecord.PAIR.ordinal() | 3 << 2;
    static final int MAKER_IS_LEVEL = 1 << 4;
    static final int TAKER_IS_LEVEL = 1 << 5;
    static final int HAS_RATES = 1 << 6;
    static final int TAKER_WAS_STOP = 1 << 7;
    private static final int NO_PAIR = -1;

    private final TransferCodec transfers = new TransferCodec();
    private Encoder out = new Encoder();
    private int lane;
    private boolean started;
    private boolean prompt;
    private int lastPair;
    private long lastPairSeq;
    private long lastTradeSeq;

    public LedgerWriter wrap(Encoder entry, int sourceLane) {
        out = entry;
        lane = sourceLane;
        started = false;
        prompt = false;
        transfers.reset();
        lastPair = NO_PAIR;
        return this;
    }

    /** Before the first record: says that the shard had put no work off, so that its stamp is its requests' too. */
    public void markPrompt() {
        prompt = true;
    }

    public void trade(LedgerTrade trade) {
        boolean sameRequest = !trade.inUncross
                && trade.pair == lastPair
                && trade.pairSeq == lastPairSeq
                && trade.tradeSeq == lastTradeSeq + 1;
        boolean hasRates = (trade.makerRates | trade.takerRates) != FeeRates.OF_PAIR;
        if (trade.makerIsLevel || trade.takerIsLevel || trade.takerWasStop || hasRates) {
            start(LEVELS
                    | (trade.makerIsLevel ? MAKER_IS_LEVEL : 0)
                    | (trade.takerIsLevel ? TAKER_IS_LEVEL : 0)
                    | (trade.takerWasStop ? TAKER_WAS_STOP : 0)
                    | (hasRates ? HAS_RATES : 0));
        }
        int totalsFlags = trade.totals.flags(trade.quantity);
        if (totalsFlags != 0 || trade.inUncross) {
            start(TOTALS | totalsFlags << TOTALS_SHIFT | (trade.inUncross ? IN_UNCROSS : 0));
        }
        start(LedgerRecord.TRADE.ordinal()
                | (sameRequest ? SAME_REQUEST : 0)
                | (trade.makerPostOnly ? MAKER_POST_ONLY : 0)
                | (trade.takerSide == Side.SELL ? TAKER_SELLS : 0)
                | (trade.takerMarket ? TAKER_MARKET : 0)
                | trade.takerTif.ordinal() << TIF_SHIFT);
        if (!sameRequest) {
            out.varint(trade.pair).varint(trade.base).varint(trade.quote);
            out.varint(trade.pairSeq).varint(trade.tradeSeq);
            out.varint(trade.takerAccount).varint(trade.takerOrder);
            out.varint(trade.takerLimit).varint(trade.takerTotal);
        }
        out.varint(trade.makerAccount).varint(trade.makerOrder).varint(trade.makerTotal);
        trade.lastQuotes
                .writeWithPrice(trade.price, out)
                .varint(trade.quantity)
                .varint(trade.baseUnits)
                .varint(trade.quoteUnits);
        out.varint(trade.makerFee).varint(trade.takerFee);
        trade.totals.write(totalsFlags, out);
        if (trade.inUncross) {
            out.varint(trade.makerLimit).varint(trade.uncrossMicros);
        }
        if (hasRates) {
            out.varint(trade.makerRates).varint(trade.takerRates).varint(trade.rebate);
        }
        lastPair = trade.pair;
        lastPairSeq = trade.pairSeq;
        lastTradeSeq = trade.tradeSeq;
    }

    public void transfer(Transfer transfer) {
        transfers.write(LedgerRecord.TRANSFER.ordinal(), transfer, output());
    }

    public void pair(Pair pair) {
        pair.write(start(LedgerRecord.PAIR.ordinal()));
    }

    public void operation(Operated operated) {
        operated.write(start(LedgerRecord.OPERATION.ordinal()));
    }

    private Encoder start(int firstByte) {
        return output().u8(firstByte);
    }

    private Encoder output() {
        if (!started) {
            out.varint(lane);
            if (prompt) {
                out.u8(PROMPT);
            }
            started = true;
        }
        return out;
    }
}
