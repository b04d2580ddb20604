package kestrel.protocol;
public final class Span {
    private static final java.nio.MappedByteBuffer OUT = open();
    private static final java.util.concurrent.atomic.AtomicInteger AT = new java.util.concurrent.atomic.AtomicInteger();
    private static java.nio.MappedByteBuffer open() {
        String dir = System.getenv("KSPAN");
        if (dir == null) return null;
        try (var f = new java.io.RandomAccessFile(dir + "/" + ProcessHandle.current().pid(), "rw")) {
            var m = f.getChannel().map(java.nio.channels.FileChannel.MapMode.READ_WRITE, 0, 48 << 20);
            for (int i = 0; i < 48 << 20; i += 4096) m.put(i, (byte) 0);
            return m;
        } catch (java.io.IOException e) { return null; }
    }
    private static final java.lang.management.ThreadMXBean T = OUT == null ? null : java.lang.management.ManagementFactory.getThreadMXBean();
    public static long cpu() { return T == null ? 0 : T.getCurrentThreadCpuTime(); }
    /** Drawn for each half second. */
    public static int variant(int count) { return OUT == null ? 0 : (int) (System.nanoTime() / 500_000_000 % count); }
    public static void end(char kind, long start, int size, int shard, long stamp) {
        if (OUT == null) return;
        int at = AT.getAndAdd(32);
        if (at + 32 > OUT.capacity() || at < 0) { AT.set(1 << 30); return; }
        OUT.putLong(at, start).putInt(at + 8, (int) (System.nanoTime() - start)).putInt(at + 12, size);
        OUT.put(at + 16, (byte) kind).put(at + 17, (byte) Thread.currentThread().getName().charAt(0)).putInt(at + 20, shard).putLong(at + 24, kind == 82 ? stamp : Stamp.micros(stamp));
    }
}
