package kestrel.pipeline;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import kestrel.log.Archive;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Log;
import kestrel.log.LogOptions;
import kestrel.log.Mark;
import kestrel.log.Proof;
import kestrel.log.Restored;
import kestrel.log.SnapshotHeader;
import kestrel.log.Snapshots;
import kestrel.log.TailCopy;
import kestrel.pipeline.health.Damage;
import kestrel.pipeline.health.ReplicaIntegrity;
import kestrel.pipeline.health.ServiceStatus;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.stream.Source;
import kestrel.platform.Agent;
import kestrel.platform.RarePath;
import kestrel.platform.Worker;
import kestrel.state.StateMachine;
import org.jspecify.annotations.Nullable;

/**
 * The durable storage of one replica of a service, the same for funds, shards and settlement. It owns the log and the
 * snapshots: it recovers the state at a start, takes snapshots, trims and repairs the log, and starts afresh from
 * another replica's snapshot when its own files cannot catch up. Each of those is a class of its own, which this one
 * coordinates.
 */
public final class Store<M extends StateMachine> {
    /**
     * Running totals that decide when a snapshot is due.
     *
     * @param replayBytes input applied
     * @param pinnedBytes upstream log passed, whether or not it was for this service
     */
    public record Progress(long replayBytes, long pinnedBytes, long stateBytes) {}

    private final Host host;
    private final String service;
    private final LogOptions options;
    private final StoreOwner<M> owner;
    private final StoreFiles<M> files;
    final SnapshotSchedule schedule;
    private final SnapshotTaker<M> taker;
    private final Mark doubtMark;
    final TailCopy tail;
    final Retention retention;
    final @Nullable Archiver archiver;
    private final Worker loader;
    final SnapshotFetcher fetcher;

    private @Nullable Snapshots snapshots;
    private @Nullable Log log;
    private @Nullable Scrubber scrubber;
    private boolean inDoubt;
    private boolean needsSnapshot;
    /** Where the log begins that lacks its snapshot. An earlier snapshot would cost that log. */
    private long orphanStart;

    private boolean closed;

    private long tickAt;
    private @Nullable SnapshotHeader loadedFrom;

    public Store(
            Host host,
            String service,
            LogOptions options,
            long graceNanos,
            @Nullable Archive archive,
            StoreOwner<M> owner) {
        this.host = host;
        this.service = service;
        this.options = options;
        this.owner = owner;
        files = new StoreFiles<>(host, service, options, owner);
        schedule = new SnapshotSchedule(host);
        Folder marks = host.folder(marksPath(service));
        doubtMark = doubtMark(marks);
        inDoubt = doubtMark.get().isPresent();
        // A twin that has moved away leaves empty folders, and a later one begins here with nothing to doubt.
        if (inDoubt && files.isEmpty()) {
            trust();
        }
        tail = new TailCopy(marks, options);
        taker = new SnapshotTaker<>(host, owner, files.snapshotFolder, schedule, tail, this::tellNotes);
        retention = new Retention(host, service, owner, graceNanos);
        archiver = archive == null ? null : new Archiver(host, this, archive, marks);
        loader = host.loader();
        fetcher = new SnapshotFetcher(host, files, this::onFetched);
        recover();
    }

    public static String logPath(String service) {
        return "log/" + service;
    }

    public static String snapshotPath(String service) {
        return "snapshots/" + service;
    }

    public static String marksPath(String service) {
        return "marks/" + service;
    }

    /** Durably puts a derived service's files {@link #isInDoubt in doubt}. */
    public static void doubt(Folder data, String service) {
        doubtMark(data.in(marksPath(service))).set(0);
    }

    private static Mark doubtMark(Folder marks) {
        return new Mark(marks, ".doubt");
    }

    /** Whether its files may be of another history. Until {@link #trust}, nobody is given them, and nothing rests on them. */
    boolean isInDoubt() {
        return inDoubt;
    }

    /** For a state that upstream's logs go on from, and that has made the rest of its log again. */
    void trust() {
        if (inDoubt) {
            doubtMark.clear();
            doubtMark.folder().sync();
            inDoubt = false;
        }
    }

