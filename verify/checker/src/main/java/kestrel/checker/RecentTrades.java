package kestrel.checker;

import java.util.TreeMap;
import java.util.function.LongUnaryOperator;

/** The prices that a pair's breaker measures from, and its reference price. */
final class RecentTrades {
    private final Breaker breaker;
    /** When each price last traded. Only the extremes matter, so a price is dropped when it is one and too old. */
    private final TreeMap<Long, Long> tradedAt = new TreeMap<>();

    private long reference;

    RecentTrades(Breaker breaker) {
        this.breaker = breaker;
    }

    /** Zero if there is none. */
    long reference() {
        return reference;
    }

    void refer(long price) {
        reference = price;
    }

    void traded(long price, long venueMicros) {
        reference = price;
        if (breaker.bps() != 0) {
            tradedAt.put(price, venueMicros);
        }
    }

    /** For a relisting, which moves every price to the new tick. */
    void regrid(LongUnaryOperator toNewTicks) {
        reference = toNewTicks.applyAsLong(reference);
        TreeMap<Long, Long> earlier = new TreeMap<>(tradedAt);
        tradedAt.clear();
        earlier.forEach((price, micros) -> tradedAt.merge(toNewTicks.applyAsLong(price), micros, Math::max));
        tradedAt.remove(0L);
    }

    void startAfresh() {
        tradedAt.clear();
    }

    /** {@code sweptFrom} is the price of a first trade that is only foreseen, or zero. */
    boolean allow(long price, long sweptFrom, long venueMicros) {
        if (breaker.bps() == 0) {
            return true;
        }
        long tooOld = venueMicros - breaker.windowMicros();
        while (!tradedAt.isEmpty() && tradedAt.firstEntry().getValue() <= tooOld) {
            tradedAt.pollFirstEntry();
        }
        while (!tradedAt.isEmpty() && tradedAt.lastEntry().getValue() <= tooOld) {
            tradedAt.pollLastEntry();
        }
        if (tradedAt.isEmpty()) {
            return isNear(price, sweptFrom != 0 ? sweptFrom : reference);
        }
        return isNear(price, tradedAt.firstKey()) && isNear(price, tradedAt.lastKey()) && isNear(price, sweptFrom);
    }

    private boolean isNear(long price, long other) {
        return other == 0 || Math.abs(price - other) <= Money.share(other, breaker.bps());
    }
}
