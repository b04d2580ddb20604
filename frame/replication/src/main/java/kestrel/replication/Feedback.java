package kestrel.replication;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import kestrel.pipeline.MaintenanceSchedule;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Wiring;
import kestrel.pipeline.stream.Upstream;
import kestrel.protocol.Decoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Stamp;
import kestrel.protocol.ledger.LedgerReader;
import kestrel.replication.consensus.Group;
import kestrel.state.FeedbackReducer;

/**
 * A funds leader's reader of the shard logs and the ledger, which bring back the fills, released locks and settled
 * amounts. It gives them to the state machine in paced pieces, and logs how far it has read. Once that has committed,
 * {@link CommittedPins} lets upstream trim.
 */
final class Feedback {
    private static final int HURRIED_BYTES = 8192;
    private static final long HURRY_MICROS = 3000;
    private static final int ENTRY_COST_BYTES = 12;

    /** Some hundreds of trades, which take the machine as long as a commit does. */
    private static final int LONG_ENTRY_BYTES = 16 * 1024;

    private final FeedbackReducer reducer;
    /** As of the last seal that was sent off. The machine's own get there when it runs that round. */
    private final FeedbackCursors logged;

    private final int partition;
    private final Upstream[] streams;
    private final long[] watermarks;
    private final int ledger;
    private final long ledgerLagStamps;
    private final LedgerReader ledgerReader = new LedgerReader();
    /** The shards whose progress the round at hand must report. */
    private final BitSet moved = new BitSet();

    private Wiring wiring;
    private Listing listing;
    private boolean whole;
    private int nextSource;
    private long owedBytes;
    private boolean unlogged;
    private boolean keepsShardWaiting;
    private long tickAt;
    private long hurriedUntil;

    Feedback(Group group, Wiring wiring, FeedbackPlan plan, AppliedState state) {
        reducer = state.machine.newReducer();
        logged = new FeedbackCursors(state.feedback.toList());
        partition = group.partition;
        whole = reducer.needsWholeEntries();
        this.wiring = wiring;
        listing = wiring.venue().ownership();
        List<Wiring.Input> inputs = plan.inputs(wiring, whole);
        streams = new Upstream[inputs.size()];
        watermarks = new long[inputs.size()];
        ledger = inputs.size() - 1;
        ledgerLagStamps = Stamp.at(3 * group.host.tuning().get(Setting.SETTLEMENT_PACE_US));
        Arrays.setAll(
                streams,
                i -> group.host
                        .upstreams()
                        .open(inputs.get(i).stream(), inputs.get(i).copies(), logged.cursor(i)));
    }

    void rewire(Wiring changed) {
        wiring = changed;
        listing = changed.venue().ownership();
        whole = reducer.needsWholeEntries();
        List<Wiring.Input> inputs = wiring.feedback(partition, whole);
        for (int source = 0; source < streams.length; source++) {
            streams[source].useCopies(inputs.get(source).copies());
            streams[source].want(inputs.get(source).stream());
        }
    }

    /** How many bytes of requests may follow what was taken last. */
    long owedBytes() {
        return owedBytes;
    }

    boolean isPastSplit() {
        return reducer.isPastSplit();
    }

    /** For the next few milliseconds each round takes a large piece, even in a burst. */
    void hurry(long commitStamp) {
        hurriedUntil = commitStamp + Stamp.at(HURRY_MICROS);
    }

    /** The latest stamp at the head of any stream. That entry is not due until the partition has committed as late a one. */
    long waitingStamp() {
        long latest = 0;
        for (Upstream stream : streams) {
            latest = stream.hasNext() ? Math.max(latest, stream.stamp()) : latest;
        }
        return latest;
    }

    /** Whether the next {@link #take} may bring an entry that requests should not wait for. An entry cannot be divided. */
    boolean hasLongEntry(long commitStamp) {
        for (int source = 0; source < streams.length; source++) {
            if (canTake(source, commitStamp) && streams[source].entry().remaining() > LONG_ENTRY_BYTES) {
                return true;
            }
        }
        return false;
    }

    /** For what was taken last. See {@link FeedbackReducer#keepsShardWaiting}. */
    boolean keepsShardWaiting() {
        return keepsShardWaiting;
    }

    boolean hasUnlogged() {
        return unlogged;
    }

