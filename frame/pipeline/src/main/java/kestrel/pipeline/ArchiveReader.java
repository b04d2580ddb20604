package kestrel.pipeline;

import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import kestrel.log.Archive;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Segments;
import org.jspecify.annotations.Nullable;

/**
 * Walks an archive to check it, and passes over what has expired. One thread at a time calls it. Every call blocks, and throws
 * {@code UncheckedIOException} while the archive cannot be reached.
 */
final class ArchiveReader {
    static final int READ_BYTES = 256 * 1024;
    static final long NO_GAP = Long.MAX_VALUE;

    /**
     * What cannot be read from {@code first} on.
     *
     * @param end where the next file starts
     * @param fileEnd where the damaged file ends. A patch hides the rest of that file, so it must cover it
     * @param isOwed false if it is from before this replica began to keep a record, or was dropped on purpose
     */
    record Gap(Cursor first, long end, long fileEnd, boolean isOwed) {}

    /** @param isFinal whether no earlier entries are wanted, should another replica have them */
    record Start(Cursor cursor, boolean isFinal) {}

    private final Archive archive;
    private final Block block = new Block(0);
    /** The files as last listed. */
    private @Nullable Segments files;

    /** The replica's own log, as of the last {@link #start}. */
    private @Nullable Segments ownLog;

    ArchiveReader(Archive archive) {
        this.archive = archive;
    }

    /** Where this replica's archive starts, or will once its log has been sent there. */
    Start start(ArchivePolicy policy, Cursor origin, Segments log) {
        if (policy.forGood()) {
            return new Start(origin, true);
        }
        ownLog = log;
        files = archive.relisted();
        Cursor first = policy.checkedFrom(files);
        boolean isFinal = first != null;
        if (first == null) {
            long inLog = Objects.requireNonNullElse(
                    log.starts().floor(policy.sentFrom()), log.starts().first());
            long position =
                    files.starts().floor(inLog) == null ? inLog : files.starts().first();
            Cursor header = files.startCursor(position);
            header = header != null ? header : log.startCursor(position);
            first = header != null ? header : new Cursor(position, 0);
        }
        return first.position() <= origin.position() ? new Start(origin, true) : new Start(first, isFinal);
    }

    /** The gap starts after {@code from} if entries can be read there, or are no longer wanted. */
    Gap check(ArchivePolicy policy, Cursor from, long end) {
        if (!has(files, from, end) && !has(archive.segments(), from, end) && !has(archive.relisted(), from, end)) {
            Segments listed = Objects.requireNonNull(files);
            // A folder keeps its last expired file. A bucket's lifecycle rule does not, so only the log can tell.
            Cursor kept =
                    ownLog != null && !archive.changesFiles() && listed.starts().floor(from.position()) == null
                            ? policy.checkedFrom(listed, ownLog)
                            : policy.checkedFrom(listed);
            if (kept != null && kept.position() > from.position()) {
                return none(kept);
            }
            Long next = listed.starts().higher(from.position());
            long fileEnd = listed.fileEnd(from.position());
            long gapEnd = Math.min(next == null ? Long.MAX_VALUE : next, Math.max(end, fileEnd));
            Cursor owed = policy.owed().checkedFrom(listed);
            long owedFrom = Math.max(
                    owed == null ? 0 : owed.position(), archive.droppedBefore().position());
            return new Gap(from, gapEnd, fileEnd, owedFrom <= from.position());
        }
        return none(block.endCursor());
    }

    /** As {@link #check}, but a file that ends by {@code until} is judged by its size alone. */
    Gap skim(ArchivePolicy policy, Cursor from, long end, long until) {
        Long next = files == null ? null : files.starts().higher(from.position());
        boolean isLongEnough =
                files != null && next != null && next <= Math.min(end, until) && files.fileEnd(from.position()) >= next;
        Cursor after = isLongEnough ? Objects.requireNonNull(files).startCursor(Objects.requireNonNull(next)) : null;
        return after != null ? none(after) : check(policy, from, end);
    }

    /** Checks about so many bytes, and returns how far that got. */
    Cursor readOn(ArchivePolicy policy, Cursor from, long end, long bytes) {
        Cursor at = from;
        while (at.position() < Math.min(end, from.position() + bytes)) {
            Cursor next = check(policy, at, end).first();
            if (next.equals(at)) {
                break;
            }
            at = next;
        }
        return at;
    }

    /** Where reading fails on the way through a position, from the last file before it that has a header, or else from {@code first}. */
    Optional<Cursor> failureBy(ArchivePolicy policy, Cursor first, long position, long end) {
        Segments listed = archive.relisted();
        files = listed;
        Cursor from = listed.starts().subSet(first.position(), false, position, true).reversed().stream()
                .map(listed::startCursor)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(first);
        return Optional.of(readOn(policy, from, end, position + 1 - from.position()))
                .filter(reached -> reached.position() <= position);
    }

    /** Where the archive first fails after a backup, or {@link #NO_GAP}. It looks for none once the time is up. */
    long firstGap(ArchivePolicy policy, long backup, long end, BooleanSupplier hasTime) {
        Segments listed = archive.relisted();
        files = listed;
        // This member has missed entries, and perhaps later backups, for which the others have dropped the first files.
        if (backup >= end || (listed.starts().floor(backup) == null && listed.fileEnd(Long.MAX_VALUE) > end)) {
            return NO_GAP;
        }
        if (!listed.read(backup, backup, 0, block)) {
            return backup;
        }
        Cursor first = new Cursor(backup, block.chainAt(backup));
        // Sizes come first, since they show a missing file long before reading would.
        for (long bySizeUntil : new long[] {end, 0}) {
            for (Cursor at = first; at.position() < end && hasTime.getAsBoolean(); ) {
                Cursor next = skim(policy, at, end, bySizeUntil).first();
                if (next.equals(at)) {
                    return at.position();
                }
                at = next;
            }
        }
        return NO_GAP;
    }

    private boolean has(@Nullable Segments listed, Cursor from, long end) {
        files = listed;
        return listed != null && listed.readAfter(from, end, READ_BYTES, block);
    }

    private static Gap none(Cursor upTo) {
        return new Gap(upTo, upTo.position(), upTo.position(), false);
    }
}
