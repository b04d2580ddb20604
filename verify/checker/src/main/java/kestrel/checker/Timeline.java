package kestrel.checker;

import java.util.ArrayList;
import java.util.List;

/** The values that an operator gives one setting, one after the other. Each takes effect at some moment before it is confirmed. */
final class Timeline<T> {
    private record Change<T>(T value, long askedTick, long confirmedTick) {}

    private final List<Change<T>> changes = new ArrayList<>();

    static <T> Timeline<T> startingWith(T value) {
        Timeline<T> timeline = new Timeline<>();
        timeline.changes.add(new Change<>(value, -1, -1));
        return timeline;
    }

    void asked(T value, long tick) {
        changes.add(new Change<>(value, tick, Long.MAX_VALUE));
    }

    void confirmed(long tick) {
        Change<T> last = changes.removeLast();
        changes.add(new Change<>(last.value, last.askedTick, tick));
    }

    /** Those that it may have had between two ticks. */
    List<T> values(long fromTick, long toTick) {
        List<T> possible = new ArrayList<>();
        for (Change<T> change : changes.reversed()) {
            if (change.askedTick <= toTick) {
                possible.add(change.value);
            }
            if (change.confirmedTick < fromTick) {
                break;
            }
        }
        return possible;
    }
}
