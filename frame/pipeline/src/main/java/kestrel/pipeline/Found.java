package kestrel.pipeline;

import java.util.List;
import java.util.Objects;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Log;
import kestrel.log.LogEnd;
import kestrel.log.LogOptions;
import kestrel.log.Segments;
import kestrel.log.SnapshotHeader;
import kestrel.log.Snapshots;
import org.jspecify.annotations.Nullable;

/** The files that a service finds when it starts. */
final class Found {
    final Snapshots snapshots;
    /** The log, if it was opened without waiting for the state. */
    volatile @Nullable Log openedFirst;

    private final Segments segments;
    private final LogOptions options;
    /** The newest snapshot's header, if there is one. */
    final @Nullable SnapshotHeader newest;

    /** Whether there is a snapshot, and no trace of the log that it was taken of. */
    final boolean hasLostLog;

    private volatile @Nullable LogEnd read;

    Found(Snapshots snapshots, Segments segments, LogOptions options) {
        this.snapshots = snapshots;
        this.segments = segments;
        this.options = options;
        List<Snapshots.Kept> kept = snapshots.kept();
        newest = kept.isEmpty() ? null : kept.getLast().header();
        hasLostLog = newest != null
                && segments.starts().stream().map(segments::startCursor).allMatch(Objects::isNull)
                && !holds(newest.output());
    }

    private boolean holds(Cursor cursor) {
        Block block = new Block(0);
        return segments.read(cursor.position(), cursor.position(), 0, block)
                && block.chainAt(cursor.position()) == cursor.chain();
    }

    /** Reads the log after the newest snapshot, on any worker. */
    void readLog() {
        read = LogEnd.read(segments, newest == null ? Cursor.START : newest.output(), options);
    }

    /** After {@link #readLog}: the log, if it goes on from the newest snapshot, whether or not that will load. */
    @Nullable
    LogEnd logAfterNewest() {
        LogEnd early = read;
        return newest != null && early != null && early.hasEntries() ? early : null;
    }

    /** Null if there is no snapshot and the log has been trimmed. This may block. */
    @Nullable
    LogEnd logAfter(Cursor loaded) {
        if (loaded.position() == 0
                && !segments.starts().isEmpty()
                && segments.starts().first() > 0) {
            return null;
        }
        LogEnd early = read;
        return early != null && early.follows(loaded) ? early : LogEnd.read(segments, loaded, options);
    }
}
