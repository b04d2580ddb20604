package kestrel.fix.wire;

import java.time.Instant;
import java.time.LocalDate;
import java.time.Month;
import java.time.Year;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import kestrel.client.TextBuffer;

/** Reads and writes UTCTimestamps. It remembers the last of each, since the next is mostly of the same second. */
final class Timestamps {
    static final long INVALID = Long.MIN_VALUE;

    private static final DateTimeFormatter SECOND =
            DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss.", Locale.ROOT).withZone(ZoneOffset.UTC);
    private static final int DATE_CHARS = "yyyyMMdd".length();
    private static final int SECONDS_CHARS = "yyyyMMdd-HH:mm:ss".length();
    private static final int TIME_OF_DAY = DATE_CHARS + 1;

    private final TextBuffer written = new TextBuffer(32);
    private String secondText = "";
    private long writtenSecond = Long.MIN_VALUE;
    private long writtenMillis = Long.MIN_VALUE;

    // The eight characters of the date and of the time of day that were read last, and the second that they make, or
    // INVALID.
    private long readDate;
    private long readTime;
    private long readSecond = INVALID;

    /** In milliseconds. Valid until the next call. */
    TextBuffer text(long epochMillis) {
        if (epochMillis == writtenMillis) {
            return written;
        }
        writtenMillis = epochMillis;
        if (Math.floorDiv(epochMillis, 1000) != writtenSecond) {
            writtenSecond = Math.floorDiv(epochMillis, 1000);
            secondText = SECOND.format(Instant.ofEpochSecond(writtenSecond));
        }
        int part = Math.floorMod(epochMillis, 1000);
        written.clear().ascii(secondText);
        return written.put('0' + part / 100).put('0' + part / 10 % 10).put('0' + part % 10);
    }

    /** Microseconds since the Unix epoch, or {@link #INVALID}. */
    long micros(Value time) {
        if (time.length() < SECONDS_CHARS || time.charAt(DATE_CHARS) != '-') {
            return INVALID;
        }
        if (time.eightAt(0) != readDate || time.eightAt(TIME_OF_DAY) != readTime) {
            readDate = time.eightAt(0);
            readTime = time.eightAt(TIME_OF_DAY);
            readSecond = secondOf(time);
        }
        long fraction = fractionMicros(time);
        return readSecond == INVALID || fraction < 0 ? INVALID : TimeUnit.SECONDS.toMicros(readSecond) + fraction;
    }

    static boolean isDate(Value date) {
        return date.length() == DATE_CHARS && dayOf(date) != INVALID;
    }

    /** Negative unless the fraction has none, three, six or nine digits. */
    private static long fractionMicros(Value time) {
        int places = time.length() - SECONDS_CHARS - 1;
        if (places < 0) {
            return 0;
        } else if (time.charAt(SECONDS_CHARS) != '.' || (places != 3 && places != 6 && places != 9)) {
            return -1;
        }
        long digits = Fields.digits(time, SECONDS_CHARS + 1, time.length());
        return places == 3 ? digits * 1000 : places == 6 ? digits : Math.floorDiv(digits, 1000);
    }

    private static long secondOf(Value time) {
        long day = dayOf(time);
        int hour = part(time, 9, 11);
        int minute = part(time, 12, 14);
        int second = part(time, 15, SECONDS_CHARS);
        boolean sound = day != INVALID
                && time.charAt(11) == ':'
                && time.charAt(14) == ':'
                && (hour | minute | second) >= 0
                && hour < 24
                && minute < 60
                && second <= 60;
        // The standard allows a leap second, which Java's clock spreads out.
        return sound ? ((day * 24 + hour) * 60 + minute) * 60 + Math.min(59, second) : INVALID;
    }

    private static long dayOf(Value date) {
        int year = part(date, 0, 4);
        int month = part(date, 4, 6);
        int day = part(date, 6, DATE_CHARS);
        boolean exists = year >= 0
                && month >= 1
                && month <= 12
                && day >= 1
                && day <= Month.of(month).length(Year.isLeap(year));
        return exists ? LocalDate.of(year, month, day).toEpochDay() : INVALID;
    }

    private static int part(Value text, int from, int to) {
        return (int) Fields.digits(text, from, to);
    }
}
