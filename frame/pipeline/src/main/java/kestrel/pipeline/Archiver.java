package kestrel.pipeline;

import java.util.List;
import java.util.function.Consumer;
import kestrel.log.Archive;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Log;
import kestrel.log.Mark;
import kestrel.pipeline.health.Damage;
import kestrel.pipeline.health.Hole;
import kestrel.pipeline.health.ReplicaIntegrity;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.health.Vitals;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.pipeline.stream.Source;
import kestrel.protocol.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one log's archive, which holds the only copy of what the log has trimmed. It decides what the archive must
 * hold, drives the copying and the scrubbing, and says how far the log may be trimmed. Nothing but trimming waits for
 * it.
 */
final class Archiver {
    /** Where the archive has a size, a shard keeps this part of what a funds partition does. */
    private static final int SHARD_SHARES = 16;

    final ArchiveAccess access;
    private final Host host;
    private final Store<?> store;
    private final ArchiveKind kind;
    private final boolean isLedger;
    private final boolean forGood;
    private final Tuning tuning;
    private final Mark stored;
    private final ArchiveLandmarks landmarks;
    private final ArchiveScrubber scrubber;
    private final ArchiveCopier copier;
    private boolean finished;

    Archiver(Host host, Store<?> store, Archive archive, Folder marks) {
        this.host = host;
        this.store = store;
        kind = ArchiveKind.of(store.service());
        isLedger = kind == ArchiveKind.LEDGER;
        boolean keepsAll = host.tuning().get(Setting.ARCHIVE_FUNDS_LOG) != 0;
        // A shard's archive then never expires either, but it may begin anywhere.
        forGood = isLedger || (keepsAll && kind == ArchiveKind.FUNDS);
        long mostBytes = Math.ceilDiv(
                host.tuning().get(Setting.ARCHIVE_FUNDS_BYTES), kind == ArchiveKind.SHARD ? SHARD_SHARES : 1);
        tuning = host.tuning().with(Setting.ARCHIVE_FUNDS_BYTES, keepsAll ? 0 : mostBytes);
        stored = new Mark(marks, ArchiveVisits.MARK);
        landmarks =
                new ArchiveLandmarks(archive, marks, Math.max(0, host.platform().wallMicros()));
        ArchiveGuard guard = new ArchiveGuard(archive, host.archiveVisits, forGood ? stored : null, isLedger);
        scrubber = new ArchiveScrubber(host, store, archive, guard, marks, landmarks, this::policy, this::doubt);
        copier = new ArchiveCopier(host, store, archive, guard, scrubber, landmarks, this::policy);
        access = new ArchiveAccess(host, archive, guard, scrubber, kind, new Block(ArchiveAccess.PIECE_BYTES));
    }

    /** Before the log is opened. It blocks. */
    void readMarks() {
        if (forGood) {
            return;
        }
        stored.clear();
        if (host.tuning().get(Setting.ARCHIVE_FUNDS_DAYS) == 0) {
            landmarks.forget();
        } else {
            landmarks.open();
        }
    }

    /** It blocks. */
    void deleteMarks() {
        stored.clear();
        landmarks.forget();
    }

    /** Null while the service does not know its scope. */
    private @Nullable ArchivePolicy policy() {
        ArchiveScope scope = store.archiveScope();
        Source source = host.source(store.service());
        // One clock that is wrong must not expire anything.
        long nowMicros = Math.min(host.platform().wallMicros(), source == null ? 0 : Stamp.micros(source.watermark()));
        long expiredMicros = nowMicros - host.tuning().recordMicros();
        return scope == null ? null : new ArchivePolicy(forGood, tuning, scope, expiredMicros, landmarks.sinceMicros());
    }

    private void doubt() {
        copier.doubt();
    }

    /** The log may be trimmed up to here. What only the older backup needs gives way to a filling disk. */
    long unneededBefore() {
        ArchivePolicy policy = policy();
        boolean roomy = !host.isShortOfDisk() && !host.hasUsedHalfOfDisk();
        return policy == null ? 0 : Math.max(copier.archivedEnd(), roomy ? policy.sentFrom() : policy.heldFrom());
    }

    /** What it has put on a device that has no room for more, or zero. */
    long bytesOnFullDevice() {
        return copier.failure() instanceof ArchiveCopier.Result.Full(long bytes) ? bytes : 0;
    }

