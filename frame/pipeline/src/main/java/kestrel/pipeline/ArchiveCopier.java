package kestrel.pipeline;

import static kestrel.pipeline.ArchiveVisits.AWAY;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import kestrel.log.Archive;
import kestrel.log.ArchiveTurns;
import kestrel.log.Block;
import kestrel.log.CachedEntries;
import kestrel.log.Cursor;
import kestrel.log.Log;
import kestrel.log.Segments;
import kestrel.platform.Agent;
import kestrel.platform.DiskFile;
import kestrel.platform.RarePath;
import org.jspecify.annotations.Nullable;

/** Copies a log to its archive, a stretch at a time, and knows how far that has been read back. */
final class ArchiveCopier {
    private static final long RETRY_NANOS = 1_000_000_000;
    /** A visit costs a sync of the data folder, which the log's own can wait behind. */
    private static final long VISIT_NANOS = 10_000_000_000L;

    /** A process may hold dozens of shards. */
    private static final long SHARD_VISIT_NANOS = 30 * VISIT_NANOS;
    /** The archive's checks also survey it, but may be days apart. */
    private static final long SURVEY_NANOS = 360 * VISIT_NANOS;

    /** A shorter stretch costs so little that each replica of the log does all the work itself. See {@link ArchiveTurns}. */
    private static final long LEAST_SHARED_BYTES = 1 << 20;

    private static final long TURN_NANOS = 200_000_000;

    sealed interface Result {
        /** Another replica of the log is writing the stretch. */
        record Postponed() implements Result {}

        record Stored(long from, Cursor reached) implements Result {}

        record Unreadable(long position) implements Result {}

        record Full(long archivedBytes) implements Result {}

        record Away() implements Result {}

        record Failed(String cause) implements Result {}
    }

    private final Host host;
    private final Store<?> store;
    private final Archive archive;
    private final ArchiveKind kind;
    private final boolean isLedger;
    private final ArchiveGuard guard;
    private final ArchiveScrubber scrubber;
    private final ArchiveLandmarks landmarks;
    private final Supplier<@Nullable ArchivePolicy> policies;
    private final Block scratch;
    private final ArchiveTurns turns;
    /** Those who wait for the next try. */
    private final List<Runnable> auditors = new ArrayList<>();

    /** How far the log has been read back from the archive, or null if that is to be done again from the log's start. */
    private @Nullable Cursor archived;

    /** Where the stretch starts that ends there. */
    private long archivedFrom;

    private @Nullable Result failure;
    private int doubts;
    private long dueAt;
    /** From when the pause before {@link #dueAt} may be cut short. The pause after a failure never is. */
    private long mayHurryAt = Long.MAX_VALUE;

    private long visitAt;
    /** Until then, a shard copies only sealed segments, which its log is waiting to trim. */
    private long tailAt;

    /** Only the worker uses it. */
    private long surveyAt = Long.MIN_VALUE;
    /** The worker has dropped the files before this for want of room. */
    private volatile long shedBefore;

    private boolean knowsOfClaim;
    private boolean busy;

    ArchiveCopier(
            Host host,
            Store<?> store,
            Archive archive,
            ArchiveGuard guard,
            ArchiveScrubber scrubber,
            ArchiveLandmarks landmarks,
            Supplier<@Nullable ArchivePolicy> policies) {
        this.host = host;
        this.store = store;
        this.archive = archive;
        this.guard = guard;
        this.scrubber = scrubber;
        this.landmarks = landmarks;
        this.policies = policies;
        turns = new ArchiveTurns(archive);
        kind = ArchiveKind.of(store.service());
        isLedger = kind == ArchiveKind.LEDGER;
        scratch = new Block(DiskFile.PIECE_BYTES);
    }

    /** Of the last try. */
    @Nullable
    Result failure() {
        return failure;
    }

    void afterNextTry(Runnable auditor) {
        dueAt = 0;
        auditors.add(auditor);
    }

