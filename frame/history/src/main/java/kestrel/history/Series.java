package kestrel.history;

import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The resolutions at which the market's index keeps a pair's history: single trades, and candles of a minute, an hour
 * and a day. Ordinals are stored.
 */
enum Series {
    TRADES(0),
    MINUTES(TimeUnit.MINUTES.toMicros(1)),
    HOURS(TimeUnit.HOURS.toMicros(1)),
    DAYS(TimeUnit.DAYS.toMicros(1));

    static final List<Series> ALL = List.of(values());

    final long widthMicros;

    Series(long widthMicros) {
        this.widthMicros = widthMicros;
    }

    /** The widest from which candles of a whole number of minutes can be made. */
    static Series toMake(long widthMicros) {
        return widthMicros % DAYS.widthMicros == 0 ? DAYS : widthMicros % HOURS.widthMicros == 0 ? HOURS : MINUTES;
    }
}
