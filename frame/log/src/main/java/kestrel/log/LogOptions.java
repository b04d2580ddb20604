package kestrel.log;

/**
 * The sizes of one log.
 *
 * @param segmentBytes a segment ends with the entry that takes the log past a multiple of this, on every replica alike
 * @param cacheBytes how much of the end of the log stays in memory for its readers
 * @param spareSegments trimmed files that are kept to be overwritten, which spares the device from freeing their blocks
 * @param prewrites whether a spare is written in advance when there is none, since overwriting syncs about three times as
 *     fast as appending
 */
public record LogOptions(int segmentBytes, int cacheBytes, int spareSegments, boolean prewrites) {
    public LogOptions(int segmentBytes, int cacheBytes, int spareSegments) {
        this(segmentBytes, cacheBytes, spareSegments, spareSegments > 0);
    }

    boolean startsSegment(long segmentStart, long position) {
        return position / segmentBytes > segmentStart / segmentBytes;
    }

    public int blockBytes() {
        return Math.clamp(cacheBytes / 16, 256, 256 * 1024);
    }
}
