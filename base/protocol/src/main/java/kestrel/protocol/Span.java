package kestrel.protocol;
public final class Span {
    private static final java.nio.MappedByteBuffer OUT = open();
    private static final java.util.concurrent.atomic.AtomicInteger AT = new java.util.concurrent.atomic.AtomicInteger();
    private static java.nio.MappedByteBuffer open() {
        String dir = System.getenv("KSPAN");
        if (dir == null) return null;
        try (var f = new java.io.RandomAccessFile(dir + "/" + ProcessHandle.current().pid(), "rw")) {
            return f.getChannel().map(java.nio.channels.FileChannel.MapMode.READ_WRITE, 0, 8 << 20);
        } catch (java.io.IOException e) { return null; }
    }
    public static long start(int size, int least) { return size >= least ? System.nanoTime() : 0; }
    public static void end(char kind, long start, int size) {
        if (start == 0 || OUT == null) return;
        int at = AT.getAndAdd(24);
        if (at + 24 > OUT.capacity() || at < 0) return;
        OUT.putLong(at, start).putInt(at + 8, (int) (System.nanoTime() - start)).putInt(at + 12, size);
        OUT.put(at + 16, (byte) kind).put(at + 17, (byte) Thread.currentThread().getName().charAt(0)).putInt(at + 20, (int) Thread.currentThread().threadId());
    }
}
