package kestrel.replication;

import java.util.BitSet;
import java.util.Map;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Reason;
import kestrel.protocol.Venue;
import kestrel.protocol.payout.WitnessRequest;
import kestrel.state.Heaps;
import org.jspecify.annotations.Nullable;

/**
 * One unit of work for a funds leader's state machine, with its inputs and then its results. The {@link Sequencer}
 * fills it with requests and feedback, the {@link RoundRunner} runs it, perhaps on another thread, and the sequencer
 * takes it back. Only one of them has it at a time, so the two threads share nothing else.
 */
final class Round {
    /** What {@link #inputs} holds. Each is followed by what the method of the same name writes. */
    enum Input {
        MESSAGE,
        EARLY,
        ORIGIN_CLOSED,
        EFFECTS,
        SHARD_PROGRESS,
        CURSOR,
        DEPENDENCY
    }

    /** As the stamp of a round that leaves the batch open. */
    static final long NO_SEAL = 0;

    final Encoder inputs = new Encoder(4096);
    /** Runs it. It is kept, since rounds are many and a collection stops the process for over a millisecond. */
    @Nullable
    Runnable task;

    long ticket;

    /** False for a round that only seals. */
    boolean works;

    /** Whether its feedback may take milliseconds. */
    boolean isLong;

    long stamp;

    // How things stood when it was sent off.
    long nowNanos;
    long micros;
    long doubtMicros;
    long stampFloor;
    long committedStamp;
    /** Null unless the lanes read the order log. */
    @Nullable
    OrderReceipt receipt;

    Absence absence = Absence.NONE;
    /** Whether long replies must leave this round to the requests. */
    boolean hurried;

    Heaps heaps = Heaps.UNKNOWN;
    Map<Integer, Long> takenVersions = Map.of();

    @Nullable
    Reason pressure;

    WitnessRequest.@Nullable Report witnessReport;

    boolean lacksOrderLog;
    final BitSet liveShards = new BitSet();
    final BitSet congestedOrigins = new BitSet();

    QuotaScheduler.Waiting waiting = QuotaScheduler.Waiting.NOBODY;

    // What came of it.
    boolean leftWork;
    boolean isTakingOver;

    @Nullable
    WitnessRequest witnessErrand;

    boolean awaitsFeedback;
    boolean awaitsOrder;

    @Nullable
    Venue venue;

    /** Whether somebody waits for the batch that is now open, and how large that is. */
    boolean openIsAwaited;

    int openBytes;

    /** What it added to the batch's body, less what it sent to the lanes, as a cancel does. */
    int fruitlessBytes;

    /** What the machine then held for undoing batches that had not committed. */
    long undoBytes;

    // The batch that it sealed, without its header.
    final Encoder batch = new Encoder(4096);
    final Encoder replies = new Encoder();
    long recordedCount;

    void message(int origin, Decoder message) {
        copy(message, inputs.code(Input.MESSAGE).varint(origin));
    }

    void early(int origin, Encoder message) {
        inputs.code(Input.EARLY).varint(origin).blob(message);
    }

    void originClosed(int origin) {
        inputs.code(Input.ORIGIN_CLOSED).varint(origin);
    }

    void effects(Decoder effects) {
        copy(effects, inputs.code(Input.EFFECTS));
    }

    /** Follows the effects of the shard's results, with the place in its log after them. */
    void shardProgress(int shard, long watermark, long position, int chain) {
        inputs.code(Input.SHARD_PROGRESS)
                .varint(shard)
                .i64(watermark)
                .i64(position)
                .i32(chain);
    }

    /** For the batch to log how far a source of feedback has been taken. */
    void cursor(int source, long advance, int chain) {
        inputs.code(Input.CURSOR).varint(source).varint(advance).i32(chain);
    }

    void rely(PartitionDependencies on, long upToStamp) {
        inputs.code(Input.DEPENDENCY).varint(on.source()).varint(upToStamp);
    }

    private static void copy(Decoder bytes, Encoder to) {
        to.varint(bytes.remaining()).raw(bytes.array(), bytes.offset(), bytes.remaining());
    }
}
