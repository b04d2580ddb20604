package kestrel.pipeline.stream;

import kestrel.log.Cursor;
import kestrel.log.SnapshotHeader;

/**
 * What the cursors in a lane's snapshot mean. There is one for each partition whose log the lane has read. Once all of those have
 * handed over to the order log, one more follows for that.
 */
public final class LaneCursors {
    /** Beyond any log, so that it pins nothing. */
    private static final long NOWHERE = 1L << 55;

    public static final Cursor HANDED_OVER = new Cursor(NOWHERE, 0);
    /** Of the partition that was the last to. */
    public static final Cursor HANDED_OVER_LAST = new Cursor(NOWHERE, 1);

    private LaneCursors() {}

    public static boolean isHandedOver(Cursor cursor) {
        return cursor.position() == NOWHERE;
    }

    /** Whether the last cursor is the order log's. */
    public static boolean isOrdered(SnapshotHeader header) {
        return header.inputs().contains(HANDED_OVER_LAST);
    }
}
