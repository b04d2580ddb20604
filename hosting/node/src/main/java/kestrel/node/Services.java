package kestrel.node;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import kestrel.history.BatchFinder;
import kestrel.history.Historian;
import kestrel.log.Archive;
import kestrel.log.Folder;
import kestrel.log.HistoryTags;
import kestrel.pipeline.DerivedService;
import kestrel.pipeline.Host;
import kestrel.pipeline.HostVitals;
import kestrel.pipeline.health.Condition;
import kestrel.pipeline.health.Degradation;
import kestrel.pipeline.health.DiskUse;
import kestrel.pipeline.health.Health;
import kestrel.pipeline.health.MemoryUse;
import kestrel.pipeline.health.ProcessStatus;
import kestrel.pipeline.health.ServiceStatus;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.health.Vitals;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Tuning;
import kestrel.pipeline.stream.Source;
import kestrel.platform.Agent;
import kestrel.platform.Disk;
import kestrel.protocol.Encoder;
import kestrel.protocol.History;
import kestrel.protocol.Sites;
import kestrel.protocol.Venue;
import kestrel.replication.FundsReplica;
import kestrel.replication.OrderReplica;
import kestrel.replication.Replica;
import kestrel.replication.site.SiteSpec;
import kestrel.replication.watch.ArchiveMark;
import kestrel.replication.watch.SupersededGuard;
import org.jspecify.annotations.Nullable;

/** The logs and machines of a process that is not a gateway: a funds member, or whatever twins are placed on it. */
final class Services implements Agent {
    private final Disk disk;
    private final Host host;
    private final Leaders leaders;
    private final Condition condition;
    private final @Nullable Replica<?> replica;
    private final @Nullable Twins twins;
    /** Of a funds member. Twins have their own. */
    private final @Nullable Historian historian;

    private final BatchLookups errands;
    private final Map<Link, Integer> healthSentOn = new HashMap<>();
    private long roomForRefusals = DiskUse.AMPLE;
    private Health health = new Health(false, List.of(), List.of(), false, null);
    private boolean refusedForDisk;
    private MemoryUse memory = new MemoryUse(0, List.of());
    private long healthAt;
    private boolean notedLive;

    Services(
            Mesh mesh,
            Leaders leaders,
            Condition condition,
            SiteSpec site,
            DataFolder data,
            Disk archiveDisk,
            ArchiveMark archiveMark,
            ShardTestHooks quirks) {
        disk = data.top.disk();
        this.leaders = leaders;
        this.condition = condition;
        ProcessSpec process = mesh.spec().process(mesh.self());
        int partition = process.partition();
        boolean funds = process.role() == Role.FUNDS;
        Folder archived = new Folder(
                archiveDisk,
                funds ? ServiceNames.funds(partition) : "ledger",
                mesh.spec().id(),
                HistoryTags.ofFiled(data.filedHistory));
        host = new Host(mesh, data.top, archived);
        host.visitArchive();
        condition.watchDisk(host);
        errands = new BatchLookups(new BatchFinder(mesh, leaders));
        Folder index = new Folder(archiveDisk, "ledger-index", mesh.spec().id());
        if (funds) {
            Archive archive = Archive.ofTail(archived, mesh.self());
            historian = new Historian(host, archive, index);
            SupersededGuard fence = new SupersededGuard(host, archiveDisk, data.filedHistory, archiveMark);
            replica = process.keepsOrderLog()
                    ? new OrderReplica(host, leaders, condition, fence, site, archive)
                    : new FundsReplica(
                            host,
                            leaders,
                            condition,
                            fence,
                            site,
                            partition,
                            memory -> Machines.funds(
                                    memory, partition, host.platform().heapBytes(), host.tuning(), errands),
                            archive);
            twins = null;
        } else {
            replica = null;
            historian = null;
            twins = new Twins(host, leaders, new Archive(archived, mesh.self()), index, quirks);
        }
    }

    Collection<Source> sources() {
        return host.sources();
    }

    HistoryReport testimony() {
        if (!(replica instanceof FundsReplica funds) || funds.isRefilling()) {
            return HistoryReport.NONE;
        }
        long history = funds.history();
        return history == History.UNKNOWN ? HistoryReport.PENDING : new HistoryReport(HistoryReport.Kind.SURE, history);
    }

    boolean leave() {
        return replica == null || replica.leave();
    }

    /** Blocks until all that the process has told anyone is on its disk. */
    void sync() {
        host.sources().forEach(source -> source.store().sync());
        if (replica != null) {
            replica.store().finishArchiving();
        }
    }

    boolean owesArchive() {
        return replica != null && replica.store().owesArchive();
    }

