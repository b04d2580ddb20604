package kestrel.replication;

import kestrel.log.Folder;
import kestrel.log.Log;
import kestrel.protocol.Encoder;
import kestrel.protocol.Reason;
import kestrel.protocol.Stamp;
import kestrel.protocol.Venue;
import kestrel.protocol.client.ReportCursor;
import kestrel.replication.consensus.Membership;
import kestrel.state.Invariant;
import kestrel.state.LeaderContext;
import kestrel.state.Leadership;
import kestrel.state.ReplicatedMachine;
import org.jspecify.annotations.Nullable;

/** Writes the first entry of a funds log. Nothing else ever starts a history. */
public final class Genesis implements LeaderContext {
    final BatchWriter batch;

    private final long micros;

    /** @param micros the time of the entry that is being written, which stands still meanwhile */
    Genesis(Venue venue, long micros) {
        this.micros = micros;
        batch = new BatchWriter(venue.listing().lanes());
    }

    /** Every member of every partition must be given the same venue and time. */
    public static void write(Folder logFolder, ReplicatedMachine machine, int partition, Venue venue, long wallMicros) {
        Genesis genesis = new Genesis(venue, wallMicros);
        long stamp = Stamp.next(0, wallMicros, partition);
        Leadership leadership = machine.lead(genesis);
        leadership.configure(venue);
        leadership.seal(stamp);
        Log.create(logFolder, stamp, genesis.batch.finish(Membership.ALL.epoch(1), 0));
    }

    @Override
    public Encoder body() {
        return batch.body;
    }

    @Override
    public Encoder slice(int lane) {
        return batch.slice(lane);
    }

    @Override
    public void reply(int origin, Encoder message) {
        // No gateway is listening.
    }

    @Override
    public void requestSeal() {}

    @Override
    public long micros() {
        return micros;
    }

    @Override
    public long stampFloor() {
        return 0;
    }

    @Override
    public ReportCursor resultsCursor() {
        throw Invariant.broken("a new log has no results");
    }

    @Override
    public boolean isShardLive(int shard) {
        return false;
    }

    @Override
    public @Nullable Reason pressure() {
        return null;
    }
}
