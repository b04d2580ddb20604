package kestrel.matching;

import static kestrel.protocol.Side.BUY;
import static kestrel.protocol.Side.SELL;
import static org.assertj.core.api.Assertions.assertThat;

import kestrel.protocol.Breaker;
import kestrel.protocol.Pair;
import kestrel.protocol.Protection;
import kestrel.protocol.TimeInForce;
import org.junit.jupiter.api.Test;

/** The breaker allows 10% within 256 ms, and the price rises by ten ticks in each microsecond. */
class BreakerMemoryTest {
    private static final int TRADES = 200_000;
    private static final long WINDOW_MICROS = 256_000;

    private final Desk desk = new Desk(new Pair(Desk.PAIR, "A-B", 0, 1, 1, 1, 0, 0, 1000, 0)
            .withProtection(Protection.NONE.with(new Breaker(1000, 256, 30))));

    @Test
    void manyPricesTakeLittleMemoryAndEachStillCountsForItsWholeWindow() {
        assertThat(trades(0, priceAt(0))).isTrue();
        long before = desk.memory.bytes();
        for (int micros = 1; micros < TRADES; micros++) {
            assertThat(trades(micros, priceAt(micros))).isTrue();
        }
        assertThat(desk.memory.bytes() - before).isLessThan(2 << 20);

        assertCountsUntil(1500, 1500 + WINDOW_MICROS);
        assertCountsUntil(100_500, 100_999 + WINDOW_MICROS);
    }

    private void assertCountsUntil(long tradeMicros, long endMicros) {
        long tooFar = priceAt(tradeMicros) * 11 / 10 + 1;
        assertThat(trades(endMicros - 1, tooFar)).isFalse();
        assertThat(trades(endMicros, tooFar)).isTrue();
    }

    private static long priceAt(long micros) {
        return 100_000_000 + 10 * micros;
    }

    /** A bid that is not met stays below the later ones. */
    private boolean trades(long micros, long price) {
        desk.at(micros).limit(1, BUY, 1, price);
        return desk.limit(2, SELL, 1, price, TimeInForce.FOK).getFirst().startsWith("1@" + price);
    }
}
