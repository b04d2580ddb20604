package kestrel.protocol;

/**
 * One match. The taker is the order of the request that caused it. Each side's lock falls by what it paid, and the
 * taker's also by {@link #takerReleased}.
 */
public final class Trade {
    public long tradeSeq;
    public long makerAccount;
    public long makerOrder;
    /** The maker order's whole quantity in lots, for the ledger's record of its terms. */
    public long makerTotal;

    public boolean makerPostOnly;
    /** In ticks: the maker's price. */
    public long price;
    /** In lots. */
    public long quantity;
    /** Fees are in units of the asset that each side receives. */
    public long makerFee;

    public long takerFee;
    /** Units that a better price saved a limit buyer. */
    public long takerReleased;

    public final TradeTotals totals = new TradeTotals();

    public void write(Encoder out) {
        int totalsFlags = totals.flags(quantity);
        out.varint(tradeSeq)
                .varint(makerAccount)
                .varint(makerOrder)
                .varint(makerTotal)
                .u8(totalsFlags << 1 | (makerPostOnly ? 1 : 0));
        out.varint(price).varint(quantity).varint(makerFee).varint(takerFee).varint(takerReleased);
        totals.write(totalsFlags, out);
    }

    public void read(Decoder in) {
        tradeSeq = in.varint();
        makerAccount = in.varint();
        makerOrder = in.varint();
        makerTotal = in.varint();
        int flags = in.u8();
        makerPostOnly = (flags & 1) != 0;
        price = in.varint();
        quantity = in.varint();
        makerFee = in.varint();
        takerFee = in.varint();
        takerReleased = in.varint();
        totals.read(flags >> 1, price, quantity, in);
    }
}
