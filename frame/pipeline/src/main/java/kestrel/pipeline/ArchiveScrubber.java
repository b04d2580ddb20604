package kestrel.pipeline;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import kestrel.log.Archive;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Log;
import kestrel.pipeline.ArchiveReader.Gap;
import kestrel.pipeline.ArchiveReader.Start;
import kestrel.pipeline.ArchiveRepairer.Outcome;
import kestrel.pipeline.health.Damage;
import kestrel.pipeline.health.Hole;
import kestrel.pipeline.spec.Setting;
import kestrel.platform.Agent;
import org.jspecify.annotations.Nullable;

/**
 * Reads an archive from its start in the background, and takes what is missing or damaged from the other replicas. Without a
 * shared folder, this is how a new replica comes to hold the log from before its time. It passes over what no replica has, and
 * keeps asking for that.
 */
final class ArchiveScrubber {
    private static final long STRETCH_BYTES = 16 << 20;
    private static final long RETRY_NANOS = 1_000_000_000;
    /** An archive only grows, so passes are spaced to take at most a tenth of the time. */
    private static final int REST_PER_WORK = 9;

    /** A client can make a read fail anywhere. The pass that follows finds what there is no room for. */
    private static final int MAX_FAILED_READS = 64;

    private record Loss(Cursor first, Outcome.Lost lost, boolean isOwed) {}

    private final Host host;
    private final Store<?> store;
    private final ArchiveReader reader;
    private final ArchiveGuard guard;
    private final Archive archive;
    private final VerifiedPoint point;
    private final ArchiveLandmarks landmarks;
    private final RetiredRecords retired;
    private final Supplier<@Nullable ArchivePolicy> policies;
    private final Runnable onGap;
    private final ArchiveRepairer repairer;
    private final long intervalNanos;
    /** The gaps that no replica can fill, by their first positions. */
    private final TreeMap<Long, Loss> losses = new TreeMap<>();
    /** Where reads have failed. These go ahead of the pass, which may take days to get there. */
    private final TreeSet<Long> failedReads = new TreeSet<>();

    /** How far the pass has verified, or null until it knows where to begin. */
    private @Nullable Cursor cursor;
    /** Where the last pass began. */
    private Cursor firstCursor = Cursor.START;
    /** No replica has anything before this that is wanted. */
    private long start = Long.MAX_VALUE;
    /** What lies before this, this replica has never had. */
    private long ownStart;

    private boolean startsAtOrigin = true;
    /** Whether entries before the start would be wanted, should a replica turn up that has them. */
    private boolean wantsEarlier;

    private boolean hasPassed;
    /** Whether the pass that is under way has passed over files, for their sizes or on the word of an earlier run. */
    private boolean skips;
    /** Whether the last pass did. */
    private boolean hasSkipped;

    private long passEnd;
    private volatile long logStart;
    private long verified;
    private long keptPoint = -1;
    private long lastRetried;
    private boolean busy;
    private boolean gapNoted;
    private boolean repairing;
    private boolean unreachable;
    private boolean suspected;
    private boolean urgent;
    private long restUntil;
    private long dueAt;
    private long passStartedAt = -1;
    private long passEndedAt;

    ArchiveScrubber(
            Host host,
            Store<?> store,
            Archive archive,
            ArchiveGuard guard,
            Folder marks,
            ArchiveLandmarks landmarks,
            Supplier<@Nullable ArchivePolicy> policies,
            Runnable onGap) {
        this.host = host;
        this.store = store;
        this.guard = guard;
        this.archive = archive;
        point = new VerifiedPoint(marks, store.segmentBytes());
        this.policies = policies;
        this.onGap = onGap;
        reader = new ArchiveReader(archive);
        intervalNanos = host.tuning().nanos(Setting.SCRUB_INTERVAL_MS);
        repairer = new ArchiveRepairer(host, store, archive, guard);
        this.landmarks = landmarks;
        retired = new RetiredRecords(store, repairer);
    }

    boolean hasGap() {
        return gapNoted || lacksStart(policies.get());
    }

    List<Hole> lost() {
        return losses.values().stream()
                .map(loss ->
                        new Hole(loss.first().position(), loss.lost().next().position()))
                .toList();
    }

    private boolean lacksStart(@Nullable ArchivePolicy policy) {
        return policy != null && !startsAtOrigin && start > policy.requiredFrom();
    }

