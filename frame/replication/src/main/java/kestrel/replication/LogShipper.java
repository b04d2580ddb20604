package kestrel.replication;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import kestrel.log.ArchiveTail;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Log;
import kestrel.log.Segments;
import kestrel.pipeline.ArchiveVisits;
import kestrel.pipeline.Host;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.health.Vitals;
import kestrel.pipeline.health.Wholeness;
import kestrel.pipeline.spec.Setting;
import kestrel.platform.Agent;
import kestrel.platform.Worker;
import kestrel.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * Sends what a funds member commits after a backup to the archive, for a restore to replay. Before the first backup there
 * is nothing to replay it onto, so nothing is sent. No acknowledgement waits for this, but the log is held for it.
 */
final class LogShipper {
    private static final long FOLDER_PACE_NANOS = 1_000_000_000;
    /** In a bucket each piece is an object of its own. */
    private static final long BUCKET_PACE_NANOS = 10_000_000_000L;
    /** The archive stops this many reserves short of a full device, well before orders would be refused. */
    private static final int RESERVES = 4;

    /** Less than {@code down} waits before it kills. */
    private static final long STOP_NANOS = 15_000_000_000L;

    /** A long archive cannot be read whole, since the group is a member short meanwhile. */
    private static final long CHECK_NANOS = 2_000_000_000L;

    private static final int STOP_TRIES = 5;

    /** A visit costs a sync of the data folder, which the log's own can wait behind. */
    private static final long VISIT_NANOS = 10_000_000_000L;

    private record Shipped(@Nullable Cursor reached, String problem, boolean mayBeTheLog) {
        static final Shipped AWAY = new Shipped(null, ArchiveVisits.AWAY + ArchiveVisits.REMEDY);

        Shipped(@Nullable Cursor reached, String problem) {
            this(reached, problem, false);
        }
    }

    private final Host host;
    private final ArchiveTail archive;
    private final long paceNanos;
    private final boolean keepsAll;
    private final Block scratch = new Block(256 * 1024);

    private final Worker worker;
    private final ShippedScrubber scrubber;
    /** Those who asked while it was failing, and wait for the next try. */
    private final List<Consumer<String>> auditors = new ArrayList<>();
    /** Where the latest backups end, oldest first. */
    private List<Long> backups = List.of();

    private @Nullable Cursor shipped;
    private long dueAt;
    /** Only the worker uses it. */
    private long droppedBefore;

    private long visitAt;
    private boolean busy;
    private boolean failing;
    private boolean finished;

    LogShipper(Host host, ArchiveTail archive, List<String> peers) {
        this.host = host;
        this.archive = archive;
        worker = host.archiveWatch.newWorker("shipper");
        scrubber = new ShippedScrubber(host, archive, worker, peers);
        paceNanos = archive.growsInPlace() ? FOLDER_PACE_NANOS : BUCKET_PACE_NANOS;
        keepsAll = host.tuning().get(Setting.ARCHIVE_FUNDS_LOG) != 0;
    }

    void onBackups(List<Long> ends) {
        backups = ends;
    }

    /** An archive of the whole log has the same figures of its own. */
    void report(String service, Vitals out) {
        if (!keepsAll && !backups.isEmpty()) {
            out.add(Vital.ARCHIVE_FAILING, service, failing || host.archiveWatch.isHung());
            out.add(Vital.ARCHIVE_DAMAGED, service, scrubber.hasGap());
        }
    }

    /** The log may be trimmed up to here. What only the older backup needs gives way to a filling disk. */
    long needed() {
        boolean roomy =
                !host.isShortOfDisk() && host.diskBytes() < host.tuning().get(Setting.DISK_BUDGET_BYTES) / 2;
        return roomy || keepsAll || backups.isEmpty() ? next() : Math.max(next(), backups.getLast());
    }

    /** Whether the log and the archive together have all that follows the last backup. */
    Wholeness wholeness(Log log, long settled) {
        if (backups.isEmpty() || backups.getLast() >= settled) {
            return Wholeness.WHOLE;
        }
        if (failing || host.archiveWatch.isHung() || scrubber.hasGap()) {
            return Wholeness.ARCHIVE_HOLE;
        }
        return scrubber.hasReadFrom(backups.getLast()) && !isOvertaken(log)
                ? Wholeness.WHOLE
                : Wholeness.ARCHIVE_UNCHECKED;
    }

    /** As when the log has been begun afresh from another member's snapshot. */
    private boolean isOvertaken(Log log) {
        return !backups.isEmpty() && log.start() > Math.max(next(), backups.getLast());
    }

    /** Reads all that follows the last backup in the archive, and describes where that fails; an empty text means nowhere. */
    void verify(Consumer<String> done) {
        // The first try may be one that hangs.
        if (failing || (busy && shipped == null)) {
            auditors.add(done);
        } else if (backups.isEmpty() || shipped == null) {
            done.accept("");
        } else {
            scrubber.verify(done);
        }
    }

    void serve(Log log, long settled, long position, Consumer<Encoder> answer) {
        scrubber.serve(log, settled, position, answer);
    }

    /** {@code settled} is the end of what is committed and durable. */
    long step(long nowNanos, Log log, long settled, boolean logIsWhole) {
        shipIfDue(nowNanos, log, settled, logIsWhole);
        return backups.isEmpty() || shipped == null || failing
                ? Agent.IDLE
                : scrubber.step(nowNanos, log, backups.getLast(), shipped.position());
    }