    /** Gives the machine some of what has arrived. Returns true if more could be given at once. */
    boolean take(Round round, long commitStamp, boolean isFlooded, boolean atLeisure) {
        long oldest = commitStamp;
        for (int source = 0; source < streams.length; source++) {
            // The ledger is behind by its own pace, which is no backlog.
            long lead = source == ledger ? ledgerLagStamps : 0;
            oldest = canTake(source, commitStamp) ? Math.min(oldest, streams[source].stamp() + lead) : oldest;
        }
        long ageMicros = Stamp.micros(commitStamp - oldest);
        long bytes = Backlog.feedbackBytes(ageMicros, isFlooded, atLeisure);
        bytes = commitStamp < hurriedUntil ? Math.max(bytes, HURRIED_BYTES) : bytes;
        long bytesLeft = bytes;
        reducer.follow(listing);
        boolean more = false;
        int first = nextSource;
        for (int i = 0; i < streams.length; i++) {
            int source = first + i < streams.length ? first + i : first + i - streams.length;
            boolean takes = bytesLeft > 0 && canTake(source, commitStamp);
            if (takes) {
                bytesLeft = take(source, bytesLeft, commitStamp);
                nextSource = source == ledger ? 0 : source + 1;
            }
            if (source != ledger && (takes || streams[source].watermark() > watermarks[source])) {
                watermarks[source] = Math.max(watermarks[source], streams[source].watermark());
                moved.set(source);
            }
            more |= canTake(source, commitStamp);
        }
        owedBytes = Backlog.owedToRequests(bytes - bytesLeft, ageMicros, isFlooded);
        report(round);
        return more;
    }

    /** Returns how many of the bytes are left. */
    private long take(int source, long bytes, long commitStamp) {
        Upstream stream = streams[source];
        long left = bytes;
        do {
            Decoder entry = stream.entry();
            left -= ENTRY_COST_BYTES + entry.remaining();
            if (source == ledger) {
                reducer.ledger(stream.stamp(), entry);
            } else if (entry.hasRemaining()) {
                reducer.results(source, stream.stamp(), entry);
            }
            watermarks[source] = stream.stamp();
            stream.advance();
        } while (left > 0 && canTake(source, commitStamp));
        unlogged = true;
        return left;
    }

    private void report(Round round) {
        keepsShardWaiting = reducer.keepsShardWaiting();
        Decoder effects = reducer.finish();
        if (effects.hasRemaining()) {
            round.effects(effects);
        }
        for (int shard = moved.nextSetBit(0); shard >= 0; shard = moved.nextSetBit(shard + 1)) {
            round.shardProgress(shard, watermarks[shard], streams[shard].position(), streams[shard].chain());
        }
        moved.clear();
    }

    /** A ledger entry waits for the results that it settles. The lane after the shards' has none. */
    private boolean canTake(int source, long commitStamp) {
        Upstream stream = streams[source];
        if (!isDue(stream, commitStamp)) {
            return false;
        }
        int lane = source == ledger ? ledgerReader.wrap(stream.entry()).lane() : ledger;
        return lane == ledger || watermarks[lane] >= stream.stamp();
    }

    /** A leader that has been replaced without knowing it must not take the results of its successor's batches. */
    private boolean isDue(Upstream stream, long commitStamp) {
        return stream.hasNext() && stream.stamp() <= commitStamp;
    }

    void log(Round sealing) {
        for (int source = 0; unlogged && source < streams.length; source++) {
            long advance = streams[source].position() - logged.position(source);
            if (advance > 0) {
                sealing.cursor(source, advance, streams[source].chain());
                logged.advance(source, advance, streams[source].chain());
            }
        }
        if (unlogged && wiring.partitions() > 1) {
            long passed = 0;
            for (Upstream stream : streams) {
                passed = Math.max(passed, stream.watermark());
            }
            sealing.rely(PartitionDependencies.ALL, passed);
        }
        unlogged = false;
    }

    void tend(long nowNanos) {
        if (nowNanos < tickAt) {
            return;
        }
        tickAt = nowNanos + MaintenanceSchedule.TICK_NANOS;
        if (whole && !reducer.needsWholeEntries()) {
            rewire(wiring);
        }
        for (Upstream stream : streams) {
            stream.requireOneHistory();
        }
    }

    void close() {
        for (Upstream stream : streams) {
            stream.close();
        }
    }
}
