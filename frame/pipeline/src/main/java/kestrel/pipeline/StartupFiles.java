package kestrel.pipeline;

import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import kestrel.log.Cursor;
import kestrel.log.Log;
import kestrel.log.LogEnd;
import kestrel.log.LogOptions;
import kestrel.log.Segments;
import kestrel.log.SnapshotHeader;
import kestrel.log.Snapshots;
import kestrel.platform.DiskFile;
import org.jspecify.annotations.Nullable;

/**
 * What a service finds on its disk as it starts: its snapshots, and how far its log goes on from them. Recovery decides
 * by this whether to open them, or to fetch another replica's snapshot.
 */
final class StartupFiles {
    /** The most that a torn write is taken to cost. */
    private static final int TORN_BYTES = 16 * 1024;

    final Snapshots snapshots;
    /** The log, if it was opened without waiting for the state. */
    volatile @Nullable Log openedFirst;

    private final Segments segments;
    private final LogOptions options;
    /** The newest snapshot's header, if there is one. */
    final @Nullable SnapshotHeader newest;

    /** Whether there is a snapshot, and the log has gone, or has been cut well short of it. */
    final boolean hasLostLog;

    private volatile @Nullable LogEnd read;

    StartupFiles(Snapshots snapshots, Segments segments, LogOptions options) {
        this.snapshots = snapshots;
        this.segments = segments;
        this.options = options;
        List<Snapshots.Kept> kept = snapshots.kept();
        newest = kept.isEmpty() ? null : kept.getLast().header();
        hasLostLog = newest != null && !hasBytesBefore(newest.output().position());
    }

    long trimmedTo() {
        return Objects.requireNonNullElse(segments.starts().higher(0L), 0L);
    }

    /** A torn or damaged end leaves some. If a segment starts at the position, its header stands for them. */
    private boolean hasBytesBefore(long position) {
        Long start = segments.starts().floor(position);
        if (start == null) {
            return false;
        }
        long end = Segments.HEADER_BYTES + position - start;
        long from = position == start ? 0 : Math.max(Segments.HEADER_BYTES, end - TORN_BYTES);
        byte[] bytes = new byte[(int) (end - from)];
        try (DiskFile file = snapshots.folder().disk().open(segments.path(start))) {
            file.read(from, bytes, 0, bytes.length);
        } catch (UncheckedIOException _) {
            return false;
        }
        return !Arrays.equals(bytes, new byte[bytes.length]);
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
        // A lane that has had no request has snapshots at its start too.
        if (loaded.position() == 0
                && snapshots.kept().stream()
                        .noneMatch(kept -> kept.header().output().equals(loaded))
                && !segments.starts().isEmpty()
                && segments.starts().first() > 0) {
            return null;
        }
        LogEnd early = read;
        return early != null && early.follows(loaded) ? early : LogEnd.read(segments, loaded, options);
    }
}
