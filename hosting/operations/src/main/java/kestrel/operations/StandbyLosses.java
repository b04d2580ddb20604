package kestrel.operations;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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
import kestrel.pipeline.spec.ServiceNames;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Stamp;
import kestrel.protocol.Venue;
import kestrel.protocol.operate.ListAsset;
import kestrel.protocol.operate.ListPair;
import kestrel.protocol.operate.Operation;
import kestrel.replication.BatchReader;
import kestrel.replication.FeedbackCursors;
import kestrel.runtime.FolderDisk;
import kestrel.state.DerivedMachine;
import kestrel.state.Memory;

/**
 * Finds on the old site's disks what a forced promotion lost. The requests are in its funds log. A shard tells its results before it
 * writes them, so the trades are made again from that log. Nothing is written to those disks.
 */
public final class StandbyLosses {
    private interface SliceVisitor {
        void visit(Entry entry, int lane, Decoder slice);
    }

    private final Encoder results = new Encoder();
    private final ClusterFolder old;
    private final Folder archive;
    private final Venue venue;
    private final long cutMicros;

    private StandbyLosses(ClusterFolder old, Venue venue, long cutMicros) {
        this.old = old;
        this.venue = venue;
        this.cutMicros = cutMicros;
        archive = new Folder(new ArchivePlace(old).open(), "", old.file().id());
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
                            since.stream().filter(ListPair.class::isInstance).count()));
        }
    }

    private static <T> List<T> withoutLast(List<T> all, long count) {
        return all.subList(0, all.size() - (int) count);
    }

    private Losses list(Listing atCut) {
        AbandonedLog log = new AbandonedLog(
                old.spec().members(0).stream().map(this::data).toList(), archive, ServiceNames.funds(0), cutMicros);
        LaterListings later = new LaterListings(atCut);
        List<Restored<DerivedMachine>> takenOver = statesBeforeCut();
        read(log, takenOver, (entry, lane, slice) -> {
            if (!isLost(entry)) {
                var _ = apply(takenOver, entry, lane, slice);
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
        List<Restored<DerivedMachine>> shards = statesBeforeCut();
        read(log, shards, (entry, lane, slice) -> {
            if (isLost(entry)) {
                losses.addSlice(entry.stamp(), new Decoder().wrap(slice.array(), slice.offset(), slice.remaining()));
            }
            if (apply(shards, entry, lane, slice) && isLost(entry)) {
                losses.addTrades(entry.stamp(), new Decoder().wrap(results), kept);
            }
        });
        return losses;
    }

    private boolean isLost(Entry entry) {
        return Stamp.micros(entry.stamp()) > cutMicros;
    }

    /** Gives every slice from the earliest of the states on. */
    private static void read(AbandonedLog log, List<Restored<DerivedMachine>> shards, SliceVisitor visitor) {
        Cursor from = Collections.min(
                shards.stream().map(shard -> shard.header().input(0)).toList(),
                Comparator.comparingLong(Cursor::position));
        BatchReader batch = new BatchReader();
        FeedbackCursors unused = new FeedbackCursors(List.of());
        log.read(from, entry -> {
            batch.read(entry.payload(), unused);
            for (int lane = 0; lane < batch.laneLimit(); lane++) {
                visitor.visit(entry, lane, batch.slice(lane));
            }
        });
    }

    /** Returns whether the slice's shard has written {@link #results} for it. */
    private boolean apply(List<Restored<DerivedMachine>> shards, Entry entry, int lane, Decoder slice) {
        results.clear();
        if (slice.hasRemaining()
                && lane < shards.size()
                && entry.end() > shards.get(lane).header().input(0).position()) {
            shards.get(lane).machine().apply(0, entry.stamp(), slice, results);
        }
        return !results.isEmpty();
    }

    private List<Restored<DerivedMachine>> statesBeforeCut() {
        return IntStream.range(0, venue.listing().shards())
                .mapToObj(this::stateBeforeCut)
                .collect(Collectors.toCollection(ArrayList::new));
    }

    /** The latest that a twin or the archive has, or else the empty one. */
    private Restored<DerivedMachine> stateBeforeCut(int shard) {
        Function<Memory, DerivedMachine> machines = ShardAtCut.machines(venue, shard);
        String service = ServiceNames.shard(shard);
        List<Folder> places = new ArrayList<>();
        old.names().forEach(name -> places.add(data(name).in(Store.snapshotPath(service))));
        places.add(archive.in(Checkpoints.FOLDER).in(service));
        for (Folder place : places) {
            for (long number : place.numbers(".snapshot").reversed()) {
                String path = place.numbered(number, ".snapshot");
                try {
                    if (Stamp.micros(SnapshotFile.header(place, path).stamp()) <= cutMicros) {
                        return SnapshotFile.load(place, path, machines);
                    }
                } catch (MalformedException | UncheckedIOException e) {
                    Progress.say("passing over " + path + ": " + e.getMessage());
                }
            }
        }
        Memory empty = new Memory();
        return new Restored<>(machines.apply(empty), empty, SnapshotHeader.empty(1));
    }

    private Folder data(String process) {
        return new Folder(
                FolderDisk.readOnlyCopies(old.dataDir(process)), "", old.file().id());
    }
}
