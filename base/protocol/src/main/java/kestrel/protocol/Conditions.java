package kestrel.protocol;

/**
 * What triggers an order and what it then becomes, or how much of it shows. An order has none once it has been triggered.
 *
 * @param stopPrice in ticks
 * @param isOco whether the order rests on its book meanwhile
 * @param stopLimitPrice in ticks: the price at which an {@code oco} enters again. With zero it enters as a market order
 * @param maxSpend for an {@code oco} buy with no such price: the units that all its fills together may cost
 * @param trail in ticks: how far a trailing stop's price stays from the best trade since it arrived. Only its shard knows that price
 * @param trailBps the same, in basis points of that trade's price
 * @param displayLots of an iceberg: the most that market data shows of it
 */
public record Conditions(
        long stopPrice,
        boolean isOco,
        long stopLimitPrice,
        long maxSpend,
        long trail,
        long trailBps,
        long displayLots) {
    public static final Conditions NONE = new Conditions(0, false, 0, 0, 0, 0, 0);

    public static final long MAX_TRAIL = Long.MAX_VALUE / 2;
    public static final long MAX_TRAIL_BPS = 9_999;

    /** An iceberg shows at least this share of its quantity, which bounds the trades that it can cause. */
    public static final int MAX_PARTS = 1000;

    public static Conditions ofIceberg(long displayLots) {
        return new Conditions(0, false, 0, 0, 0, 0, displayLots);
    }

    public static Conditions ofOco(long stopPrice, long stopLimitPrice, long maxSpend) {
        return new Conditions(stopPrice, true, stopLimitPrice, maxSpend, 0, 0, 0);
    }

    /** From its {@link #trigger}. */
    public static Conditions ofStop(long trigger) {
        if (trigger >= 0) {
            return trigger == 0 ? NONE : new Conditions(trigger, false, 0, 0, 0, 0, 0);
        }
        boolean inBps = trigger % 2 != 0;
        return new Conditions(0, false, 0, 0, inBps ? 0 : -trigger / 2, inBps ? -trigger / 2 : 0, 0);
    }

    /** The stop price or the trail in one number. A trail is doubled and negated, and one less if it is in basis points. */
    public long trigger() {
        return stopPrice - 2 * (trail + trailBps) - Long.signum(trailBps);
    }

    public boolean trails() {
        return trail != 0 || trailBps != 0;
    }

    public boolean isNone() {
        return (stopPrice | stopLimitPrice | maxSpend | trail | trailBps | displayLots) == 0 && !isOco;
    }

    /** Whether they keep the order off its book. */
    public boolean waits() {
        return (stopPrice != 0 || trails()) && !isOco;
    }

    /** Whether they must be sent beside an {@link OrderState}, whose own numbers have room only for those of a waiting stop. */
    public boolean needOwnRecord() {
        return isOco || displayLots != 0;
    }

    /** Whether an order of so many lots in all may have these conditions. */
    public boolean showsEnoughOf(long lots) {
        return displayLots == 0 || displayLots >= Math.ceilDiv(lots, MAX_PARTS);
    }

    /** A replace keeps the prices that it leaves out. */
    public Conditions amendedBy(Request replace) {
        Conditions asked = replace.conditions();
        Conditions trigger = asked.waits() ? asked : this;
        long limit = asked.stopLimitPrice != 0 ? asked.stopLimitPrice : stopLimitPrice;
        return new Conditions(trigger.stopPrice, isOco, limit, maxSpend, trigger.trail, trigger.trailBps, displayLots);
    }

    /** For an {@code oco}: a sell's stop price must be below the price at which it rests, and a buy's above. */
    public boolean isOnItsSideOf(Side side, long price) {
        return side == Side.BUY ? stopPrice > price : stopPrice < price;
    }

    /**
     * What an {@code oco} must have locked: enough for the dearer of its two ways. It is the largest long if that overflows.
     *
     * @param filledValue see {@link OrderState#filledValue}
     */
    public long lock(Pair pair, Side side, long price, long openLots, long filledValue) {
        if (side == Side.SELL || openLots <= 0) {
            return pair.baseUnits(Math.max(0, openLots));
        }
        long dearest = Math.max(price, stopLimitPrice);
        return TermsCheck.fits(pair, dearest, openLots)
                ? Math.max(pair.cost(dearest, openLots), unspent(pair, filledValue))
                : Long.MAX_VALUE;
    }

    /** What fills of this value have left of {@link #maxSpend}. */
    public long unspent(Pair pair, long filledValue) {
        return filledValue > maxSpend / pair.tickLotUnits() ? 0 : maxSpend - filledValue * pair.tickLotUnits();
    }

    /** As a blob, so that a reader can pass over what a later release adds. */
    public void write(Encoder out) {
        out.blob(new Encoder(32)
                .varint(stopPrice)
                .flag(isOco)
                .varint(stopLimitPrice)
                .varint(maxSpend)
                .varint(trail)
                .varint(trailBps)
                .varint(displayLots));
    }

    public static Conditions read(Decoder in) {
        Decoder blob = in.blob(new Decoder());
        return new Conditions(
                blob.varint(), blob.flag(), blob.varint(), blob.varint(), blob.varint(), blob.varint(), blob.varint());
    }
}
