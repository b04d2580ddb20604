package kestrel.operations;

import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.DurableFiles;
import kestrel.cluster.FolderEdits;
import kestrel.cluster.Placer;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Restored;
import kestrel.log.Segments;
import kestrel.log.SnapshotFile;
import kestrel.log.SnapshotHeader;
import kestrel.node.Machines;
import kestrel.pipeline.Store;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Wiring;
import kestrel.platform.Address;
import kestrel.platform.Disk;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.History;
import kestrel.protocol.Key;
import kestrel.protocol.Origin;
import kestrel.protocol.Placement;
import kestrel.protocol.Split;
import kestrel.protocol.Stamp;
import kestrel.protocol.Venue;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Envelope;
import kestrel.protocol.operate.Remark;
import kestrel.protocol.operate.SetHalted;
import kestrel.replication.OfflineLog;
import kestrel.runtime.FolderDisk;
import kestrel.state.Leadership;
import kestrel.state.Memory;
import kestrel.state.ReplicatedMachine;
import org.jspecify.annotations.Nullable;

/** Makes a new cluster folder from a backup, with every process's data, ready to be started. */
public final class Restore {
    private final Path backup;
    private final ClusterFolder saved;
    private final Folder root;
    private final Manifest manifest;
    private final ArchivedLogs archived;
    private final ArchivedLogs.Reach reach;
    private long history;

    /**
     * Reads the whole backup, and fails if it could not be restored. Then finds how far the archives carry it.
     *
     * @param untilStamp nothing from this stamp on is taken from the archives
     */
    public Restore(Path backup, List<Disk> archives, long untilStamp) {
        this.backup = backup;
        saved = FolderEdits.saved(backup);
        root = new Folder(new FolderDisk(backup), "", saved.file().id());
        manifest = Manifest.read(backup, root);
        BackupCheck.requireWhole(root, manifest);
        FolderEdits.requireRestorable(saved);
        archived = new ArchivedLogs(archives, root.clusterId());
        ArchivedLogs.Reach all = archived.reach(
                manifest.fundsEnds(), manifest.stamp(), saved.file().shards());
        if (untilStamp <= manifest.stamp()) {
            throw new CommandException(
                    "the backup itself reaches " + Manifest.timeOf(manifest.stamp()) + "; use an earlier one");
        }
        reach = untilStamp > all.stamp() ? all : new ArchivedLogs.Reach(untilStamp - 1, false);
    }

    public Instant backupTime() {
        return manifest.time();
    }

    /** How far the backup and the archives go together. */
    public Instant time() {
        return reach.stamp() > manifest.stamp() ? Manifest.timeOf(reach.stamp()) : manifest.time();
    }

    /** Whether the archives have later entries, behind a gap or the adding of a partition. */
    public boolean stopsShort() {
        return reach.stoppedShort();
    }

    /** The number of the history that {@link #into} began. */
    public long history() {
        return history;
    }

    /**
     * Writes the folder.
     *
     * @param hosts new hosts by old, for those that change
     * @param basePort where the lowest port goes, with all others following, or zero to keep them
     * @param keptKeys those known not to have been revoked since the backup
     */
    public ClusterFolder into(Path path, Map<String, String> hosts, int basePort, Set<String> keptKeys) {
        for (String host : hosts.keySet()) {
            if (!saved.hosts().contains(host)) {
                throw new CommandException(
                        "the backup has no process on " + host + "; its hosts are " + String.join(", ", saved.hosts()));
            }
        }
        IntSummaryStatistics ports = saved.members().stream()
                .flatMap(member -> member.addresses().stream())
                .mapToInt(Address::port)
                .summaryStatistics();
        int shift = basePort == 0 ? 0 : basePort - ports.getMin();
        if (basePort < 0 || (long) ports.getMax() + shift > 65_535) {
            throw new CommandException("the base port must be from 1 to " + (65_535 - ports.getMax() + ports.getMin()));
        }
        List<ProcessSpec> members = saved.members().stream()
                .map(member -> {
                    String old = member.address().host();
                    String host = hosts.getOrDefault(old, old);
                    return member.movedTo(
                            new Address(host, member.address().port() + shift),
                            member.zone().equals(old) ? host : member.zone());
                })
                .toList();
        return FolderEdits.restore(saved, members, path, folder -> fill(folder, keptKeys));
    }

    private void fill(ClusterFolder folder, Set<String> keptKeys) {
        ClusterSpec spec = folder.spec();
        List<LogFiles> files = new ArrayList<>();
        Wiring wiring;
        try {
            wiring = new Wiring(spec, resumeFunds(folder, spec, keptKeys, files));
        } finally {
            files.forEach(LogFiles::close);
        }
        for (int partition = 0; partition < spec.partitions(); partition++) {
            List<String> members = spec.members(partition);
            for (String member : members.subList(1, members.size())) {
                copy(folder.dataDir(members.getFirst()), ServiceNames.funds(partition), folder.dataDir(member), 0);
            }
        }
        for (int index = 0; index <= wiring.venue().placement().settlementIndex(); index++) {
            long from = wiring.isSettlement(index) ? archiveLedger(folder) : 0;
            for (String twin : wiring.twins(index)) {
                copy(backup, wiring.service(index), folder.dataDir(twin), from);
            }
        }
        DurableFiles.syncTree(folder.path());
    }

