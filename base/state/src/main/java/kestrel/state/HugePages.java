package kestrel.state;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/** Advice to Linux on one huge page. It is only for speed, so it may fail, and does nothing elsewhere. */
final class HugePages {
    static final long BYTES = 2 << 20;

    private static final int MADV_HUGEPAGE = 14;
    private static final int MADV_POPULATE_WRITE = 23;
    private static final @Nullable MethodHandle MADVISE = "Linux".equals(System.getProperty("os.name")) ? link() : null;

    private HugePages() {}

    static void ask(long address) {
        advise(address, MADV_HUGEPAGE);
    }

    /** Backs it with memory, as a write would. */
    static void populate(long address) {
        advise(address, MADV_POPULATE_WRITE);
    }

    private static void advise(long address, int advice) {
        try {
            if (MADVISE != null) {
                int _ = (int) MADVISE.invokeExact(address, BYTES, advice);
            }
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    @SuppressWarnings("restricted") // the launcher enables native access
    private static MethodHandle link() {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow("madvise"),
                FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    }
}
