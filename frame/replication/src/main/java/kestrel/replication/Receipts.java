package kestrel.replication;

import kestrel.pipeline.spec.Wiring;
import kestrel.pipeline.stream.Upstream;
import kestrel.protocol.Decoder;
import kestrel.replication.consensus.Group;

/** How far the order log has committed a partition's batches, as that partition's leader hears it. */
final class Receipts {
    private final Upstream stream;
    // Of the last batch.
    long stamp;
    long end;
    long orderedAt;

    Receipts(Group group, Wiring wiring) {
        Wiring.Input input = wiring.receipts(group.partition);
        stream = group.host.upstreams().open(input.stream(), input.copies(), null);
    }

    void take() {
        for (; stream.hasNext(); stream.advance()) {
            Decoder receipt = stream.entry();
            stamp = receipt.i64();
            end = receipt.i64();
            orderedAt = stream.stamp();
        }
    }

    void close() {
        stream.close();
    }
}
