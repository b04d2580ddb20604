package kestrel.protocol;

/**
 * A pair's guards against mistaken orders. Zero turns one off.
 *
 * @param collarBps how far above the last trade an order may buy, and how far below it one may sell
 * @param minValueUnits the least that an order's quantity may be worth, in quote units
 * @param maxLots the largest quantity of one order
 */
public record Protection(int collarBps, long minValueUnits, long maxLots, Breaker breaker) {
    /**
     * The first three are off until they are set, since the right values depend on a pair's prices. Set them for any pair
     * that customers trade, to turn mistaken orders away before they trip its {@link Breaker}. Neither their gain nor their
     * cost was measured (journal/price-protection.md).
     */
    public static final Protection NONE = new Protection(0, 0, 0);

    public static final int MAX_COLLAR_BPS = 1_000_000;

    /** With no breaker. */
    public Protection(int collarBps, long minValueUnits, long maxLots) {
        this(collarBps, minValueUnits, maxLots, Breaker.NONE);
    }

    public Protection with(Breaker next) {
        return new Protection(collarBps, minValueUnits, maxLots, next);
    }

    /** Divides, since the value of a large order may overflow. The price is positive. */
    public boolean isTooSmall(Pair pair, long ticks, long lots) {
        return minValueUnits != 0 && lots < Math.ceilDiv(Math.ceilDiv(minValueUnits, pair.tickLotUnits()), ticks);
    }

    public boolean isTooLarge(long lots) {
        return maxLots != 0 && lots > maxLots;
    }

    /** Without the breaker, which is among a pair's tagged fields. */
    public void write(Encoder out) {
        out.varint(collarBps).varint(minValueUnits).varint(maxLots);
    }

    public static Protection read(Decoder in) {
        return new Protection(in.count(), in.varint(), in.varint());
    }
}