    public String service() {
        return service;
    }

    /** Null until the files have been read, and while they are being replaced. */
    public @Nullable Log log() {
        return log;
    }

    /** Whether the log is trimmed and no snapshot is left, so that only another replica can help. */
    public boolean needsSnapshot() {
        return needsSnapshot;
    }

    /**
     * What this replica lets its upstream trim: what its fallback snapshot covers, once its own log is verified.
     * The archive holds nothing that upstream could still give.
     */
    public SnapshotHeader covered() {
        SnapshotHeader fallback = snapshots == null || !integrity().hasLog() ? null : snapshots.fallback();
        return fallback != null ? fallback : SnapshotHeader.empty(owner.inputCount());
    }

    /** The first position that any consumer still needs. */
    public long pinned() {
        return retention.pinned();
    }

    public long step(long nowNanos) {
        if (closed) {
            return Agent.IDLE;
        }
        if (inDoubt) {
            return nowNanos + MaintenanceSchedule.TICK_NANOS;
        }
        if (needsSnapshot) {
            replaceWith(_ -> true);
            return nowNanos + MaintenanceSchedule.TICK_NANOS;
        }
        if (log == null || scrubber == null || snapshots == null) {
            return Agent.IDLE;
        }
        if (taker.isPending()) {
            taker.keepIfSettled(settled(), log, snapshots, scrubber);
        }
        if (nowNanos >= tickAt) {
            tickAt = host.nextTick(nowNanos);
            taker.startIfDue(nowNanos, snapshots);
            retention.tick(nowNanos, log, fallbackEnd());
            trim(log);
            snapshots.endLeases(nowNanos, host.snapshotWorker);
        }
        long due = Math.min(tickAt, scrubber.step(nowNanos));
        return archiver == null ? due : Math.min(due, archiver.step(nowNanos, log));
    }

    /**
     * Starts afresh from another replica's newest snapshot, if the test accepts it until it has all come. Call it until it has.
     * A log of choices that goes on from the snapshot is kept.
     */
    public void replaceWith(Predicate<SnapshotHeader> useful) {
        if (snapshots != null && fetcher.hasOffer()) {
            fetcher.fetchOffered(wanted(service, _ -> true));
        }
        replaceFrom(owner.peers(), service, useful.and(owner::mayTake));
    }

    /** As {@link #replaceWith}, from the holders of a service whose log this one's continues. */
    public void replaceFrom(List<String> peers, String theirService, Predicate<SnapshotHeader> useful) {
        if (snapshots != null) {
            fetcher.fetchFromNext(peers, wanted(theirService, useful));
        }
    }

    private SnapshotFetcher.Wanted wanted(String theirService, Predicate<SnapshotHeader> useful) {
        boolean mayKeepLog = owner.holdsChoices() && theirService.equals(service);
        long least = needsSnapshot && mayKeepLog ? orphanStart : 0;
        return new SnapshotFetcher.Wanted(theirService, least, header -> !closed && useful.test(header), mayKeepLog);
    }

    /** Loads the newest snapshot again, for an owner whose state ran ahead of a log that has been cut. */
    public void reloadState(Consumer<Restored<M>> done) {
        taker.cancel();
        Snapshots saved = Objects.requireNonNull(snapshots);
        Log current = Objects.requireNonNull(log);
        host.snapshotWorker.submit(() -> files.loadState(saved, Long.MAX_VALUE), state -> {
            tellNotes();
            if (fits(state, current)) {
                done.accept(state);
            }
        });
    }

    /** Goes before the state is put back to a position. A snapshot that is under way from beyond it is given up, and another taken. */
    public void forgetStateAfter(long position) {
        if (taker.reachesBeyond(position)) {
            taker.cancel();
            schedule.want();
        }
    }

    /** Whether that log is still the open one, and reaches back to the state. One that does not is given up. */
    private boolean fits(Restored<M> state, Log opened) {
        if (opened.equals(log) && state.header().output().position() < opened.start()) {
            shut();
            needsSnapshot = true;
            orphanStart = opened.start();
        }
        return opened.equals(log);
    }

