package kestrel.runtime;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** The system's limit on the files and sockets that this process holds open. */
public final class OpenFiles {
    /** For the process's files and its links to the cluster, which clients must not crowd out. */
    private static final long RESERVE = 1024;

    private static final long FEW_CLIENTS = 128;
    private static final AtomicLong CLIENTS = new AtomicLong();
    private static final AtomicBoolean IS_NOTED = new AtomicBoolean();

    private OpenFiles() {}

    /** Counts a client's socket until it closes. Returns false if there is no room for it. Safe from any thread. */
    public static boolean tryAdmit(Channel socket, Consumer<String> notes) {
        // Asking for the limit loads the JDK's management classes, which few clients do not need.
        if (CLIENTS.incrementAndGet() > FEW_CLIENTS && CLIENTS.get() > Room.CLIENTS) {
            CLIENTS.decrementAndGet();
            if (IS_NOTED.compareAndSet(false, true)) {
                notes.accept("clients are turned away, since the process may open only " + limit()
                        + " files; raise ulimit -n");
            }
            return false;
        }
        var _ = socket.closeFuture().addListener(_ -> CLIENTS.decrementAndGet());
        return true;
    }

    /** See {@link kestrel.platform.Platform#freeFiles}. */
    static long free() {
        long clients = CLIENTS.get();
        return clients <= FEW_CLIENTS ? Integer.MAX_VALUE : Room.CLIENTS - Room.FOR_ARRIVALS - clients;
    }

    private static final class Room {
        static final long CLIENTS =
                Math.clamp(limit() - RESERVE, Math.min(limit() / 2, Integer.MAX_VALUE), Integer.MAX_VALUE);
        /** For sockets that have yet to be read, and for those that have been evicted and have yet to close. */
        static final long FOR_ARRIVALS = Math.min(CLIENTS / 8, 256);
    }

    /** {@link Long#MAX_VALUE} where the system states none. */
    public static long limit() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? unix.getMaxFileDescriptorCount()
                : Long.MAX_VALUE;
    }
}
