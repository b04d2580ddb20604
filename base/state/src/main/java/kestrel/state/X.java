package kestrel.state;

/** Switches and notes for one measurement. */
public final class X {
    static final String V = System.getenv().getOrDefault("V", "");
    public static final boolean A = V.contains("a"), W = V.contains("w"), M = V.contains("m");
    static final java.util.concurrent.ConcurrentLinkedQueue<String> Q = new java.util.concurrent.ConcurrentLinkedQueue<>();
    public static long waits, turnWaits;
    static {
        if (!V.isEmpty()) Thread.ofPlatform().daemon().start(() -> {
            try (var out = new java.io.FileOutputStream(System.getenv("XL"), true)) {
                while (true) { Thread.sleep(200); for (String s; (s = Q.poll()) != null; ) out.write(s.getBytes()); }
            } catch (Exception e) { }
        });
    }
    public static void note(String k, long a, long b, long c) { Q.add(new StringBuilder().append(System.currentTimeMillis()).append(' ').append(k).append(' ').append(a).append(' ').append(b).append(' ').append(c).append('\n').toString()); }
}
