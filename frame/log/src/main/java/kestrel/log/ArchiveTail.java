package kestrel.log;

import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import kestrel.platform.DiskFile;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an archive close behind a log that is still growing. Several copies of the log may do so at once: they write the
 * same committed bytes at the same places, and each skips what it finds there. Every call blocks, and throws {@code
 * UncheckedIOException} while the archive cannot be reached.
 */
public final class ArchiveTail {
    /** Each sync of a growing file commits the file system's journal, and each large one holds up the log's own. */
    private static final int SYNC_BYTES = 1 << 20;

    private final Folder folder;
    private final Archive archive;
    /** The files as {@link #read} last listed them. */
    private @Nullable Segments listed;

    public ArchiveTail(Folder folder, String processName) {
        this.folder = folder;
        archive = new Archive(folder, processName + "-tail");
    }

    /** Whether a file can grow. If not, each call of {@link #extend} makes a new one. */
    public boolean growsInPlace() {
        return folder.disk().canChangeFiles();
    }

    public long freeBytes() {
        return folder.disk().freeBytes();
    }

    /** Makes the archive hold a stretch of one segment, durably. Returns its end, or null if it does not read back. */
    public @Nullable Cursor extend(Segments log, Cursor from, long end, Block scratch) {
        if (from.position() >= end) {
            return from;
        }
        Segments stored = new Segments(folder);
        Cursor missing = stored.scan(from, end, scratch);
        while (true) {
            put(stored, log, missing, end, scratch);
            Segments now = new Segments(folder);
            missing = now.scan(from, end, scratch);
            if (missing.position() == end) {
                return missing;
            }
            // A file that another copy has begun meanwhile hides what was written beyond its start.
            if (now.starts().equals(stored.starts())) {
                return null;
            }
            stored = now;
        }
    }

    /** Writes what it can. The caller reads it back. */
    private void put(Segments stored, Segments log, Cursor from, long end, Block scratch) {
        if (!growsInPlace()) {
            archive.store(log, from, end, scratch);
        } else if (from.position() == end || mayGrow(stored, from, log.starts().floor(from.position()), scratch)) {
            grow(stored, log, from, end, scratch);
        } else if (log.readAfter(from, end, scratch.capacity(), scratch)) {
            if (stored.starts().contains(from.position())) {
                // Its header is damaged. A new file could take the place of one that another copy has mended and grown.
                SegmentRepair.write(stored, from.position(), scratch, scratch.end());
            } else {
                // Of copies that begin this file at once, one wins and all grow that one. A second file would hide its
                // end.
                archive.patch(from, scratch);
                archive.keep(from);
            }
            Segments begun = new Segments(folder);
            grow(begun, log, begun.scan(from, end, scratch), end, scratch);
        }
    }

    /** The files as they are now, which {@link #read} then goes by. */
    public Segments list() {
        listed = archive.segments();
        return listed;
    }

    /** Fills a block with entries from a position, if any can be read. The caller checks the chain before them. */
    public boolean read(long position, long limit, int wantedBytes, Block into) {
        Predicate<Segments> has = files -> files.read(position, limit, wantedBytes, into) && !into.isEmpty();
        return position < limit && ((listed != null && has.test(listed)) || has.test(list()) || has.test(relist()));
    }

    private Segments relist() {
        listed = archive.relisted();
        return listed;
    }

    /** Puts entries where they cannot be read. That is in their own file if possible, which another copy may be growing. */
    public void mend(Block entries) {
        Segments stored = archive.segments();
        Cursor first = new Cursor(entries.start(), entries.chainAt(entries.start()));
        Long start = stored.starts().floor(first.position());
        listed = null;
        if (growsInPlace() && start != null && first.position() <= stored.fileEnd(first.position())) {
            long end = Math.min(
                    entries.end(), Objects.requireNonNullElse(stored.starts().higher(start), Long.MAX_VALUE));
            SegmentRepair.write(stored, start, entries, end);
        } else {
            archive.patch(first, entries);
            archive.keep(first);
        }
    }

    /** Deletes the files that end at or before a position, where files can be deleted. */
    public void dropBefore(long position) {
        Segments stored = new Segments(folder);
        if (growsInPlace()) {
            for (long start : List.copyOf(stored.starts().headSet(position, false))) {
                Long next = stored.starts().higher(start);
                if (next != null && next <= position) {
                    stored.remove(start, null);
                }
            }
        }
    }

    private void grow(Segments stored, Segments log, Cursor from, long end, Block scratch) {
        long start = Objects.requireNonNull(stored.starts().floor(Math.min(from.position(), end - 1)));
        try (DiskFile file = folder.disk().open(stored.path(start))) {
            long synced = from.position();
            for (Cursor at = from;
                    at.position() < end && log.readAfter(at, end, scratch.capacity(), scratch);
                    at = scratch.endCursor()) {
                Archive.write(file, start, scratch);
                if (scratch.end() - synced >= SYNC_BYTES) {
                    file.sync();
                    synced = scratch.end();
                }
            }
            // Also for what another copy wrote, which may have died before its sync, or just after that failed.
            file.sync();
            file.forgetCached();
        }
        folder.sync();
    }

    /** Files end where the log's segments do, so that all copies agree on the file that an entry belongs in. */
    private boolean mayGrow(Segments stored, Cursor at, @Nullable Long segment, Block scratch) {
        Long file = stored.starts().floor(at.position());
        return growsInPlace()
                && file != null
                && segment != null
                && file >= segment
                && stored.read(at.position(), at.position(), 0, scratch)
                && scratch.chainAt(at.position()) == at.chain();
    }
}
