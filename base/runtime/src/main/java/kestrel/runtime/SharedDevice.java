package kestrel.runtime;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/**
 * What one user's processes tell each other of a device: whether a funds log is busy there, whether its syncs have just been slow, and
 * whether the one seat is taken from which background work may use it. Each of these is a time at which it lapses, so a process that is
 * paused or dies holds nothing for long. They are only hints, and no value can do more than change the pace of background work.
 */
final class SharedDevice {
    static final long LONGEST_NANOS = 25_000_000;
    static final int BYTES = 64;

    private static final int BUSY_UNTIL = 0;
    private static final int SLOW_UNTIL = Long.BYTES;
    private static final int SEAT_UNTIL = 2 * Long.BYTES;
    private static final int DEVICES = 1021;
    private static final VarHandle TIME = MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());

    /** Mapped at the first use. Not in {@code /tmp}, of which systemd can give each service its own. */
    private static final class OfHost {
        static final ByteBuffer TABLE = table(Path.of("/dev/shm", "kestrel-disks-" + System.getProperty("user.name")));
    }

    private final ByteBuffer times;

    SharedDevice(ByteBuffer times) {
        this.times = times;
    }

    static SharedDevice holding(Path file) {
        try {
            long device = (Long) Files.getAttribute(file, "unix:dev");
            return new SharedDevice(OfHost.TABLE.slice(Math.floorMod(device, DEVICES) * BYTES, BYTES));
        } catch (IOException | UnsupportedOperationException | IllegalArgumentException _) {
            return new SharedDevice(ByteBuffer.allocateDirect(BYTES));
        }
    }

    /** Where no such file can be had, the threads of this process still share the table. */
    static ByteBuffer table(Path path) {
        try (FileChannel file = FileChannel.open(
                path,
                Set.of(
                        StandardOpenOption.CREATE,
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        LinkOption.NOFOLLOW_LINKS),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
            // Using a mapped page is fatal if another user has cut the file short, or if the page finds no room.
            if (Files.getOwner(path, LinkOption.NOFOLLOW_LINKS).getName().equals(System.getProperty("user.name"))
                    && (file.size() >= DEVICES * BYTES
                            || file.write(ByteBuffer.allocate(DEVICES * BYTES), 0) == DEVICES * BYTES)) {
                return file.map(FileChannel.MapMode.READ_WRITE, 0, DEVICES * BYTES);
            }
        } catch (IOException | UnsupportedOperationException _) {
            // As for another user's file.
        }
        return ByteBuffer.allocateDirect(DEVICES * BYTES);
    }

    /** A funds log has synced. Background work is asked to stay away for so long, which is zero after a sync of the usual length. */
    void onLogSynced(long nowNanos, long restNanos) {
        TIME.setOpaque(times, BUSY_UNTIL, nowNanos + LONGEST_NANOS);
        if (restNanos > left(SLOW_UNTIL, nowNanos)) {
            TIME.setOpaque(times, SLOW_UNTIL, nowNanos + Math.min(restNanos, LONGEST_NANOS));
        }
    }

    boolean hasBusyLog(long nowNanos) {
        return left(BUSY_UNTIL, nowNanos) > 0;
    }

    long restNanos(long nowNanos) {
        return left(SLOW_UNTIL, nowNanos);
    }

    boolean takeSeat(long nowNanos) {
        long until = (long) TIME.getVolatile(times, SEAT_UNTIL);
        return timeLeft(until, nowNanos) == 0 && TIME.compareAndSet(times, SEAT_UNTIL, until, nowNanos + LONGEST_NANOS);
    }

    /** A seat that has lapsed may be another's by now. */
    void leaveSeat(long takenNanos) {
        var _ = TIME.compareAndSet(times, SEAT_UNTIL, takenNanos + LONGEST_NANOS, 0L);
    }

    private long left(int offset, long nowNanos) {
        return timeLeft((long) TIME.getOpaque(times, offset), nowNanos);
    }

    /** A time that is far ahead is of another clock. */
    private static long timeLeft(long untilNanos, long nowNanos) {
        long left = untilNanos - nowNanos;
        return left > 0 && left <= 2 * LONGEST_NANOS ? left : 0;
    }
}