    /** What was read back before may be gone, so the log keeps what it has until that has been read back again. */
    void doubt() {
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

    long archivedEnd() {
        return archived == null ? 0 : archived.position();
    }

    /** The archive should hold what it keeps of all before this, and the log has the rest. */
    long handedOver(Log log) {
        return Math.max(archivedEnd(), log.start());
    }

    long step(long nowNanos, Log log) {
        // The pause between copies only saves work, and must not keep a filling disk from being trimmed.
        boolean hurries = nowNanos >= mayHurryAt && host.hasUsedHalfOfDisk() && hasSealedSegmentWaiting(log);
        if (!busy && (nowNanos >= dueAt || hurries)) {
            dueAt = host.nextTick(nowNanos);
            mayHurryAt = Long.MAX_VALUE;
            doubtIfNewlyClaimed();
            // A ledger that is still being filled in could be sent entries that it is about to replace.
            copyNext(
                    log,
                    !isLedger || store.hasVerifiedLog()
                            ? plan(log, copiedUpTo(nowNanos, log), auditors.isEmpty())
                            : null);
        }
        return busy ? Agent.IDLE : dueAt;
    }

    private boolean hasSealedSegmentWaiting(Log log) {
        return log.segments().starts().higher(archivedEnd() - 1) != null;
    }

    private long copiedUpTo(long nowNanos, Log log) {
        long settled = store.settled();
        return nowNanos < tailAt && auditors.isEmpty() && failure == null
                ? Objects.requireNonNullElse(log.segments().starts().floor(settled), 0L)
                : settled;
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
            boolean isBehind = isLedger || hasSealedSegmentWaiting(log);
            // Members that share an archive take turns by chance, and each finds most of its work done.
            long paceNanos = kind.paceNanos(archive);
            long pauseNanos = !(result instanceof Result.Stored)
                    ? result instanceof Result.Postponed ? TURN_NANOS : RETRY_NANOS
                    : isBehind ? 0 : paceNanos / 2 + host.platform().random().nextLong(paceNanos / 2);
            dueAt = auditors.isEmpty() ? host.platform().nanos() + pauseNanos : 0;
            if (result instanceof Result.Stored) {
                mayHurryAt = host.nextTick(host.platform().nanos());
            }
            if (kind == ArchiveKind.SHARD && result instanceof Result.Stored) {
                tailAt = dueAt;
                dueAt = 0;
            }
        });
    }

    /** The blocking work of copying up to the end of one segment, or null if there is none. */
    private @Nullable Supplier<Result> plan(Log log, long settled, boolean mayShare) {
        ArchivePolicy policy = policies.get();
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
        visitAt = visits ? nowNanos + (kind == ArchiveKind.SHARD ? SHARD_VISIT_NANOS : VISIT_NANOS) : visitAt;
        archivedFrom = known == null ? segment : archivedFrom;
        long readBackFrom = archivedFrom;
        boolean isLong = archive.changesFiles() && end - position >= LEAST_SHARED_BYTES;
        // After a start, a doubt or a failure, a replica takes nobody's word for what the archive has by then.
        boolean distrusts = archive.changesFiles() && (archived == null || failure != null);
        boolean mayTakeTurns = mayShare && isLong && known != null;
        // A shorter stretch is read from the files, which shows damage there long before the next check would.
        CachedEntries cached = isLong ? log.cachedBetween(position, end) : CachedEntries.NONE;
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
                if (distrusts) {
                    turns.distrustStored();
                }
                boolean shares = from != null && mayTakeTurns && !distrusts && !turns.distrusts(from);
                from = from != null && shares ? turns.skipReadBack(segments, from, end, scratch) : from;
                boolean waits = from != null && shares && from.position() < end && !turns.tryClaim(from, end);
                if (waits && Objects.equals(from, known)) {
                    return new Result.Postponed();
                }
                Cursor reached = from == null || waits ? from : archive.extend(segments, cached, from, end, scratch);
                boolean isThere = (claims && visits && reached != null)
                        ? guard.mayAdd(segment) && guard.onStored(isSealed && !waits ? end : 0)
                        : guard.mayWrite(segment);
                if (!isThere) {
                    return new Result.Away();
                }
                if (reached != null && isLong && !reached.equals(from)) {
                    turns.noteReadBack(readBackFrom, reached);
                }
                if (reached != null && nowNanos >= surveyAt) {
                    landmarks.survey(policy);
                    surveyAt = nowNanos + SURVEY_NANOS;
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
        if (archive.changesFiles() && (isDue || !roomy) && !holdsUnknownBackups(policy)) {
            Segments files = archive.segments();
            Cursor kept = policy.keptFrom(files, roomy);
            if (kept != null && files.starts().lower(kept.position()) != null) {
                shedBefore = roomy ? shedBefore : kept.position();
                archive.dropBefore(files, kept.position());
                return true;
            }
        }
        return roomy;
    }

    /** As after an upgrade, or on a new disk that has yet to hear from the others. They may need any of the log. */
    private boolean holdsUnknownBackups(ArchivePolicy policy) {
        return kind == ArchiveKind.FUNDS
                && policy.scope().archivedBackup() == ArchiveScope.NO_BACKUP
                && archive.holdsBackups();
    }

    private static long size(Segments files) {
        return files.starts().isEmpty()
                ? 0
                : files.fileEnd(Long.MAX_VALUE) - files.starts().first();
    }

    private void take(Result result, boolean isCurrent) {
        if (shedBefore > 0) {
            scrubber.onShed(shedBefore);
            shedBefore = 0;
        }
        String problem = "";
        switch (result) {
            case Result.Stored(long from, Cursor reached) -> {
                archived = isCurrent ? reached : archived;
                scrubber.onReadBack(from, reached.position());
                host.platform().reached(RarePath.SEGMENT_ARCHIVED);
            }
            case Result.Postponed() -> {
                return;
            }
            case Result.Unreadable(long position) -> {
                // A log that is still being filled in would look like a failure of the archive.
                if (!store.hasVerifiedLog()) {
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

    /** Returns null if all has been copied, and otherwise why not. */
    @Nullable
    Result copyAll(Log log, long committed, long deadlineNanos) {
        for (Supplier<Result> task = plan(log, committed, false); task != null; task = plan(log, committed, false)) {
            Result result =
                    host.platform().nanos() < deadlineNanos ? task.get() : new Result.Failed("it is far behind");
            take(result, true);
            if (!(result instanceof Result.Stored)) {
                return result;
            }
        }
        return null;
    }
}
