package kestrel.runtime;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The system's limit on the files and sockets that this process holds open. */
public final class OpenFiles {
    private OpenFiles() {}

    /** {@link Long#MAX_VALUE} where the system states none. */
    public static long limit() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? unix.getMaxFileDescriptorCount()
                : Long.MAX_VALUE;
    }
}
