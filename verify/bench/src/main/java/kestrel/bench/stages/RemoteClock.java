package kestrel.bench.stages;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;

/** Another machine's clock, by the quickest of the recent round trips. It errs by at most half of that one. */
final class RemoteClock {
    private static final int READINGS = 128;

    private record Reading(long roundTripMicros, long aheadMicros) {}

    private final ArrayDeque<Reading> readings = new ArrayDeque<>();

    void add(long askedMicros, long theirMicros, long answeredMicros) {
        readings.add(new Reading(answeredMicros - askedMicros, theirMicros - (askedMicros + answeredMicros) / 2));
        if (readings.size() > READINGS) {
            readings.remove();
        }
    }

    boolean isKnown() {
        return !readings.isEmpty();
    }

    long aheadMicros() {
        return Collections.min(readings, Comparator.comparingLong(Reading::roundTripMicros)).aheadMicros;
    }
}
