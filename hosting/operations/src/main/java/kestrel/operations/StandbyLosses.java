package kestrel.operations;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.audit.History;
import kestrel.cluster.ArchivePlace;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.Progress;
import kestrel.cluster.StandbyFolder;
import kestrel.history.Checkpoints;
import kestrel.history.Search;
import kestrel.log.Cursor;
import kestrel.log.Entry;
import kestrel.log.Folder;
import kestrel.log.Restored;
import kestrel.log.SnapshotFile;
import kestrel.log.SnapshotHeader;
import kestrel.pipeline.Store;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Wiring;
import kestrel.pipeline.stream.LaneCursors;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Stamp;
import kestrel.protocol.Venue;
import kestrel.protocol.operate.ListAsset;
import kestrel.protocol.operate.ListPair;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.RelistPair;
import kestrel.replication.BatchReader;
import kestrel.replication.FeedbackCursors;
import kestrel.replication.OrderMachine;
import kestrel.runtime.FolderDisk;
import kestrel.state.DerivedMachine;
import kestrel.state.Memory;
import org.jspecify.annotations.Nullable;

/**
 * Finds on the old site's disks what a forced promotion lost. The requests are in its funds log. A shard tells its results before it
 * writes them, so the trades are made again from that log. Nothing is written to those disks.
 */
public final class StandbyLosses {
    /** @param source the place of its log among {@link #groups} */
    private record Batch(int source, Entry entry, boolean isLost) {}

    private interface SliceVisitor {
        void visit(Batch batch, int lane, Decoder slice);
    }

    private final Encoder results = new Encoder();
    private final ClusterFolder old;
    private final Folder archive;
    /** The archive's, the latest first. */
    private final List<Folder> backups;

    private final Venue venue;
    private final Wiring wiring;
    /** The old site's replicated logs. */
    private final List<Integer> groups;

    private final long cutMicros;

    private StandbyLosses(ClusterFolder old, Venue venue, long cutMicros) {
        this.old = old;
        this.venue = venue;
        this.cutMicros = cutMicros;
        wiring = new Wiring(old.spec(), venue.withPlacement(venue.placement().withEnrolled(List.of())));
        int partitions = venue.sites().cut().size();
        if (partitions > 1 && partitions != venue.listing().partitions()) {
            throw new CommandException("a funds partition has been added since the promotion");
        }
        groups = partitions > 1 ? wiring.groups() : List.of(0);
        archive = new Folder(new ArchivePlace(old).open(), "", old.file().id());
        backups = new BackupShelf(archive.disk())
                .finished().stream().map(backup -> archive.in(backup.path())).toList();
    }

    /** For the site that took over from the one in {@code oldPath} */
    public static Losses find(Site promoted, Path oldPath) {
        ClusterFolder old = StandbyFolder.before(promoted.folder, oldPath);
        Venue venue = promoted.survey().wiring().venue();
        if (promoted.isStandby()) {
            throw new CommandException("this standby has not been promoted");
        }
        StandbyLosses finder = new StandbyLosses(old, venue, venue.sites().sinceMicros());
        return finder.list(finder.listingAtCut(promoted.folder));
    }

    /** Both sites give the next free ids to what they list after the cut. */
    private Listing listingAtCut(ClusterFolder promoted) {
        List<Operation> since = new ArrayList<>();
        try (History history = new History(promoted.spec())) {
            History.Moment now = history.now();
            now.readLedger(
                    Search.of(Search.Topic.OPERATIONS, 0, 0).between(Stamp.at(cutMicros + 1), Long.MAX_VALUE),
                    page -> page.forEachRecord(
                            (_, _, record) -> since.add(record.operated().operation())));
            Listing listing = now.listing();
            return new Listing(
                    1,
                    listing.shards(),
                    withoutLast(
                            listing.assets(),
                            since.stream().filter(ListAsset.class::isInstance).count()),
                    withoutLast(
                            listing.pairs(),
                            since.stream()
                                    .filter(one -> one instanceof ListPair || one instanceof RelistPair)
                                    .count()));
        }
    }

    private static <T> List<T> withoutLast(List<T> all, long count) {
        return all.subList(0, all.size() - (int) count);
    }

    private Losses list(Listing atCut) {
        List<AbandonedLog> logs = groups.stream().map(this::open).toList();
        LaterListings later = new LaterListings(atCut);
        List<ReplayedShard> takenOver = shardsBeforeCut();
        read(logs, takenOver, (batch, lane, slice) -> {
            if (!batch.isLost) {
                var _ = apply(takenOver, batch, lane, slice);
            } else if (lane == atCut.transferLane()) {
                later.addSlice(slice);
            }
        });
        long promotedMicros = Math.max(
                cutMicros + 1,
                kestrel.protocol.History.begunMicros(venue.listing().historyAt(cutMicros + 1)));
        BegunWork kept = new BegunWork();
        takenOver.forEach(shard -> kept.finish(shard.machine(), promotedMicros));
        takenOver.clear();

        Losses losses = new Losses(later.listing(), true);
        List<ReplayedShard> shards = shardsBeforeCut();
        read(logs, shards, (batch, lane, slice) -> {
            long stamp = batch.entry.stamp();
            // The order log has only copies of the partitions' requests.
            if (batch.isLost && groups.get(batch.source) != ClusterSpec.ORDER) {
                losses.addSlice(stamp, new Decoder().wrap(slice.array(), slice.offset(), slice.remaining()));
            }
            if (apply(shards, batch, lane, slice) && batch.isLost) {
                losses.addTrades(stamp, new Decoder().wrap(results), kept);
            }
        });
        return losses;
    }

