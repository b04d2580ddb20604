package kestrel.pipeline;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import kestrel.log.Cursor;
import kestrel.log.SnapshotHeader;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.Wiring;
import kestrel.pipeline.stream.LaneCursors;
import kestrel.pipeline.stream.Merge;
import kestrel.pipeline.stream.Upstream;
import kestrel.protocol.SliceReader;
import kestrel.protocol.Split;

/**
 * The input of a shard or of settlement: opens a stream of each upstream log at a snapshot's cursors, and merges them
 * in order of stamp. It follows a partition's fork, and its handover to the order log.
 */
final class Inputs {
    final List<Upstream> streams = new ArrayList<>();
    final Merge merge;

    private final Host host;
    private final int index;
    private final Supplier<Wiring> latest;
    private boolean live;
    private boolean awaited = true;
    /** Whether the last stream is the order log's. */
    private boolean ordered;
    /** Of logs that were met at their fork, or left at their handover. */
    private long skippedBytes;

    /** @param inDoubt whether the snapshot may be of another history, so that its cursors prove nothing against upstream */
    Inputs(Host host, int index, Supplier<Wiring> latest, int firstCount, SnapshotHeader from, boolean inDoubt) {
        this.host = host;
        this.index = index;
        this.latest = latest;
        Wiring wiring = latest.get();
        ordered = LaneCursors.isOrdered(from);
        int count = ordered
                ? from.inputs().size()
                : Math.max(firstCount, from.inputs().size());
        for (Wiring.Input input : wired(count)) {
            Cursor cursor = from.input(streams.size());
            boolean handedOver = LaneCursors.isHandedOver(cursor);
            List<String> copies = handedOver ? List.of() : wiring.forCatchingUp(index, input.copies());
            streams.add(
                    inDoubt
                            ? host.upstreams().openClaimed(input.stream(), copies, cursor)
                            : host.upstreams().open(input.stream(), copies, cursor));
            if (handedOver) {
                streams.getLast().finish(cursor);
            }
        }
        merge = new Merge(streams, wiring.firstInput(index));
        if (!wiring.isSettlement(index)) {
            merge.followMarkers(this::followMarker);
        }
    }

    /** Takes each input from where, and as often as, suits a twin that is awaited or one that is not. */
    void follow(boolean isLive, boolean isAwaited) {
        live = isLive;
        awaited = isAwaited;
        Wiring wiring = latest.get();
        List<Wiring.Input> wired = wired(streams.size());
        for (int i = 0; i < streams.size(); i++) {
            if (streams.get(i).isFinished()) {
                continue;
            }
            List<String> copies = live
                    ? wired.get(i).copies()
                    : wiring.forCatchingUp(index, wired.get(i).copies());
            streams.get(i).useCopies(awaited ? copies : wiring.forStandby(index, copies));
            streams.get(i).want(wired.get(i).stream());
            streams.get(i).slowTo(awaited ? 0 : wiring.standbyPaceNanos(index));
        }
    }

    /** Whether it has left every partition's own log for the order log. */
    boolean isOrdered() {
        return ordered;
    }

    /** A running total of the upstream log passed. */
    long passedBytes() {
        long sum = -skippedBytes;
        for (Upstream stream : streams) {
            sum += stream.position();
        }
        return sum;
    }

    void close() {
        streams.forEach(Upstream::close);
    }

    private List<Wiring.Input> wired(int count) {
        String self = host.mesh().self();
        Wiring wiring = latest.get();
        return wiring.isSettlement(index)
                ? wiring.inputs(index, self)
                : IntStream.range(0, count)
                        .mapToObj(partition -> wiring.fundsInput(
                                index, self, ordered && partition == count - 1 ? ClusterSpec.ORDER : partition))
                        .toList();
    }

    private List<Upstream> followMarker(Upstream marked) {
        long stamp = marked.stamp();
        boolean handsOver = SliceReader.isHandover(marked.entry());
        int forked = SliceReader.forkedPartition(marked.entry());
        Cursor end = marked.entryEnd();
        marked.advance();
        if (handsOver) {
            ordered = streams.stream().allMatch(stream -> stream.equals(marked) || stream.isFinished());
            marked.finish(ordered ? LaneCursors.HANDED_OVER_LAST : LaneCursors.HANDED_OVER);
            skippedBytes += marked.position() - end.position();
            if (ordered) {
                open(ClusterSpec.ORDER, Cursor.START);
            }
        } else if (!ordered && forked == streams.size()) {
            open(forked, end);
            streams.getLast().skipTo(Split.firstStamp(stamp, forked, true));
        }
        return streams;
    }

    private void open(int group, Cursor start) {
        Wiring.Input input = latest.get().fundsInput(index, host.mesh().self(), group);
        streams.add(host.upstreams().open(input.stream(), input.copies(), start));
        skippedBytes += start.position();
        follow(live, awaited);
    }
}
