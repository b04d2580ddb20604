package kestrel.protocol;

/**
 * A market. Inside the venue, prices are in ticks, quantities in lots and money in units.
 *
 * @param base the id of the asset bought and sold
 * @param quote the id of the asset that prices are in
 * @param lotUnits base units in one lot
 * @param tickLotUnits quote units that one lot costs at a price of one tick
 * @param inPause only in news of a change to the pair: whether a breaker had it paused just after that change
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
        boolean inPause) {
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
                false);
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
                Protection.NONE);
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
                inPause);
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
                inPause);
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
                inPause);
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
                inPause);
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
                paused);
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

    /** Rounds up, and is at most {@code received}. Split so that no product overflows. */
    public static long fee(long received, int bps) {
        long rate = Math.min(bps, BPS);
        return received / BPS * rate + Math.ceilDiv(received % BPS * rate, BPS);
    }

    public void write(Encoder out) {
        out.varint(id).text(name).varint(base).varint(quote).varint(lotUnits).varint(tickLotUnits);
        out.varint(makerFeeBps).varint(takerFeeBps).varint(marketBandBps).varint(shard);
        boolean isProtected = !protection.equals(Protection.NONE);
        Fields fields = protection.breaker().addTo(Fields.NONE).with(PairField.IN_PAUSE, inPause ? 1 : 0);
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
                .withPause(fields.number(PairField.IN_PAUSE) != 0);
    }
}
