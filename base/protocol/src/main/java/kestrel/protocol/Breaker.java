package kestrel.protocol;

/**
 * A pair's circuit breaker. No trade is further than {@code bps} from any trade within the window. An order that would make
 * one sends the pair into an auction for the pause.
 */
public record Breaker(int bps, int windowMillis, int pauseMillis) {
    /**
     * What test clusters' pairs have, whose traffic jumps about, and pairs that were listed before 0.6.0, whose traders do not
     * expect pauses. Give one to any pair that customers trade: without it, a market sell can fill at 0.01 after a trade at
     * 2,400 (journal/breaker.md).
     */
    public static final Breaker NONE = new Breaker(0, 0, 0);

    /** What a real venue's new pairs have. */
    public static final Breaker DEFAULT = new Breaker(1000, 60_000, 30_000);

    public static final int MAX_BPS = 1_000_000;
    public static final int MAX_MILLIS = 86_400_000;

    public static Breaker forNewPairs(boolean onTestCluster) {
        return onTestCluster ? NONE : DEFAULT;
    }

    public boolean isOn() {
        return bps != 0;
    }

    public long windowMicros() {
        return windowMillis * 1000L;
    }

    public long pauseMicros() {
        return pauseMillis * 1000L;
    }

    public Fields addTo(Fields others) {
        return others.with(PairField.BREAKER_BPS, bps)
                .with(PairField.BREAKER_WINDOW_MILLIS, windowMillis)
                .with(PairField.BREAKER_PAUSE_MILLIS, pauseMillis);
    }

    public static Breaker of(Fields fields) {
        return new Breaker(
                Decoder.toCount(fields.number(PairField.BREAKER_BPS)),
                Decoder.toCount(fields.number(PairField.BREAKER_WINDOW_MILLIS)),
                Decoder.toCount(fields.number(PairField.BREAKER_PAUSE_MILLIS)));
    }
}
