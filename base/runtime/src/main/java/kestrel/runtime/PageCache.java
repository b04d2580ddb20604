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

/** Tells Linux what to do with a file's pages. On other systems, and for a file that cannot be opened, it does nothing. */
final class PageCache {
    private static final int O_RDONLY = 0;
    private static final int POSIX_FADV_WILLNEED = 3;
    private static final int POSIX_FADV_DONTNEED = 4;
    private static final int SYNC_FILE_RANGE_WRITE_AND_WAIT = 7;

    private static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");

    private interface Call {
        int on(int descriptor) throws Throwable;
    }

    /** Linked at the first use. */
    private static final class Calls {
        static final MethodHandle OPEN = function("open", ADDRESS, JAVA_INT);
        static final MethodHandle ADVISE = function("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
        static final MethodHandle WRITE_BACK = function("sync_file_range", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
        static final MethodHandle CLOSE = function("close", JAVA_INT);
    }

    private PageCache() {}

    /**
     * After a failed sync, Linux keeps the pages that it could not write and marks them clean. The next process would read
     * them, sync without error, and vouch for bytes that the device lacks. Dropping them makes it read the device. Pages that
     * have yet to be written stay.
     */
    static void drop(Path file) {
        fails(file, descriptor -> (int) Calls.ADVISE.invokeExact(descriptor, 0L, 0L, POSIX_FADV_DONTNEED));
    }

    /** Starts to read just these bytes. A read of them then sets off no reading ahead. */
    static void fetch(Path file, long position, long length) {
        fails(file, descriptor -> (int) Calls.ADVISE.invokeExact(descriptor, position, length, POSIX_FADV_WILLNEED));
    }

    /**
     * Waits until the device has these bytes, which does not make them durable. After a false, only a sync through a descriptor
     * that was already open is sure to report the error.
     */
    static boolean writeBack(Path file, long position, long length) {
        return !fails(file, descriptor -> (int) Calls.WRITE_BACK.invokeExact(descriptor, position, length, SYNC_FILE_RANGE_WRITE_AND_WAIT));
    }

    private static boolean fails(Path file, Call call) {
        if (!IS_LINUX) {
            return false;
        }
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) Calls.OPEN.invokeExact(arena.allocateFrom(file.toString()), O_RDONLY);
            if (descriptor < 0) {
                return false;
            }
            int result = call.on(descriptor);
            var _ = (int) Calls.CLOSE.invokeExact(descriptor);
            return result != 0;
        } catch (Throwable e) {
            throw EventLoop.unchecked(e);
        }
    }

    @SuppressWarnings("restricted") // the JDK has no call for this
    private static MethodHandle function(String name, MemoryLayout... arguments) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, arguments));
    }
}
