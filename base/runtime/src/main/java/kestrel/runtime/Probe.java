package kestrel.runtime;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/** Throwaway: a trace of every call to the disk, and ways of giving way, chosen by the environment. */
final class Probe {
    static final String DIR = System.getenv("KP_DIR");
    static final int SEATS = env("KP_SEATS", 0);
    static final long LATE = env("KP_LATE_US", 0) * 1000L;
    static final int NOJOIN = env("KP_NOJOIN", 0);
    static final int NOLINGER = env("KP_NOLINGER", 0);
    static final int ALWAYS = env("KP_ALWAYS", 0);
    static final int PIECE = env("KP_PIECE", 64) * 1024;
    static final List<String> NAMES = List.of("log-writer", "log-upkeep", "archive", "snapshots", "log-reader", "order-index", "ledger-index", "checkpoints", "shredder");
    static final MappedByteBuffer TRACE = map(ProcessHandle.current().pid() + ".trace", 64 << 20);
    static final MappedByteBuffer SHARED = map("shared", 4096);
    static final VarHandle LONGS = MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    static final AtomicInteger NEXT = new AtomicInteger();
    static final ThreadLocal<Integer> WHO = ThreadLocal.withInitial(() -> NAMES.indexOf(Thread.currentThread().getName()) + 1);
    static final ThreadLocal<long[]> OWN = ThreadLocal.withInitial(() -> new long[] {-1, 0, 0, System.nanoTime()});

    static int env(String name, int usual) {
        return System.getenv(name) == null ? usual : Integer.parseInt(System.getenv(name));
    }

    static MappedByteBuffer map(String name, int size) {
        if (DIR == null) {
            return null;
        }
        try (FileChannel c = FileChannel.open(Path.of(DIR, name), StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            MappedByteBuffer b = c.map(FileChannel.MapMode.READ_WRITE, 0, size);
            b.order(ByteOrder.LITTLE_ENDIAN);
            return b;
        } catch (java.io.IOException e) {
            throw new IllegalStateException(e);
        }
    }

    static boolean isLog(Path path) {
        return WHO.get() == 1 && path.toString().contains("/log/funds-");
    }

    static long enter(Path path) {
        long t = System.nanoTime();
        if (DIR == null) {
            return t;
        }
        long[] own = OWN.get();
        if (isLog(path)) {
            if (own[1] == 0) {
                own[1] = 1024 + 64 * ((long) LONGS.getAndAdd(SHARED, 0, 1L) % 4);
            }
            LONGS.setVolatile(SHARED, (int) own[1], t + LATE);
            return t;
        }
        if (WHO.get() == 0 || (SEATS == 0 && LATE == 0)) {
            return t;
        }
        own[2] = Math.min(1_000_000_000L, own[2] + (t - own[3]) * 3 / 4);
        own[3] = t;
        long now = t;
        waiting:
        while (now - t < Math.min(own[2], 100_000_000)) {
            boolean late = false;
            for (int i = 0; i < 4 && LATE > 0; i++) {
                long at = (long) LONGS.getVolatile(SHARED, 1024 + 64 * i);
                late |= at != 0 && now > at;
            }
            if (!late && SEATS == 0) {
                break;
            }
            for (int i = 0; i < SEATS && !late; i++) {
                long at = (long) LONGS.getVolatile(SHARED, 2048 + 64 * i);
                if (at < now && LONGS.compareAndSet(SHARED, 2048 + 64 * i, at, now + 50_000_000)) {
                    own[0] = 2048 + 64 * i;
                    break waiting;
                }
            }
            LockSupport.parkNanos(late ? 500_000 : 100_000);
            now = System.nanoTime();
        }
        own[2] -= now - t;
        if (now > t) {
            record('y', path, t, 0);
        }
        return now;
    }

    static void leave(char kind, Path path, long since, long bytes) {
        if (DIR != null) {
            long[] own = OWN.get();
            if (own[0] >= 0) {
                LONGS.setVolatile(SHARED, (int) own[0], 0L);
                own[0] = -1;
            }
            if (own[1] != 0) {
                LONGS.setVolatile(SHARED, (int) own[1], 0L);
            }
            record(kind, path, since, bytes);
        }
    }

    static void record(char kind, Path path, long since, long bytes) {
        int at = NEXT.getAndAdd(20);
        if (DIR != null && at < (64 << 20) - 20) {
            String p = path.toString();
            int what = (p.contains("/archive/") ? 4 : 0) + (p.contains("/log/funds-") || p.contains("/archive/funds-") || p.contains("/snapshots/funds-") ? 1 : p.contains("/shard-") ? 2 : 3);
            TRACE.putLong(at, since).putInt(at + 8, (int) ((System.nanoTime() - since) / 1000)).putInt(at + 12, (int) bytes)
                    .put(at + 16, (byte) kind).put(at + 17, WHO.get().byteValue()).put(at + 18, (byte) what);
        }
    }
}
