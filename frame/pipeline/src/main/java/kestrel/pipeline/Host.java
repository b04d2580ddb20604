package kestrel.pipeline;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import kestrel.log.Block;
import kestrel.log.Folder;
import kestrel.log.SnapshotWriter;
import kestrel.pipeline.health.DiskUse;
import kestrel.pipeline.health.MemoryUse;
import kestrel.pipeline.health.StageMarks;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.pipeline.stream.Source;
import kestrel.pipeline.stream.StreamServer;
import kestrel.pipeline.stream.Upstreams;
import kestrel.platform.Agent;
import kestrel.platform.Disk;
import kestrel.platform.Platform;
import kestrel.platform.Worker;
import kestrel.protocol.Reason;
import org.jspecify.annotations.Nullable;

/**
 * What the services of one process share: its disk, its I/O workers, its links to other processes, and the server that
 * streams their logs to consumers.
 */
public final class Host {
    private static final String WRITER = "log-writer";
    private static final int LOADERS = 4;
    private static final int MOST_SCRUB_HURRY = 16;
    private static final int URGENT_SCRUB_SECONDS = 5;
    private static final long CHORE_GAP_NANOS = 200_000;

    private final Mesh mesh;
    private final Folder data;
    private final Upstreams upstreams;
    private final StreamServer streamServer;
    private final Map<String, Source> sources = new TreeMap<>();
    final Pins pins;
    final Rebuilds rebuilds;
    final HeapReclaimer garbage;
    private final Set<Link> holders = new HashSet<>();
    private final List<Worker> loaders = new ArrayList<>();
    private final Block scrubBlock = new Block(0);
    private final Throttle snapshotPace;
    private final Throttle routineScrubPace;
    private final Throttle urgentScrubPace;
    final long[] denials = new long[Reason.values().length];
    final ArchiveVisits archiveVisits;
    final ArchiveSharing archiveSharing;
    public final ArchiveWatch archiveWatch;
    public final StageMarks stageMarks;
    public final Worker writeWorker;
    final Worker upkeepWorker;
    public final Worker readWorker;
    final Worker snapshotWorker;
    final SnapshotWriter snapshotWriter;
    final SequencedSet<SnapshotSchedule> snapshotQueue = new LinkedHashSet<>();
    private @Nullable Worker archiveWorker;
    private long lastTickAt;
    private long watchArchiveAt;
    private boolean lookingForMount;
    private boolean isCollecting;
    private int loads;
    private long diskBytes;
    private long nextSnapshotBytes;
    private long snapshotStallNanos;
    private long untakenStallNanos;
    private boolean shortOfDisk;
    private boolean isDeviceNearlyLow;
    private boolean refusesForDisk;
    private long roomForRefusals = DiskUse.AMPLE;
    private boolean stalled;

    /** With the archive on the same disk. */
    public Host(Mesh mesh, Disk disk) {
        this(
                mesh,
                new Folder(disk, "", mesh.spec().id()),
                new Folder(disk, "archive", mesh.spec().id()));
    }

    /** @param archived the archive's folder for the log that this process may keep there */
    public Host(Mesh mesh, Folder data, Folder archived) {
        archiveVisits =
                new ArchiveVisits(data, archived, mesh.self(), mesh.platform().wallMicros());
        archiveSharing = new ArchiveSharing(this, archived);
        archiveWatch = new ArchiveWatch(mesh.platform());
        this.mesh = mesh;
        this.data = data;
        upstreams = new Upstreams(mesh);
        stageMarks = upstreams.stageMarks;
        Tuning tuning = mesh.spec().tuning();
        snapshotPace = new Throttle(tuning.get(Setting.SNAPSHOT_BYTES_PER_SECOND));
        routineScrubPace = new Throttle(tuning.get(Setting.SCRUB_BYTES_PER_SECOND));
        urgentScrubPace = new Throttle(tuning.get(Setting.SCRUB_BYTES_PER_SECOND));
        // Every acknowledgement waits for a sync of the funds log.
        boolean urgent = mesh.spec()
                .find(mesh.self())
                .filter(self -> self.role() == Role.FUNDS)
                .isPresent();
        writeWorker = urgent ? platform().newUrgentWorker(WRITER) : platform().newWorker(WRITER);
        upkeepWorker = mesh.platform().newWorker("log-upkeep");
        readWorker = mesh.platform().newWorker("log-reader");
        snapshotWorker = mesh.platform().newWorker("snapshots");
        snapshotWriter = new SnapshotWriter(snapshotWorker);
        streamServer = new StreamServer(this, mesh);
        ReplicaFileServer.serve(this, mesh);
        mesh.on(MessageType.HOLD, (from, _) -> holders.add(from));
        mesh.onLinkChange(holders::remove);
        pins = new Pins(mesh);
        rebuilds = new Rebuilds(mesh, sources::get);
        garbage = new HeapReclaimer(mesh.platform()::collectGarbage);
    }

