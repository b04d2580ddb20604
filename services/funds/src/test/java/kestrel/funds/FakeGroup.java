package kestrel.funds;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Reason;
import kestrel.protocol.Rulebook;
import kestrel.protocol.client.ReportCursor;
import kestrel.protocol.payout.WitnessRequest;
import kestrel.state.FeedbackReducer;
import kestrel.state.Heaps;
import kestrel.state.LeaderContext;
import kestrel.state.Leadership;
import kestrel.state.LongArray;
import kestrel.state.Memory;
import kestrel.state.MemoryImage;
import kestrel.state.ReplicatedMachine;
import kestrel.state.RetiredBatches;
import kestrel.state.StateBytes;
import kestrel.state.UndoLog;
import org.jspecify.annotations.Nullable;

/** The frame of one partition: a leader, and a follower that applies each batch as it is sealed, undoes it, and applies it again. */
final class FakeGroup implements LeaderContext {
    boolean needsWitness;
    FakeWitness witness = new FakeWitness();
    private @Nullable WitnessRequest errand;

    record Sealed(long stamp, List<Decoder> slices, Decoder body) implements ReplicatedMachine.Batch {
        @Override
        public Decoder slice(int lane) {
            return slices.get(lane);
        }
    }

    private record Copy(Memory memory, FundsMachine machine) {}

    /** A test that listens to the follower turns it off, or would hear of each change twice. */
    boolean undoesEachBatch = true;

    boolean othersLackTheVenue;
    boolean standbyAway;
    final BitSet deadShards = new BitSet();
    /** The next entry of each shard's log, and last of the ledger. */
    int[] cursors;

    @Nullable
    Reason pressure;

    RetiredBatches ledger = RetiredBatches.UNREACHABLE;
    Heaps heaps = Heaps.UNKNOWN;
    Leadership leadership;
    /** Until the gateway stops keeping up with long answers. */
    long partsLeft = Long.MAX_VALUE;

    /** While set, the leader is told of no later commit. */
    long commitsStopAt = Long.MAX_VALUE;

    long diskBudgetBytes = Long.MAX_VALUE;
    long bodyBytes;
    /** Of all batches and replies. */
    final CRC32C written = new CRC32C();

    long micros;
    long doubtMicros;

    private final int partition;
    private final Limits limits;
    private final Encoder body = new Encoder();
    private final List<Encoder> slices;
    private final List<byte[]> replies = new ArrayList<>();
    private int[] loggedCursors;
    private long lastStamp;
    private boolean sealRequested;
    private Copy leader;
    private Copy follower;

    FakeGroup(int partition, int shards, Limits limits) {
        this.partition = partition;
        this.limits = limits;
        slices = Stream.generate(Encoder::new).limit(shards + 1L).toList();
        cursors = new int[shards + 1];
        loggedCursors = cursors.clone();
        leader = emptyCopy(partition, limits);
        follower = emptyCopy(partition, limits);
        leadership = leader.machine.lead(this);
    }

    @Override
    public Heaps heaps() {
        return heaps;
    }

    @Override
    public long diskBudgetBytes() {
        return diskBudgetBytes;
    }

    FundsMachine machine() {
        return leader.machine;
    }

    FundsMachine follower() {
        return follower.machine;
    }

    void feed(Consumer<FeedbackReducer> entries) {
        FeedbackReducer reducer = leader.machine.newReducer();
        entries.accept(reducer);
        Decoder effects = reducer.finish();
        if (effects.hasRemaining()) {
            leadership.onFeedback(effects);
        }
    }

    boolean wantsSeal() {
        return sealRequested || !body.isEmpty() || !replies.isEmpty();
    }

    /** Commits the open batch, and returns its slices. */
    List<byte[]> seal(long stamp, Consumer<byte[]> gateway) {
        leadership.seal(stamp);
        List<byte[]> sealed = slices.stream().map(Encoder::toArray).toList();
        Runnable apply = () -> follower.machine.apply(
                stamp, new Sealed(stamp, sealed.stream().map(Decoder::of).toList(), new Decoder().wrap(body)));
        if (undoesEachBatch && follower.machine.venue() != null) {
            applyAndUndo(apply, stamp);
        }
        apply.run();
        lastStamp = stamp;
        bodyBytes += body.size();
        written.update(body.array(), 0, body.size());
        Stream.concat(sealed.stream(), replies.stream()).forEach(written::update);
        loggedCursors = cursors.clone();
        replies.forEach(gateway);
        dropOpenBatch();
        return sealed;
    }

    /** What an undo misses in the tables, or in a count or an index, shows when the follower goes on. The rest is compared here. */
    private void applyAndUndo(Runnable apply, long stamp) {
        byte[] before = saved(follower);
        UndoLog undoLog = follower.memory.undoLog();
        undoLog.start(lastStamp);
        apply.run();
        undoLog.endEntry(stamp);
        undoLog.undoAfter(lastStamp);
        undoLog.stop();
        assertThat(saved(follower))
                .as("the state outside the tables, after an undo")
                .isEqualTo(before);
    }

