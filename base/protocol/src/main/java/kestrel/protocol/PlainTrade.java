package kestrel.protocol;

import static kestrel.protocol.VarintWindow.after;

/**
 * The fast path for the trades of a sweep, as a shard's log is turned into clients' reports. It takes a trade with its
 * maker's {@code done}, where the taker has traded before, the maker fills at once, and neither has options or a fee
 * class. A market crash is little else. The numbers are not decoded: they are found by where they end, and copied.
 */
public final class PlainTrade {
    private static final int MAKER_DONE =
            LaneRecord.DONE.firstByte() | Subject.MAKER.ordinal() << ResultWriter.SUBJECT_SHIFT;

    /** Its first byte, its outcome, and that it releases nothing. */
    private static final int FILLED = MAKER_DONE | Outcome.FILLED.ordinal() << Byte.SIZE;

    private static final int FILLED_BYTES = 3;
    private static final int FILLED_MASK = 0xFF_FFFF & ~ResultWriter.SELL;

    /** More than either side's records take, with the words that are copied beyond them. */
    private static final int WRITTEN_BYTES = 3 * VarintWindow.BYTES;

    public long makerAccount;

    private final Decoder spare = new Decoder();
    private byte[] bytes = {};

    // Where each number starts. The next one's start is its end, but for the flags after the maker's total.
    private int tradeSeqAt;
    private int accountAt;
    private int priceAt;
    private int quantityAt;
    private int makerFeeAt;
    private int takerFeeAt;
    private int releasedAt;
    private int takerTotalsAt;
    private int doneAt;

    PlainTrade() {}

    /** Takes the next two records if they are such a trade. Otherwise it leaves the entry as it was. */
    boolean read(Decoder entry) {
        byte[] source = entry.array();
        int start = entry.offset() + 1;
        if (start > source.length - VarintWindow.READ_BYTES || source[start - 1] != LaneRecord.TRADE.firstByte()) {
            return false;
        }
        long ends = VarintWindow.ends(source, start);
        tradeSeqAt = start;
        accountAt = start + after(ends);
        ends &= ends - 1;
        int orderAt = start + after(ends);
        // The order, its total and the flags.
        ends &= ends - 1;
        ends &= ends - 1;
        int flagsAt = start + after(ends);
        ends &= ends - 1;
        priceAt = start + after(ends);
        ends &= ends - 1;
        quantityAt = start + after(ends);
        ends &= ends - 1;
        makerFeeAt = start + after(ends);
        ends &= ends - 1;
        takerFeeAt = start + after(ends);
        ends &= ends - 1;
        releasedAt = start + after(ends);
        ends &= ends - 1;
        takerTotalsAt = start + after(ends);
        ends &= ends - 1;
        ends &= ends - 1;
        doneAt = start + after(ends);
        int length = 1 + after(ends) + FILLED_BYTES;
        if (ends == 0
                || length > entry.remaining()
                || !Trade.isAmidSweep(source[flagsAt])
                || (Bytes.getInt(source, doneAt) & FILLED_MASK) != FILLED) {
            return false;
        }
        bytes = source;
        makerAccount = number(accountAt, orderAt);
        entry.skip(length);
        return true;
    }

    /** Writes the taker's totals, then this byte, and then the trade's number, price and quantity, and the taker's fee. */
    public void copyForTaker(int fillByte, Encoder out) {
        int at = out.reserve(WRITTEN_BYTES);
        byte[] to = out.array();
        at = copy(takerTotalsAt, doneAt, to, at);
        to[at++] = (byte) fillByte;
        at = copy(tradeSeqAt, accountAt, to, at);
        at = copy(priceAt, makerFeeAt, to, at);
        out.rewind(copy(takerFeeAt, releasedAt, to, at));
    }

    /**
     * Writes the amounts of the maker's {@link OrderState}, then this byte, and then the trade's number, price and quantity, and the
     * maker's fee, account, order and total.
     */
    public void copyForMaker(int fillByte, Encoder out) {
        int at = out.reserve(WRITTEN_BYTES);
        byte[] to = out.array();
        at = copy(priceAt, makerFeeAt, to, at);
        at = copy(quantityAt, makerFeeAt, to, at);
        at = Bytes.putVarint(to, at, number(priceAt, quantityAt) * number(quantityAt, makerFeeAt));
        to[at++] = (byte) fillByte;
        at = copy(tradeSeqAt, accountAt, to, at);
        at = copy(priceAt, takerFeeAt, to, at);
        out.rewind(copy(accountAt, priceAt - 1, to, at));
    }

    private long number(int from, int end) {
        return VarintWindow.varint(bytes, from, end - from, spare);
    }

    private int copy(int from, int end, byte[] to, int at) {
        if (end - from <= Long.BYTES) {
            Bytes.putLong(to, at, Bytes.getLong(bytes, from));
        } else {
            System.arraycopy(bytes, from, to, at, end - from);
        }
        return at + end - from;
    }
}
