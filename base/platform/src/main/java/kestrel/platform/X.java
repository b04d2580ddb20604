package kestrel.platform;

/** An experiment: every process of a host draws the same factors for each fifth of a second. */
public final class X {
    public static final String NAMES = "DFHSUWLN";
    public static final int D = 1, F = 2, H = 4, S = 8, U = 16, W = 32, L = 64, N = 128;
    public static final long[] GAPS = {0, 25_000, 50_000, 100_000};
    public static final int ALL = 255 | 2 << 8;

    private X() {}

    public static int at(long nanos) {
        long z = (nanos / 200_000_000) * 0x9E3779B97F4A7C15L;
        z = (z ^ (z >>> 30)) * 0xBF58476D1CE4E5B9L;
        z = (z ^ (z >>> 27)) * 0x94D049BB133111EBL;
        int kind = (int) (z >>> 61);
        return kind == 0 ? 0 : kind == 1 ? ALL : 1024 | (int) (z >>> 40) & 1023;
    }

    public static boolean on(int factor) {
        return (at(System.nanoTime()) & factor) != 0;
    }

    public static long gap() {
        return GAPS[at(System.nanoTime()) >> 8 & 3];
    }
}
