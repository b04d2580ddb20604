package kestrel.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * After a failed sync, Linux keeps the pages that it could not write and marks them clean. The next process would read
 * them, sync without error, and vouch for bytes that the device lacks. Dropping them makes it read the device.
 */
final class PageCache {
    private static final int O_RDONLY = 0;
    private static final int POSIX_FADV_DONTNEED = 4;

    /** Linked at the first use. */
    private static final class Calls {
        static final MethodHandle OPEN = function("open", ADDRESS, JAVA_INT);
        static final MethodHandle ADVISE = function("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
        static final MethodHandle CLOSE = function("close", JAVA_INT);
    }

    private PageCache() {}

    /** Pages that have yet to be written stay. A file that cannot be opened cannot be read either. */
    static void drop(Path file) {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) Calls.OPEN.invokeExact(arena.allocateFrom(file.toString()), O_RDONLY);
            if (descriptor >= 0) {
                var _ = (int) Calls.ADVISE.invokeExact(descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
                var _ = (int) Calls.CLOSE.invokeExact(descriptor);
            }
        } catch (Throwable _) {
            // Only systems other than Linux lack these functions.
        }
    }

    @SuppressWarnings("restricted") // the JDK has no call for this
    private static MethodHandle function(String name, MemoryLayout... arguments) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, arguments));
    }
}
