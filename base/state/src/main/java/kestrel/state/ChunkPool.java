package kestrel.state;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.agrona.UnsafeApi;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;

/**
 * The memory of all the process's tables. It lies outside the heap, where a row is one load away, and so many more cache misses
 * overlap (journal/off-heap-tables.md). It counts against the heap's limit all the same, and is never given back to the system.
 */
public final class ChunkPool {
    private static final long SLAB_BYTES = HugePages.BYTES;

    /** Address space, which costs nothing until it is touched. */
    private static final long RESERVED_BYTES = 64 * SLAB_BYTES;

    /** A process that needs no more than this is spared the first call into the system, which slows its start. */
    private static final long SMALL_BYTES = 8 * SLAB_BYTES;

    private static final long LEAST_AHEAD_BYTES = 6 * SLAB_BYTES;
    private static final long MOST_AHEAD_BYTES = 32 * SLAB_BYTES;

    /** Tables may grow so many times as fast until the next {@link #tend} as since the last. Receipts do when their index doubles. */
    private static final int SURGE_FACTOR = 4;

    /** Five cache lines, so that the busy first rows of many arrays do not share a few of the cache's sets. */
    private static final int STAGGER_BYTES = 320;

    private static final long LEAST_COLLECTED_BYTES = 512 << 20;

    private static final List<Chunks.Lease> LEASES = new ArrayList<>();
    private static final Long2ObjectHashMap<LongArrayList> FREE_BY_SIZE = new Long2ObjectHashMap<>();
    private static final TreeSet<Long> WARM_SLABS = new TreeSet<>();

    // What is left of the slabs in use, and of the latest reservation.
    private static long next;
    private static long end;
    private static long reserved;
    private static long reservedEnd;

    private static long leasedBytes;
    private static long freeBytes;
    private static long untendedBytes;
    private static long collectAtBytes = LEAST_COLLECTED_BYTES;
    private static long limitBytes = Long.MAX_VALUE;
    private static long heapAfterCollecting;
    private static Runnable collector = System::gc;

    private ChunkPool() {}

    /** Keeps the heap and the tables together within a limit, as if the tables were in the heap. */
    public static synchronized void limit(long bytes, Runnable fullCollection) {
        limitBytes = bytes;
        collector = fullCollection;
    }

    /** Of the heap and the tables, garbage included. */
    public static synchronized long usedBytes() {
        return heapBytes() + leasedBytes;
    }

    /** For a background thread, a few times a second. The heap does not know that the tables leave its garbage less room. */
    public static void tend() {
        long aheadBytes;
        synchronized (ChunkPool.class) {
            aheadBytes = Math.clamp(SURGE_FACTOR * untendedBytes, LEAST_AHEAD_BYTES, MOST_AHEAD_BYTES);
            untendedBytes = 0;
            if (usedBytes() > limitBytes && heapBytes() - heapAfterCollecting > limitBytes / 16) {
                collect(collector);
            }
        }
        warm(LongStream.of(missingSlabs(aheadBytes)));
    }

    /**
     * Has the system back slabs ahead of their use. The first touch of a huge page takes milliseconds on a
     * virtual machine, and would otherwise fall to the thread that matches or decides.
     */
    private static void warm(LongStream slabs) {
        slabs.forEach(slab -> {
            HugePages.ask(slab);
            HugePages.populate(slab);
            synchronized (ChunkPool.class) {
                WARM_SLABS.add(slab);
            }
        });
    }

    /** Goes before a state of this size is loaded. */
    public static void expect(long bytes) {
        if (bytes > SMALL_BYTES) {
            warm(LongStream.of(missingSlabs(bytes)).parallel());
        }
    }

    static synchronized long take(Chunks.Lease lease, int size, boolean staggers) {
        long address = takeFree(size);
        if (address == 0 && next + STAGGER_BYTES + size > end) {
            makeRoom();
            address = takeFree(size);
        }
        address = address != 0 ? address : takeNew(size, staggers ? STAGGER_BYTES : 0);
        if (lease.chunks.isEmpty()) {
            LEASES.add(lease);
        }
        lease.chunks.addLong(address);
        lease.chunks.addLong(size);
        leasedBytes += size;
        untendedBytes += size;
        return address;
    }

    /** What tables can take without touching new memory. */
    static synchronized long warmBytes() {
        return freeBytes + WARM_SLABS.size() * SLAB_BYTES;
    }

    /** Or zero. */
    private static long takeFree(long size) {
        LongArrayList free = FREE_BY_SIZE.get(size);
        if (free == null || free.isEmpty()) {
            return 0;
        }
        freeBytes -= size;
        return free.popLong();
    }

    private static long takeNew(int size, int gap) {
        if (next + gap + size > end) {
            Long warm = WARM_SLABS.pollFirst();
            long slab = warm != null ? warm : newSlab();
            if (warm == null && leasedBytes > SMALL_BYTES) {
                HugePages.ask(slab);
            }
            next = slab == end ? next : slab;
            end = slab + SLAB_BYTES;
        }
        next += gap + size;
        return next - size;
    }

    private static void makeRoom() {
        reclaim();
        if (leasedBytes > collectAtBytes) {
            // For a tool, whose small heap would seldom be collected. A cluster's processes ignore this call.
            collect(System::gc);
        }
        if (usedBytes() + SLAB_BYTES > limitBytes) {
            collect(collector);
            if (usedBytes() + SLAB_BYTES > limitBytes) {
                throw new OutOfMemoryError("the tables have filled the heap's limit");
            }
        }
    }

    private static void collect(Runnable collection) {
        collection.run();
        reclaim();
        collectAtBytes = Math.max(LEAST_COLLECTED_BYTES, 2 * leasedBytes);
        heapAfterCollecting = heapBytes();
    }

    private static void reclaim() {
        LEASES.removeIf(lease -> {
            boolean isOver = lease.refersTo(null);
            for (int i = 0; isOver && i < lease.chunks.size(); i += 2) {
                long size = lease.chunks.getLong(i + 1);
                FREE_BY_SIZE.computeIfAbsent(size, _ -> new LongArrayList()).addLong(lease.chunks.getLong(i));
                leasedBytes -= size;
                freeBytes += size;
            }
            return isOver;
        });
    }

    private static synchronized long[] missingSlabs(long bytes) {
        reclaim();
        long missing = Math.min(bytes, limitBytes - usedBytes()) - warmBytes();
        return LongStream.range(0, missing / SLAB_BYTES).map(_ -> newSlab()).toArray();
    }

    private static long newSlab() {
        if (reserved == reservedEnd) {
            reserved = (UnsafeApi.allocateMemory(RESERVED_BYTES + SLAB_BYTES) + SLAB_BYTES - 1) & -SLAB_BYTES;
            reservedEnd = reserved + RESERVED_BYTES;
            Invariant.check(reservedEnd >>> Handles.ADDRESS_BITS == 0, "an address fits a handle");
        }
        reserved += SLAB_BYTES;
        return reserved - SLAB_BYTES;
    }

    private static long heapBytes() {
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
