package kestrel.platform;

import java.nio.*;
import java.nio.channels.FileChannel;
import java.nio.file.*;
import java.util.concurrent.atomic.AtomicInteger;

/** A throwaway tracer, and factors that are drawn afresh every 200 ms. See verify/bench/trace.py. */
public final class T {
    static final LongBuffer B = open();
    static final AtomicInteger AT = new AtomicInteger(3);
    static final long DRAWN = Long.decode(System.getenv().getOrDefault("DRAWN", "0"));
    public static final long FIXED = Long.decode(System.getenv().getOrDefault("FIXED", "0"));

    static LongBuffer open() {
        String dir = System.getenv("TRACE");
        if (dir == null) return LongBuffer.allocate(1);
        try (var c = FileChannel.open(Path.of(dir, "" + ProcessHandle.current().pid()), StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            return c.map(FileChannel.MapMode.READ_WRITE, 0, 96 << 20).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
        } catch (Exception e) { throw new RuntimeException(e); }
    }

    public static void e(int kind, long a, long b) {
        if (B.get(0) != 0) {
            int at = AT.getAndAdd(3);
            if (at + 3 < B.capacity()) B.put(at, System.nanoTime()).put(at + 1, a).put(at + 2, b << 8 | kind);
        }
    }

    public static void s(int kind, long stamp, long b) { if ((stamp >> 8) % 4 == 0) e(kind, stamp >> 8, b); }

    public static boolean due(long nanos) { return nanos * 0x9E3779B97F4A7C15L >>> 60 == 0; }

    public static void p(int kind, byte[] bytes, int end, int length) {
        long key = 0;
        for (int i = Math.max(0, end - 12); i < end; i++) key = key * 131 + bytes[i];
        if (due(key)) e(kind, key, length);
    }

    public static void io(int op, long t0, int bytes) {
        int who = java.util.List.of("log-writer", "log-upkeep", "snapshots", "archive", "shredder").indexOf(Thread.currentThread().getName()) + 1;
        e(18, System.nanoTime() - t0, (long) bytes << 8 | who << 2 | op);
    }

    public static boolean on(int bit) {
        if ((DRAWN >> bit & 1) == 0) return (FIXED >> bit & 1) != 0;
        long z = System.nanoTime() / 200_000_000 * 0x9E3779B97F4A7C15L;
        z = (z ^ z >>> 30) * 0xBF58476D1CE4E5B9L;
        z = (z ^ z >>> 27) * 0x94D049BB133111EBL;
        return (z >>> 40 + bit & 1) != 0;
    }
}
