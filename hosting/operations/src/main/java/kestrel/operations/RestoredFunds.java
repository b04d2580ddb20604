package kestrel.operations;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import kestrel.cluster.ClusterFolder;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Restored;
import kestrel.log.SnapshotFile;
import kestrel.log.SnapshotHeader;
import kestrel.log.SnapshotWriter;
import kestrel.node.Machines;
import kestrel.operations.ArchivedLogs.Fork;
import kestrel.pipeline.Store;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.protocol.Enrolment;
import kestrel.protocol.Origin;
import kestrel.protocol.Placement;
import kestrel.protocol.Split;
import kestrel.protocol.Venue;
import kestrel.replication.OfflineLog;
import kestrel.replication.OrderMachine;
import kestrel.runtime.FolderDisk;
import kestrel.state.Memory;
import kestrel.state.ReplicatedMachine;

/**
 * Writes each funds partition's log, from a backup and the archives, for its first member in a new folder. A partition that was
 * added after the backup starts as it did then: from a snapshot of the one that it was split from, and that one's log up to the
 * fork.
 */
final class RestoredFunds implements AutoCloseable {
    private final BackedUpFunds backup;
    private final Manifest manifest;
    private final ArchivedLogs archived;
    private final ArchivedLogs.Reach reach;
    private final ClusterFolder folder;
    private final ClusterSpec spec;
    private final List<LogFiles> files = new ArrayList<>();
    private final List<OfflineLog> logs = new ArrayList<>();
    private final List<Origin> origins = new ArrayList<>();
    private final SortedMap<Integer, List<Enrolment>> added = new TreeMap<>();

    RestoredFunds(
            BackedUpFunds backup,
            Manifest manifest,
            ArchivedLogs archived,
            ArchivedLogs.Reach reach,
            ClusterFolder folder) {
        this.backup = backup;
        this.manifest = manifest;
        this.archived = archived;
        this.reach = reach;
        this.folder = folder;
        spec = folder.spec();
    }

    void replay() {
        for (int partition = 0; partition < spec.partitions(); partition++) {
            Manifest.Part part = manifest.parts().get(partition);
            String member = spec.members(partition).getFirst();
            backup.copy(part, folder.dataDir(member), spec.tuning());
            open(partition, member);
            goOn(partition, part.start());
        }
        for (Fork fork : reach.forks()) {
            open(fork.partition(), firstMember(fork));
            extend(fork.partition(), fork.from(), fork.stamp());
            logs.getLast().beginPartition(fork.partition());
            goOn(fork.partition(), fork.end());
        }
    }

    /**
     * For a venue of several partitions, once the folder has all members. The order log goes only as far as every partition covers it.
     * Returns its origin.
     */
    Origin replayOrderLog(long afterStamp, long history) {
        String member = folder.spec().members(ClusterSpec.ORDER).getFirst();
        manifest.orderPart().ifPresent(part -> backup.copy(part, folder.dataDir(member), spec.tuning()));
        open(ServiceNames.ORDER, member, OrderMachine::new);
        if (reach.stretches().containsKey(ClusterSpec.ORDER)) {
            extend(logs.size() - 1, ClusterSpec.ORDER, reach.stamp());
        }
        logs.removeLast().beginOrderHistory(afterStamp, history);
        Cursor start = manifest.orderPart().map(Manifest.Part::start).orElse(Cursor.START);
        return new Origin(ClusterSpec.ORDER, start.position(), start.chain());
    }

    /** By partition. */
    List<OfflineLog> logs() {
        return List.copyOf(logs);
    }

    List<Origin> origins() {
        return List.copyOf(origins);
    }

    /** Of the partitions that the backup lacks, where they were at their forks. */
    SortedMap<Integer, List<Enrolment>> addedMembers() {
        return Collections.unmodifiableSortedMap(added);
    }

    /** The latest in any log. A split that was under way is finished if its log has forked, and else called off. */
    Venue venue() {
        Venue last = Collections.max(
                        logs, Comparator.comparingLong(log -> log.venue().version()))
                .venue();
        Split split = last.placement().pendingSplit();
        if (split == null) {
            return last;
        }
        return split.partition() < logs.size()
                ? last.withListing(last.ownership())
                        .withPlacement(last.placement().with(split.done(origins.get(split.partition()))))
                : last.withPlacement(last.placement().without(split));
    }

    @Override
    public void close() {
        files.forEach(LogFiles::close);
    }

    private void open(int partition, String member) {
        open(ServiceNames.funds(partition), member, memory -> Machines.funds(memory, partition));
    }

    private void open(String service, String member, Function<Memory, ReplicatedMachine> machines) {
        Folder data = data(member);
        String snapshot = Manifest.snapshotPath(data, service);
        Memory empty = new Memory();
        Restored<ReplicatedMachine> state = data.disk().exists(snapshot)
                ? SnapshotFile.load(data, snapshot, machines)
                : new Restored<>(machines.apply(empty), empty, SnapshotHeader.empty(0));
        files.add(new LogFiles(
                Manifest.in(data, Store.logPath(service)), state.header().output(), spec.tuning(), true));
        logs.add(new OfflineLog(files.getLast().log, state));
    }

    /** Adds the partition's own archive, and leaves a snapshot for each partition that forks from it on the way. */
    private void goOn(int partition, Cursor origin) {
        origins.add(new Origin(partition, origin.position(), origin.chain()));
        for (Fork fork : reach.forks()) {
            if (fork.from() == partition) {
                extend(partition, partition, fork.stamp() - 1);
                branch(fork, logs.get(partition));
            }
        }
        extend(partition, partition, reach.lastStamp());
    }

    private void extend(int partition, int author, long stamp) {
        LogFiles log = files.get(partition);
        archived.readAgain(reach, author, log.end(), stamp, log::copy);
        log.sync();
        logs.get(partition).catchUp();
    }

    private void branch(Fork fork, OfflineLog parent) {
        Placement placement = parent.venue().placement();
        added.put(
                fork.partition(),
                Objects.requireNonNull(placement.split(fork.partition())).members().stream()
                        .flatMap(name -> placement.enrolled().stream()
                                .filter(process -> process.name().equals(name)))
                        .toList());
        if (!spec.hasOrderLog()) {
            added.put(
                    ClusterSpec.ORDER,
                    placement.enrolled().stream()
                            .filter(process -> process.role().equals(Enrolment.ORDER_ROLE))
                            .toList());
        }
        Folder data = data(firstMember(fork));
        ToolWorker worker = new ToolWorker();
        SnapshotWriter writer = new SnapshotWriter(worker);
        writer.start(data, Manifest.snapshotPath(data, ServiceNames.funds(fork.partition())), parent.state(), () -> {});
        while (writer.isBusy()) {
            writer.work();
            worker.finish();
        }
    }

    private String firstMember(Fork fork) {
        return Objects.requireNonNull(added.get(fork.partition())).getFirst().name();
    }

    private Folder data(String member) {
        return new Folder(new FolderDisk(folder.dataDir(member)), "", spec.id());
    }
}
