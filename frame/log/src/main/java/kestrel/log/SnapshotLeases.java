package kestrel.log;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The snapshots that other processes are copying. One that is no longer kept stays on disk for them. Safe from any thread. */
final class SnapshotLeases {
    private final Map<Long, Long> untilNanos = new HashMap<>();
    private final List<Snapshots.Kept> withdrawn = new ArrayList<>();

    /** Finds a snapshot by its number, or with zero the newest, and keeps its file until a time. */
    synchronized Optional<Snapshots.Kept> lend(List<Snapshots.Kept> kept, long number, long until) {
        Optional<Snapshots.Kept> found = Stream.concat(kept.reversed().stream(), withdrawn.stream())
                .filter(snapshot -> number == 0 ? kept.contains(snapshot) : snapshot.number() == number)
                .findFirst();
        found.ifPresent(snapshot -> untilNanos.put(snapshot.number(), until));
        return found;
    }

    /** Returns false, for a snapshot that is no longer kept, if its file may go now. */
    synchronized boolean holds(Snapshots.Kept old) {
        return untilNanos.containsKey(old.number()) && withdrawn.add(old);
    }

    /** Returns those whose files may now go. */
    synchronized List<Snapshots.Kept> expire(long nowNanos) {
        if (untilNanos.isEmpty()) {
            return List.of();
        }
        untilNanos.values().removeIf(until -> until <= nowNanos);
        List<Snapshots.Kept> over = withdrawn.stream()
                .filter(snapshot -> !untilNanos.containsKey(snapshot.number()))
                .toList();
        withdrawn.removeAll(over);
        return over;
    }

    synchronized long bytes() {
        return withdrawn.isEmpty()
                ? 0
                : withdrawn.stream().mapToLong(Snapshots.Kept::bytes).sum();
    }
}
