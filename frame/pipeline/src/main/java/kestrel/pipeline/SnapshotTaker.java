package kestrel.pipeline;

import java.util.function.Supplier;
import kestrel.log.Folder;
import kestrel.log.Log;
import kestrel.log.Restored;
import kestrel.log.SnapshotHeader;
import kestrel.log.SnapshotWriter;
import kestrel.log.Snapshots;
import kestrel.log.TailCopy;
import kestrel.state.Invariant;
import kestrel.state.StateMachine;
import org.jspecify.annotations.Nullable;

/**
 * Takes one service's snapshots, one at a time: it captures the state when the schedule says, has it written, and keeps
 * the file once the log is settled as far as the snapshot reaches.
 */
final class SnapshotTaker<M extends StateMachine> {
    private static final String WRITING = "writing.partial";

    private final Host host;
    private final StoreOwner<M> owner;
    private final Folder folder;
    private final SnapshotSchedule schedule;
    private final TailCopy tail;
    private final Runnable onKept;

    private SnapshotWriter.@Nullable Job job;
    /** The end of the log in the job's snapshot. */
    private long end;

    private boolean isWritten;
    private boolean adding;
    private long stallNanos;

    SnapshotTaker(
            Host host, StoreOwner<M> owner, Folder folder, SnapshotSchedule schedule, TailCopy tail, Runnable onKept) {
        this.host = host;
        this.owner = owner;
        this.folder = folder;
        this.schedule = schedule;
        this.tail = tail;
        this.onKept = onKept;
    }

    /** Runs the start of a snapshot, and is for the loader to call, since code is slow the first time. */
    void rehearse(Restored<M> state, Snapshots files) {
        var _ = isNew(state.header(), files);
        SnapshotWriter.rehearse(folder, state);
    }

    void startIfDue(long nowNanos, Snapshots files) {
        if (isBusy()) {
            return;
        }
        Store.Progress progress = owner.progress();
        if (owner.isReady()) {
            schedule.setCatchingUp(false);
        }
        Restored<M> state = schedule.takeTurn(nowNanos, progress) ? owner.state() : null;
        if (state == null) {
            return;
        }
        long sinceNanos = host.platform().nanos();
        schedule.restart(nowNanos, progress);
        SnapshotHeader header = state.header();
        if (isNew(header, files)) {
            end = header.output().position();
            job = host.snapshotWriter.start(folder, folder.file(WRITING), state, () -> {
                isWritten = true;
                stallNanos = host.takeStallNanos();
            });
            host.stalledForSnapshot(sinceNanos);
        } else {
            schedule.onKept();
        }
    }

    boolean isBusy() {
        return job != null || adding;
    }

    /** Whether a snapshot is written, and waits for {@link #keepIfSettled}. */
    boolean isPending() {
        return isWritten;
    }

    /** The snapshot to fall back on stays the same while it may be the one from which the log has to be repaired. */
    void keepIfSettled(long settled, Log log, Snapshots files, Scrubber scrubber) {
        if (settled < end) {
            log.flush();
            return;
        }
        long start = log.start();
        long kept = end;
        long nextFallback = files.newestEnd();
        boolean wasVerified = scrubber.isVerified();
        boolean suspect = scrubber.mayRegenerateBefore(nextFallback);
        Supplier<Boolean> add = () -> {
            boolean intact = kept - nextFallback >= tail.bytes() || tail.save(log.segments(), start, kept);
            boolean newDamage = wasVerified && !intact;
            files.add(folder.file(WRITING), !owner.holdsChoices() && (suspect || newDamage));
            return newDamage;
        };
        job = null;
        isWritten = false;
        adding = true;
        schedule.finished(host.platform().nanos());
        host.snapshotWorker.submit(add, newDamage -> {
            adding = false;
            schedule.onKept();
            onKept.run();
            if (newDamage) {
                scrubber.suspect();
            }
        });
    }

    boolean reachesBeyond(long position) {
        return job != null && end > position;
    }

    void cancel() {
        Invariant.check(owner.isAtRest(), "a snapshot is cancelled only while no other thread has the machine");
        schedule.leaveQueue();
        if (job != null) {
            job.cancel();
        }
        job = null;
        isWritten = false;
    }

    /** How long the latest snapshot held up the process's thread. */
    long stallNanos() {
        return stallNanos;
    }

    private boolean isNew(SnapshotHeader header, Snapshots files) {
        return !header.equals(SnapshotHeader.empty(owner.inputCount())) && !header.equals(files.fallback());
    }
}