    public Mesh mesh() {
        return mesh;
    }

    public Platform platform() {
        return mesh.platform();
    }

    public Tuning tuning() {
        return mesh.spec().tuning();
    }

    public Upstreams upstreams() {
        return upstreams;
    }

    public Folder folder(String path) {
        return data.in(path);
    }

    public void add(String service, Source source) {
        sources.put(service, source);
    }

    public void remove(String service) {
        sources.remove(service);
        garbage.onStateDropped();
    }

    public Collection<Source> sources() {
        return sources.values();
    }

    /**
     * While either is true, services snapshot often and keep nothing for clients that may resume.
     *
     * @param here whether this process's own budget or device is nearly used up
     * @param anywhere whether orders are refused for any process's disk
     */
    public void setShortOfDisk(boolean here, boolean anywhere) {
        shortOfDisk = here;
        refusesForDisk = anywhere;
    }

    /**
     * While some funds partition has no leader, time alone makes no snapshot due. The older one is then still there for a
     * forced recovery to go back to.
     */
    public void setStalled(boolean value) {
        stalled = value;
    }

    boolean isStalled() {
        return stalled;
    }

    public void countDenial(Reason reason) {
        denials[reason.ordinal()]++;
    }

    /** As last measured. */
    public long diskBytes() {
        return diskBytes;
    }

    /** As last assessed. See {@link DiskUse#roomForRefusals}. */
    public long roomForRefusals() {
        return roomForRefusals;
    }

    public DiskUse assessDisk(Disk disk) {
        measureDisk();
        long freeBytes = disk.freeBytes();
        isDeviceNearlyLow = freeBytes / 2 < tuning().get(Setting.DISK_RESERVE_BYTES);
        long graceBytes = sources.values().stream()
                .mapToLong(source -> source.store().retention.graceBytes())
                .sum();
        long archivedBytes = sources.values().stream()
                .map(source -> source.store().archiver)
                .mapToLong(archiver -> archiver == null ? 0 : archiver.bytesOnFullDevice())
                .sum();
        DiskUse use = new DiskUse(
                diskBytes, graceBytes, nextSnapshotBytes, archivedBytes, freeBytes, disk.capacityBytes(), tuning());
        roomForRefusals = use.roomForRefusals(sources.values().stream()
                .map(source -> source.store().log())
                .mapToLong(log -> log == null ? 0 : log.end() - log.start())
                .sum());
        return use;
    }

    public long measureDisk() {
        diskBytes = 0;
        nextSnapshotBytes = 0;
        for (Source source : sources.values()) {
            diskBytes += source.store().diskBytes();
            nextSnapshotBytes = Math.max(nextSnapshotBytes, source.store().newestSnapshotBytes());
        }
        return diskBytes;
    }

    boolean hasUsedHalfOfDisk() {
        return diskBytes() >= tuning().get(Setting.DISK_BUDGET_BYTES) / 2;
    }

    /** As last measured. */
    boolean isPastItsShareOfDisk() {
        return DiskUse.isPastItsShare(diskBytes, nextSnapshotBytes, tuning());
    }

    /** Whether a gateway takes this replica's entries as they are written. */
    public boolean isAwaited(Source source) {
        return streamServer.isAwaited(source);
    }

    public boolean isAnyAwaited() {
        return streamServer.isAnyAwaited();
    }

    /** Sends consumers what the services produced in this turn. */
    public long serve(long nowNanos) {
        long deadline = streamServer.step(nowNanos);
        mesh.flush();
        return deadline;
    }

    /**
     * When a chore that has just been done is next due. A process that sleeps does all of them in one waking. One that polls spreads
     * them out, since those of some dozen logs together would hold up a batch for half a millisecond.
     */
    public long nextTick(long nowNanos) {
        lastTickAt =
                Math.max(MaintenanceSchedule.nextTick(nowNanos), platform().polls() ? lastTickAt + CHORE_GAP_NANOS : 0);
        return lastTickAt;
    }

    /** The turn's least urgent work. */
    public long snapshot(long nowNanos) {
        if (!snapshotWriter.isBusy()) {
            return Agent.IDLE;
        }
        long openAt = snapshotPace.book(nowNanos, snapshotWriter.takeWrittenBytes());
        if (nowNanos < openAt) {
            return openAt;
        }
        long sinceNanos = platform().nanos();
        boolean more = snapshotWriter.work();
        stalledForSnapshot(sinceNanos);
        return more ? nowNanos : Agent.IDLE;
    }

    /** The longest that the process's thread has spent at once on starting a snapshot or copying its pages. */
    public long snapshotStallNanos() {
        return snapshotStallNanos;
    }