    void report(Log log, Vitals out) {
        out.add(Vital.ARCHIVE_FAILING, store.service(), copier.failure() != null || host.archiveWatch.isHung());
        out.add(Vital.ARCHIVE_DAMAGED, store.service(), scrubber.hasGap());
        long waitingFrom = Math.max(unneededBefore(), log.start());
        int waiting = log.segments().starts().tailSet(waitingFrom, false).size();
        out.add(Vital.ARCHIVE_WAITING_SEGMENTS, store.service(), waiting);
    }

    /** A log that is kept for good needs no landmarks. */
    Inventory inventory() {
        Cursor origin = store.origin();
        return forGood && origin != null ? new Inventory(0, List.of(new Landmark(origin, 0))) : landmarks.lastKnown();
    }

    /** For a copy that takes the place of lost ones, with none left to tell it what the archive should hold. */
    void answerFor(Inventory lost) {
        ArchivePolicy policy = policy();
        if (policy != null) {
            host.tryArchive(() -> landmarks.adopt(policy, lost), _ -> scrubber.suspect());
        }
    }

    boolean hasConsidered(String retiredTwin) {
        return scrubber.hasConsidered(retiredTwin);
    }

    void suspect(long position) {
        scrubber.suspect(position);
    }

    /** See {@link Store#confirmsLack}. */
    boolean confirmsLack(Log log, List<Long> holes) {
        holes.forEach(scrubber::suspect);
        return knownIntegrity(log).isVerified() && holes.stream().noneMatch(scrubber::expects);
    }

    /** For a log that is whole. */
    ReplicaIntegrity integrity(Log log) {
        ReplicaIntegrity known = knownIntegrity(log);
        ArchivePolicy policy = policy();
        return known.isVerified() && policy != null && !needsNothing(policy) && scrubber.owesFullPass()
                ? ReplicaIntegrity.ARCHIVE_UNCHECKED
                : known;
    }

    /** The same, but the first pass after a start is enough. That will do for whatever lets no copy go. */
    ReplicaIntegrity knownIntegrity(Log log) {
        ArchivePolicy policy = policy();
        if (policy == null) {
            return ReplicaIntegrity.ARCHIVE_UNCHECKED;
        }
        if (needsNothing(policy)) {
            return ReplicaIntegrity.VERIFIED;
        }
        boolean cannotWrite =
                isLedger ? copier.failure() instanceof ArchiveCopier.Result.Away : copier.failure() != null;
        if (cannotWrite || host.archiveWatch.isHung() || scrubber.isLacking()) {
            return ReplicaIntegrity.ARCHIVE_HOLE;
        }
        if (scrubber.verified() < log.start()) {
            return ReplicaIntegrity.ARCHIVE_UNCHECKED;
        }
        return scrubber.hasGap() ? ReplicaIntegrity.ARCHIVE_LOSS : ReplicaIntegrity.VERIFIED;
    }

    List<Hole> lost() {
        return scrubber.lost();
    }

    private boolean needsNothing(ArchivePolicy policy) {
        return !isLedger && policy.heldFrom() >= store.settled();
    }

    long step(long nowNanos, Log log) {
        long dueAt = copier.step(nowNanos, log);
        return Math.min(dueAt, scrubber.step(nowNanos, log, copier.handedOver(log)));
    }

    /** Reads all that the archive keeps, and describes where that fails; an empty text means nowhere. */
    void verify(Log log, Consumer<String> done) {
        ArchivePolicy policy = policy();
        // A twin's older record may be with retired twins alone, which no audit asks.
        Runnable read = () -> scrubber.verify(
                log,
                copier.handedOver(log),
                gap -> done.accept(
                        gap.isEmpty() && kind == ArchiveKind.SHARD && scrubber.isFilling() ? Damage.NOT_READY : gap));
        if (policy != null && needsNothing(policy)) {
            done.accept("");
        } else if (isLedger || (copier.failure() == null && copier.archivedEnd() > 0)) {
            read.run();
        } else {
            // The last try may be old, and the first may be one that hangs.
            copier.afterNextTry(() -> {
                if (copier.failure() == null) {
                    read.run();
                } else {
                    done.accept("it cannot be written to");
                }
            });
        }
    }

    /** For a process that is stopping. It blocks. */
    void finish(Log log, long committed, long checkNanos) {
        ArchivePolicy policy = policy();
        if (policy != null && (policy.hasBackup() || !host.archiveWatch.isHung())) {
            finished = new ArchiveFinisher(host, store, copier, scrubber).finish(policy, log, committed, checkNanos);
        }
    }

    /** Whether a restore from the last backup may lack entries if the process ends now. */
    boolean isUnfinished() {
        ArchivePolicy policy = policy();
        return policy != null && policy.hasBackup() && !finished;
    }
}
