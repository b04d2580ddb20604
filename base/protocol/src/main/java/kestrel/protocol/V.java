package kestrel.protocol;
public final class V {
    public static final int N = Integer.parseInt(System.getenv().getOrDefault("KV", "1"));
    public static int at(long nanos) { return (int) (((nanos / 200_000_000) * 0x9E3779B97F4A7C15L >>> 40) % N); }
    public static boolean is(int mask) { return N > 1 && (mask >> at(System.nanoTime()) & 1) != 0; }
}
