package kestrel.history;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Gathers trades, or narrower candles, into candles of one width. Periods with no trade get none. */
final class Candles {
    private final long widthMicros;
    private final NavigableMap<Long, Candle> byStart = new TreeMap<>();
    private @Nullable Candle latest;

    Candles(long widthMicros) {
        this.widthMicros = widthMicros;
    }

    /** Of the period that has this time. */
    Candle at(long micros) {
        if (latest == null || micros < latest.startMicros || micros - latest.startMicros >= widthMicros) {
            latest = byStart.computeIfAbsent(micros - micros % widthMicros, Candle::new);
        }
        return latest;
    }

    int size() {
        return byStart.size();
    }

    /** Oldest first. */
    List<Candle> list() {
        return List.copyOf(byStart.values());
    }
}