    /** Whether the archive has a gap that another replica may fill, or could not be reached when it was last tried. */
    boolean isLacking() {
        return isFilling() || unreachable || !losses.values().stream().allMatch(this::isConfirmed);
    }

    private boolean isConfirmed(Loss loss) {
        return loss.lost().witnesses().containsAll(store.peers());
    }

    /** Whether it is taking entries from the other replicas, or trying to. */
    boolean isFilling() {
        return repairing || earlierOffer() != null;
    }

    /** Whether the start takes account of a retired twin's record. If not, that twin is asked. */
    boolean hasConsidered(String retiredTwin) {
        return !wantsEarlier || retired.hasHeard(retiredTwin);
    }

    private @Nullable Cursor earlierOffer() {
        return wantsEarlier ? retired.startBefore(start) : null;
    }

    /** The files before a position have been dropped for want of room. */
    void onShed(long position) {
        if (position > start) {
            start = position;
            wantsEarlier = true;
        }
    }

    /** How far the archive has been read back from its start, with no gap found since but those that no replica can fill. */
    long verified() {
        return verified;
    }

    /**
     * Whether this run has yet to read some of the archive, while another replica may have a sound copy of that. The first pass is quick,
     * so that a start takes no longer as the venue ages, but no other copy may be let go on it.
     */
    boolean owesFullPass() {
        return (hasSkipped || skips) && !host.archiveSharing.isSharedWith(store.peers());
    }

    void onReadBack(long start, long end) {
        verified = verified >= start ? Math.max(verified, end) : verified;
    }

    /** A read failed, so check the archive again soon. */
    void suspect() {
        suspected = true;
    }

    /** The same, unless the place is known to be lost or expired. */
    void suspect(long position) {
        suspected |= expects(position);
        if ((cursor == null || expects(position)) && failedReads.size() < MAX_FAILED_READS) {
            failedReads.add(position);
        }
    }

    boolean expects(long position) {
        Map.Entry<Long, Loss> loss = losses.floorEntry(position);
        return position >= start
                && (loss == null || position >= loss.getValue().lost().next().position());
    }

    /** The archive should hold all that lies before {@code end}. */
    long step(long nowNanos, Log log, long end) {
        if (busy || nowNanos < dueAt) {
            return busy ? Agent.IDLE : dueAt;
        }
        if (owesFullPass()) {
            host.archiveSharing.ask(store.peers(), nowNanos);
        }
        // The others get a moment to show that they use this archive too.
        long passAt = owesFullPass() ? passEndedAt + RETRY_NANOS : restUntil;
        if (passStartedAt < 0 && (suspected || (restUntil > 0 && nowNanos >= passAt))) {
            urgent = suspected;
            suspected = false;
            restUntil = 0;
            cursor = null;
        }
        logStart = log.start();
        Cursor offered = earlierOffer();
        ArchivePolicy policy = policies.get();
        if (policy == null || policy.heldFrom() == Long.MAX_VALUE) {
            dueAt = MaintenanceSchedule.nextTick(nowNanos);
        } else if (cursor == null) {
            begin(nowNanos, policy, log, end);
        } else if (offered != null) {
            ownStart = Math.max(ownStart, start);
            beginAt(offered, offered.equals(store.origin()), end);
        } else if (isPointStale()) {
            movePoint(cursor);
        } else if (!repairing && !failedReads.isEmpty()) {
            checkFailedRead(policy, failedReads.removeFirst(), cursor, end);
        } else {
            checkNext(nowNanos, policy, cursor, end);
        }
        return busy ? Agent.IDLE : Math.max(dueAt, MaintenanceSchedule.nextTick(nowNanos));
    }

    /** The reader's position may have been no entry's, so only a read from the file's start shows damage. */
    private void checkFailedRead(ArchivePolicy policy, long position, Cursor reached, long end) {
        Cursor first = firstCursor;
        boolean isExpected = position < end && expects(position);
        busy = true;
        onWorker(
                () -> isExpected ? reader.failureBy(policy, first, position, end) : Optional.<Cursor>empty(),
                failure -> {
                    resume(0);
                    if (failure.isPresent() && expects(failure.get().position())) {
                        goBackTo(failure.get());
                    } else {
                        // So that reads which keep failing do not hold up the pass.
                        checkNext(host.platform().nanos(), policy, reached, end);
                    }
                });
    }