    private AbandonedLog open(int group) {
        return new AbandonedLog(
                old.spec().members(group).stream().map(this::data).toList(),
                archive,
                ServiceNames.funds(group),
                Stamp.micros(lastKept(group)));
    }

    /** The stamp up to which the standby took a log over. The order log may have gone a little further. */
    private long lastKept(int group) {
        if (groups.size() == 1) {
            return Stamp.at(cutMicros + 1) - 1;
        }
        List<Long> cut = venue.sites().cut();
        return group == ClusterSpec.ORDER ? Collections.max(cut) : cut.get(group);
    }

    private boolean isLost(int group, Entry entry) {
        Decoder payload = entry.payload();
        return group == ClusterSpec.ORDER
                ? Stamp.micros(entry.stamp()) > cutMicros
                        || OrderMachine.batchStampsOf(
                                        new Decoder().wrap(payload.array(), payload.offset(), payload.remaining()))
                                .stream()
                                .anyMatch(stamp -> stamp > lastKept(Stamp.partition(stamp)))
                : entry.stamp() > lastKept(group);
    }

    /** Gives every slice that a shard needs or the standby lacked, by their stamps. */
    private void read(List<AbandonedLog> logs, List<ReplayedShard> shards, SliceVisitor visitor) {
        List<Supplier<@Nullable Entry>> readers = IntStream.range(0, logs.size())
                .mapToObj(source -> logs.get(source).read(firstNeeded(source, logs.get(source), shards)))
                .toList();
        PriorityQueue<Batch> merge = new PriorityQueue<>(Comparator.comparingLong(batch -> batch.entry.stamp()));
        IntStream.range(0, readers.size())
                .forEach(source -> offer(source, readers.get(source).get(), false, merge));
        BatchReader reader = new BatchReader();
        FeedbackCursors unused = new FeedbackCursors(List.of());
        for (Batch batch = merge.poll(); batch != null; batch = merge.poll()) {
            reader.read(batch.entry.payload(), unused);
            for (int lane = 0;
                    lane < Math.min(reader.laneLimit(), venue.listing().lanes());
                    lane++) {
                visitor.visit(batch, lane, reader.slice(lane));
            }
            offer(batch.source, readers.get(batch.source).get(), batch.isLost, merge);
        }
    }

    private void offer(int source, @Nullable Entry entry, boolean followsLoss, PriorityQueue<Batch> merge) {
        if (entry != null) {
            merge.add(new Batch(source, entry, followsLoss || isLost(groups.get(source), entry)));
        }
    }

    private Cursor firstNeeded(int source, AbandonedLog log, List<ReplayedShard> shards) {
        return shards.stream()
                .map(shard -> shard.start(source))
                .filter(start -> !LaneCursors.isHandedOver(start))
                .min(Comparator.comparingLong(Cursor::position))
                .orElseGet(() -> log.before(lastKept(groups.get(source))));
    }

    /** Returns whether the slice's shard has written {@link #results} for it. */
    private boolean apply(List<ReplayedShard> shards, Batch batch, int lane, Decoder slice) {
        results.clear();
        if (lane < shards.size()) {
            shards.get(lane).offer(batch.source, batch.entry.stamp(), batch.entry.end(), slice, results);
        }
        return !results.isEmpty();
    }

    private List<ReplayedShard> shardsBeforeCut() {
        return IntStream.range(0, venue.listing().shards())
                .mapToObj(shard -> new ReplayedShard(wiring, shard, stateBeforeCut(shard)))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    /** The latest that a twin or the archive has, or else the empty one. */
    private Restored<DerivedMachine> stateBeforeCut(int shard) {
        Function<Memory, DerivedMachine> machines = ShardAtCut.machines(venue, shard);
        String service = ServiceNames.shard(shard);
        for (Folder place : snapshotFolders(service)) {
            for (long number : place.numbers(".snapshot").reversed()) {
                String path = place.numbered(number, ".snapshot");
                try {
                    if (SnapshotFile.header(place, path).stamp() <= lastKept(groups.getLast())) {
                        return SnapshotFile.load(place, path, machines);
                    }
                } catch (MalformedException | UncheckedIOException e) {
                    Progress.say("passing over " + path + ": " + e.getMessage());
                }
            }
        }
        Memory empty = new Memory();
        return new Restored<>(machines.apply(empty), empty, SnapshotHeader.empty(wiring.firstInputs(shard)));
    }

    /** Without a record of orders, the archived funds log follows only the backups, and any checkpoints are from before that setting. */
    private List<Folder> snapshotFolders(String service) {
        String path = Store.snapshotPath(service);
        Stream<Folder> twins = old.names().stream().map(name -> data(name).in(path));
        Stream<Folder> checkpoints = Stream.of(archive.in(Checkpoints.FOLDER).in(service));
        Stream<Folder> inBackups = backups.stream().map(backup -> backup.in(path));
        return Stream.concat(
                        twins,
                        old.spec().tuning().recordMicros() == 0
                                ? Stream.concat(inBackups, checkpoints)
                                : Stream.concat(checkpoints, inBackups))
                .toList();
    }

    private Folder data(String process) {
        return new Folder(
                FolderDisk.readOnlyCopies(old.dataDir(process)), "", old.file().id());
    }
}
