package kestrel.pipeline;

import static kestrel.pipeline.ArchiveVisits.AWAY;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import kestrel.log.Archive;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Log;
import kestrel.log.Mark;
import kestrel.log.Segments;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.health.Vitals;
import kestrel.pipeline.health.Wholeness;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.stream.Source;
import kestrel.platform.Agent;
import kestrel.platform.RarePath;
import kestrel.protocol.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * Copies a log to its archive, which is then the only place for what the log trims. Nothing waits for this but the trimming.
 * The ledger can be made again, so it goes in sealed segments. The funds log cannot, so its archive follows each commit.
 */
final class Archiver {
    private static final long RETRY_NANOS = 1_000_000_000;
    private static final long FOLDER_PACE_NANOS = 1_000_000_000;
    /** In a bucket each piece is an object of its own. */
    private static final long BUCKET_PACE_NANOS = 10_000_000_000L;
    /** A visit costs a sync of the data folder, which the log's own can wait behind. */
    private static final long VISIT_NANOS = 10_000_000_000L;

    /** A sealed segment is copied and synced in pieces of this size, and a log's sync can wait behind one. */
    private static final int PIECE_BYTES = 64 * 1024;

    /** Less than {@code down} waits before it kills. */
    private static final long STOP_NANOS = 15_000_000_000L;

    /** A long archive cannot be read whole at a stop, since the group is a member short meanwhile. */
    private static final long STOP_CHECK_NANOS = 2_000_000_000L;

    /** Members that stop together write the same files, and can hide each other's entries for a moment. */
    private static final int STOP_TRIES = 5;

    private sealed interface Result {
        record Stored(long from, Cursor reached) implements Result {}

        record Unreadable(long position) implements Result {}

        record Full(long archivedBytes) implements Result {}

        record Away() implements Result {}

        record Failed(String cause) implements Result {}
    }

    private final Host host;
    private final Store<?> store;
    private final Archive archive;
    private final boolean isLedger;
    private final boolean forGood;
    private final Mark stored;
    private final Mark since;
    private final Block scratch;
    /** Those who wait for the next try. */
    private final List<Runnable> auditors = new ArrayList<>();

    private final ArchiveGuard guard;
    private final ArchiveScrubber scrubber;
    /** How far the log has been read back from the archive, or null if that is to be done again from the log's start. */
    private @Nullable Cursor archived;

    private @Nullable Result failure;
    private volatile long sinceMicros;
    private int doubts;
    private long dueAt;
    private long visitAt;
    private boolean knowsOfClaim;
    private boolean busy;
    private boolean finished;

    Archiver(Host host, Store<?> store, Archive archive, Folder marks) {
        this.host = host;
        this.store = store;
        this.archive = archive;
        sinceMicros = Math.max(0, host.platform().wallMicros());
        isLedger = store.service().equals(ServiceNames.SETTLEMENT);
        forGood = isLedger || host.tuning().get(Setting.ARCHIVE_FUNDS_LOG) != 0;
        scratch = new Block(isLedger ? PIECE_BYTES : ArchiveReader.READ_BYTES);
        stored = new Mark(marks, ArchiveVisits.MARK);
        since = new Mark(marks, ".recording");
        guard = new ArchiveGuard(archive, host.archiveVisits, forGood ? stored : null, isLedger);
        scrubber = new ArchiveScrubber(host, store, archive, guard, marks, this::policy, this::doubt);
    }

    /** Before the log is opened. It blocks. */
    void readMarks() {
        if (forGood) {
            return;
        }
        stored.clear();
        if (host.tuning().get(Setting.ARCHIVE_FUNDS_DAYS) == 0) {
            since.clear();
        } else if (since.get().isEmpty()) {
            since.set(sinceMicros);
        }
        sinceMicros = since.get().orElse(sinceMicros);
    }

    /** It blocks. */
    void deleteMarks() {
        stored.clear();
        since.clear();
    }

    /** Null while the service does not know its scope. */
    private @Nullable ArchivePolicy policy() {
        ArchiveScope scope = store.archiveScope();
        Source source = host.source(store.service());
        // One clock that is wrong must not expire anything.
        long nowMicros = Math.min(host.platform().wallMicros(), source == null ? 0 : Stamp.micros(source.watermark()));
        long expiredMicros = nowMicros - host.tuning().recordMicros();
        return scope == null ? null : new ArchivePolicy(forGood, host.tuning(), scope, expiredMicros, sinceMicros);
    }

