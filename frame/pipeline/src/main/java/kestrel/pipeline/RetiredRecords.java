package kestrel.pipeline;

import static java.util.Comparator.comparingLong;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import kestrel.log.Cursor;
import org.jspecify.annotations.Nullable;

/**
 * Asks a service's retired twins where their archives start, so that a new twin copies the older record from them
 * before they delete it. After two moves they may be the only ones that have it, and a new twin learns of them late.
 */
final class RetiredRecords {
    private final Store<?> store;
    private final ArchiveRepairer repairer;
    private final Map<String, Cursor> starts = new HashMap<>();
    private final Set<String> asked = new HashSet<>();

    RetiredRecords(Store<?> store, ArchiveRepairer repairer) {
        this.store = store;
        this.repairer = repairer;
    }

    /** Asks a twin that has yet to say. */
    boolean hasHeard(String twin) {
        Cursor origin = store.origin();
        if (origin != null && !starts.containsKey(twin) && asked.add(twin)) {
            repairer.askStart(twin, origin, start -> {
                asked.remove(twin);
                if (start != null) {
                    starts.put(twin, start);
                }
            });
        }
        return starts.containsKey(twin);
    }

    /** The earliest that is on offer, if it lies before a position. */
    @Nullable
    Cursor startBefore(long position) {
        return starts.isEmpty()
                ? null
                : store.peers().stream()
                        .map(starts::get)
                        .filter(start -> start != null && start.position() < position)
                        .min(comparingLong(Cursor::position))
                        .orElse(null);
    }
}