    /** Where the log starts, or will once it gives up on damaged entries that another replica has trimmed. */
    public long repairableFrom() {
        return log == null || scrubber == null ? 0 : Math.max(log.start(), scrubber.peerStart());
    }

    /** Takes a snapshot soon, unless the newest is one that the test accepts. */
    public void ensureSnapshot(Predicate<SnapshotHeader> useful) {
        if (snapshots != null && !taker.isBusy()) {
            List<Snapshots.Kept> kept = snapshots.kept();
            if (kept.isEmpty() || !useful.test(kept.getLast().header())) {
                schedule.want();
            }
        }
    }

    /**
     * Whether a replica whose log begins there should wait for a later snapshot than this one has, since an earlier one would cost
     * it that log. It should not if this replica holds the position without knowing it to be final, which may take that replica's vote.
     */
    boolean awaitsSnapshotFrom(long position) {
        if (newestSnapshotEnd() >= position) {
            return false;
        }
        if (settled() >= position) {
            ensureSnapshot(header -> header.output().position() >= position);
            return true;
        }
        if (log == null) {
            return true;
        }
        // Only final entries are trimmed, so a log that begins beyond them all is another service's, and not worth
        // keeping.
        boolean isForeign = owner.holdsAllFinalEntries() && log.end() < position;
        return log.durable() < position && !isForeign;
    }

    /** A read of the log failed. */
    public void suspectDamage() {
        if (scrubber != null) {
            scrubber.suspect();
        }
    }

    /** Neither the log nor its archive could be read there. */
    public void suspectDamage(long position) {
        if (log != null && position >= log.start()) {
            suspectDamage();
        } else if (archiver != null) {
            archiver.suspect(position);
        }
    }

    /** For a process that is stopping: blocks until the whole log is on disk. */
    public void sync() {
        if (log != null) {
            log.flush();
            host.writeWorker.drain();
        }
    }

    /** Stops, and deletes the service's files. */
    public void delete() {
        closed = true;
        loader.drain();
        shut();
        host.snapshotWorker.submit(
                () -> {
                    files.delete(tail);
                    if (archiver != null) {
                        archiver.deleteMarks();
                    }
                    doubtMark.clear();
                },
                () -> {});
        host.snapshotWorker.drain();
    }

    public ServiceStatus status(Source source) {
        List<Snapshots.Kept> kept = snapshots == null ? List.of() : snapshots.kept();
        return new ServiceStatus(
                service,
                source.isLive(),
                integrity(),
                archiver == null ? List.of() : archiver.lost(),
                log == null ? 0 : log.start(),
                log == null ? 0 : source.visible(),
                settled(),
                source.watermark(),
                diskBytes(),
                loadedFrom == null ? 0 : loadedFrom.output().position(),
                source.regeneratedBytes(),
                log == null ? 0 : (int) Math.min(100, 100 * schedule.owed(owner.progress())),
                taker.stallNanos(),
                source.deadEnd(),
                source.waitsFor(),
                kept);
    }

    public Snapshots.@Nullable Kept newestSnapshot() {
        List<Snapshots.Kept> kept = snapshots == null ? List.of() : snapshots.kept();
        return kept.isEmpty() ? null : kept.getLast();
    }

    long stateBytes() {
        return log == null ? 0 : owner.progress().stateBytes();
    }

    long newestSnapshotBytes() {
        Snapshots.Kept newest = newestSnapshot();
        return newest == null ? 0 : newest.bytes();
    }

    long diskBytes() {
        long bytes = tail.diskBytes() + (log == null ? 0 : log.diskBytes());
        return snapshots == null ? bytes : bytes + snapshots.diskBytes();
    }

    @Nullable
    Snapshots snapshots() {
        return snapshots;
    }

    @Nullable
    Cursor origin() {
        return owner.origin();
    }

    @Nullable
    ArchiveScope archiveScope() {
        return owner.archiveScope();
    }

