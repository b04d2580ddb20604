package kestrel.history;

import java.util.ArrayList;
import java.util.List;

/**
 * The places in a log that a search could not read, and skipped. Another twin may have them, and then the search's
 * incomplete answer must not be given.
 */
final class SkippedRanges {
    private final List<Long> holes = new ArrayList<>();
    private boolean any;

    void add(long position, LogFiles log) {
        any = true;
        if (!log.isBeforeStart(position)) {
            holes.add(position);
        }
    }

    boolean isEmpty() {
        return !any;
    }

    List<Long> holes() {
        return holes;
    }
}
