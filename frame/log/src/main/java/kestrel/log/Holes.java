package kestrel.log;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** The stretches of a log that no file covers, judged by the files' sizes. */
final class Holes {
    /** Each hole's start, by its end, which is where a segment starts. */
    private final NavigableMap<Long, Long> starts = new TreeMap<>();

    /** This blocks. */
    Holes(Segments segments) {
        for (long next : segments.starts().tailSet(segments.starts().first(), false)) {
            add(segments.fileEnd(next - 1), next);
        }
    }

    void add(long from, long to) {
        if (from < to) {
            starts.put(to, from);
        }
    }

    /** Holes are filled from their starts. */
    void fill(long from, long to) {
        starts.tailMap(from, false).replaceAll((_, start) -> start >= from ? Math.max(start, to) : start);
        starts.entrySet().removeIf(hole -> hole.getValue() >= hole.getKey());
    }

    void dropBefore(long position) {
        fill(0, position);
    }

    long bytes() {
        long bytes = 0;
        for (Map.Entry<Long, Long> hole : starts.entrySet()) {
            bytes += hole.getKey() - hole.getValue();
        }
        return bytes;
    }

    /** The end of the last hole before a position, or the position itself if a hole reaches it. Zero if there is none. */
    long endBefore(long position) {
        Map.Entry<Long, Long> around = starts.ceilingEntry(position);
        return around != null && around.getValue() < position
                ? position
                : Objects.requireNonNullElse(starts.floorKey(position), 0L);
    }
}