    private static byte[] saved(Copy copy) {
        Encoder out = new Encoder();
        copy.machine.save(out);
        return out.toArray();
    }

    /** The leader dies with its open batch. The follower takes over, and a new one starts from its snapshot. */
    void failOver() {
        errand = null;
        dropOpenBatch();
        cursors = loggedCursors.clone();
        leader = follower;
        follower = emptyCopy(partition, limits);
        new MemoryImage(leader.memory, leader.machine).restore(follower.memory, follower.machine);
        leadership = leader.machine.lead(this);
    }

    /** As {@link #failOver}, from a snapshot that lacks the arrays added since 0.4.0. Their tables must be empty. */
    void upgrade() {
        Copy earlier = emptyCopy(partition, limits);
        Encoder counters = new Encoder();
        Encoder saved = new Encoder();
        follower.memory.startCapture(counters).sweep((array, page, words, offset) -> {
            if (array < Rulebook.V0_5.ordinal() << 10) {
                earlier.memory.loadPage(array, page, Arrays.copyOfRange(words, offset, offset + LongArray.PAGE_WORDS));
            }
        });
        follower.machine.save(saved);
        earlier.memory.finishLoad(new Decoder().wrap(counters));
        earlier.machine.load(new Decoder().wrap(saved));
        follower = earlier;
        failOver();
    }

    /** Has both members follow an earlier release's rules, until the next leader begins its own. */
    void goBackTo(Rulebook rulebook) {
        long[] begun = new long[LongArray.PAGE_WORDS];
        begun[0] = rulebook.ordinal();
        // The rules are the first array that 0.3.0 added.
        Stream.of(leader, follower).forEach(copy -> copy.memory.loadPage(Rulebook.V0_3.ordinal() << 10, 0, begun));
    }

    void assertCopiesEqual() {
        assertThat(new StateBytes(follower.memory, follower.machine)
                        .differencesFrom(new StateBytes(leader.memory, leader.machine)))
                .as("where the follower differs from the leader")
                .isEmpty();
        for (int shard = 0; shard < slices.size() - 1; shard++) {
            assertThat(counts(follower, shard)).isEqualTo(counts(leader, shard));
        }
    }

    @Override
    public boolean hasTaken(int other, long venueVersion) {
        return !othersLackTheVenue;
    }

    @Override
    public boolean needsWitness() {
        return needsWitness;
    }

    @Override
    public void askWitness(WitnessRequest asked) {
        errand = asked;
        sealRequested = true;
    }

    /** Runs the leader's errand, if it has one that may leave. Returns whether it did. */
    boolean visitWitness() {
        WitnessRequest due = errand;
        if (due == null || wantsSeal() || witness.hangs) {
            return false;
        }
        errand = null;
        leadership.onWitness(witness.run(due));
        return true;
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
        replies.add(message.toArray());
    }

    @Override
    public void replyLasting(int origin, Encoder message) {
        if (!standbyAway) {
            reply(origin, message);
        }
    }

    @Override
    public void requestSeal() {
        sealRequested = true;
    }

    @Override
    public long micros() {
        return micros;
    }

    @Override
    public long doubtMicros() {
        return doubtMicros;
    }

    @Override
    public long stampFloor() {
        return lastStamp;
    }

    @Override
    public long committedStamp() {
        return Math.min(lastStamp, commitsStopAt);
    }

    @Override
    public ReportCursor resultsCursor() {
        ReportCursor cursor = new ReportCursor(cursors.length - 1);
        for (int shard = 0; shard < cursor.shards(); shard++) {
            cursor.advance(shard, cursors[shard], 0);
        }
        return cursor;
    }

    @Override
    public boolean isCongested(int origin) {
        return partsLeft-- <= 0;
    }

    @Override
    public boolean isShardLive(int shard) {
        return !deadShards.get(shard);
    }

    @Override
    public @Nullable Reason pressure() {
        return pressure;
    }

    private void dropOpenBatch() {
        body.clear();
        slices.forEach(Encoder::clear);
        replies.clear();
        sealRequested = false;
    }

    private Copy emptyCopy(int partition, Limits limits) {
        Memory memory = new Memory();
        return new Copy(
                memory,
                new FundsMachine(memory, partition, limits, (id, stamp, answer) -> ledger.find(id, stamp, answer)));
    }

    /** No snapshot holds these. */
    private static List<Integer> counts(Copy copy, int shard) {
        FundsState state = copy.machine.state();
        return List.of(state.orderCounts.places(), state.orderCounts.placesOn(shard), state.orderCounts.notesOn(shard));
    }
}
