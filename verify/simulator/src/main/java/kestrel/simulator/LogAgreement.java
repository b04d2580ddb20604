package kestrel.simulator;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import kestrel.log.Block;
import kestrel.log.Entry;
import kestrel.log.Log;
import kestrel.pipeline.stream.Source;
import kestrel.protocol.Encoder;
import kestrel.protocol.Stamp;
import org.jspecify.annotations.Nullable;

/** Checks that whatever any copy of a log has ever let out is the same in every copy, for ever after. */
final class LogAgreement {
    @SuppressWarnings("ArrayRecordComponent") // never compared
    record Seen(long start, long end, int chain, String process, long micros, byte[] payload) {}

    private record Reader(Log log, long position) {}

    /** For each service, its entries by the position after them. */
    private final Map<String, NavigableMap<Long, Seen>> entries = new HashMap<>();

    /** For each service, when its log first reached each length. Entries may be readable only later. */
    private final Map<String, NavigableMap<Long, Long>> reachedNanos = new HashMap<>();

    private final Map<String, Reader> readers = new HashMap<>();
    private final Block scratch = new Block(0);
    private final Entry entry = new Entry();

    void check(String process, Source source, long nowNanos) {
        Log log = source.store().log();
        if (log == null) {
            return;
        }
        String service = source.store().service();
        NavigableMap<Long, Long> reached = reachedNanos.computeIfAbsent(service, _ -> new TreeMap<>());
        if (reached.ceilingKey(source.visible()) == null) {
            reached.put(source.visible(), nowNanos);
        }
        String copy = service + "@" + process;
        Reader reader = readers.get(copy);
        long position = Math.max(log.start(), reader != null && reader.log.equals(log) ? reader.position : 0);
        while (position < source.visible()) {
            Block block = log.cached(position);
            if (block == null) {
                block = scratch;
                log.segments().read(position, log.stored(), log.options().blockBytes(), scratch);
            }
            if (!block.holds(position)) {
                // Damage or a hole, which the copy has yet to repair.
                Long nextSegment = log.segments().starts().higher(position);
                // A segment that starts among uncommitted entries may be dropped, and then no entry need start there.
                if (nextSegment == null || nextSegment > source.visible()) {
                    break;
                }
                position = nextSegment;
                continue;
            }
            for (; position < Math.min(block.end(), source.visible()); position = entry.end()) {
                entry.read(block, position);
                compare(service, position, process);
            }
        }
        readers.put(copy, new Reader(log, position));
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
        long bytes = later.stream().mapToLong(seen -> seen.end - seen.start).sum();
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

    private void compare(String service, long start, String process) {
        long end = entry.end();
        NavigableMap<Long, Seen> seen = entries.computeIfAbsent(service, _ -> new TreeMap<>());
        Map.Entry<Long, Seen> overlap = seen.higherEntry(start);
        if (overlap == null || overlap.getValue().start >= end) {
            byte[] payload = new Encoder().raw(entry.payload()).toArray();
            seen.put(end, new Seen(start, end, entry.chain(), process, Stamp.micros(entry.stamp()), payload));
        } else if (overlap.getKey() != end || overlap.getValue().chain != entry.chain()) {
            throw new Failure("the " + service + " log differs at position " + start + ": " + process
                    + " holds another entry than " + overlap.getValue().process + " did");
        }
    }
}
