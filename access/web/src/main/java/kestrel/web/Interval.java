package kestrel.web;

import java.util.List;
import java.util.concurrent.TimeUnit;

/** The width of a candle. Each starts at a multiple of its width since 1970, so days are those of UTC. */
enum Interval {
    MINUTE("1m", 1),
    FIVE_MINUTES("5m", 5),
    QUARTER_HOUR("15m", 15),
    HOUR("1h", 60),
    FOUR_HOURS("4h", 240),
    DAY("1d", 1440);

    final String word;
    final long micros;

    Interval(String word, long minutes) {
        this.word = word;
        micros = TimeUnit.MINUTES.toMicros(minutes);
    }

    static Interval of(Fields fields) {
        return fields.choice(Field.INTERVAL, List.of(values()), MINUTE);
    }
}
