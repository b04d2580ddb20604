package kestrel.operations;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import kestrel.cluster.ArchivePlace;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.DrillMark;
import kestrel.cluster.DurableFiles;
import kestrel.cluster.FolderEdits;
import kestrel.cluster.InheritanceFile;
import kestrel.cluster.OldArchives;
import kestrel.cluster.Placer;
import kestrel.cluster.Progress;
import kestrel.log.Folder;
import kestrel.log.Segments;
import kestrel.node.Node;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Wiring;
import kestrel.platform.Disk;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.History;
import kestrel.protocol.Key;
import kestrel.protocol.Origin;
import kestrel.protocol.Placement;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Stamp;
import kestrel.protocol.Venue;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Envelope;
import kestrel.protocol.operate.Remark;
import kestrel.protocol.payout.PayoutWitness;
import kestrel.replication.OfflineLog;
import kestrel.runtime.FolderDisk;
import kestrel.state.Leadership;
import org.jspecify.annotations.Nullable;

/**
 * Makes a new cluster folder from a backup and the archives that go on from it, with every process's data, ready to be started.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>Nothing is written before the whole backup has been read and found sound ({@link BackupCheck}).
 *   <li>An archived entry is kept only if its checksum follows on from the backup's log ({@link ArchivedLogs}).
 *   <li>The funds logs end in a new history, with the venue halted ({@link NewHistory}).
 *   <li>The cluster file is written last, so a restore that is interrupted leaves nothing that can start.
 * </ul>
 */
public final class Restore {
    private final Path backup;
    private final ClusterFolder saved;
    private final Folder root;
    private final Manifest manifest;
    private final BackedUpFunds backedUpFunds;
    private final EarlierRecord record;
    private final ArchivedLogs archived;
    private final ArchivedLogs.Reach reach;
    private final long untilStamp;
    private long history;
    private @Nullable ClusterFolder restored;
    private @Nullable Venue replaced;
    private PayoutWitness witness = PayoutWitness.NONE;

    /**
     * Reads the whole backup, and fails if it could not be restored. Then finds how far the archives carry it.
     *
     * @param archives by name
     * @param untilStamp nothing from this stamp on is taken from the archives
     */
    public Restore(Path backup, Map<String, Disk> archives, long untilStamp) {
        this.backup = backup;

        saved = FolderEdits.saved(backup);
        root = new Folder(new FolderDisk(backup), "", saved.file().id());
        manifest = BackupCheck.requireSound(saved);
        Map<String, Disk> known = BackupCheck.archivesFor(saved, manifest, archives);
        backedUpFunds = new BackedUpFunds(backup, root, known.values());
        backedUpFunds.requireArchived(manifest);
        record = new EarlierRecord(manifest, saved.file(), new InheritanceFile(saved).overEach(known));
        record.requireLedger();
        archived = new ArchivedLogs(archives, root.clusterId());
        ArchivedLogs.Reach all = archived.reach(
                manifest.fundsEnds(),
                manifest.orderPart().map(Manifest.Part::end).orElse(null),
                manifest.stamp(),
                saved.file().shards(),
                saved.file().history());
        if (untilStamp <= manifest.stamp()) {
            throw new CommandException(
                    "the backup itself reaches " + Manifest.timeOf(manifest.stamp()) + "; use an earlier one");
        }
        // A forced recovery has seen that a log went on, and has listed the others' later entries as undone.
        reach = all.until(Math.min(untilStamp - 1, manifest.isEven() ? Long.MAX_VALUE : all.stamp()));
        this.untilStamp = untilStamp;
    }

    /** Reads all of the ledger that the backup leaves to the archive. A restore leaves that to the venue's routine checks. */
    public void checkArchivedLedger() {
        var _ = record.nameShortfalls();
        record.ledgerGap(true).ifPresent(gap -> {
            throw new CommandException(gap);
        });
    }

    public Instant backupTime() {
        return manifest.time();
    }

