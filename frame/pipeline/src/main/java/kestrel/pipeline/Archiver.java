package kestrel.pipeline;

import static kestrel.pipeline.ArchiveVisits.AWAY;

import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import kestrel.log.Archive;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Log;
import kestrel.log.LogOptions;
import kestrel.log.Mark;
import kestrel.log.Segments;
import kestrel.pipeline.health.Damage;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.health.Vitals;
import kestrel.pipeline.health.Wholeness;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.platform.Platform;
import kestrel.platform.RarePath;
import kestrel.platform.Worker;
import org.jspecify.annotations.Nullable;

/** Moves a log's sealed segments to an archive. The log is trimmed only as far as that has got. */
final class Archiver {
    private static final long RETRY_NANOS = 1_000_000_000;

    /** A segment is copied and synced in pieces of this size, and a log's sync can wait behind one. */
    private static final int PIECE_BYTES = 64 * 1024;

    private static final long STRETCH_BYTES = 16 << 20;

    private final Platform platform;
    private final Store<?> store;
    private final Archive archive;
    private final Worker worker;
    private final ArchiveWatch watch;
    private final ArchiveGuard guard;
    private final Block scratch = new Block(PIECE_BYTES);

    private final ArchiveScrubber scrubber;
    private long archived;
    private boolean busy;
    private boolean failing;
    private boolean away;
    private long retryAt;

    Archiver(Host host, Store<?> store, Archive archive, Mark hadMark) {
        platform = host.platform();
        this.store = store;
        this.archive = archive;
        guard = new ArchiveGuard(
                archive, host.archiveVisits, hadMark, store.service().equals(ServiceNames.SETTLEMENT));
        worker = host.archiveWorker();
        watch = host.archiveWatch;
        // What was read back before may be gone, so the log keeps what it has until that has been read back again.
        scrubber = new ArchiveScrubber(host, store, archive, guard, worker, () -> archived = 0);
    }

    /** Whatever lies beyond this end, the log still has and will store. */
    long scrub(long nowNanos, Log log) {
        return scrubber.step(nowNanos, Math.max(archived, log.start()));
    }

    void report(Log log, Vitals out) {
        out.add(Vital.ARCHIVE_FAILING, store.service(), failing || watch.isHung());
        out.add(Vital.ARCHIVE_DAMAGED, store.service(), scrubber.hasGap());
        int waiting = log.segments()
                .starts()
                .tailSet(Math.max(archived, log.start()), false)
                .size();
        out.add(Vital.ARCHIVE_WAITING_SEGMENTS, store.service(), waiting);
    }

    /** For a log that is whole. */
    Wholeness wholeness(Log log) {
        if (away || watch.isHung() || scrubber.isLacking()) {
            return Wholeness.ARCHIVE_HOLE;
        }
        if (scrubber.verified() < log.start()) {
            return Wholeness.ARCHIVE_UNCHECKED;
        }
        return scrubber.hasGap() ? Wholeness.ARCHIVE_LOSS : Wholeness.WHOLE;
    }

    long archived() {
        return archived;
    }

    void step(long nowNanos, Log log, Runnable onFailure) {
        long start = Math.max(archived, log.start());
        Long segment = log.segments().starts().floor(start);
        Long end = log.segments().starts().higher(start);
        away &= end != null;
        if (busy || nowNanos < retryAt || segment == null || end == null || end > store.settled()) {
            return;
        }
        busy = true;
        worker.submit(() -> store(log, segment, end), failure -> {
            busy = false;
            boolean wasAway = away;
            away = failure.equals(AWAY);
            if (away && !wasAway) {
                archived = 0;
                scrubber.suspect();
            }
            if (failure.isEmpty()) {
                archived = Math.max(archived, log.start()) >= start ? end : archived;
                scrubber.onReadBack(segment, end);
                platform.reached(RarePath.SEGMENT_ARCHIVED);
            } else {
                retryAt = platform.nanos() + RETRY_NANOS;
                if (!away) {
                    onFailure.run();
                }
            }
            if (failing == failure.isEmpty()) {
                platform.note(
                        failing
                                ? "the archive works again"
                                : "cannot archive the " + store.service()
                                        + " log, which stays here until the archive works; restore it before this disk fills: "
                                        + failure + (away ? ArchiveVisits.REMEDY : ""));
            }
            failing = !failure.isEmpty();
        });
    }

