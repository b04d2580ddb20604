package kestrel.log;

/**
 * The sizes of one log.
 *
 * @param segmentBytes a segment ends with the entry that takes the log past a multiple of this, on every copy alike
 * @param cacheBytes how much of the end of the log stays in memory for its readers
 * @param spareSegments files kept written in advance, since overwriting syncs about three times as fast as appending
 */
public record LogOptions(int segmentBytes, int cacheBytes, int spareSegments) {
    boolean startsSegment(long segmentStart, long position) {
        return position / segmentBytes > segmentStart / segmentBytes;
    }

    public int blockBytes() {
        return Math.clamp(cacheBytes / 16, 256, 256 * 1024);
    }
}
