package kestrel.audit;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Optional;
import java.util.PriorityQueue;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.Progress;
import kestrel.history.Page;
import kestrel.history.Search;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Restored;
import kestrel.log.SnapshotFile;
import kestrel.log.SnapshotHeader;
import kestrel.matching.MatchingMachine;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Wiring;
import kestrel.pipeline.stream.LaneCursors;
import kestrel.platform.DiskFile;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Stamp;
import kestrel.runtime.FolderDisk;
import kestrel.state.Memory;
import org.jspecify.annotations.Nullable;

/** Makes a shard's old results again, from a checkpoint or from nothing, and from the archived funds logs. Calls block. */
final class ShardReplay {
    /** No member's archive has the entries that come next. */
    static final class Missing extends Exception {}

    private final History.Moment now;
    private final int shard;
    private final MatchingMachine machine;
    private final PriorityQueue<Lane> merge = new PriorityQueue<>(Comparator.comparingLong(Lane::stamp));
    private final Encoder out = new Encoder();
    private final Progress progress;
    private final LaneSources sources;
    /** The lane whose next slice has yet to be fetched. */
    private @Nullable Lane taken;

    /** It starts before one stamp, and ends before the other. */
    ShardReplay(History.Moment now, int shard, long fromStamp, long toStamp) throws Missing {
        this.now = now;
        this.shard = shard;
        Wiring wiring = now.wiring();
        progress = new Progress("replaying " + wiring.service(shard), 0);
        Restored<MatchingMachine> start = stateBefore(fromStamp);
        machine = start.machine();
        machine.setAside(wiring.venue().placement().asideStamps(shard));
        Search slices = Search.of(Search.Topic.SLICES, 0, shard).between(0, toStamp);
        sources = new LaneSources(wiring, shard, start.header());
        for (int source = 0; source < wiring.groups().size(); source++) {
            Cursor from = wiring.inputCursor(shard, start.header(), source);
            if (!LaneCursors.isHandedOver(from)) {
                offer(new Lane(source, slices.from(from.position())));
            }
        }
    }

    MatchingMachine machine() {
        return machine;
    }

    /** The next entry of the shard's log, which is valid until the next call, or null at the end. */
    Page.@Nullable Found next() throws Missing {
        for (offer(taken); (taken = merge.poll()) != null; offer(taken)) {
            Page.Found slice = taken.slices.remove();
            out.clear();
            if (sources.isOpen(taken.source)) {
                sources.follow(taken.source, slice.read());
                machine.apply(taken.source, slice.stamp(), slice.read(), out);
            }
            taken = sources.isOpen(taken.source) ? taken : null;
            if (!out.isEmpty()) {
                return new Page.Found(slice.stamp(), out);
            }
        }
        return null;
    }

    private void offer(@Nullable Lane lane) throws Missing {
        if (lane != null && lane.fill()) {
            merge.add(lane);
        }
    }

    /** Twins can have archives of their own. A damaged checkpoint is passed over for the one before. */
    private Restored<MatchingMachine> stateBefore(long stamp) {
        Path scratch = RemoteCluster.newScratchFolder();
        Folder folder =
                new Folder(new FolderDisk(scratch), "", now.wiring().spec().id());
        try {
            for (long before = stamp; ; ) {
                String holder = null;
                long latest = 0;
                for (String twin : now.wiring().twins(shard)) {
                    long theirs = piece(twin, before, 0)
                            .map(page -> page.entries().getFirst().stamp())
                            .orElse(0L);
                    holder = theirs > latest ? twin : holder;
                    latest = Math.max(latest, theirs);
                }
                if (holder == null) {
                    Memory memory = new Memory();
                    int inputs = now.wiring().firstInputs(shard);
                    return new Restored<>(new MatchingMachine(memory), memory, SnapshotHeader.empty(inputs));
                }
                try {
                    return load(holder, latest, folder);
                } catch (MalformedException _) {
                    before = latest;
                }
            }
        } finally {
            ClusterFolder.deleteTree(scratch);
        }
    }

    private Restored<MatchingMachine> load(String twin, long stamp, Folder folder) {
        String path = "checkpoint";
        try (DiskFile file = folder.disk().create(path)) {
            for (long at = 0; at != Page.END; ) {
                Page page = piece(twin, Stamp.at(Stamp.micros(stamp) + 1), at)
                        .filter(found -> found.entries().getFirst().stamp() == stamp)
                        .orElseThrow(() -> new MalformedException("the checkpoint has gone"));
                Encoder bytes = page.entries().getFirst().payload();
                file.write(at, bytes.array(), 0, bytes.size());
                at = page.next();
            }
        }
        return SnapshotFile.load(folder, path, MatchingMachine::new);
    }

    private Optional<Page> piece(String twin, long beforeStamp, long offset) {
        Search search = Search.of(Search.Topic.CHECKPOINT, 0, 0).between(0, beforeStamp);
        return now.askTwin(twin, shard, search.from(offset))
                .filter(page -> !page.entries().isEmpty());
    }

    /** The shard's slices of one funds log. */
    private final class Lane {
        final int source;
        private final int partition;
        final ArrayDeque<Page.Found> slices = new ArrayDeque<>();
        private Search rest;
        private int member;

        Lane(int source, Search rest) {
            this.source = source;
            partition = now.wiring().groups().get(source);
            this.rest = rest;
        }

        long stamp() {
            return slices.element().stamp();
        }

        /** Returns false at its end. */
        boolean fill() throws Missing {
            for (int lacking = 0; slices.isEmpty() && rest.position() != Page.END; ) {

                Page page = now.fundsPage(partition, member, rest);
                if (page.entries().stream().noneMatch(Page.Found::isGap)) {
                    slices.addAll(page.entries());

                    rest = rest.from(page.next());
                    progress.update(ServiceNames.funds(partition) + " at byte " + page.reached());
                    lacking = 0;
                } else if (++lacking == ClusterSpec.MEMBERS) {
                    throw new Missing();
                } else {
                    member++;
                }
            }
            return !slices.isEmpty();
        }
    }
}