    int segmentBytes() {
        return options.segmentBytes();
    }

    /** For a process that is stopping, once its log is synced. It blocks. */
    public void finishArchiving() {
        if (archiver != null && log != null) {
            archiver.finish(log, Math.min(log.end(), owner.finalPosition()), ArchiveFinisher.STOP_CHECK_NANOS);
        }
    }

    /** True once there is a backup, until {@link #finishArchiving} has archived all that follows it. */
    public boolean owesArchive() {
        return archiver != null && log != null && archiver.isUnfinished();
    }

    /** Whether consumers are served from the archive. A lane that funds has left behind takes a snapshot instead. */
    public boolean isArchived() {
        return archiver != null && service.equals(ServiceNames.SETTLEMENT);
    }

    /**
     * Whether no other replica has what this one's archive lacks: all before its start, and the entries at these positions. If not, a search
     * must not pass over them. What the log itself lacks is never confirmed, since it will be copied or made again.
     */
    public boolean confirmsLack(List<Long> holes) {
        Log current = log;
        return current != null
                && hasVerifiedLog()
                && holes.stream().allMatch(hole -> hole < current.start())
                && (archiver == null || archiver.confirmsLack(current, holes))
                && peers().stream().filter(this::isRetiredPeer).allMatch(this::hasConsidered);
    }

    /** Whether that lane is being rebuilt from the archive. */
    public boolean isArchivedFor(int lane) {
        return archiver != null && host.rebuilds.servesArchive(lane);
    }

    List<String> peers() {
        return owner.peers();
    }

    boolean isRetiredPeer(String peer) {
        return owner.isRetiredPeer(peer);
    }

    /** The end of what is both final and durable. */
    public long settled() {
        return log == null ? 0 : Math.min(log.durable(), owner.finalPosition());
    }

    long newestSnapshotEnd() {
        return snapshots == null ? 0 : snapshots.newestEnd();
    }

    private long fallbackEnd() {
        SnapshotHeader fallback = snapshots == null ? null : snapshots.fallback();
        return fallback == null ? 0 : fallback.output().position();
    }

    /** Starts to make the log again from the newest snapshot that ends at or before a position, if it can be. */
    void regenerate(long position, Consumer<@Nullable Regeneration> started) {
        Snapshots saved = Objects.requireNonNull(snapshots);
        if (owner.holdsChoices()) {
            started.accept(null);
            return;
        }
        host.snapshotWorker.submit(() -> files.loadState(saved, position), state -> {
            tellNotes();
            started.accept(owner.regenerate(state));
        });
    }

    /** For a log that has just been verified, and whose snapshots may have been taken while it had a hole. */
    void copyTailIfQuiet(Log current) {
        long start = current.start();
        long end = newestSnapshotEnd();
        if (end - fallbackEnd() < tail.bytes()) {
            host.snapshotWorker.submit(() -> tail.save(current.segments(), start, end), _ -> {});
        }
    }

    /** Reads entries that have left memory, from the log's files or the archive. */
    public void read(Cursor cursor, long limit, Block into, Consumer<Boolean> done) {
        read(cursor, limit, options.blockBytes(), into, done);
    }

    void read(Cursor cursor, long limit, int wantedBytes, Block into, Consumer<Boolean> done) {
        Log current = Objects.requireNonNull(log);
        long end = Math.min(limit, current.stored());
        if (archiver != null && cursor.position() < current.start()) {
            archiver.access.read(cursor, end, wantedBytes, into, done);
            return;
        }
        host.readWorker.submit(() -> current.segments().readAfter(cursor, end, wantedBytes, into), found -> {
            if (!found && cursor.position() >= current.start()) {
                suspectDamage();
            }
            done.accept(found);
        });
    }

    /** Has a worker check a cursor that lies below the log's cache. The archive serves none that needs this. */
    public void prove(Cursor cursor, Block scratch, Consumer<Proof> done) {
        Log current = Objects.requireNonNull(log);
        long end = current.stored();

        host.readWorker.submit(() -> current.segments().prove(cursor, end, options.blockBytes(), scratch), proof -> {
            if (proof == Proof.UNREADABLE && cursor.position() >= current.start()) {
                suspectDamage();
            }
            done.accept(proof);
        });
    }

