package kestrel.platform;
import java.nio.*; import java.nio.channels.*; import java.nio.file.*; import java.util.*; import java.util.concurrent.atomic.*;
/** Throwaway: a trace in shared memory. */
public final class T {
    static final String DIR = System.getenv("KTRACE");
    static final int SIZE = 200 << 20;
    static final MappedByteBuffer B = open();
    static final AtomicInteger AT = new AtomicInteger();
    static final java.lang.management.ThreadMXBean MX = java.lang.management.ManagementFactory.getThreadMXBean();
    static final class S { volatile long since; long cpu; volatile String stack; Thread t = Thread.currentThread(); }
    static final List<S> ALL = new java.util.concurrent.CopyOnWriteArrayList<>();
    static final ThreadLocal<S> OWN = ThreadLocal.withInitial(() -> { S s = new S(); ALL.add(s); return s; });
    static MappedByteBuffer open() {
        if (DIR == null) return null;
        String[] w = System.getProperty("sun.java.command", "x").split(" ");
        String name = w.length > 1 && w[1].equals("node") ? Arrays.stream(w).filter(x -> x.matches("[a-z]+(-[a-z0-9]+)+")).findFirst().orElse("node") : w.length > 1 && w[1].matches("chaos|bench") ? "bench" : null;
        if (name == null) return null;
        try (var c = FileChannel.open(Path.of(DIR, name + "." + ProcessHandle.current().pid()), StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            var b = c.map(FileChannel.MapMode.READ_WRITE, 0, SIZE); b.order(ByteOrder.LITTLE_ENDIAN);
            Thread.ofPlatform().daemon().name("trace").start(T::watch);
            return b;
        } catch (Exception e) { throw new RuntimeException(e); }
    }
    static void watch() {
        try { Thread.sleep(500); } catch (Exception e) {}
        long gcs = 0, gcms = 0; var beans = java.lang.management.ManagementFactory.getGarbageCollectorMXBeans();
        while (true) {
            java.util.concurrent.locks.LockSupport.parkNanos(2_000_000);
            long now = System.nanoTime();
            long n = 0, ms = 0; for (int i = 0; i < beans.size(); i++) { n += beans.get(i).getCollectionCount(); ms += beans.get(i).getCollectionTime(); }
            if (n != gcs) { e("gc", n - gcs, ms - gcms); gcs = n; gcms = ms; }
            for (int k = 0; k < ALL.size(); k++) { S s = ALL.get(k); long since = s.since;
                if (since != 0 && now - since > 1_500_000 && s.stack == null && AT.get() < SIZE) {
                    StringBuilder o = new StringBuilder(); int i = 0, kept = 0;
                    for (var f : s.t.getStackTrace()) if ((i++ < 1 || f.getClassName().startsWith("kestrel")) && !f.getMethodName().startsWith("lambda") && kept++ < 7) o.append(f.getClassName().substring(f.getClassName().lastIndexOf('.') + 1)).append('.').append(f.getMethodName()).append('<');
                    if (s.since == since) s.stack = o.toString();
                } }
        }
    }
    public static void busy() { if (B == null) return; S s = OWN.get(); if (s.since == 0) { s.cpu = MX.getCurrentThreadCpuTime(); s.since = System.nanoTime(); } }
    public static void idle() { if (B == null) return; S s = OWN.get(); long since = s.since; if (since == 0) return; s.since = 0;
        long d = System.nanoTime() - since;
        if (d > 1_500_000) at(since, "long " + s.t.getName() + " " + s.stack, d / 1000, (MX.getCurrentThreadCpuTime() - s.cpu) / 1000);
        if (s.stack != null) s.stack = null; }
    public static void e(String l) { e(l, 0, 0); }
    public static void e(String l, long a, long b) { at(System.nanoTime(), l, a, b); }
    public static void at(long t, String l, long a, long b) {
        if (B == null || AT.get() > SIZE - 100000 || Thread.currentThread().getName().equals("stand-in")) return;
        int n = Math.min(l.length(), 250), p = AT.getAndAdd(25 + n);
        B.putLong(p, t).putLong(p + 8, a).putLong(p + 16, b).put(p + 24, (byte) n);
        for (int i = 0; i < n; i++) B.put(p + 25 + i, (byte) l.charAt(i));
    }
    /** Results by the millisecond in which they were due. */
    public static final class R { final int[] n = new int[1 << 14], slow = new int[1 << 14], mid = new int[1 << 14], max = new int[1 << 14]; long told; 
        public void add(long due, long nanos) { long ms = due / 1_000_000; int i = (int) (ms & 16383); n[i]++; if (nanos > 5_000_000) slow[i]++; if (nanos > 2_500_000) mid[i]++; max[i] = (int) Math.max(max[i], nanos / 1000);
            if (told == 0) told = ms - 100;
            for (; told < ms - 1500; told++) { int j = (int) (told & 16383); if (n[j] > 0) at(told * 1_000_000, "res", n[j] | (long) slow[j] << 20 | (long) mid[j] << 40, max[j]); n[j] = slow[j] = mid[j] = max[j] = 0; } } }
}