    private void shipIfDue(long nowNanos, Log log, long settled, boolean logIsWhole) {
        if (busy || (auditors.isEmpty() && (nowNanos < dueAt || next() >= settled))) {
            return;
        }
        busy = true;
        List<Consumer<String>> asking = List.copyOf(auditors);
        auditors.clear();
        boolean leavesGap = isOvertaken(log);
        worker.submit(plan(log, settled), result -> {
            busy = false;
            // A log that is still being filled in would look like a failure of the archive.
            if (logIsWhole || !result.mayBeTheLog()) {
                onShipped(result);
            }
            if (leavesGap) {
                scrubber.suspect();
            }
            asking.forEach(failing ? auditor -> auditor.accept("it cannot be written to") : this::verify);
            // Members that share an archive take turns by chance, and each finds most of its work done.
            long pause = paceNanos / 2 + host.platform().random().nextLong(paceNanos / 2);
            dueAt = host.platform().nanos() + (result.reached() == null || next() >= settled ? pause : 0);
        });
    }

    /** For a process that is stopping. It blocks, and gives up on an archive that fails now or is far behind. */
    void finish(Log log, long settled, boolean logIsWhole) {
        worker.drain();
        long deadline = host.platform().nanos() + STOP_NANOS;
        int tries = 0;
        while (next() < settled && host.platform().nanos() < deadline) {
            long before = next();
            Shipped result = plan(log, settled).get();
            onShipped(result);
            // Members that stop together write the same files, and can hide each other's entries for a moment.
            if (next() == before && !(result.mayBeTheLog() && ++tries < STOP_TRIES)) {
                // Another member archives what a new one has yet to fill in.
                finished = result.mayBeTheLog() && !logIsWhole;
                return;
            }
        }
        scrubber.lookAtGapAgain();
        finished = next() >= settled && passesPartingCheck(log, deadline);
    }

    private boolean passesPartingCheck(Log log, long deadlineNanos) {
        long untilNanos = Math.min(deadlineNanos, host.platform().nanos() + CHECK_NANOS);
        return backups.isEmpty()
                || shipped == null
                || new PartingCheck(host, archive, log.segments())
                        .passes(backups.getLast(), shipped.position(), untilNanos);
    }

    /** Whether a restore from the last backup may lack entries if the process ends now. */
    boolean isUnfinished() {
        return !backups.isEmpty() && (!finished || scrubber.hasLastingGap());
    }

    private long next() {
        long wanted = keepsAll ? 0 : backups.isEmpty() ? Long.MAX_VALUE : backups.getFirst();
        return shipped == null ? wanted : Math.max(wanted, shipped.position());
    }

    /** The blocking work of shipping up to the end of one segment. */
    private Supplier<Shipped> plan(Log log, long settled) {
        long position = Math.max(next(), log.start());
        Segments segments = log.segments();
        long segment = Objects.requireNonNull(segments.starts().floor(position));
        long end =
                Math.min(settled, Objects.requireNonNullElse(segments.starts().higher(segment), settled));
        Cursor known = shipped != null && shipped.position() >= segment ? shipped : null;
        long nowNanos = host.platform().nanos();
        boolean visits = failing || known == null || known.position() == segment || nowNanos >= visitAt;
        visitAt = visits ? nowNanos + VISIT_NANOS : visitAt;
        List<Long> kept = keepsAll ? List.of() : backups;
        return () -> {
            try {
                if (!host.archiveVisits.claim()) {
                    return Shipped.AWAY;
                }
                if (!makeRoom(kept)) {
                    return new Shipped(null, "its device is nearly full; free space, or take a new backup");
                }
                Cursor from = known != null ? known : segments.startCursor(segment);
                Cursor reached = from == null ? null : archive.extend(segments, from, end, scratch);
                if (!((visits && reached != null) ? host.archiveVisits.onUse() : host.archiveVisits.isThere())) {
                    return Shipped.AWAY;
                }
                return new Shipped(
                        reached, "the log after position " + position + " does not read back", reached == null);
            } catch (UncheckedIOException e) {
                return new Shipped(null, String.valueOf(e.getMessage()));
            }
        };
    }

    /** What follows the older backup is kept too, in case the newer is lost, unless space is short. */
    private boolean makeRoom(List<Long> kept) {
        if (kept.isEmpty()) {
            return true;
        }
        boolean roomy = archive.freeBytes() / RESERVES >= host.tuning().get(Setting.DISK_RESERVE_BYTES);
        long keepFrom = roomy ? kept.getFirst() : kept.getLast();
        if (keepFrom > droppedBefore) {
            archive.dropBefore(keepFrom);
            droppedBefore = keepFrom;
        }
        return roomy;
    }

    private void onShipped(Shipped result) {
        boolean failed = result.reached() == null;
        if (failed != failing) {
            host.platform()
                    .note(
                            failed
                                    ? "cannot archive the funds log, which stays here until the archive works or a new backup covers it: "
                                            + result.problem()
                                    : "the archive works again");
        }
        failing = failed;
        if (failed) {
            scrubber.giveUp(result.problem());
        }
        shipped = failed ? shipped : result.reached();
    }
}