    /** What was read back before may be gone, so the log keeps what it has until that has been read back again. */
    private void doubt() {
        archived = null;
        doubts++;
    }

    /** What was written before may lie under storage that has been mounted since. */
    private void doubtIfNewlyClaimed() {
        if (!isLedger && !knowsOfClaim && host.archiveVisits.hasClaimed()) {
            knowsOfClaim = true;
            doubt();
        }
    }

    /** The log may be trimmed up to here. What only the older backup needs gives way to a filling disk. */
    long unneededBefore() {
        ArchivePolicy policy = policy();
        boolean roomy =
                !host.isShortOfDisk() && host.diskBytes() < host.tuning().get(Setting.DISK_BUDGET_BYTES) / 2;
        return policy == null ? 0 : Math.max(archivedEnd(), roomy ? policy.sentFrom() : policy.heldFrom());
    }

    private long archivedEnd() {
        return archived == null ? 0 : archived.position();
    }

    /** The archive should hold what it keeps of all before this, and the log has the rest. */
    private long handedOver(Log log) {
        return Math.max(archivedEnd(), log.start());
    }

    /** What it has put on a device that has no room for more, or zero. */
    long bytesOnFullDevice() {
        return failure instanceof Result.Full(long bytes) ? bytes : 0;
    }

    void report(Log log, Vitals out) {
        out.add(Vital.ARCHIVE_FAILING, store.service(), failure != null || host.archiveWatch.isHung());
        out.add(Vital.ARCHIVE_DAMAGED, store.service(), scrubber.hasGap());
        long waitingFrom = Math.max(unneededBefore(), log.start());
        int waiting = log.segments().starts().tailSet(waitingFrom, false).size();
        out.add(Vital.ARCHIVE_WAITING_SEGMENTS, store.service(), waiting);
    }

    /** For a log that is whole. */
    Wholeness wholeness(Log log) {
        ArchivePolicy policy = policy();
        if (policy == null) {
            return Wholeness.ARCHIVE_UNCHECKED;
        }
        if (needsNothing(policy)) {
            return Wholeness.WHOLE;
        }
        boolean cannotWrite = isLedger ? failure instanceof Result.Away : failure != null;
        if (cannotWrite || host.archiveWatch.isHung() || scrubber.isLacking()) {
            return Wholeness.ARCHIVE_HOLE;
        }
        if (scrubber.verified() < log.start()) {
            return Wholeness.ARCHIVE_UNCHECKED;
        }
        return scrubber.hasGap() ? Wholeness.ARCHIVE_LOSS : Wholeness.WHOLE;
    }

    private boolean needsNothing(ArchivePolicy policy) {
        return !isLedger && policy.heldFrom() >= store.settled();
    }

    long step(long nowNanos, Log log) {
        if (!busy && nowNanos >= dueAt) {
            dueAt = Upkeep.nextTick(nowNanos);
            doubtIfNewlyClaimed();
            // A ledger that is still being filled in could be sent entries that it is about to replace.
            copyNext(log, !isLedger || store.hasWholeLog() ? plan(log, store.settled()) : null);
        }
        return Math.min(busy ? Agent.IDLE : dueAt, scrubber.step(nowNanos, log, handedOver(log)));
    }

    private void copyNext(Log log, @Nullable Supplier<Result> task) {
        List<Runnable> asking = List.copyOf(auditors);
        auditors.clear();
        if (task == null) {
            failure = null;
            asking.forEach(Runnable::run);
            return;
        }
        busy = true;
        int doubtsBefore = doubts;
        host.archiveWorker().submit(task, result -> {
            busy = false;
            take(result, doubts == doubtsBefore);
            asking.forEach(Runnable::run);
            boolean isBehind = isLedger || log.segments().starts().higher(archivedEnd() - 1) != null;
            // Members that share an archive take turns by chance, and each finds most of its work done.
            long paceNanos = archive.changesFiles() ? FOLDER_PACE_NANOS : BUCKET_PACE_NANOS;
            long pauseNanos = !(result instanceof Result.Stored)
                    ? RETRY_NANOS
                    : isBehind ? 0 : paceNanos / 2 + host.platform().random().nextLong(paceNanos / 2);
            dueAt = auditors.isEmpty() ? host.platform().nanos() + pauseNanos : 0;
        });
    }

