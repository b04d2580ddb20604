package kestrel.history;

import java.util.ArrayList;
import java.util.List;

/** What a search has passed over. Another twin may have it, in which case the answer must not be given. */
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