    void verifySnapshots() {
        Snapshots saved = Objects.requireNonNull(snapshots);
        host.snapshotWorker.submit(saved::verify, _ -> tellNotes());
    }

    /** Checks the snapshots and the whole log now, and describes the damage; an empty text means none. */
    void verify(Consumer<String> done) {
        Snapshots saved = snapshots;
        Log current = log;
        if (saved == null || current == null) {
            done.accept(Damage.UNREACHABLE);
            return;
        }
        long end = settled();
        host.snapshotWorker.submit(() -> StoreFiles.findDamage(saved, current, end), damage -> {
            tellNotes();
            if (!damage.isEmpty()) {
                suspectDamage();
            }
            done.accept(damage);
        });
    }

    /** As {@link #verify}, for its archive. */
    void verifyArchive(Consumer<String> done) {
        if (archiver == null) {
            done.accept("");
        } else if (log == null) {
            done.accept(Damage.NOT_READY);
        } else {
            archiver.verify(log, done);
        }
    }

    /** Whether this replica could do without the others. */
    public boolean isVerified() {
        return integrity().isVerified();
    }

    /** The same, for a retired twin, whose record may reach further back than any other's. Call it until it can. */
    boolean canSpare(String retiredTwin) {
        return hasConsidered(retiredTwin) && isVerified();
    }

    private boolean hasConsidered(String retiredTwin) {
        return archiver == null || archiver.hasConsidered(retiredTwin);
    }

    /** Whether its log has been read back, with no damage found since. */
    public boolean hasVerifiedLog() {
        return scrubber != null && scrubber.isVerified();
    }

    /** Whether what consumers cannot read now may yet be repaired. */
    public boolean isRepairing() {
        return !integrity().hasLog()
                || (isArchived()
                        && !Objects.requireNonNull(archiver)
                                .knownIntegrity(Objects.requireNonNull(log))
                                .isVerified());
    }

    public ReplicaIntegrity integrity() {
        if (log == null || scrubber == null) {
            return ReplicaIntegrity.LOG_UNCHECKED;
        }
        if (!scrubber.isVerified() || !schedule.hasFirst()) {
            return scrubber.hasHole() ? ReplicaIntegrity.LOG_HOLE : ReplicaIntegrity.LOG_UNCHECKED;
        }
        return archiver == null ? ReplicaIntegrity.VERIFIED : archiver.integrity(log);
    }

    /** The log is read from the newest snapshot's position while that snapshot loads, since it is nearly always intact. */
    private void recover() {
        loader.submit(() -> files.find(archiver), found -> {
            if (closed) {
                return;
            }
            if (found.hasLostLog) {
                owner.onLogLost();
            }
            host.readWorker.submit(() -> files.readLog(found), () -> useLogFirst(found));
            // An owner that has its log may fetch another snapshot, which must wait for this one to be read.
            Worker worker = owner.opensLogFirst() ? host.snapshotWorker : loader;
            worker.submit(
                    () -> loadFirstState(found.snapshots),
                    state -> host.readWorker.submit(() -> {}, () -> onFirstState(found, state)));
        });
    }

    private void useLogFirst(StartupFiles found) {
        Log first = found.openedFirst;
        if (first != null) {
            snapshots = found.snapshots;
            fetcher.onRecovered();
            log = first;
            host.platform().note(service + " has its log, which ends at " + first.end() + ", and is loading its state");
            owner.onLogOpened(first, Objects.requireNonNull(found.newest));
        }
    }

    private Restored<M> loadFirstState(Snapshots saved) {
        Restored<M> state = files.loadState(saved, Long.MAX_VALUE);
        taker.rehearse(state, saved);
        return state;
    }

