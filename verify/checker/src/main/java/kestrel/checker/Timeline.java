package kestrel.checker;

import java.util.ArrayList;
import java.util.List;

/**
 * The history of one setting that an operator changes while traffic runs, such as a pair's state. A change takes effect
 * at an unknown moment between its request and its confirmation, so the checker asks which values the setting may have
 * had in an interval, and accepts any of them.
 */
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
