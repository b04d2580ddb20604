package kestrel.protocol;

/** Throwaway timing. */
public final class Probe {
    private static volatile long[][] h = new long[24][130];
    static {
        String dir = System.getenv("KPROBE");
        if (dir != null) Thread.ofPlatform().name("probe").daemon().start(() -> {
            try (var out = new java.io.PrintWriter(dir + "/" + ProcessHandle.current().pid() + ".p")) {
                long slot = 0;
                while (true) {
                    long t = System.nanoTime();
                    java.util.concurrent.locks.LockSupport.parkNanos(1_000_000);
                    add(9, System.nanoTime() - t - 1_000_000);
                    long now = System.currentTimeMillis() / 100;
if (Probe.go) Probe.mask = maskOf(System.nanoTime() / 200_000_000);
                    if (now == slot) continue;
Probe.go = Probe.go || new java.io.File(dir + "/go").exists();
                    long[][] old = h;
                    h = new long[24][130];
                    for (int k = 0; k < 24; k++) {
                        if (old[k][128] == 0) continue;
                        StringBuilder s = new StringBuilder().append(slot).append(' ').append(k).append(' ').append(old[k][128]);
                        for (int b = 0; b < 128; b++) if (old[k][b] > 0) s.append(' ').append(b).append(':').append(old[k][b]);
                        out.println(s);
                    }
                    out.flush();
                    slot = now;
                }
            } catch (java.io.IOException e) { throw new RuntimeException(e); }
        });
    }
    private Probe() {}
    static volatile int mask; static boolean go;
    public static boolean on(int bit) { return (mask >> bit & 1) != 0; }
    public static void pause(int bit) { while (on(bit)) java.util.concurrent.locks.LockSupport.parkNanos(2_000_000); }
    static int maskOf(long slot) { long z = slot * 0x9E3779B97F4A7C15L; z = (z ^ z >>> 30) * 0xBF58476D1CE4E5B9L; z = (z ^ z >>> 27) * 0x94D049BB133111EBL; return (int) (z >>> 48); }

    static final java.util.concurrent.atomic.AtomicInteger N = new java.util.concurrent.atomic.AtomicInteger();
    static final java.nio.LongBuffer T = map();
    static java.nio.LongBuffer map() { String dir = System.getenv("KPROBE"); if (dir == null) return null;
        try (var f = new java.io.RandomAccessFile(dir + "/" + ProcessHandle.current().pid() + ".t", "rw")) { return f.getChannel().map(java.nio.channels.FileChannel.MapMode.READ_WRITE, 0, 64 << 20).order(java.nio.ByteOrder.LITTLE_ENDIAN).asLongBuffer(); } catch (java.io.IOException e) { throw new RuntimeException(e); } }
    /** kind, two values, and the time. */
    public static void t(int kind, long a, long b) { if (T == null) return; int i = N.getAndIncrement(); if (i >= 2 << 20) return; i *= 4; T.put(i + 1, a).put(i + 2, b).put(i + 3, System.nanoTime()).put(i, kind); }

    public static void add(int kind, long nanos) {
        long[] a = h[kind];
        long u = Math.max(4, nanos / 1000);
        int e = 63 - Long.numberOfLeadingZeros(u);
        a[Math.min(127, e * 4 + (int) (u >> (e - 2) & 3))]++;
        a[128] += nanos;
    }
}