    private void onFirstState(StartupFiles found, Restored<M> state) {
        Log first = found.openedFirst;
        if (first == null) {
            if (!closed) {
                loader.submit(() -> files.open(found, state), this::onRecovered);
            }
            return;
        }
        tellNotes();
        if (fits(state, first)) {
            begin(first, found.snapshots, state, () -> owner.onLoaded(state));
        }
    }

    private void onRecovered(StoreFiles.Opened<M> opened) {
        tellNotes();
        if (closed) {
            return;
        }
        snapshots = opened.snapshots();
        fetcher.onRecovered();
        log = opened.log();
        needsSnapshot = log == null;
        orphanStart = opened.trimmedTo();
        if (log == null) {
            host.platform()
                    .note(service + " has no usable snapshot and a trimmed log; waiting for " + peers()
                            + " to give it one. Start them if they are down");
            return;
        }
        Log current = log;
        begin(current, opened.snapshots(), opened.state(), () -> owner.onOpened(current, opened.state()));
    }

    private void begin(Log current, Snapshots saved, Restored<M> state, Runnable tellOwner) {
        loadedFrom = state.header();
        if (!saved.kept().isEmpty()) {
            host.platform().reached(RarePath.SNAPSHOT_LOADED);
            host.platform()
                    .note(service + " loaded its snapshot at position "
                            + loadedFrom.output().position() + "; its log ends at " + current.end());
        }
        scrubber = new Scrubber(host, this, current);
        tellOwner.run();
        schedule.setCatchingUp(true);
        schedule.restart(host.platform().nanos(), owner.progress());
    }

    private void onFetched(SnapshotHeader fetched, Link peer, boolean mayKeepLog) {
        Snapshots old = snapshots;
        if (old == null) {
            fetcher.retryLater();
            return;
        }
        host.platform().reached(RarePath.COPIED_FROM_PEER);
        shut();
        snapshots = null;
        boolean neverOpened = needsSnapshot;
        needsSnapshot = false;

        host.snapshotWorker.submit(() -> mayKeepLog && files.logGoesOnFrom(fetched.output()), keepsLog -> {
            if (closed) {
                return;
            }
            // Not sooner, since the log is good again if its own snapshots are put back.
            if (neverOpened && !keepsLog) {
                owner.onLogLost();
            }
            host.snapshotWorker.submit(() -> files.install(old, keepsLog), () -> {
                host.platform()
                        .note(service + (keepsLog ? " keeps its log, and takes" : " starts afresh from")
                                + " the snapshot of " + peer.peer());
                if (!closed) {
                    recover();
                }
            });
        });
    }

    private void shut() {
        // The owner first, whose machine may be at work on another thread.
        if (log != null) {
            owner.onClosing();
        }
        taker.cancel();
        if (log != null) {
            log.close();
        }
        if (scrubber != null) {
            scrubber.close();
        }
        log = null;
        scrubber = null;
    }

    /** Before this position nobody needs the log: no consumer, no restart, and no archive. */
    long unneededBefore(Log current) {
        long floor = Math.min(retention.floor(current), fallbackEnd());
        return archiver == null ? floor : Math.min(floor, archiver.unneededBefore());
    }

    /** The same, for a log that cannot be read at a position. A shard's archive will never get that segment, and must not wait for it. */
    long unneededBefore(Log current, long unreadable) {
        long next = Objects.requireNonNullElse(current.segments().starts().higher(unreadable), current.end());
        return ServiceNames.isShard(service)
                ? Math.max(unneededBefore(current), Math.min(next, Math.min(retention.floor(current), fallbackEnd())))
                : unneededBefore(current);
    }

    private void trim(Log current) {
        if (current.end() - current.start() >= options.segmentBytes() / 2 && current.trim(unneededBefore(current))) {
            host.platform().reached(RarePath.LOG_TRIMMED);
        }
    }

    private void tellNotes() {
        for (String note = files.notes.poll(); note != null; note = files.notes.poll()) {
            host.platform().reached(RarePath.SNAPSHOT_DAMAGED);
            host.platform().note(note);
            if (snapshots != null && snapshots.kept().isEmpty()) {
                schedule.onAllLost();
            }
        }
    }
}
