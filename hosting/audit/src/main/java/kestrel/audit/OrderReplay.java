package kestrel.audit;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import kestrel.log.Cursor;
import kestrel.log.SnapshotHeader;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.protocol.Decoder;
import kestrel.protocol.SliceReader;
import kestrel.protocol.Stamp;
import kestrel.replication.BatchCopies;
import kestrel.replication.BatchReader;
import kestrel.replication.FeedbackCursors;
import kestrel.replication.OrderMachine;

/** Rebuilds the order log's state at the cut, and holds its entries to the partitions' batches, as far back as those are kept. */
final class OrderReplay implements AutoCloseable {
    private final Cut cut;
    private final Replay.Reach reach;
    private final Map<Integer, Entries> sources = new HashMap<>();
    private final Map<Integer, Long> keptFrom = new HashMap<>();
    private final SliceReader reader = new SliceReader();
    private final BatchReader original = new BatchReader();
    private final FeedbackCursors ignored = new FeedbackCursors(List.of());

    private OrderReplay(Cut cut, Replay.Reach reach) {
        this.cut = cut;
        this.reach = reach;
    }

    /** Returns, by partition, the stamp of its last batch that the lanes have at the cut. */
    static List<Long> run(Cut cut, Replay.Reach reach, Findings findings) {
        try (OrderReplay check = new OrderReplay(cut, reach);
                Replay<OrderMachine> replay = new Replay<>(
                        cut,
                        reach,
                        findings,
                        ServiceNames.ORDER,
                        List.of(),
                        SnapshotHeader::input,
                        OrderMachine::new)) {
            OrderMachine machine = replay.state.machine();
            FeedbackCursors cursors = new FeedbackCursors(replay.state.header().inputs());
            BatchReader entry = new BatchReader();
            while (replay.stored.next()) {
                long stamp = replay.stored.stamp();
                int source = Stamp.partition(stamp);
                Cursor before = cursors.cursor(source);
                replay.before(stamp);
                List<BatchCopies.Copy> copies = BatchCopies.in(replay.stored.payload());
                entry.read(replay.stored.payload(), cursors);
                if (!before.equals(cursors.cursor(source)) && check.isKept(source, before)) {
                    check.compare(source, before, cursors.cursor(source), entry, copies);
                }
                machine.apply(stamp, entry);
            }
            if (machine.lastStamps().size() != cut.survey().listing().partitions()) {
                throw new Overtaken("the order log has yet to begin, or a funds partition has been added");
            }
            return replay.finish().lastStamps();
        }
    }

    @Override
    public void close() {
        sources.values().forEach(Entries::close);
    }

    /** A partition trims its log behind its own snapshots, and does not wait for the order log's. */
    private boolean isKept(int source, Cursor at) {
        return at.position()
                >= keptFrom.computeIfAbsent(
                        source,
                        _ -> cut.copies(ServiceNames.funds(source)).stream()
                                .map(ClusterSurvey.Copy::status)
                                .mapToLong(copy -> reach == Replay.Reach.OLDEST
                                                || copy.snapshots().isEmpty()
                                        ? copy.start()
                                        : copy.snapshots()
                                                .getLast()
                                                .header()
                                                .output()
                                                .position())
                                .reduce(1, Math::max));
    }

    private void compare(int source, Cursor before, Cursor after, BatchReader entry, List<BatchCopies.Copy> copies) {
        Entries batches = sources.computeIfAbsent(source, _ -> cut.read(ServiceNames.funds(source), before));
        String batch = "the batch of " + ServiceNames.funds(source) + " at position " + before.position();
        if (!batches.next() || !batches.cursor().equals(after)) {
            throw new Violation("it does not go on with " + batch);
        }
        if (copies.stream()
                .noneMatch(copy -> copy.end().equals(after)
                        && StoredLog.sameBytes(new Decoder().wrap(copy.payload()), batches.payload()))) {
            throw new Violation("it has no true copy of " + batch);
        }
        original.read(batches.payload(), ignored);
        for (int lane = 0; lane < cut.survey().listing().lanes(); lane++) {
            Decoder slice = original.slice(lane);
            boolean isCopied = !SliceReader.isMarker(slice);
            // Each is then past the mark of a late slice.
            reader.wrap(slice).wrap(entry.slice(lane));
            if (isCopied && !StoredLog.sameBytes(slice, entry.slice(lane))) {
                throw new Violation("it gives lane " + lane + " other bytes than " + batch);
            }
        }
    }
}
