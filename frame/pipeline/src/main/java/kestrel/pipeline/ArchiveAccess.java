package kestrel.pipeline;

import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import kestrel.log.Archive;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Log;
import kestrel.log.Segments;
import kestrel.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * Asynchronous reads of a log's archive, for consumers that are behind the log's start, for other replicas, and for the
 * log's own repair. It can also save a damaged log's readable segments there. The archive's worker does the I/O.
 */
record ArchiveAccess(
        Host host, Archive archive, ArchiveGuard guard, ArchiveScrubber scrubber, ArchiveKind kind, Block scratch) {
    static final int PIECE_BYTES = 64 * 1024;

    record Lack(Remains remains, @Nullable OwedGap owed) {
        void write(Encoder out) {
            remains.write(out);
            if (owed != null) {
                owed.write(out);
            }
        }
    }

    /** Stores what can be read of a log's segments before a position. Says whether all that is now in the archive. */
    void rescue(Log log, long archived, long end, Consumer<Boolean> done) {
        Segments own = log.segments();
        long from = Objects.requireNonNullElse(own.starts().floor(archived), 0L);
        // A shard's twin must not wait for its archive, which is filled in from the other's later.
        if (archived >= end || kind == ArchiveKind.SHARD) {
            done.accept(true);
            return;
        }
        host.tryArchive(
                () -> own.starts().subSet(from, end).stream().allMatch(start -> rescue(own, start, end)),
                safe -> done.accept(safe.orElse(false)));
    }

    private boolean rescue(Segments own, long start, long limit) {
        Cursor first = own.startCursor(start);
        long segmentEnd =
                Math.min(limit, Objects.requireNonNullElse(own.starts().higher(start), limit));
        long end = first == null ? start : own.scan(first, segmentEnd, scratch).position();
        if (end == start) {
            return true;
        }
        return guard.mayWrite(start) && guard.claim() && archive.store(own, start, end, scratch) && guard.onStored(0);
    }

    void read(Cursor cursor, long limit, int wantedBytes, Block into, Consumer<Boolean> done) {
        host.tryArchive(() -> archive.readAfter(cursor, limit, wantedBytes, into), found -> {
            if (!found.orElse(false)) {
                scrubber.suspect(cursor.position());
            }
            done.accept(found.orElse(false));
        });
    }

    /** Reads entries for a log that cannot, and that checks their chain if it knows it. */
    void readAt(long position, Log log, Block into, Consumer<Boolean> done) {
        host.tryArchive(
                () -> archive.segments()
                                .read(position, Long.MAX_VALUE, log.options().blockBytes(), into)
                        && into.narrow(position, log.options()),
                found -> done.accept(found.orElse(false)));
    }

    /** What this replica has beyond a cursor, if its archive is there and surely lacks the entries at that; otherwise null. */
    void lookPast(Cursor cursor, Log log, Consumer<@Nullable Lack> done) {
        Function<Remains, @Nullable OwedGap> owed = scrubber.owedGapAt(cursor, log);
        host.<Lack>tryArchive(
                () -> {
                    Segments files = archive.relisted();
                    Remains remains = Remains.after(cursor.position(), files, log.segments());
                    boolean lacks = !files.readAfter(cursor, Long.MAX_VALUE, PIECE_BYTES, scratch)
                            && (kind != ArchiveKind.LEDGER || archive.exists())
                            && guard.mayWrite(0);
                    return lacks && remains != null ? new Lack(remains, owed.apply(remains)) : null;
                },
                lack -> done.accept(lack.orElse(null)));
    }

    void isThere(Consumer<Boolean> done) {
        host.tryArchive(() -> guard.mayWrite(0), there -> done.accept(there.orElse(false)));
    }
}
