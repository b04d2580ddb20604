package kestrel.operations;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import kestrel.cluster.ArchivePlace;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.Progress;
import kestrel.cluster.StandbyFolder;
import kestrel.history.Checkpoints;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Restored;
import kestrel.log.SnapshotFile;
import kestrel.log.SnapshotHeader;
import kestrel.matching.WorkBudget;
import kestrel.node.Machines;
import kestrel.pipeline.Store;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Stamp;
import kestrel.protocol.Venue;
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
        return new StandbyLosses(old, venue, venue.sites().sinceMicros()).replay();
    }

    private Losses replay() {
        AbandonedLog log = new AbandonedLog(
                old.spec().members(0).stream().map(this::data).toList(), archive, ServiceNames.funds(0));
        List<Restored<DerivedMachine>> shards = IntStream.range(
                        0, venue.listing().shards())
                .mapToObj(this::stateBeforeCut)
                .toList();
        Cursor from = Collections.min(
                shards.stream().map(shard -> shard.header().input(0)).toList(),
                Comparator.comparingLong(Cursor::position));
        Losses losses = new Losses(venue.listing());
        BatchReader batch = new BatchReader();
        FeedbackCursors unused = new FeedbackCursors(List.of());
        Decoder copy = new Decoder();
        Encoder results = new Encoder();
        log.read(from, entry -> {
            boolean lost = Stamp.micros(entry.stamp()) > cutMicros;
            batch.read(entry.payload(), unused);
            for (int lane = 0; lane < batch.laneLimit(); lane++) {
                Decoder slice = batch.slice(lane);
                if (lost) {
                    losses.addSlice(entry.stamp(), copy.wrap(slice.array(), slice.offset(), slice.remaining()));
                }
                if (slice.hasRemaining()
                        && lane < shards.size()
                        && entry.end() > shards.get(lane).header().input(0).position()) {
                    shards.get(lane).machine().apply(0, entry.stamp(), slice, results.clear());
                    if (lost && !results.isEmpty()) {
                        losses.addTrades(entry.stamp(), copy.wrap(results));
                    }
                }
            }
        });
        return losses;
    }

    /** The latest that a twin or the archive has, or else the empty one. */
    private Restored<DerivedMachine> stateBeforeCut(int shard) {
        Function<Memory, DerivedMachine> machines = memory -> {
            DerivedMachine machine =
                    Machines.derived(memory, shard, venue.listing().shards(), WorkBudget.TRADES_PER_ENTRY);
            machine.setAside(venue.placement().asideStamps(shard));
            return machine;
        };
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