    /** The archive is not whole until the pass has got from there to its end. */
    private void goBackTo(Cursor gap) {
        cursor = cursor != null && cursor.position() > gap.position() ? gap : cursor;
        verified = Math.min(verified, gap.position());
        repairing = true;
    }

    /** Only a gap moves it back. */
    private boolean isPointStale() {
        long sure = verifiedWithoutLoss();
        return point.coarse(sure) > keptPoint || (sure < keptPoint && (repairing || !losses.isEmpty()));
    }

    private long verifiedWithoutLoss() {
        return losses.isEmpty() ? verified : Math.min(verified, losses.firstKey());
    }

    /** The first pass begins by taking up the point that the last run left. */
    private void movePoint(Cursor reached) {
        busy = true;
        if (keptPoint < 0) {
            record Resumed(long kept, Cursor from) {}
            onWorker(
                    () -> new Resumed(point.mark().get().orElse(0), point.skip(reached, archive.relisted())),
                    resumed -> {
                        keptPoint = resumed.kept;
                        cursor = resumed.from;
                        skips |= !resumed.from.equals(reached);
                        verified = Math.max(verified, resumed.from.position());
                        resume(0);
                    });
        } else {
            long position = point.coarse(verifiedWithoutLoss());
            onWorker(
                    () -> {
                        point.mark().set(position);
                        return position;
                    },
                    kept -> {
                        keptPoint = kept;
                        resume(0);
                    });
        }
    }

    /** An archive that need not start at the log's origin starts where the earliest replica's does. */
    private void begin(long nowNanos, ArchivePolicy policy, Log log, long end) {
        Cursor origin = store.origin();
        if (origin == null || !(policy.forGood() || store.hasVerifiedLog())) {
            dueAt = MaintenanceSchedule.nextTick(nowNanos);
            return;
        }
        busy = true;
        onWorker(() -> expectedStart(policy, policy, origin, log), own -> {
            Consumer<Start> begin = found -> {
                if (found.isFinal() || hasPassed) {
                    ownStart = own.cursor().position();
                    wantsEarlier = !own.isFinal() && found.cursor().position() > origin.position();
                    beginAt(found.cursor(), found.cursor().position() <= origin.position(), end);
                } else {
                    retryLater();
                }
            };
            if (own.isFinal()) {
                begin.accept(own);
            } else {
                repairer.findStart(origin, own.cursor(), begin);
            }
        });
    }

    /** It blocks. */
    private Start expectedStart(ArchivePolicy policy, ArchivePolicy checked, Cursor origin, Log log) {
        Start expected = landmarks.expected(policy, reader.start(checked, origin, log.segments()));
        return expected.cursor().position() <= origin.position() ? new Start(origin, true) : expected;
    }

    private void beginAt(Cursor first, boolean isOrigin, long end) {
        boolean lacked = lacksStart(policies.get());
        if (start != Long.MAX_VALUE && first.position() < start) {
            verified = first.position();
        }
        cursor = first;
        firstCursor = first;
        start = first.position();
        startsAtOrigin = isOrigin;
        verified = Math.max(verified, start);
        losses.values().removeIf(loss -> loss.first().position() < start || !loss.isOwed());
        passEnd = end;
        skips = false;
        passStartedAt = host.platform().nanos();
        if (!lacked && lacksStart(policies.get())) {
            host.platform()
                    .note("the archive is damaged or missing before position " + start
                            + ", so a restore would stop short; take a new backup");
        }
        resume(0);
    }

