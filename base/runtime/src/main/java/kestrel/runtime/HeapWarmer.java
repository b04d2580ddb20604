package kestrel.runtime;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.LongStream;

/**
 * Has Linux back the heap with memory just ahead of its use. The first touch of a huge page takes milliseconds on a
 * virtual machine, and would otherwise fall to the thread that matches or decides. The serial collector has its young
 * generation first and its old one behind that, and fills each from the lowest address, so what is used next is known.
 */
final class HeapWarmer {
    private static final long PIECE_BYTES = 2 << 20;

    /** A small young generation, which lies first whether it is used or not, and a margin. */
    private static final long AHEAD_BYTES = 36 << 20;

    /** What the buffers of forty shards' streams grow by in the first wave of a crash. */
    private static final long OLD_AHEAD_BYTES = 24 << 20;

    private final Linux linux;
    private final Runtime runtime = Runtime.getRuntime();
    private final long start;
    private long warmed;
    private long warmedOld;

    HeapWarmer(Linux linux) throws IOException {
        this.linux = linux;
        start = findMapping(runtime.totalMemory());
    }

    /**
     * Backs the next part of the heap on all cores. Threads that allocate side by side cannot do that themselves, since
     * their arrays share huge pages, and each page's first touch holds up all of them.
     */
    static void warmAtOnce(long bytes) {
        if (bytes > AHEAD_BYTES) {
            try {
                new HeapWarmer(new Linux()).warmSideBySide(bytes);
            } catch (IOException | RuntimeException _) {
                // Not Linux.
            }
        }
    }

    void step() {
        long wanted = reach(0);
        while (warmed < wanted && linux.populate(start + warmed, PIECE_BYTES)) {
            warmed += PIECE_BYTES;
        }
        if (start != 0) {
            stepOld();
        }
    }

    /** Large arrays go straight there, long before a large young generation has been used up. */
    private void stepOld() {
        long youngBytes = 0;
        long oldUsed = 0;
        for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
            switch (pool.getName()) {
                case "Eden Space" -> youngBytes += pool.getUsage().getCommitted();
                case "Survivor Space" -> youngBytes += 2 * pool.getUsage().getCommitted();
                case "Tenured Gen" -> oldUsed = pool.getUsage().getUsed();
                default -> {}
            }
        }
        long wanted = Math.min(youngBytes + oldUsed + OLD_AHEAD_BYTES, runtime.totalMemory() - PIECE_BYTES);
        warmedOld = Math.max(warmedOld, Math.max(youngBytes & -PIECE_BYTES, warmed));
        while (youngBytes > AHEAD_BYTES && warmedOld < wanted && linux.populate(start + warmedOld, PIECE_BYTES)) {
            warmedOld += PIECE_BYTES;
        }
    }

    private void warmSideBySide(long bytes) {
        LongStream.range(0, reach(bytes) / PIECE_BYTES)
                .parallel()
                .forEach(piece -> linux.populate(start + piece * PIECE_BYTES, PIECE_BYTES));
    }

    /** How much of the heap should be backed once this much more is allocated. */
    private long reach(long bytes) {
        long used = runtime.totalMemory() - runtime.freeMemory();
        return start == 0 ? 0 : Math.min(used + bytes + AHEAD_BYTES, runtime.totalMemory() - PIECE_BYTES);
    }

    /** The address of the writable mapping that is large enough to be the heap, or zero. */
    private static long findMapping(long heapBytes) throws IOException {
        for (String line : Files.readAllLines(Path.of("/proc/self/maps"))) {
            String[] fields = line.split("[- ]", 3);
            long start = Long.parseUnsignedLong(fields[0], 16);
            if (Long.parseUnsignedLong(fields[1], 16) - start >= heapBytes && fields[2].startsWith("rw-p")) {
                return start;
            }
        }
        return 0;
    }
}