    /** The blocking work of copying up to the end of one segment, or null if there is none. */
    private @Nullable Supplier<Result> plan(Log log, long settled) {
        ArchivePolicy policy = policy();
        long position = Math.max(handedOver(log), policy == null ? Long.MAX_VALUE : policy.sentFrom());
        Segments segments = log.segments();
        Long segment = segments.starts().floor(position);
        Long sealedAt = segments.starts().higher(position);
        boolean isSealed = sealedAt != null && sealedAt <= settled;
        long end = isSealed ? Objects.requireNonNull(sealedAt) : isLedger ? position : settled;
        if (policy == null || segment == null || end <= position) {
            return null;
        }
        Cursor known = archived != null && archived.position() >= segment ? archived : null;
        long nowNanos = host.platform().nanos();
        boolean visits = isSealed || failure != null || known == null || nowNanos >= visitAt;
        visitAt = visits ? nowNanos + VISIT_NANOS : visitAt;
        boolean isReliedOn = isSealed || policy.hasBackup();
        return () -> {
            try {
                // Until a trim or a restore relies on the archive, storage that is mounted late may take the folder's
                // place.
                boolean claims = isReliedOn || host.archiveVisits.hasClaimed();
                // Storage that is not mounted looks like an empty folder, so this is checked after the copying too.
                if ((visits && !guard.mayAdd(segment)) || !(claims ? guard.claim() : guard.mayWrite(segment))) {
                    return new Result.Away();
                }
                if (!isLedger && !makeRoom(policy, visits)) {
                    return new Result.Full(size(archive.segments()));
                }
                Cursor from = known != null ? known : segments.startCursor(segment);
                Cursor reached = from == null ? null : archive.extend(segments, from, end, scratch);
                boolean isThere = (claims && visits && reached != null)
                        ? guard.mayAdd(segment) && guard.onStored(isSealed ? end : 0)
                        : guard.mayWrite(segment);
                if (!isThere) {
                    return new Result.Away();
                }
                return reached == null ? new Result.Unreadable(position) : new Result.Stored(position, reached);
            } catch (UncheckedIOException e) {
                return new Result.Failed(String.valueOf(e.getMessage()));
            }
        };
    }

    /** Returns whether the device has room, or has just been given some, which takes a while to show. */
    private boolean makeRoom(ArchivePolicy policy, boolean isDue) {
        boolean roomy = host.tuning().hasArchiveRoom(archive.freeBytes());
        if (archive.changesFiles() && (isDue || !roomy)) {
            Segments files = archive.segments();
            Cursor kept = policy.keptFrom(files, roomy);
            if (kept != null && files.starts().lower(kept.position()) != null) {
                archive.dropBefore(files, kept.position());
                return true;
            }
        }
        return roomy;
    }

    private static long size(Segments files) {
        return files.starts().isEmpty()
                ? 0
                : files.fileEnd(Long.MAX_VALUE) - files.starts().first();
    }

    private void take(Result result, boolean isCurrent) {
        String problem = "";
        switch (result) {
            case Result.Stored(long from, Cursor reached) -> {
                archived = isCurrent ? reached : archived;
                scrubber.onReadBack(from, reached.position());
                host.platform().reached(RarePath.SEGMENT_ARCHIVED);
            }
            case Result.Unreadable(long position) -> {
                // A log that is still being filled in would look like a failure of the archive.
                if (!store.hasWholeLog()) {
                    return;
                }
                store.suspectDamage();
                problem = "the log after position " + position + " does not read back";
            }
            case Result.Away() -> {
                if (!result.equals(failure)) {
                    doubt();
                    scrubber.suspect();
                }
                problem = AWAY + ArchiveVisits.REMEDY;
            }
            case Result.Full _ ->
                problem = "its device is nearly full; add space, or lower archive_funds_days and take a backup";
            case Result.Failed(String cause) -> problem = cause;
        }
        if (problem.isEmpty() == (failure != null)) {
            host.platform()
                    .note(
                            problem.isEmpty()
                                    ? "the archive works again"
                                    : "cannot archive the " + (isLedger ? store.service() : "funds")
                                            + " log, which stays here until the archive works; restore it before this disk fills: "
                                            + problem);
        }
        failure = problem.isEmpty() ? null : result;
        doubtIfNewlyClaimed();
    }