    private void checkNext(long nowNanos, ArchivePolicy policy, Cursor reached, long end) {
        Cursor at = reached;
        for (Loss loss = losses.get(at.position()); loss != null; loss = losses.get(at.position())) {
            at = loss.lost().next();
            verified = Math.max(verified, at.position());
        }
        Cursor from = at;
        cursor = from;
        // What this replica adds meanwhile it reads back itself, so a pass need not chase a growing log.
        if (from.position() >= (verified < end ? end : Math.min(end, passEnd))) {
            if (passStartedAt >= 0 && policy.expires()) {
                rememberFiles(policy);
            }
            finishPass(nowNanos);
            dueAt = MaintenanceSchedule.nextTick(nowNanos);
            if (!losses.isEmpty()) {
                retryLoss(policy, end);
            }
            return;
        }
        passStartedAt = passStartedAt < 0 ? nowNanos : passStartedAt;
        busy = true;
        // Others wait for the first pass, and weeks of requests would take it days to read.
        long bySizeUntil = hasPassed || urgent ? 0 : policy.requiredFrom();
        onWorker(() -> check(policy, from, end, bySizeUntil), gap -> {
            long next = gap.first().position();
            if (next > from.position()) {
                cursor = gap.first();
                skips |= next <= bySizeUntil;
                boolean isAwaited = next > verified || owesFullPass();
                verified = Math.max(verified, next);
                resume(host.bookScrub(
                        Math.min(next - from.position(), next <= bySizeUntil ? 1 : ArchiveReader.READ_BYTES),
                        urgent || suspected || repairing ? Long.MAX_VALUE : isAwaited ? end - start : 0));
            } else {
                verified = Math.min(verified, from.position());
                noteGap(gap);
                repair(policy, gap, Set.of(), outcome -> {
                    if (outcome instanceof Outcome.Lost lost) {
                        losses.put(from.position(), new Loss(from, lost, gap.isOwed()));
                        gapNoted |= gap.isOwed();
                    }
                    resume(outcome instanceof Outcome.Failed ? host.platform().nanos() + RETRY_NANOS : 0);
                });
            }
        });
    }

    /** What a witness answers for, this replica does too, or the loss would be forgotten once the witness has moved. */
    private void repair(ArchivePolicy policy, Gap gap, Set<String> witnesses, Consumer<Outcome> done) {
        repairer.repair(gap, witnesses, outcome -> {
            if (outcome instanceof Outcome.Lost lost && !lost.inventories().isEmpty()) {
                Inventory theirs =
                        lost.inventories().stream().reduce(Inventory::with).orElseThrow();
                // A gap that was repaired is judged afresh.
                onWorker(
                        () -> landmarks.adopt(policy, theirs),
                        hasGrown -> done.accept(hasGrown && !gap.isOwed() ? new Outcome.Repaired() : lost));
            } else {
                done.accept(outcome);
            }
        });
    }

    /** The blocking work of finding what this replica answers for, of what it lacks between a cursor and its remains. */
    Function<Remains, @Nullable OwedGap> owedGapAt(Cursor lacking, Log log) {
        ArchivePolicy policy = policies.get();
        Cursor origin = store.origin();
        if (policy == null || origin == null || !policy.expires() || policy.heldFrom() == Long.MAX_VALUE) {
            return _ -> null;
        }
        return remains -> {
            Cursor expected = expectedStart(policy, policy, origin, log).cursor();
            Cursor first = expected.position() > lacking.position() ? expected : lacking;
            long end = remains.next().position();
            return first.position() < end && reader.check(policy, first, end).isOwed()
                    ? new OwedGap(first, landmarks.wanted(policy))
                    : null;
        };
    }

    private void rememberFiles(ArchivePolicy policy) {
        Cursor wholeFrom = losses.isEmpty()
                ? firstCursor
                : losses.lastEntry().getValue().lost().next();
        host.tryArchive(
                () -> {
                    landmarks.survey(policy);
                    landmarks.onWholeFrom(policy, wholeFrom);
                    return true;
                },
                _ -> {});
    }

    private void finishPass(long nowNanos) {
        unreachable = false;
        repairing = false;
        hasPassed = true;
        hasSkipped = skips;
        if (gapNoted && losses.values().stream().noneMatch(Loss::isOwed)) {
            gapNoted = false;
            host.platform().note("the archive is whole again");
        }
        if (passStartedAt >= 0 && restUntil == 0) {
            passEndedAt = nowNanos;
            restUntil = nowNanos + Math.max(intervalNanos, REST_PER_WORK * (nowNanos - passStartedAt));
        }
        passStartedAt = -1;
    }

    /** A file may have been put back, here or with another replica, and a new replica has yet to be asked. */
    private void retryLoss(ArchivePolicy policy, long end) {
        Loss loss = Stream.concat(losses.tailMap(lastRetried, false).values().stream(), losses.values().stream())
                .filter(known -> known.isOwed() || !isConfirmed(known))
                .findFirst()
                .orElse(null);
        if (loss == null) {
            return;
        }
        lastRetried = loss.first().position();
        busy = true;
        onWorker(() -> check(policy, loss.first(), end, 0), gap -> {
            if (gap.first().equals(loss.first())) {
                repair(policy, gap, loss.lost().witnesses(), outcome -> onRetried(loss, gap, outcome));
            } else {
                onRetried(loss, gap, new Outcome.Repaired());
            }
        });
    }