    /** Gives each partition's first member its log, and ends that with entries which mark the restore. Returns the venue. */
    private Venue resumeFunds(ClusterFolder folder, ClusterSpec spec, Set<String> keptKeys, List<LogFiles> files) {
        List<OfflineLog> logs = new ArrayList<>();
        for (int partition = 0; partition < spec.partitions(); partition++) {
            Manifest.Part part = manifest.parts().get(partition);
            Path data = folder.dataDir(spec.members(partition).getFirst());
            copy(backup, part.service(), data, 0);
            Restored<ReplicatedMachine> state = load(part, partition);
            files.add(new LogFiles(
                    new Folder(new FolderDisk(data), Store.logPath(part.service()), spec.id()),
                    state.header().output(),
                    spec.tuning(),
                    true));
            archived.read(partition, part.end(), reach.stamp(), files.getLast()::copy);
            files.getLast().sync();
            logs.add(new OfflineLog(files.getLast().log, state));
        }
        Venue last = Collections.max(
                        logs, Comparator.comparingLong(log -> log.venue().version()))
                .venue();
        // The new cluster file names every process, and addresses that were logged belong to the old machines.
        Placement placement = last.placement()
                .withEnrolled(List.of())
                .withoutBackups()
                .withBackup(manifest.fundsEnds().stream().map(Cursor::position).toList());
        Split unfinished = placement.pendingSplit();
        placement = unfinished == null ? placement : placement.without(unfinished);
        if (!placement.twins().stream().allMatch(folder.names()::containsAll)) {
            // Twins went to a process that was added after the backup.
            placement = placement.withTwins(
                    Placer.place(folder.members(), last.listing().lanes()).twins());
        }
        List<Origin> origins = IntStream.range(0, logs.size())
                .mapToObj(partition -> {
                    Cursor start = manifest.parts().get(partition).start();
                    return new Origin(partition, start.position(), start.chain());
                })
                .toList();
        long stamp = Math.max(
                reach.stamp(), logs.stream().mapToLong(OfflineLog::stamp).max().orElseThrow());
        History begun = History.after(
                last.listing().history(), Stamp.micros(stamp), Instant.now().getEpochSecond(), new SecureRandom());
        history = begun.number();
        folder.setHistory(history);
        Venue inHistory =
                last.withListing(last.listing().with(last.listing().standing().with(begun)));
        Venue cleared = new SetHalted(true)
                .applyTo(KeyRenewal.apply(inHistory, keptKeys, folder))
                .withPlacement(placement.withOrigins(origins))
                .nextVersion();
        logs.getFirst().beginHistory(stamp, 0, leadership -> {
            leadership.configure(cleared);
            remark(leadership, cleared.key(folder.operator().id()));
        });
        Venue venue = logs.getFirst().venue();
        for (int partition = 1; partition < logs.size(); partition++) {
            logs.get(partition)
                    .beginHistory(logs.getFirst().stamp(), partition, leadership -> leadership.configure(venue));
        }
        return venue;
    }

    /** So that the ledger shows where its history was taken up again, and by whom. */
    private void remark(Leadership leadership, @Nullable Key key) {
        if (key != null) {
            Encoder message = Envelope.write(0, key, new Encoder());
            new Call.Operate(
                            1,
                            UUID.randomUUID().getLeastSignificantBits(),
                            new Remark("restore the backup of " + manifest.time() + " up to " + time() + " as history "
                                    + history + ", halt the venue, cancel all orders and revoke the keys not kept"))
                    .write(message);
            leadership.onMessage(0, new Decoder().wrap(message));
        }
    }

    private Restored<ReplicatedMachine> load(Manifest.Part part, int partition) {
        if (part.hasSnapshot()) {
            return SnapshotFile.load(
                    root, Manifest.snapshotPath(root, part.service()), memory -> Machines.funds(memory, partition));
        }
        Memory memory = new Memory();
        return new Restored<>(Machines.funds(memory, partition), memory, SnapshotHeader.empty(0));
    }

    /** Puts the ledger in the archive up to the segment in which the snapshot ends, and returns where that one starts. */
    private long archiveLedger(ClusterFolder folder) {
        Manifest.Part part = manifest.parts().getLast();
        Segments ledger = BackupCheck.segments(root, part);
        long first = Objects.requireNonNull(
                ledger.starts().floor(BackupCheck.header(root, part).output().position()));
        for (long start : ledger.starts().headSet(first, false)) {
            Path file = backup.resolve(ledger.path(start));
            DurableFiles.copy(file, folder.archiveDir().resolve("ledger").resolve(file.getFileName()));
        }
        return first;
    }

    /** Copies a service's snapshot, and its log from a segment on. */
    private void copy(Path from, String service, Path to, long firstSegment) {
        Segments segments = new Segments(new Folder(new FolderDisk(from), Store.logPath(service), root.clusterId()));
        segments.starts()
                .tailSet(firstSegment, true)
                .forEach(start ->
                        DurableFiles.copy(from.resolve(segments.path(start)), to.resolve(segments.path(start))));
        String snapshot = Manifest.snapshotPath(root, service);
        if (new FolderDisk(from).exists(snapshot)) {
            DurableFiles.copy(from.resolve(snapshot), to.resolve(snapshot));
        }
    }
}
