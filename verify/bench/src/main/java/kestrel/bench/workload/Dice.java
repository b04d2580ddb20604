package kestrel.bench.workload;

/**
 * A hash that stands in for random choices about accounts and pairs, so that every sending thread makes the same choice
 * with no shared state.
 */
final class Dice {
    private Dice() {}

    /** Spreads neighbouring numbers over all non-negative ones. */
    static long scramble(long number) {
        long bits = (number + 1) * 0x9E3779B97F4A7C15L;
        bits = (bits ^ bits >>> 32) * 0xD6E8FEB86659FD93L;
        return (bits ^ bits >>> 32) >>> 1;
    }
}
