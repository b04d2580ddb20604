package kestrel.protocol;

/**
 * One match. The taker is the order of the request that caused it. Each side's lock falls by what it paid, and by
 * what the trade releases. In an uncross both orders were resting, and the later one counts as the taker.
 */
public final class Trade {
    private static final int IN_UNCROSS = 1 << (TradeTotals.FLAG_BITS + 1);
    private static final int MAKER_IS_LEVEL = IN_UNCROSS << 1;
    private static final int TAKER_IS_LEVEL = IN_UNCROSS << 2;
    /** Fee rates, a release for a maker outside an uncross, or an iceberg's next part. */
    private static final int HAS_MORE = IN_UNCROSS << 3;

    public long tradeSeq;
    public long makerAccount;
    public long makerOrder;
    /** The maker order's whole quantity in lots, for the ledger's record of its terms. */
    public long makerTotal;

    public boolean makerPostOnly;
    /** If so, {@link #makerOrder} is the id of the quote that made the level. */
    public boolean makerIsLevel;
    /** Only in an uncross. */
    public boolean takerIsLevel;
    /** In ticks: the maker's price, or that of the uncross. */
    public long price;
    /** In lots. */
    public long quantity;
    /** Fees are in units of the asset that each side receives. */
    public long makerFee;

    public long takerFee;

    /** The part of the taker's fee that goes to the maker. */
    public long rebate;

    /** The {@link FeeRates} with which each order was accepted. */
    public long makerRates;

    public long takerRates;
    /** Units that a better price saved a limit buyer. */
    public long takerReleased;

    /** Units that the maker no longer needs: in an uncross, or as an {@code oco} buy whose other way was dearer. */
    public long makerReleased;

    /** If the trade has one of its orders show its next part, at the back of its price: that part's public id. Otherwise zero. */
    public long nextPartId;

    /** Only in an uncross. */
    public boolean nextPartIsTakers;

    public final TradeTotals totals = new TradeTotals();
    public final LastQuotes lastQuotes = new LastQuotes();

    /** The fields below hold only if this is set. */
    public boolean inUncross;

    public long makerLimit;
    /** When the uncross began. */
    public long uncrossMicros;

    /** For a trade in an entry with this stamp. */
    public long timeMicros(long stamp) {
        return inUncross ? uncrossMicros : Stamp.micros(stamp);
    }

    /** See {@link #nextPartId}. Zero if it is the other order's. */
    public long nextPartIdOf(boolean maker) {
        return maker == nextPartIsTakers ? 0 : nextPartId;
    }

    /** The price at which the maker rested. */
    public long makerPrice() {
        return inUncross ? makerLimit : price;
    }

    /** Sets the fees and the rebate from the rates, given the units that each side receives. */
    public void charge(Pair pair, long makerGets, long takerGets) {
        int makerRate = FeeRates.maker(makerRates, pair);
        makerFee = FeeRates.fee(makerGets, makerRate);
        takerFee = FeeRates.fee(
                takerGets, inUncross ? FeeRates.maker(takerRates, pair) : FeeRates.taker(takerRates, pair));
        rebate = inUncross ? 0 : FeeRates.rebate(takerGets, takerFee, makerRate);
    }

    /** Whether a trade with this byte of flags can be a {@link PlainTrade}. */
    static boolean isAmidSweep(byte flags) {
        return flags >> 1 == (TradeTotals.KNOWN | TradeTotals.TAKER_HAD_FILLS);
    }

    public void write(Encoder out) {
        int totalsFlags = totals.flags(quantity);
        boolean hasMore =
                (makerRates | takerRates) != FeeRates.OF_PAIR || (makerReleased != 0 && !inUncross) || nextPartId != 0;
        out.varint(tradeSeq)
                .varint(makerAccount)
                .varint(makerOrder)
                .varint(makerTotal)
                .u8(totalsFlags << 1
                        | (makerPostOnly ? 1 : 0)
                        | (inUncross ? IN_UNCROSS : 0)
                        | (makerIsLevel ? MAKER_IS_LEVEL : 0)
                        | (takerIsLevel ? TAKER_IS_LEVEL : 0)
                        | (hasMore ? HAS_MORE : 0));
        lastQuotes
                .writeWithPrice(price, out)
                .varint(quantity)
                .varint(makerFee)
                .varint(takerFee)
                .varint(takerReleased);
        totals.write(totalsFlags, out);
        if (inUncross) {
            out.varint(makerLimit).varint(makerReleased).varint(uncrossMicros);
        }
        if (hasMore) {
            out.varint(makerRates).varint(takerRates).varint(rebate).varint(inUncross ? 0 : makerReleased);
            out.signed(nextPartIsTakers ? -nextPartId : nextPartId);
        }
    }

    public void read(Decoder in) {
        tradeSeq = in.varint();
        makerAccount = in.varint();
        makerOrder = in.varint();
        makerTotal = in.varint();
        int flags = in.u8();
        makerPostOnly = (flags & 1) != 0;
        price = lastQuotes.readWithPrice(in);
        quantity = in.varint();
        makerFee = in.varint();
        takerFee = in.varint();
        takerReleased = in.varint();
        totals.read((flags & ~(IN_UNCROSS | MAKER_IS_LEVEL | TAKER_IS_LEVEL | HAS_MORE)) >> 1, price, quantity, in);
        makerIsLevel = (flags & MAKER_IS_LEVEL) != 0;
        takerIsLevel = (flags & TAKER_IS_LEVEL) != 0;
        inUncross = (flags & IN_UNCROSS) != 0;
        makerReleased = 0;
        if (inUncross) {
            makerLimit = in.varint();
            makerReleased = in.varint();
            uncrossMicros = in.varint();
        }
        boolean hasMore = (flags & HAS_MORE) != 0;
        makerRates = hasMore ? in.varint() : FeeRates.OF_PAIR;
        takerRates = hasMore ? in.varint() : FeeRates.OF_PAIR;
        rebate = hasMore ? in.varint() : 0;
        makerReleased += hasMore ? in.varint() : 0;
        long nextPart = hasMore ? in.signed() : 0;
        nextPartId = Math.abs(nextPart);
        nextPartIsTakers = nextPart < 0;
    }
}
