package kestrel.simulator;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import kestrel.simulator.Program.Seen;
import org.jspecify.annotations.Nullable;

/**
 * Checks in the simulator that the replicas of each log never disagree: once any of them has let consumers see an
 * entry, every replica has the same bytes there, for ever after.
 */
final class LogAgreement {
    /** For each service, its entries by the position after them. */
    private final Map<String, NavigableMap<Long, Seen>> entries = new HashMap<>();

    /** For each service, when its log first reached each length. Entries may be readable only later. */
    private final Map<String, NavigableMap<Long, Long>> reachedNanos = new HashMap<>();

    void check(Program.HeldLog log, long nowNanos) {
        if (!log.isOpen()) {
            return;
        }
        String service = log.service();
        NavigableMap<Long, Long> reached = reachedNanos.computeIfAbsent(service, _ -> new TreeMap<>());
        if (reached.ceilingKey(log.visible()) == null) {
            reached.put(log.visible(), nowNanos);
        }
        log.readOn().forEach(entry -> compare(service, entry));
    }

    Set<String> services() {
        return entries.keySet();
    }

    /** All that has been seen, in order. Entries that were trimmed before they could be seen are left out. */
    List<Seen> entries(String service) {
        return List.copyOf(
                entries.getOrDefault(service, Collections.emptyNavigableMap()).values());
    }

    /** The furthest that any copy of the log has been seen to reach. */
    long end(String service) {
        NavigableMap<Long, Seen> seen = entries.get(service);
        return seen == null ? 0 : seen.lastKey();
    }

    /** All that has been seen from a position on, or null if some of the log was trimmed before it could be seen. */
    @Nullable
    List<Seen> entriesFrom(String service, long position) {
        List<Seen> later = List.copyOf(entries.getOrDefault(service, Collections.emptyNavigableMap())
                .tailMap(position, false)
                .values());
        long bytes = later.stream().mapToLong(seen -> seen.end() - seen.start()).sum();
        return seenAtNanos(service, position + bytes) == Long.MAX_VALUE && position + bytes >= end(service)
                ? later
                : null;
    }

    /** When a copy was first seen to reach beyond a position, or {@code Long.MAX_VALUE} if none has been. */
    long seenAtNanos(String service, long position) {
        NavigableMap<Long, Long> reached = reachedNanos.getOrDefault(service, Collections.emptyNavigableMap());
        Map.Entry<Long, Long> next = reached.higherEntry(position);
        return next == null ? Long.MAX_VALUE : next.getValue();
    }

    private void compare(String service, Seen entry) {
        NavigableMap<Long, Seen> seen = entries.computeIfAbsent(service, _ -> new TreeMap<>());
        Map.Entry<Long, Seen> overlap = seen.higherEntry(entry.start());
        if (overlap == null || overlap.getValue().start() >= entry.end()) {
            seen.put(entry.end(), entry);
        } else if (overlap.getKey() != entry.end() || overlap.getValue().chain() != entry.chain()) {
            throw new Failure("the " + service + " log differs at position " + entry.start() + ": " + entry.process()
                    + " holds another entry than " + overlap.getValue().process() + " did");
        }
    }
}
