package kestrel.protocol;

import java.math.BigDecimal;
import java.math.RoundingMode;

/**
 * A market. Inside the venue, prices are in ticks, quantities in lots and money in units.
 *
 * <p>An id keeps its grid for good. A pair that is relisted gets a new id under its old name, so that whatever names the old one is
 * still read as it was meant.
 *
 * @param base the id of the asset bought and sold
 * @param quote the id of the asset that prices are in
 * @param lotUnits base units in one lot
 * @param tickLotUnits quote units that one lot costs at a price of one tick
 * @param inPause only in news of a change to the pair: whether a breaker had it paused just after that change
 * @param origin the id that the pair was first listed with, under which its sequence numbers count
 */
public record Pair(
        int id,
        String name,
        int base,
        int quote,
        long lotUnits,
        long tickLotUnits,
        int makerFeeBps,
        int takerFeeBps,
        int marketBandBps,
        int shard,
        PairState state,
        Protection protection,
        boolean inPause,
        int origin) {
    public static final int BPS = 10_000;
    public static final int DEFAULT_MARKET_BAND_BPS = 1000;
    public static final int MAX_MARKET_BAND_BPS = 1_000_000;

    /** Added to the state's code when a protection follows. */
    private static final int PROTECTED = 1 << 6;

    /** Added to it when a block of {@link PairField}s comes last. */
    private static final int TAGGED = 1 << 7;

    public Pair(
            int id,
            String name,
            int base,
            int quote,
            long lotUnits,
            long tickLotUnits,
            int makerFeeBps,
            int takerFeeBps,
            int marketBandBps,
            int shard,
            PairState state,
            Protection protection) {
        this(
                id,
                name,
                base,
                quote,
                lotUnits,
                tickLotUnits,
                makerFeeBps,
                takerFeeBps,
                marketBandBps,
                shard,
                state,
                protection,
                false,
                id);
    }

    /** An open pair, without protection. */
    public Pair(
            int id,
            String name,
            int base,
            int quote,
            long lotUnits,
            long tickLotUnits,
            int makerFeeBps,
            int takerFeeBps,
            int marketBandBps,
            int shard) {
        this(
                id,
                name,
                base,
                quote,
                lotUnits,
                tickLotUnits,
                makerFeeBps,
                takerFeeBps,
                marketBandBps,
                shard,
                PairState.OPEN,
                Protection.NONE,
                false,
                id);
    }

    public Pair placed(int newId, int newShard) {
        return new Pair(
                newId,
                name,
                base,
                quote,
                lotUnits,
                tickLotUnits,
                makerFeeBps,
                takerFeeBps,
                marketBandBps,
                newShard,
                state,
                protection,
                inPause,
                newId);
    }

    /** These terms, as the next listing of an earlier pair. */
    public Pair succeeding(Pair earlier, int newId) {
        return new Pair(
                newId,
                earlier.name,
                base,
                quote,
                lotUnits,
                tickLotUnits,
                makerFeeBps,
                takerFeeBps,
                marketBandBps,
                earlier.shard,
                state,
                protection,
                inPause,
                earlier.origin);
    }

    public Pair withGrid(long newLotUnits, long newTickLotUnits) {
        return new Pair(
                id,
                name,
                base,
                quote,
                newLotUnits,
                newTickLotUnits,
                makerFeeBps,
                takerFeeBps,
                marketBandBps,
                shard,
                state,
                protection,
                inPause,
                origin);
    }

    private Pair withOrigin(int first) {
        return new Pair(
                id,
                name,
                base,
                quote,
                lotUnits,
                tickLotUnits,
                makerFeeBps,
                takerFeeBps,
                marketBandBps,
                shard,
                state,
                protection,
                inPause,
                first);
    }

    public boolean hasPredecessor() {
        return origin != id;
    }

    /** A price of another of its listings, rounded to the nearest of these ticks. Zero if no order could have that. */
    public long ticksOf(Pair other, long ticks) {
        BigDecimal count = product(ticks, other.tickLotUnits)
                .multiply(BigDecimal.valueOf(lotUnits))
                .divide(product(other.lotUnits, tickLotUnits), 0, RoundingMode.HALF_DOWN);
        return count.compareTo(BigDecimal.valueOf(Long.MAX_VALUE / tickLotUnits)) > 0 ? 0 : count.longValueExact();
    }

    /** The same for a quantity, rounded down. */
    public long lotsOf(Pair other, long lots) {
        return product(lots, other.lotUnits)
                .divideToIntegralValue(BigDecimal.valueOf(lotUnits))
                .min(BigDecimal.valueOf(Long.MAX_VALUE))
                .longValueExact();
    }

    /** Whether {@link #ticksOf} has no need to round. */
    public boolean isOnTick(Pair other, long ticks) {
        BigDecimal scaled = product(ticks, other.tickLotUnits).multiply(BigDecimal.valueOf(lotUnits));
        return scaled.remainder(product(other.lotUnits, tickLotUnits)).signum() == 0;
    }

    /** Whether {@link #lotsOf} has no need to round. */
    public boolean isOnLot(Pair other, long lots) {
        return product(lots, other.lotUnits).remainder(product(1, lotUnits)).signum() == 0;
    }

    private static BigDecimal product(long a, long b) {
        return BigDecimal.valueOf(a).multiply(BigDecimal.valueOf(b));
    }

    public Pair withFees(int makerBps, int takerBps) {
        return new Pair(
                id,
                name,
                base,
                quote,
                lotUnits,
                tickLotUnits,
                makerBps,
                takerBps,
                marketBandBps,
                shard,
                state,
                protection,
                inPause,
                origin);
    }

    public Pair withState(PairState next) {
        return new Pair(
                id,
                name,
                base,
                quote,
                lotUnits,
                tickLotUnits,
                makerFeeBps,
                takerFeeBps,
                marketBandBps,
                shard,
                next,
                protection,
                inPause,
                origin);
    }

    public Pair withProtection(Protection next) {
        return new Pair(
                id,
                name,
                base,
                quote,
                lotUnits,
                tickLotUnits,
                makerFeeBps,
                takerFeeBps,
                marketBandBps,
                shard,
                state,
                next,
                inPause,
                origin);
    }

    public Pair withPause(boolean paused) {
        return new Pair(
                id,
                name,
                base,
                quote,
                lotUnits,
                tickLotUnits,
                makerFeeBps,
                takerFeeBps,
                marketBandBps,
                shard,
                state,
                protection,
                paused,
                origin);
    }

    /** Quote units. Like all money arithmetic here, throws {@link ArithmeticException} on overflow. */
    public long cost(long ticks, long lots) {
        return Math.multiplyExact(Math.multiplyExact(ticks, lots), tickLotUnits);
    }

    public long baseUnits(long lots) {
        return Math.multiplyExact(lots, lotUnits);
    }

    /** What one side gives for a trade, which is also what a limit order locks. */
    public long paid(Side side, long ticks, long lots) {
        // Without a branch on the side, which could not be predicted.
        long buys = side == Side.BUY ? -1 : 0;
        long perLot = lotUnits + ((tickLotUnits - lotUnits) & buys);
        return Math.multiplyExact(Math.multiplyExact(1 + ((ticks - 1) & buys), lots), perLot);
    }

    /** What one side gets from a trade, before its fee. */
    public long received(Side side, long ticks, long lots) {
        return paid(side.opposite(), ticks, lots);
    }

    public int paidAsset(Side side) {
        return side == Side.BUY ? quote : base;
    }

    public int receivedAsset(Side side) {
        return paidAsset(side.opposite());
    }

    /** Rounds up, and is at most {@code received}. */
    public static long fee(long received, int bps) {
        return FeeRates.fee(received, FeeRates.ofBps(bps));
    }

    public void write(Encoder out) {
        out.varint(id).text(name).varint(base).varint(quote).varint(lotUnits).varint(tickLotUnits);
        out.varint(makerFeeBps).varint(takerFeeBps).varint(marketBandBps).varint(shard);
        boolean isProtected = !protection.equals(Protection.NONE);
        Fields fields = protection
                .breaker()
                .addTo(Fields.NONE)
                .with(PairField.IN_PAUSE, inPause ? 1 : 0)
                .with(PairField.IDS_SINCE_ORIGIN, (long) id - origin);
        out.u8(state.ordinal() | (isProtected ? PROTECTED : 0) | (fields.isEmpty() ? 0 : TAGGED));
        if (isProtected) {
            protection.write(out);
        }
        if (!fields.isEmpty()) {
            fields.write(out);
        }
    }

    public static Pair read(Decoder in) {
        Pair pair = new Pair(
                in.count(),
                in.text(),
                in.count(),
                in.count(),
                in.varint(),
                in.varint(),
                in.count(),
                in.count(),
                in.count(),
                in.count());
        int code = in.u8();
        PairState state = in.openCode(PairState.values(), code & ~(PROTECTED | TAGGED));
        Protection protection = (code & PROTECTED) == 0 ? Protection.NONE : Protection.read(in);
        Fields fields = (code & TAGGED) == 0 ? Fields.NONE : PairField.read(in);
        return pair.withState(state)
                .withProtection(protection.with(Breaker.of(fields)))
                .withPause(fields.number(PairField.IN_PAUSE) != 0)
                .withOrigin(Decoder.toCount(pair.id - fields.number(PairField.IDS_SINCE_ORIGIN)));
    }
}
