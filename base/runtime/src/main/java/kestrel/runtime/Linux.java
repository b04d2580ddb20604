package kestrel.runtime;

import java.io.File;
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
import java.util.List;
import java.util.Map;

/** The system calls that the JDK lacks. They only tune for speed, so callers carry on where they fail. */
final class Linux {
    private static final int MADV_POPULATE_WRITE = 23;
    private static final int MASK_WORDS = 16;

    /** The number of sched_setattr, which older C libraries lack. That of sched_getattr is one more. */
    private static final Map<String, Integer> SET_ATTRIBUTES_CALL = Map.of("amd64", 314, "aarch64", 274);

    // Of struct sched_attr.
    private static final long ATTRIBUTES_BYTES = 48;
    private static final long POLICY_OFFSET = 4;
    private static final long RUNTIME_OFFSET = 24;
    private static final int USUAL_POLICY = 0;
    private static final int BATCH_POLICY = 3;

    /** Linux's PRIO_PROCESS, which takes a thread's id. */
    private static final int OF_THREAD = 0;

    private static final int NICER = 5;

    private final MethodHandle madvise =
            find("madvise", ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT);
    private final MethodHandle getAffinity =
            find("sched_getaffinity", ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG, ValueLayout.ADDRESS);
    private final MethodHandle setAffinity =
            find("sched_setaffinity", ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG, ValueLayout.ADDRESS);
    private final MethodHandle getPriority = find("getpriority", ValueLayout.JAVA_INT, ValueLayout.JAVA_INT);
    private final MethodHandle setPriority =
            find("setpriority", ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT);
    /** It takes any number of arguments, which on these processors are passed as fixed ones are. */
    private final MethodHandle syscall = find(
            "syscall",
            ValueLayout.JAVA_LONG,
            ValueLayout.JAVA_LONG,
            ValueLayout.ADDRESS,
            ValueLayout.JAVA_LONG,
            ValueLayout.JAVA_LONG);

    private final MemorySegment buffer = Arena.ofAuto().allocate(ValueLayout.JAVA_LONG, MASK_WORDS);

    /** The kernel's id of the calling thread. */
    static int threadId() throws IOException {
        return Integer.parseInt(Files.readSymbolicLink(Path.of("/proc/thread-self"))
                .getFileName()
                .toString());
    }

    static List<Integer> threadIds() {
        String[] names = new File("/proc/self/task").list();
        return names == null
                ? List.of()
                : Arrays.stream(names).map(Integer::valueOf).toList();
    }

    /** Backs a range of this process's memory as a write would, without changing it. */
    boolean populate(long address, long bytes) {
        return succeeds(madvise, address, bytes, MADV_POPULATE_WRITE);
    }

    /** The cores that the calling thread may use, or none if that cannot be told. */
    BitSet allowedCores() {
        return succeeds(getAffinity, 0, buffer.byteSize(), buffer)
                ? BitSet.valueOf(buffer.toArray(ValueLayout.JAVA_LONG))
                : new BitSet();
    }

    boolean confine(int threadId, BitSet cores) {
        buffer.copyFrom(MemorySegment.ofArray(Arrays.copyOf(cores.toLongArray(), MASK_WORDS)));
        return succeeds(setAffinity, threadId, buffer.byteSize(), buffer);
    }

    /** A thread with a shorter slice gets no more time, but takes a core sooner when it wakes. Linux 6.12 began to heed it. */
    void shortenSlice(int threadId, long nanos) {
        schedule(threadId, USUAL_POLICY, nanos);
    }

    /** While they share a core, the thread gets about a third of what the calling one would. */
    void lowerPriority(int threadId) {
        succeeds(setPriority, OF_THREAD, threadId, invoke(getPriority, OF_THREAD, 0) + NICER);
    }

    /** The thread gets as much time as before, but no longer takes a core from the thread that wakes it. */
    void wakeGently(int threadId) {
        schedule(threadId, BATCH_POLICY, 0);
    }

    /** A policy that the operator has chosen stays. */
    private void schedule(int threadId, int policy, long sliceNanos) {
        long setAttributes = SET_ATTRIBUTES_CALL.getOrDefault(System.getProperty("os.arch"), 0);
        if (setAttributes != 0
                && succeeds(syscall, setAttributes + 1, (long) threadId, buffer, ATTRIBUTES_BYTES, 0L)
                && buffer.get(ValueLayout.JAVA_INT, POLICY_OFFSET) == USUAL_POLICY) {
            buffer.set(ValueLayout.JAVA_INT, POLICY_OFFSET, policy);
            buffer.set(ValueLayout.JAVA_LONG, RUNTIME_OFFSET, sliceNanos);
            succeeds(syscall, setAttributes, (long) threadId, buffer, 0L, 0L);
        }
    }

    private static boolean succeeds(MethodHandle call, Object... arguments) {
        return invoke(call, arguments) == 0;
    }

    private static int invoke(MethodHandle call, Object... arguments) {
        try {
            return (int) call.invokeWithArguments(arguments);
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
