package kestrel.protocol;

/**
 * How much each order of a trade has filled, that trade included. An id is free again once its order has ended, so nobody could add
 * this up from the trades alone. An order's first fill needs no bytes.
 */
public final class TradeTotals {
    /** How many bits {@link #flags} uses. */
    public static final int FLAG_BITS = 3;

    static final int KNOWN = 1;
    private static final int MAKER_HAD_FILLS = 2;
    static final int TAKER_HAD_FILLS = 4;

    /** In lots. All four are zero in the trades of releases before 0.6.0. */
    public long makerFilled;

    /** See {@link OrderState#filledValue}. */
    public long makerValue;

    public long takerFilled;
    public long takerValue;

    public boolean areKnown() {
        return makerFilled != 0;
    }

    public void set(long newMakerFilled, long newMakerValue, long newTakerFilled, long newTakerValue) {
        makerFilled = newMakerFilled;
        makerValue = newMakerValue;
        takerFilled = newTakerFilled;
        takerValue = newTakerValue;
    }

    public void set(TradeTotals other) {
        set(other.makerFilled, other.makerValue, other.takerFilled, other.takerValue);
    }

    /** For a trade of this many lots. Zero if the totals are not known. */
    public int flags(long lots) {
        return areKnown()
                ? KNOWN | (makerFilled == lots ? 0 : MAKER_HAD_FILLS) | (takerFilled == lots ? 0 : TAKER_HAD_FILLS)
                : 0;
    }

    /** What the flags leave unsaid. */
    public void write(int flags, Encoder out) {
        if ((flags & MAKER_HAD_FILLS) != 0) {
            out.varint(makerFilled).varint(makerValue);
        }
        if ((flags & TAKER_HAD_FILLS) != 0) {
            out.varint(takerFilled).varint(takerValue);
        }
    }

    public void read(int flags, long price, long lots, Decoder in) {
        if (flags == 0) {
            set(0, 0, 0, 0);
            return;
        }
        if ((flags & KNOWN) == 0 || flags >> FLAG_BITS != 0) {
            throw new MalformedException("a trade has unknown flags");
        }
        set(lots, price * lots, lots, price * lots);
        if ((flags & MAKER_HAD_FILLS) != 0) {
            makerFilled = in.varint();
            makerValue = in.varint();
        }
        if ((flags & TAKER_HAD_FILLS) != 0) {
            takerFilled = in.varint();
            takerValue = in.varint();
        }
    }
}
