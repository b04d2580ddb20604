package kestrel.protocol.ledger;

import java.util.Objects;
import kestrel.protocol.Decoder;
import kestrel.protocol.FeeRates;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Pair;
import kestrel.protocol.Side;
import kestrel.protocol.Stamp;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.Transfer;
import kestrel.protocol.TransferCodec;
import kestrel.protocol.operate.Operated;
import kestrel.protocol.operate.ReverseTrade;
import org.jspecify.annotations.Nullable;

/** Reads what a {@link LedgerWriter} wrote. */
public final class LedgerReader {
    private static final LedgerRecord[] KINDS = LedgerRecord.values();
    private static final TimeInForce[] TIFS = TimeInForce.values();

    public final LedgerTrade trade = new LedgerTrade();
    public final Transfer transfer = new Transfer();

    private final TransferCodec transfers = new TransferCodec();
    private Decoder in = new Decoder();
    private int lane;
    private boolean seenTrade;
    private boolean prompt;
    private LedgerRecord kind = LedgerRecord.PAIR;
    private @Nullable Pair pair;
    private @Nullable Operated operated;

    /** Starts on an entry, taking its lane from {@code entry}. */
    public LedgerReader wrap(Decoder entry) {
        in = entry;
        lane = in.count();
        prompt = in.hasRemaining() && in.array()[in.offset()] == LedgerWriter.PROMPT;
        if (prompt) {
            in.skip(1);
        }
        seenTrade = false;
        transfers.reset();
        return this;
    }

    /** The lane whose entry, with the same stamp, this one comes from. Only shards' lanes give trades. */
    public int lane() {
        return lane;
    }

    /** See {@link LedgerWriter#markPrompt}. Earlier releases marked no entry. */
    public boolean isPrompt() {
        return prompt;
    }

    public boolean hasNext() {
        return in.hasRemaining();
    }

    /** Fills {@link #trade}, {@link #transfer}, {@link #operated} or {@link #pair}, and says which. */
    public LedgerRecord next() {
        int firstByte = in.u8();
        int levels = 0;
        if ((firstByte & ((1 << LedgerWriter.TOTALS_SHIFT) - 1)) == LedgerWriter.LEVELS) {
            levels = firstByte;
            firstByte = in.u8();
        }
        trade.makerIsLevel = (levels & LedgerWriter.MAKER_IS_LEVEL) != 0;
        trade.takerIsLevel = (levels & LedgerWriter.TAKER_IS_LEVEL) != 0;
        trade.takerWasStop = (levels & LedgerWriter.TAKER_WAS_STOP) != 0;
        int prefix = 0;
        if ((firstByte & ((1 << LedgerWriter.TOTALS_SHIFT) - 1)) == LedgerWriter.TOTALS) {
            prefix = firstByte;
            firstByte = in.u8();
        }
        kind = KINDS[firstByte & LedgerWriter.KIND_MASK];
        switch (kind) {
            case TRADE -> readTrade(firstByte, prefix, (levels & LedgerWriter.HAS_RATES) != 0);
            case TRANSFER -> transfers.read(firstByte, in, transfer);
            case PAIR -> pair = Pair.read(in);
            case OPERATION -> operated = Operated.read(in);
        }
        return kind;
    }

    /** Reads the rest of the entry, which has this stamp. */
    public void visit(long stamp, LedgerVisitor visitor) {
        while (hasNext()) {
            visitor.record(stamp, next(), this);
        }
    }

    /** Of the record last read, in an entry with this stamp. */
    public long timeMicros(long stamp) {
        return kind == LedgerRecord.TRADE ? trade.timeMicros(stamp) : Stamp.micros(stamp);
    }

    /** The same as a stamp, by which the record belongs to a period. */
    public long timeStamp(long stamp) {
        return timeMicros(stamp) < Stamp.micros(stamp) ? Stamp.at(timeMicros(stamp)) : stamp;
    }

    public Pair pair() {
        return Objects.requireNonNull(pair);
    }

    public Operated operated() {
        return Objects.requireNonNull(operated);
    }

    /** Null unless the record last read is one. */
    public @Nullable ReverseTrade reversal() {
        return kind == LedgerRecord.OPERATION && operated().operation() instanceof ReverseTrade reversal
                ? reversal
                : null;
    }

    /** Gives the postings of the record last read. */
    public void postings(PostingSink sink) {
        if (kind == LedgerRecord.TRADE) {
            trade.postings(sink);
        } else if (kind == LedgerRecord.OPERATION) {
            operated().operation().postings(sink);
        } else if (kind == LedgerRecord.TRANSFER && transfer.units != 0) {
            sink.post(PostingSink.OUTSIDE_WORLD, transfer.asset, -transfer.units);
            sink.post(transfer.account, transfer.asset, transfer.units);
        }
    }

    private void readTrade(int firstByte, int prefix, boolean hasRates) {
        trade.makerPostOnly = (firstByte & LedgerWriter.MAKER_POST_ONLY) != 0;
        trade.takerSide = (firstByte & LedgerWriter.TAKER_SELLS) != 0 ? Side.SELL : Side.BUY;
        trade.takerMarket = (firstByte & LedgerWriter.TAKER_MARKET) != 0;
        trade.takerTif = TIFS[firstByte >> LedgerWriter.TIF_SHIFT];
        if ((firstByte & LedgerWriter.SAME_REQUEST) == 0) {
            readRequest();
        } else if (seenTrade) {
            trade.tradeSeq++;
        } else {
            throw new MalformedException("an entry's first trade refers to an earlier one");
        }
        seenTrade = true;
        trade.makerAccount = in.varint();
        trade.makerOrder = in.varint();
        trade.makerTotal = in.varint();
        trade.price = trade.lastQuotes.readWithPrice(in);
        trade.quantity = in.varint();
        trade.baseUnits = in.varint();
        trade.quoteUnits = in.varint();
        trade.makerFee = in.varint();
        trade.takerFee = in.varint();
        int totalsFlags = (prefix & ~LedgerWriter.IN_UNCROSS) >> LedgerWriter.TOTALS_SHIFT;
        trade.totals.read(totalsFlags, trade.price, trade.quantity, in);
        trade.inUncross = (prefix & LedgerWriter.IN_UNCROSS) != 0;
        trade.makerLimit = trade.inUncross ? in.varint() : trade.price;
        trade.uncrossMicros = trade.inUncross ? in.varint() : 0;
        trade.makerRates = hasRates ? in.varint() : FeeRates.OF_PAIR;
        trade.takerRates = hasRates ? in.varint() : FeeRates.OF_PAIR;
        trade.rebate = hasRates ? in.varint() : 0;
    }

    private void readRequest() {
        trade.pair = in.count();
        trade.base = in.count();
        trade.quote = in.count();
        trade.pairSeq = in.varint();
        trade.tradeSeq = in.varint();
        trade.takerAccount = in.varint();
        trade.takerOrder = in.varint();
        trade.takerLimit = in.varint();
        trade.takerTotal = in.varint();
    }
}