    /** Reads all that the archive keeps, and describes where that fails; an empty text means nowhere. */
    void verify(Log log, Consumer<String> done) {
        ArchivePolicy policy = policy();
        Runnable read = () -> scrubber.verify(log, handedOver(log), done);
        if (policy != null && needsNothing(policy)) {
            done.accept("");
        } else if (isLedger || (failure == null && archived != null)) {
            read.run();
        } else {
            // The last try may be old, and the first may be one that hangs.
            dueAt = 0;
            auditors.add(() -> {
                if (failure == null) {
                    read.run();
                } else {
                    done.accept("it cannot be written to");
                }
            });
        }
    }

    /** For a process that is stopping. It blocks, and gives up on an archive that fails now or is far behind. */
    void finish(Log log, long committed) {
        ArchivePolicy policy = policy();
        if (policy == null || (!policy.hasBackup() && host.archiveWatch.isHung())) {
            return;
        }
        host.archiveWorker().drain();
        long deadline = host.platform().nanos() + STOP_NANOS;
        long gap = ArchiveReader.NO_GAP;
        for (int tries = 1; tries <= STOP_TRIES && gap >= log.start(); tries++) {
            Result result = copyAll(log, committed, deadline);
            if (result == null && policy.hasBackup()) {
                // The routine check may be minutes away, and the operator may now give up the disks.
                long checkUntil = Math.min(deadline, host.platform().nanos() + STOP_CHECK_NANOS);
                try {
                    gap = scrubber.gapAfterBackup(policy, handedOver(log), checkUntil);
                } catch (UncheckedIOException e) {
                    host.platform().note("cannot check the archive: " + e.getMessage());
                    return;
                }
                finished = gap == ArchiveReader.NO_GAP;
                if (finished) {
                    return;
                }
                doubt();
            } else if (!(result instanceof Result.Unreadable)) {
                return;
            }
        }
        // Another member archives what a new one has yet to fill in.
        finished = gap == ArchiveReader.NO_GAP && !store.hasWholeLog();
        if (gap != ArchiveReader.NO_GAP) {
            host.platform()
                    .note("the archive is damaged or missing at position " + gap + ", so a restore would stop short");
        }
    }

    /** Returns null if all has been copied, and otherwise why not. */
    private @Nullable Result copyAll(Log log, long committed, long deadlineNanos) {
        for (Supplier<Result> task = plan(log, committed); task != null; task = plan(log, committed)) {
            Result result =
                    host.platform().nanos() < deadlineNanos ? task.get() : new Result.Failed("it is far behind");
            take(result, true);
            if (!(result instanceof Result.Stored)) {
                return result;
            }
        }
        return null;
    }

    /** Whether a restore from the last backup may lack entries if the process ends now. */
    boolean isUnfinished() {
        ArchivePolicy policy = policy();
        return policy != null && policy.hasBackup() && !finished;
    }

    /** Stores what can be read of a log's segments before a position. Says whether all that is now in the archive. */
    void rescue(Log log, long end, Consumer<Boolean> done) {
        Segments own = log.segments();
        long from = Objects.requireNonNullElse(own.starts().floor(unneededBefore()), 0L);
        if (unneededBefore() >= end) {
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

    /** What this copy has beyond a cursor, if its archive is there and surely lacks the entries at that; otherwise null. */
    void lookPast(Cursor cursor, Log log, Consumer<@Nullable Remains> done) {
        host.<Remains>tryArchive(
                () -> {
                    Segments files = archive.relisted();
                    Remains remains = Remains.after(cursor.position(), files, log.segments());
                    boolean lacks = !files.readAfter(cursor, Long.MAX_VALUE, PIECE_BYTES, scratch)
                            && (!isLedger || archive.exists())
                            && guard.mayWrite(0);
                    return lacks ? remains : null;
                },
                remains -> done.accept(remains.orElse(null)));
    }

    void isThere(Consumer<Boolean> done) {
        host.tryArchive(() -> guard.mayWrite(0), there -> done.accept(there.orElse(false)));
    }
}
