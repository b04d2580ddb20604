package kestrel.cli.machines;

import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import kestrel.funds.FundsMachine;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Reason;
import kestrel.protocol.Stamp;
import kestrel.protocol.Venue;
import kestrel.protocol.client.ReportCursor;
import kestrel.state.LeaderContext;
import kestrel.state.Leadership;
import kestrel.state.Memory;
import org.jspecify.annotations.Nullable;

/**
 * Runs a funds leader for the state machines' microbenchmark, in place of the real replication: nothing is stored or
 * sent, and each batch commits a few batches later.
 */
final class Leader implements LeaderContext {
    private final Memory memory = new Memory();
    final FundsMachine machine = new FundsMachine(memory, 0);
    final Encoder body = new Encoder();
    final Encoder replies = new Encoder();
    final List<Encoder> slices;
    long stamp;
    long denied;

    private final ArrayDeque<Long> uncommitted = new ArrayDeque<>();
    private final Leadership leadership;
    private final Decoder in = new Decoder();
    private final int shardCount;
    private final int mostUncommitted;
    private long micros = 1_800_000_000_000_000L;

    Leader(Venue venue, int mostUncommitted) {
        this.mostUncommitted = mostUncommitted;
        shardCount = venue.listing().shards();
        slices = Stream.generate(Encoder::new).limit(venue.listing().lanes()).toList();
        memory.undoLog().start(stamp);
        leadership = machine.lead(this);
        leadership.configure(venue);
    }

    /** Seals the batch. The time is the traffic's own. */
    void decide(List<byte[]> messages, long nowNanos) {
        for (byte[] message : messages) {
            leadership.onMessage(0, in.wrap(message, 0, message.length));
        }
        for (boolean more = true; more; ) {
            more = leadership.work(nowNanos);
        }
        stamp = Stamp.next(stamp, micros += 100, 0);
        leadership.seal(stamp);
        memory.undoLog().endEntry(stamp);
        uncommitted.add(stamp);
        if (uncommitted.size() > mostUncommitted) {
            memory.undoLog().forgetUpTo(uncommitted.removeFirst());
        }
    }

    /** Opens the next batch with these effects. */
    void feed(byte[] effects) {
        body.clear();
        replies.clear();
        for (Encoder slice : slices) {
            slice.clear();
        }
        leadership.onFeedback(in.wrap(effects, 0, effects.length));
    }

    /** Nothing sweeps it, so it lasts until the next. */
    void beginSnapshot() {
        memory.startCapture(new Encoder());
    }

    @Override
    public Encoder body() {
        return body;
    }

    @Override
    public Encoder slice(int lane) {
        return slices.get(lane);
    }

    @Override
    public void reply(int origin, Encoder message) {
        replies.blob(message);
    }

    @Override
    public void onDenied(Reason reason) {
        denied++;
    }

    @Override
    public void requestSeal() {}

    @Override
    public long micros() {
        return micros;
    }

    @Override
    public long stampFloor() {
        return stamp;
    }

    @Override
    public ReportCursor resultsCursor() {
        return new ReportCursor(shardCount);
    }

    @Override
    public boolean isShardLive(int shard) {
        return true;
    }

    @Override
    public @Nullable Reason pressure() {
        return null;
    }
}
