package kestrel.gateway;

/**
 * Finds the last of some rising numbers that is at most a given one. A table by the number's high bits narrows the search to a few of
 * them. In a crowd the last steps of a whole binary search each miss the cache, for every result of the venue.
 */
final class RangeDirectory {
    private static final int[] NONE = {};

    private long[] firsts = {};
    private int count;
    /** For each bucket of numbers, the answer for its lowest. Empty until it has paid to make it. */
    private int[] starts = NONE;

    private int shift;
    private int searches;

    /** The array's first so many numbers rise, are not negative, and stay as they are until the next call. */
    void use(long[] rising, int length) {
        firsts = rising;
        count = length;
        starts = NONE;
        searches = 0;
    }

    /** Its index, or zero if all are greater. */
    int floor(long number) {
        // While a crowd arrives the numbers change in every turn.
        if (starts.length == 0 && ++searches > count) {
            fill();
        }
        if (starts.length == 0) {
            return search(number, 0, count);
        }
        int bucket = Math.clamp((number - firsts[0]) >> shift, 0, starts.length - 2);
        return search(number, starts[bucket], starts[bucket + 1] - starts[bucket] + 1);
    }

    /** Without branches, since accounts come in no order that could be predicted. */
    private int search(long number, int from, int length) {
        int at = from;
        for (int span = length; span > 1; span -= span / 2) {
            at += (span / 2) & (int) ~((number - firsts[at + span / 2]) >> (Long.SIZE - 1));
        }
        return at;
    }

    private void fill() {
        long width = firsts[count - 1] - firsts[0];
        shift = Math.max(0, Long.numberOfLeadingZeros(count) - Long.numberOfLeadingZeros(width));
        int buckets = (int) (width >> shift) + 1;
        starts = new int[buckets + 1];
        int at = 0;
        for (int bucket = 0; bucket < buckets; bucket++) {
            while (at + 1 < count && firsts[at + 1] - firsts[0] <= (long) bucket << shift) {
                at++;
            }
            starts[bucket] = at;
        }
        starts[buckets] = count - 1;
    }
}
