package kestrel.platform;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;

/**
 * Memory that is counted once it is in use. Past the limit, the key that holds most loses its largest entry, so it is never a
 * modest key that pays. The {@link MemoryBudget} guards it.
 */
final class MemoryPool {
    private static final Comparator<Entry> LARGEST_THEN_OLDEST =
            Comparator.<Entry>comparingLong(entry -> -entry.sortedBytes).thenComparingLong(entry -> entry.number);

    private static final class Group {
        final NavigableSet<Entry> staying = new TreeSet<>(LARGEST_THEN_OLDEST);
        long stayingBytes;
        int leaving;
    }

    final class Entry {
        private final long number = ++entries;
        private final String keyId;
        private final Group group;
        private final Runnable onEvicted;
        private long bytes;
        /** What it had when it got its place in its group's order. */
        private long sortedBytes;

        private boolean isUnsorted;
        private boolean evicted;

        private Entry(String keyId, Runnable onEvicted) {
            this.keyId = keyId;
            this.onEvicted = onEvicted;
            group = groups.computeIfAbsent(keyId, _ -> new Group());
            group.staying.add(this);
        }

        /** Other threads free what is evicted, and a key must not outrun them. */
        void resize(long more) {
            if (more > 0 && !evicted && group.leaving > 0 && leavingBytes > limitBytes / 2) {
                evict();
            }
            add(more);
        }

        void add(long more) {
            if (evicted) {
                bytes += more;
                leavingBytes += more;
                return;
            }
            bytes += more;
            group.stayingBytes += more;
            stayingBytes += more;
            if (!isUnsorted) {
                isUnsorted = true;
                unsorted.add(this);
            }
            while (stayingBytes > limitBytes) {
                evictOne();
            }
        }

        void remove() {
            if (evicted) {
                leavingBytes -= bytes;
                group.leaving--;
            } else {
                unlist();
            }
            if (group.staying.isEmpty() && group.leaving == 0) {
                groups.remove(keyId);
            }
        }

        private void evict() {
            unlist();
            evicted = true;
            leavingBytes += bytes;
            group.leaving++;
            onEvicted.run();
        }

        private void sort() {
            group.staying.remove(this);
            sortedBytes = bytes;
            isUnsorted = false;
            group.staying.add(this);
        }

        private void unlist() {
            unsorted.remove(this);
            group.staying.remove(this);
            group.stayingBytes -= bytes;
            stayingBytes -= bytes;
        }
    }

    final long limitBytes;

    private final Map<String, Group> groups = new LinkedHashMap<>();
    /** Those whose size has changed. A busy connection's does with every write, and the order matters only for an eviction. */
    private final SequencedSet<Entry> unsorted = new LinkedHashSet<>();

    private long stayingBytes;
    /** Of entries that have been evicted and not yet removed. */
    private long leavingBytes;

    private long entries;

    MemoryPool(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    Entry enter(String keyId, Runnable onEvicted) {
        return new Entry(keyId, onEvicted);
    }

    /** How many entries the key has that have not been evicted. */
    int count(String keyId) {
        Group group = groups.get(keyId);
        return group == null ? 0 : group.staying.size();
    }

    void evictOne() {
        while (!unsorted.isEmpty()) {
            unsorted.removeFirst().sort();
        }
        heaviest().staying.getFirst().evict();
    }

    private Group heaviest() {
        return groups.values().stream()
                .max(Comparator.comparingLong(group -> group.stayingBytes))
                .orElseThrow();
    }
}