    void stalledForSnapshot(long sinceNanos) {
        long stallNanos = platform().nanos() - sinceNanos;
        snapshotStallNanos = Math.max(snapshotStallNanos, stallNanos);
        untakenStallNanos = Math.max(untakenStallNanos, stallNanos);
    }

    /** The longest stall since the last call. Snapshots are written one at a time, so that is one snapshot's. */
    long takeStallNanos() {
        long stallNanos = untakenStallNanos;
        untakenStallNanos = 0;
        return stallNanos;
    }

    /** Null also for one whose files are in doubt. */
    public @Nullable Source source(String service) {
        Source source = sources.get(service);
        return source == null || source.store().isInDoubt() ? null : source;
    }

    /**
     * Whether a backup is running, for which nothing is trimmed. Trading comes first, so a process that needs the room itself trims
     * anyway. Another's full disk is no reason: trimming here would not help it, and the backup may be what lets its archive shrink.
     */
    boolean isHeld() {
        return !holders.isEmpty() && !shortOfDisk && !isDeviceNearlyLow && !isNearItsShareOfDisk();
    }

    /** Orders are refused at the share itself, and trimming takes a while to give the room back. */
    private boolean isNearItsShareOfDisk() {
        long marginBytes = tuning().get(Setting.DISK_BUDGET_BYTES) / 16;
        return DiskUse.isPastItsShare(diskBytes + marginBytes, nextSnapshotBytes, tuning());
    }

    public boolean isShortOfDisk() {
        return shortOfDisk || refusesForDisk;
    }

    Worker loader() {
        if (loaders.size() < LOADERS) {
            loaders.add(platform().newWorker("loader-" + loaders.size()));
        }
        return loaders.get(loads++ % loaders.size());
    }

    /**
     * Keeps garbage from growing without bound. Call it several times a second, while no state is being loaded. Clients would feel a
     * pause of any service but settlement, so there it is put off until the process nears its share of the host.
     */
    public void reclaimHeap() {
        long stateBytes = 0;
        boolean isAwaited = false;
        for (Source source : sources.values()) {
            stateBytes += source.store().stateBytes();
            isAwaited |= !source.store().service().equals(ServiceNames.SETTLEMENT);
        }
        long toleratedBytes = isAwaited ? MemoryUse.heapBytes(platform(), tuning()) / 4 * 3 : 0;
        if (!isCollecting && garbage.isDue(platform().usedHeapBytes(), stateBytes, toleratedBytes)) {
            isCollecting = true;
            loader().submit(platform()::collectGarbage, () -> {
                isCollecting = false;
                garbage.onCollected();
            });
        }
    }

    /** Call it once, at the process's start. */
    public void visitArchive() {
        archiveWorker().submit(archiveVisits::onStart, () -> {});
    }

    /** It blocks, and throws while the archive cannot be reached. */
    public boolean isArchiveThere() {
        return archiveVisits.isThere();
    }

    /** Call it several times a second. */
    public void watchArchive(long nowNanos) {
        if (nowNanos < watchArchiveAt) {
            return;
        }
        watchArchiveAt = nowNanos + ArchiveWatch.TICK_NANOS;
        archiveWatch.tick();
        if (!lookingForMount) {
            lookingForMount = true;
            archiveWorker().submit(archiveVisits::watch, () -> lookingForMount = false);
        }
    }

    Worker archiveWorker() {
        if (archiveWorker == null) {
            archiveWorker = archiveWatch.newWorker("archive");
        }
        return archiveWorker;
    }

    /** Runs a task on the archive's worker. The result is empty if it gives null, or if the archive cannot be reached. */
    <T> void tryArchive(Supplier<? extends @Nullable T> task, Consumer<Optional<T>> done) {
        archiveWorker()
                .submit(
                        () -> {
                            try {
                                return Optional.<T>ofNullable(task.get());
                            } catch (UncheckedIOException _) {
                                return Optional.<T>empty();
                            }
                        },
                        done);
    }

    /** Only the read worker uses it. */
    Block scrubBlock() {
        return scrubBlock;
    }

    /**
     * Books a background read, and returns when the next may start, so that all logs together are checked gently.
     *
     * @param urgentBytes the length of the whole pass if something waits for it, or else zero
     */
    public long bookScrub(long bytes, long urgentBytes) {
        if (urgentBytes == 0) {
            return routineScrubPace.book(platform().nanos(), bytes);
        }
        // After a restart all logs are checked side by side, and share the pace.
        long allBytes = sources().stream()
                .filter(source -> source.isLive() && !source.store().integrity().hasLog())
                .mapToLong(source -> source.store().diskBytes())
                .sum();
        long hurry =
                Math.max(urgentBytes, allBytes) / URGENT_SCRUB_SECONDS / tuning().get(Setting.SCRUB_BYTES_PER_SECOND);
        return urgentScrubPace.book(platform().nanos(), bytes / Math.clamp(hurry + 1, 1, MOST_SCRUB_HURRY));
    }
}
