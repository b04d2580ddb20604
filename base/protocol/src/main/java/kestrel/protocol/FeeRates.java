package kestrel.protocol;

import java.math.BigDecimal;

/**
 * A fee class's two rates, packed into the one number that an order carries, and the arithmetic of fees and rebates. A rate is in
 * millionths, which are hundredths of a basis point. Only a maker's can be negative.
 */
public final class FeeRates {
    /** Of an order whose account has no class. It pays what its pair charges when it trades. */
    public static final long OF_PAIR = 0;

    public static final int WHOLE = 1_000_000;
    public static final int PER_BPS = WHOLE / Pair.BPS;
    public static final int BPS_DECIMALS = 2;

    private static final int TAKER_BITS = 20;

    private FeeRates() {}

    public static long of(int makerRate, int takerRate) {
        return (Encoder.zigzag(makerRate) << TAKER_BITS | takerRate) + 1;
    }

    public static int maker(long rates, Pair pair) {
        return rates == OF_PAIR ? ofBps(pair.makerFeeBps()) : (int) Decoder.unzigzag((rates - 1) >>> TAKER_BITS);
    }

    public static int taker(long rates, Pair pair) {
        return rates == OF_PAIR ? ofBps(pair.takerFeeBps()) : (int) (rates - 1) & ((1 << TAKER_BITS) - 1);
    }

    public static int ofBps(int bps) {
        return Math.min(bps, Pair.BPS) * PER_BPS;
    }

    public static String bpsText(int rate) {
        return bps(rate).toPlainString();
    }

    public static BigDecimal bps(int rate) {
        return BigDecimal.valueOf(rate, BPS_DECIMALS).stripTrailingZeros();
    }

    /** Rounds up, and is zero for a negative rate. Split so that no product overflows. */
    public static long fee(long received, int rate) {
        long charged = Math.max(rate, 0);
        return received / WHOLE * charged + Math.ceilDiv(received % WHOLE * charged, WHOLE);
    }

    /** Rounds down, and is zero unless the rate is negative. */
    public static long rebate(long takerReceived, long takerFee, int makerRate) {
        if (makerRate >= 0) {
            return 0;
        }
        return Math.min(takerFee, takerReceived / WHOLE * -makerRate + takerReceived % WHOLE * -makerRate / WHOLE);
    }
}
