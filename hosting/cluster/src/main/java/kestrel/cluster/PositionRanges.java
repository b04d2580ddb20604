package kestrel.cluster;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A set of ranges of log positions, merged where they touch. It records what an archive's files hold, whichever way the
 * log was cut into files.
 */
public final class PositionRanges {
    private static final Pattern ONE = Pattern.compile("([0-9]{1,18})-([0-9]{1,18})");

    /** By start. No two touch. */
    private final NavigableMap<Long, Long> ends = new TreeMap<>();

    /** Reads what {@link #toString} wrote. */
    static PositionRanges parse(String text) {
        PositionRanges all = new PositionRanges();
        for (String word : text.isEmpty() ? new String[0] : text.split(" ", -1)) {
            Matcher one = ONE.matcher(word);
            if (!one.matches()) {
                throw new IllegalArgumentException("\"" + word + "\" is no stretch of a log, such as 0-4096");
            }
            all.add(Long.parseLong(one.group(1)), Long.parseLong(one.group(2)));
        }
        return all;
    }

    void add(long start, long end) {
        if (start < end) {
            Map.Entry<Long, Long> before = ends.floorEntry(start);
            long from = before != null && before.getValue() >= start ? before.getKey() : start;
            long to = endFrom(end);
            ends.subMap(from, true, to, true).clear();
            ends.put(from, to);
        }
    }

    /** The first position from this one on that is in none. */
    public long endFrom(long position) {
        Map.Entry<Long, Long> around = ends.floorEntry(position);
        return around == null ? position : Math.max(position, around.getValue());
    }

    /** @param reach how far some files go on from a position */
    boolean areHeldFrom(long position, LongUnaryOperator reach) {
        for (Map.Entry<Long, Long> stretch : ends.entrySet()) {
            for (long at = Math.max(position, stretch.getKey()); at < stretch.getValue(); ) {
                long next = reach.applyAsLong(at);
                if (next <= at) {
                    return false;
                }
                at = next;
            }
        }
        return true;
    }

    @Override
    public String toString() {
        return ends.entrySet().stream()
                .map(stretch -> stretch.getKey() + "-" + stretch.getValue())
                .collect(Collectors.joining(" "));
    }
}