    ProcessStatus status() {
        boolean live = isLive();
        List<ServiceStatus> services = host.sources().stream()
                .filter(source -> !source.isRetired())
                .map(source -> source.store().status(source))
                .map(status -> replica != null && replica.isRefilling() ? status.ofLostLog() : status)
                .toList();
        return new ProcessStatus(
                live,
                replica != null && replica.leads(),
                host.measureDisk(),
                host.snapshotStallNanos(),
                services,
                condition.degradation());
    }

    void report(Vitals out) {
        out.add(Vital.LIVE, isLive());
        out.add(Vital.READY, isLive());
        out.add(
                Vital.DISK_SHORT,
                health.shortOfDisk() || (health.degradation() == Degradation.FULL_DISK && refusedForDisk));
        HostVitals.report(host, disk, out);
        if (replica != null) {
            out.add(Vital.FUNDS_LEADER, replica.store().service(), replica.leads());
            replica.reportElections(out);
            HostVitals.reportDenials(host, out);
            if (replica.partition() == 0) {
                replica.siteStatus().report(out);
            }
        }
        if (replica instanceof FundsReplica funds) {
            funds.reportPayouts(out);
        }
        for (Source source : host.sources()) {
            if (source instanceof DerivedService twin) {
                MachineVitals.report(twin, out);
            }
        }
    }

    private boolean isLive() {
        return (replica == null || (replica.isReady() && replica.counts())) && (twins == null || twins.isLive());
    }

    /** What requests wait for comes first, and is sent before the rest is begun. */
    @Override
    public long step(long nowNanos) {
        long deadline = replica != null
                ? replica.replicate(nowNanos)
                : Objects.requireNonNull(twins).step(nowNanos);
        deadline = Math.min(deadline, host.serve(nowNanos));
        host.platform().setAwaited(host.isAnyAwaited() || (replica != null && replica.leads()));
        deadline = Math.min(
                deadline,
                replica != null
                        ? replica.work(nowNanos)
                        : Objects.requireNonNull(twins).work(nowNanos));
        if (replica != null) {
            errands.step(replica.offloadThread());
        }
        if (historian != null) {
            deadline = Math.min(deadline, historian.step(nowNanos));
        }
        deadline = Math.min(deadline, host.upstreams().step(nowNanos));
        if (nowNanos >= healthAt
                || (twins != null && twins.liveCount() != health.liveServices().size())) {
            healthAt = host.nextTick(nowNanos);
            reportHealth();
            host.watchArchive(nowNanos);
            if (isLive()) {
                host.reclaimHeap();
            }
        }
        return Math.min(Math.min(deadline, healthAt), host.snapshot(nowNanos));
    }

    private boolean isLed(int group) {
        Venue venue = leaders.venue();
        return (venue != null && venue.sites().stage() == Sites.Stage.FOLLOWING)
                || leaders.leader(group) != null
                || (replica != null && replica.leads() && replica.partition() == group);
    }

    private void reportHealth() {
        if (replica != null && !notedLive && isLive()) {
            notedLive = true;
            host.platform().note(host.mesh().self() + " is live: it has applied its log up to " + replica.visible());
        }
        Tuning tuning = host.tuning();
        DiskUse diskUse = host.assessDisk(disk);
        boolean low = diskUse.isDeviceLow();
        boolean diskShort = diskUse.isShort();
        condition.setDiskFull(low && !diskShort);
        Venue venue = leaders.venue();
        host.setStalled(venue == null
                || !IntStream.range(0, venue.listing().partitions()).allMatch(this::isLed)
                || (venue.listing().partitions() > 1 && !isLed(ClusterSpec.ORDER)));
        Health now = twins == null
                ? new Health(diskShort, List.of(), List.of(), false, condition.degradation())
                : new Health(
                        diskShort,
                        twins.liveIndexes(),
                        twins.wholeIndexes(),
                        twins.lacksOnlyArchive(),
                        condition.degradation());
        refusedForDisk = replica != null ? replica.isAnyDiskShort(now) : leaders.isShortOfDisk();
        host.setShortOfDisk(diskShort || low, refusedForDisk);
        MemoryUse used =
                new MemoryUse(MemoryUse.heapBytes(host.platform(), tuning), twins == null ? List.of() : twins.sizes());
        // Rounded down to a power of two, so that a growing log makes few reports.
        long room =
                host.roomForRefusals() == DiskUse.AMPLE ? DiskUse.AMPLE : Long.highestOneBit(host.roomForRefusals());
        if (!now.equals(health) || !used.equals(memory) || room != roomForRefusals) {
            roomForRefusals = room;
            memory = used;
            health = now;
            healthSentOn.clear();
        }
        for (Link link : leaders.links()) {
            if (link.isOpen() && !Objects.equals(healthSentOn.put(link, link.generation()), link.generation())) {
                Encoder message = link.begin(MessageType.HEALTH);
                health.write(message);
                memory.write(message);
                message.varint(roomForRefusals);
                link.send();
            }
        }
    }
}