    /** How far the backup and the archives go together, for every partition. One that was lost ends before the order log does. */
    public Instant time() {
        long whole = reach.stretches().values().stream()
                .mapToLong(ArchivedLogs.Stretch::stamp)
                .reduce(reach.stamp(), Math::min);
        return whole > manifest.stamp() ? Manifest.timeOf(whole) : manifest.time();
    }

    /** A sentence for each partition whose archive has a gap, ends in garbage, or ends before the others' do. */
    public List<String> shortfalls() {
        List<String> found = new ArrayList<>();
        if (reach.stamp() == untilStamp - 1) {
            return found;
        }
        long lastWork = reach.stretches().values().stream()
                .mapToLong(stretch -> Math.min(stretch.workStamp(), untilStamp - 1))
                .max()
                .orElseThrow();
        String remedy = "; another host's archive, or a later backup, may go further";
        reach.stretches().forEach((partition, stretch) -> {
            String archive = "the archive of " + ServiceNames.funds(partition);
            if (stretch.endsInGarbage()) {
                found.add(archive + " is whole up to " + Manifest.timeOf(stretch.stamp())
                        + ", and its last file then has bytes that are no entries. Repaired damage leaves those, so nothing"
                        + " is missing if the venue stopped then");
            }
            if (stretch.stopsShort()) {
                found.add(archive + " has later entries, which a gap cuts off" + remedy);
            } else if (stretch.stamp() < lastWork) {
                found.add(archive + " ends at " + Manifest.timeOf(stretch.stamp())
                        + ", and other partitions have later entries, up to " + Manifest.timeOf(lastWork)
                        + fateOfLater(stretch.stamp(), reach.lastStamp(), lastWork)
                        + (reach.lastStamp() >= lastWork ? "" : remedy));
            }
        });
        return found;
    }

    /** Of the entries beyond a shorter partition's end. The order log may carry the others on for a part of the way. */
    static String fateOfLater(long shorterStamp, long keptStamp, long lastWorkStamp) {
        if (keptStamp >= lastWorkStamp) {
            return ". Those are kept, since they rest on nothing that it lacks";
        }
        Instant kept = Manifest.timeOf(keptStamp);
        return (kept.isAfter(Manifest.timeOf(shorterStamp))
                        ? ". Those up to " + kept + " are kept, and the rest"
                        : ". Those")
                + " are left out, since they may rest on what it lacks";
    }

