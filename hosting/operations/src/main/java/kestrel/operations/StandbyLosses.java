package kestrel.operations;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Function;
<<<<<<< HEAD
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import kestrel.audit.History;
=======
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.audit.LaneSources;
>>>>>>> 6e830f02 (Keep the tree of the unreleased features, order log and speed work)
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
<<<<<<< HEAD
    private interface SliceVisitor {
        void visit(Entry entry, int lane, Decoder slice);
    }

    private final Encoder results = new Encoder();
=======
    private record Shard(Restored<DerivedMachine> state, LaneSources sources, List<Cursor> taken) {}

    private record Head(int source, Entry entry, Supplier<@Nullable Entry> rest) {}

>>>>>>> 6e830f02 (Keep the tree of the unreleased features, order log and speed work)
    private final ClusterFolder old;
    private final Wiring wiring;
    private final Losses losses;
    private final List<Shard> shards = new ArrayList<>();
    private final BatchReader batch = new BatchReader();
    private final FeedbackCursors unused = new FeedbackCursors(List.of());
    private final Encoder results = new Encoder();
    private final Folder archive;
    private final Venue venue;
    private final long cutMicros;

    private StandbyLosses(ClusterFolder old, Venue venue, long cutMicros) {
        this.old = old;
        this.venue = venue;
        wiring = new Wiring(old.spec(), venue.withPlacement(venue.placement().withEnrolled(List.of())));
        losses = new Losses(venue.listing());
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
<<<<<<< HEAD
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
=======
        if (venue.sites().cut().size() != venue.listing().partitions()) {
            throw new CommandException("a funds partition has been added since the promotion");
        }
        return new StandbyLosses(old, venue, venue.sites().sinceMicros()).replay();
    }

    private Losses replay() {
        int sources = wiring.groups().size();
        for (int index = 0; index < wiring.shards(); index++) {
            int shard = index;
            Restored<DerivedMachine> state = stateBeforeCut(shard);
            List<Cursor> taken = IntStream.range(0, sources)
                    .mapToObj(source -> wiring.inputCursor(shard, state.header(), source))
                    .toList();
            shards.add(new Shard(state, new LaneSources(wiring, shard, state.header()), taken));
        }
        PriorityQueue<Head> merge = new PriorityQueue<>(Comparator.comparingLong(head -> head.entry.stamp()));
        IntStream.range(0, sources).forEach(source -> offer(source, open(source), merge));
        for (Head head; (head = merge.poll()) != null; offer(head.source, head.rest, merge)) {
            take(head.source, head.entry);
        }
        return losses;
    }

    private static void offer(int source, Supplier<@Nullable Entry> entries, PriorityQueue<Head> merge) {
        Entry next = entries.get();
        if (next != null) {
            merge.add(new Head(source, next, entries));
        }
    }

    /** From the cut, or from where a shard needs it if that is earlier. */
    private Supplier<@Nullable Entry> open(int source) {
        int group = wiring.groups().get(source);
        AbandonedLog log = new AbandonedLog(
                old.spec().members(group).stream().map(this::data).toList(), archive, ServiceNames.funds(group));
        Stream<Cursor> needed = shards.stream()
                .map(shard -> shard.taken.get(source))
                .filter(cursor -> !LaneCursors.isHandedOver(cursor));
        Stream<Cursor> cut = group == ClusterSpec.ORDER
                ? Stream.empty()
                : Stream.of(log.before(venue.sites().cut().get(group)));
        return log.read(Stream.concat(needed, cut)
                .min(Comparator.comparingLong(Cursor::position))
                .orElseThrow());
    }

    private void take(int source, Entry entry) {
        long stamp = entry.stamp();
        boolean orders = wiring.groups().get(source) == ClusterSpec.ORDER;
        batch.read(entry.payload(), unused);
        List<Long> batches = orders ? OrderMachine.batchStamps(batch.body()) : List.of(stamp);
        boolean lost = Stamp.micros(stamp) > cutMicros
                || batches.stream().anyMatch(one -> one > venue.sites().cut().get(Stamp.partition(one)));
        for (int lane = 0; lane < venue.listing().lanes(); lane++) {
            Decoder whole = batch.slice(lane);
            Supplier<Decoder> slice = () -> new Decoder().wrap(whole.array(), whole.offset(), whole.remaining());
            if (lost && !orders) {
                losses.addSlice(stamp, slice.get());
            }
            Shard shard = lane < shards.size() && whole.hasRemaining() ? shards.get(lane) : null;
            if (shard != null
                    && shard.sources.isOpen(source)
                    && entry.end() > shard.taken.get(source).position()) {
                shard.sources.follow(source, slice.get());
                shard.state.machine().apply(source, stamp, slice.get(), results.clear());
                if (lost && !results.isEmpty()) {
                    losses.addTrades(stamp, new Decoder().wrap(results));
                }
>>>>>>> 6e830f02 (Keep the tree of the unreleased features, order log and speed work)
            }
        }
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
