package kestrel.pipeline;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import kestrel.log.Cursor;
import kestrel.log.SnapshotHeader;
import kestrel.pipeline.spec.Wiring;
import kestrel.pipeline.stream.Merge;
import kestrel.pipeline.stream.Upstream;

/** The upstream logs of a derived service from one snapshot on, merged. */
final class Inputs {
    final List<Upstream> streams = new ArrayList<>();
    final Merge merge;

    private final Host host;
    private final int index;
    private final Supplier<Wiring> latest;
    private boolean live;
    private boolean awaited = true;
    /** Of logs that were met at their fork. */
    private long skippedBytes;

    /** @param inDoubt whether the snapshot may be of another history, so that its cursors prove nothing against upstream */
    Inputs(Host host, int index, Supplier<Wiring> latest, int firstCount, SnapshotHeader from, boolean inDoubt) {
        this.host = host;
        this.index = index;
        this.latest = latest;
        Wiring wiring = latest.get();
        for (Wiring.Input input : wired(Math.max(firstCount, from.inputs().size()))) {
            List<String> copies = wiring.forCatchingUp(index, input.copies());
            Cursor cursor = from.input(streams.size());
            streams.add(
                    inDoubt
                            ? host.upstreams().openClaimed(input.stream(), copies, cursor)
                            : host.upstreams().open(input.stream(), copies, cursor));
        }
        merge = new Merge(streams, wiring.firstInput(index));
        if (!wiring.isSettlement(index)) {
            merge.followForks(this::openFork);
        }
    }

    /** Takes each input from where, and as often as, suits a twin that is awaited or one that is not. */
    void follow(boolean isLive, boolean isAwaited) {
        live = isLive;
        awaited = isAwaited;
        Wiring wiring = latest.get();
        List<Wiring.Input> wired = wired(streams.size());
        for (int i = 0; i < streams.size(); i++) {
            List<String> copies = live
                    ? wired.get(i).copies()
                    : wiring.forCatchingUp(index, wired.get(i).copies());
            streams.get(i).useCopies(awaited ? copies : wiring.forStandby(index, copies));
            streams.get(i).want(wired.get(i).stream());
            streams.get(i).slowTo(awaited ? 0 : wiring.standbyPaceNanos(index));
        }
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
                        .mapToObj(partition -> wiring.fundsInput(index, self, partition))
                        .toList();
    }

    private Upstream openFork(int partition, Cursor start) {
        Wiring.Input input = latest.get().fundsInput(index, host.mesh().self(), partition);
        streams.add(host.upstreams().open(input.stream(), input.copies(), start));
        skippedBytes += start.position();
        follow(live, awaited);
        return streams.getLast();
    }
}
