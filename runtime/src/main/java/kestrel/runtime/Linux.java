package kestrel.runtime;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;

/** The system calls that the JDK lacks. They only tune for speed, so callers carry on where they fail. */
final class Linux {
    private static final int MADV_POPULATE_WRITE = 23;
    private static final int MASK_WORDS = 16;

    private final MethodHandle madvise =
            find("madvise", ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT);
    private final MethodHandle getAffinity =
            find("sched_getaffinity", ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG, ValueLayout.ADDRESS);
    private final MethodHandle setAffinity =
            find("sched_setaffinity", ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG, ValueLayout.ADDRESS);
    private final MemorySegment mask = Arena.ofAuto().allocate(ValueLayout.JAVA_LONG, MASK_WORDS);

    /** The kernel's id of the calling thread. */
    static int threadId() throws IOException {
        return Integer.parseInt(Files.readSymbolicLink(Path.of("/proc/thread-self"))
                .getFileName()
                .toString());
    }

    /** Backs a range of this process's memory as a write would, without changing it. */
    boolean populate(long address, long bytes) {
        return succeeds(madvise, address, bytes, MADV_POPULATE_WRITE);
    }

    /** The cores that the calling thread may use, or none if that cannot be told. */
    BitSet allowedCores() {
        return succeeds(getAffinity, 0, mask.byteSize(), mask)
                ? BitSet.valueOf(mask.toArray(ValueLayout.JAVA_LONG))
                : new BitSet();
    }

    boolean confine(int threadId, BitSet cores) {
        mask.copyFrom(MemorySegment.ofArray(Arrays.copyOf(cores.toLongArray(), MASK_WORDS)));
        return succeeds(setAffinity, threadId, mask.byteSize(), mask);
    }

    private static boolean succeeds(MethodHandle call, Object... arguments) {
        try {
            return (int) call.invokeWithArguments(arguments) == 0;
        } catch (Throwable e) {
            throw EventLoop.unchecked(e);
        }
    }

    @SuppressWarnings("restricted") // the launcher enables native access
    private static MethodHandle find(String name, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(ValueLayout.JAVA_INT, parameters));
    }
}
