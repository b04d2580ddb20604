package kestrel.operations;

import kestrel.audit.LaneSources;
import kestrel.log.Cursor;
import kestrel.log.Restored;
import kestrel.pipeline.spec.Wiring;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.state.DerivedMachine;

/**
 * Replays one shard offline, in a tool, from a snapshot. It is offered the slices of every funds log in order of stamp,
 * and applies those that are its own input.
 */
final class ReplayedShard {
    private final Wiring wiring;
    private final int shard;
    private final Restored<DerivedMachine> start;
    private final LaneSources sources;

    ReplayedShard(Wiring wiring, int shard, Restored<DerivedMachine> start) {
        this.wiring = wiring;
        this.shard = shard;
        this.start = start;
        sources = new LaneSources(wiring, shard, start.header());
    }

    DerivedMachine machine() {
        return start.machine();
    }

    /** Where the snapshot leaves one of the {@link Wiring#groups}. */
    Cursor start(int source) {
        return wiring.inputCursor(shard, start.header(), source);
    }

    /** @param end where the slice's entry ends in its log */
    void offer(int source, long stamp, long end, Decoder slice, Encoder results) {
        if (slice.hasRemaining()
                && sources.isOpen(source)
                && end > start(source).position()) {
            sources.follow(source, slice);
            start.machine().apply(source, stamp, slice, results);
        }
    }
}