    /** Those of a TLS cluster's hosts that the backup has no certificate for, nor the key to make one. */
    public List<String> uncertifiedHosts() {
        return FolderEdits.uncertified(restored == null ? saved : restored);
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
     * @param drill whether the venue is a rehearsal, which has no witness
     * @param named the archives that the operator named
     * @return what the venue knows of its witness
     */
    public PayoutWitness into(
            Path path, Map<String, String> hosts, int basePort, Set<String> keptKeys, boolean drill, List<Path> named) {
        Rehoming rehoming = new Rehoming(hosts, basePort);
        if (reach.forks().isEmpty()) {
            // Otherwise only the replay will tell of all hosts, and this need not wait for it.
            rehoming.requireKnown(saved.members());
        }
        record.ledgerGap(false).ifPresent(Progress::say);
        restored = FolderEdits.restore(saved, rehoming.apply(saved.members()), path, folder -> {
            fill(folder, rehoming, keptKeys, drill);
            // Before the cluster file, so that a restore that is killed leaves no venue that can start without them.
            if (witness.drill()) {
                DrillMark.set(folder);
            } else if (!Objects.requireNonNull(replaced).rulebook().includes(Rulebook.V0_7)) {
                OldArchives.note(folder, saved, named);
            }
        });
        return witness;
    }

    private void fill(ClusterFolder folder, Rehoming rehoming, Set<String> keptKeys, boolean drill) {
        Venue venue;
        try (RestoredFunds funds = new RestoredFunds(backedUpFunds, manifest, archived, reach, folder)) {
            funds.replay();
            ClusterFolder grown = FolderEdits.withPartitions(saved, funds.addedMembers());
            rehoming.requireKnown(grown.members());
            FolderEdits.setRestoredMembers(grown, folder, rehoming.apply(grown.members()));
            venue = beginHistory(folder, funds, keptKeys, drill);
        }
        ClusterSpec spec = folder.spec();
        Wiring wiring = new Wiring(spec, venue);
        for (int partition : spec.groups()) {
            List<String> members = spec.members(partition);
            for (String member : members.subList(1, members.size())) {
                copy(folder.dataDir(members.getFirst()), ServiceNames.funds(partition), folder.dataDir(member), 0);
            }
        }
        for (int index = 0; index <= wiring.venue().placement().settlementIndex(); index++) {
            long from = wiring.isSettlement(index) ? archiveLedger(backup, manifest, folder) : 0;
            for (String twin : wiring.twins(index)) {
                copy(backup, wiring.service(index), folder.dataDir(twin), from);
            }
        }
        folder.names().stream()
                .map(folder::dataDir)
                .filter(Files::exists)
                .forEach(data -> Node.adopt(spec, history, new FolderDisk(data)));
        record.handInventoryTo(folder);
        DurableFiles.syncTree(folder.path());
    }

    /** Ends the funds logs with entries which mark the restore. Returns the venue. */
    private Venue beginHistory(ClusterFolder folder, RestoredFunds funds, Set<String> keptKeys, boolean drill) {
        List<OfflineLog> logs = funds.logs();
        Venue last = funds.venue();
        replaced = last;
        witness = drill ? PayoutWitness.DRILL : last.witness();
        // The new cluster file names every process, and addresses that were logged belong to the old machines.
        Placement placement = Placer.fitTo(folder.spec(), last.placement())
                .withEnrolled(List.of())
                .withoutBackups()
                .withBackup(manifest.endPositions());
        long stamp = Math.max(
                reach.stamp(), logs.stream().mapToLong(OfflineLog::stamp).max().orElseThrow());
        // Requests that are kept from after this are matched only now.
        History begun = History.after(
                last.listing().history(),
                Stamp.micros(reach.stamp()),
                Instant.now().getEpochSecond(),
                new SecureRandom());
        history = begun.number();
        folder.setHistory(history);
        List<Origin> origins = new ArrayList<>(funds.origins());
        if (folder.spec().hasOrderLog()) {
            origins.add(funds.replayOrderLog(stamp, history));
        }
        Venue begunVenue = NewHistory.venue(
                last.withWitness(witness), begun, !folder.file().test());
        Venue cleared = KeyRenewal.apply(begunVenue, keptKeys, folder)
                .withPlacement(placement.withOrigins(inherit(folder, origins)));
        return NewHistory.begin(
                logs,
                stamp,
                cleared,
                leadership -> remark(leadership, cleared.key(folder.operator().id())));
    }

    /** Fills the new history's archive with what came before the backup's logs, and returns where each then starts. */
    private List<Origin> inherit(ClusterFolder folder, List<Origin> origins) {
        Disk archive = record.handTo(folder, saved.file().tuning().get(Setting.RESTORE_COPY_BYTES));
        return origins.stream().map(origin -> record.earliest(origin, archive)).toList();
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

    /** Puts the ledger in the archive up to the segment in which the snapshot ends, and returns where that one starts. */
    static long archiveLedger(Path backup, Manifest manifest, ClusterFolder folder) {
        Folder root = new Folder(new FolderDisk(backup), "", folder.file().id());
        Manifest.Part part = manifest.parts().getLast();
        Segments ledger = BackupCheck.segments(root, part);
        long first = Objects.requireNonNull(
                ledger.starts().floor(BackupCheck.header(root, part).output().position()));
        Path archive = folder.archiveDir().resolve(ArchivePlace.LEDGER);
        // Even if all of it is lost, since without that folder the twins take the archive for away.
        if (first > 0 && Files.notExists(archive)) {
            DurableFiles.createEmpty(archive, "rwxr-xr-x");
        }
        new BackedUpLedger(backup, root).archive(first, archive);
        return first;
    }

    private void copy(Path from, String service, Path to, long firstSegment) {
        LogFiles.copyService(from, service, to, firstSegment, root.clusterId());
    }
}
