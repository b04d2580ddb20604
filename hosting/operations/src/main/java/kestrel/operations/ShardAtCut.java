package kestrel.operations;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import kestrel.audit.ClusterSurvey;
import kestrel.audit.RemoteCluster;
import kestrel.cluster.ClusterFolder;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Restored;
import kestrel.log.SnapshotFile;
import kestrel.log.SnapshotHeader;
import kestrel.matching.WorkBudget;
import kestrel.node.Machines;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.stream.LaneCursors;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.ResultReader;
import kestrel.protocol.Stamp;
import kestrel.protocol.Venue;
import kestrel.replication.BatchReader;
import kestrel.runtime.FolderDisk;
import kestrel.state.DerivedMachine;
import kestrel.state.Memory;

/**
 * Replays a shard of a damaged cluster over the parts of the funds logs that survive, up to a stamp, to find the
 * {@link BegunWork} that it still owed there.
 */
record ShardAtCut(Site site, ClusterSurvey survey, List<Prefix> prefixes, long cut) {
    /** @param keptStamp no later snapshot is used */
    BegunWork begunWork(int shard, long keptStamp) {
        AtomicBoolean goesOn = new AtomicBoolean();
        ResultReader results = new ResultReader();
        new DerivedLogs(site, survey).readLane(shard, (stamp, entry, _) -> {
            if (stamp > cut && (results.wrap(entry).isLate() || results.isContinued())) {
                goesOn.set(true);
            }
        });
        BegunWork work = new BegunWork();
        if (goesOn.get()) {
            work.finish(replay(shard, keptStamp), Stamp.micros(cut) + 1);
        }
        return work;
    }

    private DerivedMachine replay(int shard, long keptStamp) {
        record Slice(int source, long stamp, long end, Encoder bytes) {}
        ReplayedShard replayed = new ReplayedShard(survey.wiring(), shard, load(shard, keptStamp));
        List<Slice> slices = new ArrayList<>();
        for (int index = 0; index < prefixes.size(); index++) {
            int source = index;
            Cursor from = replayed.start(source);
            if (LaneCursors.isHandedOver(from)) {
                continue;
            }
            Backup.Sink sink = (stamp, payload, after) -> {
                if (stamp <= cut && BatchReader.narrow(payload, shard)) {
                    slices.add(new Slice(source, stamp, after.position(), new Encoder(0).raw(payload)));
                }
            };
            Prefix prefix = prefixes.get(source);
            Backup.read(site, ServiceNames.funds(survey.wiring().groups().get(source)), from, prefix.end(), cut, sink);
            prefix.tail().forEach(held -> sink.take(held.stamp(), new Decoder().wrap(held.payload()), held.after()));
        }
        slices.sort(Comparator.comparingLong(Slice::stamp));
        Encoder results = new Encoder();
        slices.forEach(slice ->
                replayed.offer(slice.source, slice.stamp, slice.end, new Decoder().wrap(slice.bytes), results.clear()));
        return replayed.machine();
    }

    private Restored<DerivedMachine> load(int shard, long keptStamp) {
        Function<Memory, DerivedMachine> machines = machines(survey.wiring().venue(), shard);
        return survey.copies(survey.wiring().service(shard)).stream()
                .flatMap(copy -> copy.status().snapshots().stream()
                        .filter(kept -> kept.header().stamp() <= keptStamp)
                        .map(kept -> Map.entry(copy, kept)))
                .max(Comparator.comparingLong(
                        found -> Backup.age(found.getValue().header())))
                .map(found -> fetch(found.getKey(), found.getValue().number(), machines))
                .orElseGet(() -> {
                    Memory empty = new Memory();
                    return new Restored<>(
                            machines.apply(empty),
                            empty,
                            SnapshotHeader.empty(survey.wiring().firstInputs(shard)));
                });
    }

    static Function<Memory, DerivedMachine> machines(Venue venue, int shard) {
        return memory -> {
            DerivedMachine machine =
                    Machines.derived(memory, shard, venue.listing().shards(), WorkBudget.TRADES_PER_ENTRY);
            machine.setAside(venue.placement().asideStamps(shard));
            return machine;
        };
    }

    private Restored<DerivedMachine> fetch(
            ClusterSurvey.Copy holder, long snapshot, Function<Memory, DerivedMachine> machines) {
        Path scratch = RemoteCluster.newScratchFolder();
        try {
            Folder folder = new Folder(
                    FolderDisk.unsynced(scratch), "", site.folder.file().id());
            String path = folder.numbered(snapshot, ".snapshot");
            site.remote.fetch(holder, snapshot, folder, path);
            return SnapshotFile.load(folder, path, machines);
        } finally {
            ClusterFolder.deleteTree(scratch);
        }
    }
}
