package kestrel.runtime;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;

/**
 * Has Linux back the heap with memory just ahead of its use. The first touch of a huge page takes milliseconds on a
 * virtual machine, and would otherwise fall to the thread that matches or decides. The serial collector fills its heap
 * from the lowest address, so what is used next is known. Nothing here changes what the memory holds.
 */
public final class HeapWarmer {
    private static final int MADV_POPULATE_WRITE = 23;
    private static final long PIECE_BYTES = 2 << 20;

    /** The young generation, which lies first whether it is used or not, and a margin. */
    private static final long AHEAD_BYTES = 32 << 20;

    private static final long START_NANOS = 1_000_000_000;
    private static final long CHECK_NANOS = 100_000_000;

    private HeapWarmer() {}

    public static void start() {
        Thread.ofPlatform().name("heap-warmer").daemon().start(HeapWarmer::run);
    }

    private static void run() {
        // A process that is starting has better uses for the cores.
        LockSupport.parkNanos(START_NANOS);
        try {
            Runtime runtime = Runtime.getRuntime();
            long start = findMapping(runtime.totalMemory());
            MethodHandle madvise = madvise();
            long warmed = Math.max(0, used(runtime) - AHEAD_BYTES) / PIECE_BYTES * PIECE_BYTES;
            while (start != 0) {
                if (warmed >= Math.min(used(runtime) + AHEAD_BYTES, runtime.totalMemory() - PIECE_BYTES)) {
                    LockSupport.parkNanos(CHECK_NANOS);
                } else if ((int) madvise.invokeExact(start + warmed, PIECE_BYTES, MADV_POPULATE_WRITE) == 0) {
                    warmed += PIECE_BYTES;
                } else {
                    return;
                }
            }
        } catch (Throwable _) {
            // Other systems fault their pages in as they are used.
        }
    }

    private static long used(Runtime runtime) {
        return runtime.totalMemory() - runtime.freeMemory();
    }

    /** The address of the anonymous, writable mapping that is large enough to be the heap, or zero. */
    private static long findMapping(long heapBytes) throws IOException {
        for (String line : Files.readAllLines(Path.of("/proc/self/maps"))) {
            String[] fields = line.trim().split("[- ]+", -1);
            long start = Long.parseUnsignedLong(fields[0], 16);
            if (Long.parseUnsignedLong(fields[1], 16) - start >= heapBytes && line.contains(" rw-p ")) {
                return start;
            }
        }
        return 0;
    }

    @SuppressWarnings("restricted") // the launcher enables native access
    private static MethodHandle madvise() {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow("madvise"),
                FunctionDescriptor.of(
                        ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT));
    }
}