    /** Reads all that the log has left to the archive, and describes where that fails; an empty text means nowhere. */
    void verify(Log log, Consumer<String> done) {
        Cursor origin = store.origin();
        if (origin == null) {
            done.accept("its start is not known yet");
        } else {
            verifyFrom(origin, Math.max(archived, log.start()), done);
        }
    }

    /** In stretches, between which the worker archives and serves. */
    private void verifyFrom(Cursor from, long end, Consumer<String> done) {
        if (from.position() >= end) {
            done.accept("");
            return;
        }
        worker.submit(() -> readStretch(from, end), reached -> {
            if (reached.isPresent() && reached.get().position() > from.position()) {
                verifyFrom(reached.get(), end, done);
            } else {
                scrubber.suspect();
                isThere(there ->
                        done.accept(there && reached.isPresent() ? Damage.gapAt(from.position()) : Damage.UNREACHABLE));
            }
        });
    }

    /** Empty if the archive fails to answer, which says nothing of what it holds. */
    private Optional<Cursor> readStretch(Cursor from, long end) {
        Cursor reached = from;
        try {
            Segments files = archive.relisted();
            while (reached.position() < Math.min(end, from.position() + STRETCH_BYTES)
                    && files.readAfter(reached, end, PIECE_BYTES, scratch)) {
                reached = scratch.endCursor();
            }
            return Optional.of(reached);
        } catch (UncheckedIOException _) {
            return Optional.empty();
        }
    }

    void read(Cursor cursor, long limit, int wantedBytes, Block into, Consumer<Boolean> done) {
        attempt(() -> archive.readAfter(cursor, limit, wantedBytes, into), found -> {
            if (!found) {
                scrubber.suspect(cursor.position());
            }
            done.accept(found);
        });
    }

    /** Reads entries for a log that cannot, and that checks their chain if it knows it. */
    void readAt(long position, LogOptions options, Block into, Consumer<Boolean> done) {
        attempt(
                () -> archive.segments().read(position, Long.MAX_VALUE, options.blockBytes(), into)
                        && into.narrow(position, options),
                done);
    }

    /** What this copy has beyond a cursor, if its archive is there and surely lacks the entries at that; otherwise null. */
    void lookPast(Cursor cursor, Log log, Consumer<@Nullable Remains> done) {
        AtomicReference<@Nullable Remains> remains = new AtomicReference<>();
        attempt(
                () -> {
                    Segments files = archive.segments();
                    remains.set(Remains.after(cursor.position(), files, log.segments()));
                    return !files.readAfter(cursor, Long.MAX_VALUE, PIECE_BYTES, scratch)
                            && archive.exists()
                            && guard.mayWrite(0);
                },
                lacks -> done.accept(lacks ? remains.get() : null));
    }

    void isThere(Consumer<Boolean> done) {
        attempt(() -> guard.mayWrite(0), done);
    }

    /** Stores what can be read of a log's segments before a position. Says whether all that is now in the archive. */
    void rescue(Log log, long end, Consumer<Boolean> done) {
        Segments own = log.segments();
        attempt(() -> own.starts().headSet(end, false).stream().allMatch(start -> rescue(own, start, end)), done);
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

    private void attempt(BooleanSupplier task, Consumer<Boolean> done) {
        worker.submit(
                () -> {
                    try {
                        return task.getAsBoolean();
                    } catch (UncheckedIOException _) {
                        return false;
                    }
                },
                done);
    }

    /** Storage that is not mounted looks like an empty folder, so this is checked after the copying as well as before. */
    private String store(Log log, long start, long end) {
        try {
            if (!guard.mayAdd(start) || !guard.claim()) {
                return AWAY;
            }
            if (!archive.store(log.segments(), start, end, scratch)) {
                return "the segment at " + start + " does not verify";
            }
            return guard.mayAdd(start) && guard.onStored(end) ? "" : AWAY;
        } catch (UncheckedIOException e) {
            return String.valueOf(e.getMessage());
        }
    }
}
