package kestrel.fix.wire;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import kestrel.client.TextBuffer;

/** Writes UTCTimestamps in milliseconds. It keeps the last one, since the next mostly has the same second. */
final class TimeText {
    private static final DateTimeFormatter SECOND =
            DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss.", Locale.ROOT).withZone(ZoneOffset.UTC);

    private final TextBuffer text = new TextBuffer(32);
    private String secondText = "";
    private long second = Long.MIN_VALUE;
    private long millis = Long.MIN_VALUE;

    /** Valid until the next call. */
    TextBuffer of(long epochMillis) {
        if (epochMillis == millis) {
            return text;
        }
        millis = epochMillis;
        if (Math.floorDiv(millis, 1000) != second) {
            second = Math.floorDiv(millis, 1000);
            secondText = SECOND.format(Instant.ofEpochSecond(second));
        }
        int part = Math.floorMod(millis, 1000);
        text.clear().ascii(secondText);
        return text.put('0' + part / 100).put('0' + part / 10 % 10).put('0' + part % 10);
    }
}