    private void onRetried(Loss loss, Gap gap, Outcome outcome) {
        long position = loss.first().position();
        if (outcome instanceof Outcome.Lost lost
                && lost.next().equals(loss.lost().next())) {
            losses.put(position, new Loss(loss.first(), lost, gap.isOwed()));
        } else if (!(outcome instanceof Outcome.Failed)) {
            losses.remove(position);
            goBackTo(loss.first());
        }
        retryLater();
    }

    private Gap check(ArchivePolicy policy, Cursor from, long end, long bySizeUntil) {
        Gap gap = reader.skim(policy, from, end, bySizeUntil);
        if (!gap.first().equals(from) && (policy.forGood() || from.position() < logStart)) {
            guard.onRead();
        }
        return gap;
    }

    private void noteGap(Gap gap) {
        long position = gap.first().position();
        boolean isDamage = gap.isOwed() && position >= ownStart;
        boolean isNoted = repairing && gapNoted;
        repairing = true;
        if (isNoted || !isDamage) {
            return;
        }
        gapNoted = true;
        onGap.run();
        host.platform()
                .note("the archive is damaged or missing at position " + position + "; copying it from "
                        + store.peers()
                        + ". If that does not end, put the segment back from a backup. If all are missing, "
                        + ArchiveVisits.REMEDY);
    }

    /** Reads it all now, and describes where that fails; an empty text means nowhere. */
    void verify(Log log, long end, Consumer<String> done) {
        ArchivePolicy policy = policies.get();
        Cursor origin = store.origin();
        if (policy == null || origin == null) {
            done.accept(Damage.NOT_READY);
            return;
        }
        ArchivePolicy owed = policy.owed();
        host.tryArchive(() -> expectedStart(policy, owed, origin, log).cursor(), first -> {
            if (first.isEmpty()) {
                done.accept(Damage.UNREACHABLE);
            } else if (first.get().position() > Math.max(origin.position(), policy.requiredFrom())) {
                failVerifying(Damage.gapAt(policy.requiredFrom()), done);
            } else {
                verifyFrom(owed, first.get(), end, done);
            }
        });
    }

    /** In stretches, between which the worker archives and serves. */
    private void verifyFrom(ArchivePolicy policy, Cursor from, long end, Consumer<String> done) {
        if (from.position() >= end) {
            done.accept("");
            return;
        }
        host.tryArchive(() -> reader.readOn(policy, from, end, STRETCH_BYTES), reached -> {
            if (reached.isPresent() && !reached.get().equals(from)) {
                verifyFrom(policy, reached.get(), end, done);
            } else {
                suspect(from.position());
                failVerifying(reached.isPresent() ? Damage.gapAt(from.position()) : Damage.UNREACHABLE, done);
            }
        });
    }

    /** Storage that is away says nothing of what it holds. */
    private void failVerifying(String problem, Consumer<String> done) {
        suspect();
        host.tryArchive(
                () -> guard.mayWrite(0), there -> done.accept(there.orElse(false) ? problem : Damage.UNREACHABLE));
    }

    /** For a process that is stopping, whose worker is idle. It blocks. See {@link ArchiveReader#firstGap}. */
    long gapAfterBackup(ArchivePolicy policy, long end, long deadlineNanos) {
        for (Loss loss : losses.values()) {
            if (loss.lost().next().position() > policy.restoredFrom()
                    && reader.check(policy, loss.first(), end).first().equals(loss.first())) {
                return loss.first().position();
            }
        }
        return reader.firstGap(
                policy, policy.restoredFrom(), end, () -> host.platform().nanos() < deadlineNanos);
    }

    /** An archive that cannot be reached is tried again later. The archiver tells the operator. */
    private <T> void onWorker(Supplier<T> task, Consumer<T> done) {
        host.tryArchive(task, result -> {
            unreachable = result.isEmpty();
            result.ifPresentOrElse(done, this::retryLater);
        });
    }

    private void retryLater() {
        resume(host.platform().nanos() + RETRY_NANOS);
    }

    private void resume(long atNanos) {
        busy = false;
        dueAt = atNanos;
    }
}
