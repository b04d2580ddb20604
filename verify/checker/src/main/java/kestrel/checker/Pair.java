package kestrel.checker;

import java.math.BigDecimal;
import java.math.RoundingMode;

/**
 * A pair's terms. Pair and asset ids are the caller's own, from 0 to {@link #MAX_ID}.
 *
 * @param basePerLot units of the base asset in one lot
 * @param quotePerTickLot units of the quote asset that one lot costs at a price of one tick
 */
public record Pair(
        int id,
        int baseAsset,
        int quoteAsset,
        long basePerLot,
        long quotePerTickLot,
        int makerFeeBps,
        int takerFeeBps,
        int marketBandBps,
        Guards guards) {
    public static final int MAX_ID = 65_535;

    /** Without price protection. */
    public Pair(
            int id,
            int baseAsset,
            int quoteAsset,
            long basePerLot,
            long quotePerTickLot,
            int makerFeeBps,
            int takerFeeBps,
            int marketBandBps) {
        this(
                id,
                baseAsset,
                quoteAsset,
                basePerLot,
                quotePerTickLot,
                makerFeeBps,
                takerFeeBps,
                marketBandBps,
                Guards.NONE);
    }

    public Pair {
        if ((id | baseAsset | quoteAsset) >>> Character.SIZE != 0 || baseAsset == quoteAsset) {
            throw new IllegalArgumentException("pair " + id + " needs two assets, and ids from 0 to " + MAX_ID);
        }
        if (basePerLot <= 0 || quotePerTickLot <= 0 || (makerFeeBps | takerFeeBps | marketBandBps) < 0) {
            throw new IllegalArgumentException("pair " + id + " needs a positive grid and no negative fee or band");
        }
    }

    /** Its next listing. */
    Pair relisted(int newId, long newBasePerLot, long newQuotePerTickLot) {
        Guards next = new Guards(
                guards.collarBps(),
                guards.minValue(),
                guards.maxQuantity() * basePerLot / newBasePerLot,
                guards.breaker());
        return new Pair(
                newId,
                baseAsset,
                quoteAsset,
                newBasePerLot,
                newQuotePerTickLot,
                makerFeeBps,
                takerFeeBps,
                marketBandBps,
                next);
    }

    /** The nearest of its ticks to a price of another listing, or the lower of two. */
    long ticksOf(Pair other, long price) {
        BigDecimal value = BigDecimal.valueOf(price).multiply(BigDecimal.valueOf(other.quotePerTickLot));
        BigDecimal tick = BigDecimal.valueOf(quotePerTickLot).multiply(BigDecimal.valueOf(other.basePerLot));
        return value.multiply(BigDecimal.valueOf(basePerLot))
                .divide(tick, RoundingMode.HALF_DOWN)
                .longValue();
    }
}
