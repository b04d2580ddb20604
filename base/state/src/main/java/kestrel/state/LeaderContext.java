package kestrel.state;

import java.util.List;
import java.util.Optional;
import kestrel.protocol.Encoder;
import kestrel.protocol.Reason;
import kestrel.protocol.client.ReportCursor;
import kestrel.protocol.operate.Stopgap;
import kestrel.protocol.payout.WitnessRequest;
import org.jspecify.annotations.Nullable;

/**
 * All that a funds leader's state machine may use of the replication around it: the open batch to write to, replies to
 * gateways, the time, and the cluster's health. The machine so needs no clock, thread or socket of its own. The
 * encoders stay the same objects for the whole term.
 */
public interface LeaderContext {
    long NOT_ORDERED = Long.MAX_VALUE;

    /** The open batch's body. Writing to it, or to a slice, or replying, makes the frame seal the batch soon. */
    Encoder body();

    Encoder slice(int lane);

    /**
     * Copies a message for a gateway. It leaves only when the open batch has committed, which also proves that this
     * member still led after the question came. It may be called from {@link Leadership#seal}.
     */
    void reply(int origin, Encoder message);

    /** As {@link #reply}, but it also waits until any order log, and any attached standby site, has the batch. Later replies may pass it. */
    default void replyLasting(int origin, Encoder message) {
        reply(origin, message);
    }

    /** Has the open batch sealed soon even if it is empty, for a leader that holds something back until the seal, or
     * needs the lanes' watermarks to pass it. */
    void requestSeal();

    /** Says that a client waits for feedback, which should then not yield to a burst. */
    default void awaitFeedback() {}

    /** Says that a client waits for the order log, whose next receipt should then have a turn. */
    default void awaitOrder() {}

    /** The venue's time, in microseconds since the Unix epoch. A correction may move it either way. */
    long micros();

    /** How much later than {@link #micros} it may truly be, while two members' clocks differ and the third is away. */
    default long doubtMicros() {
        return 0;
    }

    /** No later batch has an earlier stamp. It can be ahead of {@link #micros}. */
    long stampFloor();

    /** Of the last batch that has committed, and whose replies have therefore left. */
    default long committedStamp() {
        return Long.MAX_VALUE;
    }

    /**
     * A stamp by which the lanes have all of this partition's batches up to the given one, or {@link #NOT_ORDERED} so far. The two
     * differ only behind an order log.
     */
    default long laneStamp(long batchStamp) {
        return batchStamp;
    }

    /** Whether any order log has this partition's batches up to the given one, and the leader knows of every timer that it had fired by then. */
    default boolean knowsOrderLogUpTo(long batchStamp) {
        return laneStamp(batchStamp) != NOT_ORDERED;
    }

    /**
     * Tells any order log that a timer runs or, with no timeout, that it has ended. A new leader names all that run.
     *
     * @param owner the account's partition
     */
    default void guard(int owner, int timer, long account, long timeoutMillis) {}

    /** Whether the order log has noted that partition 0 is away. */
    default boolean isFirstPartitionAway() {
        return false;
    }

    /** Has the order log number it, and give it to every partition's {@link Leadership#onStopgap}. */
    default void propose(Stopgap stopgap) {}

    /** The place in each shard's log up to which the leader has been given results. */
    ReportCursor resultsCursor();

    /** Counts a refused or rejected request, for operators. */
    default void onDenied(Reason reason) {}

    /** As far as the processes have said. */
    default Heaps heaps() {
        return Heaps.UNKNOWN;
    }

    /** For the first partition: whether another is known to have committed this version of the venue, or a later one. */
    default boolean hasTaken(int partition, long venueVersion) {
        return true;
    }

    /** False for a test cluster, which pays and opens with no witness. */
    default boolean needsWitness() {
        return false;
    }

    /**
     * Has an errand run, and its report given to {@link Leadership#onWitness}. Ask for one at a time. An errand that appends first
     * waits until the open batch has committed, and any attached standby has it.
     */
    default void askWitness(WitnessRequest errand) {}

    /** What this member may hold on its disk. */
    default long diskBudgetBytes() {
        return Long.MAX_VALUE;
    }

    /** Why a process is too small to take a twin of the service at a placement index, if it is. */
    default Optional<String> heapShortfall(List<List<String>> twins, int service, String process) {
        return Optional.empty();
    }

    /** False while neither twin of the shard is live. */
    boolean isShardLive(int shard);

    /** Whether the venue's order log has been without a leader for longer than an election takes. */
    default boolean lacksOrderLog() {
        return false;
    }

    /** Whether the order log counts a partition as away, and this is the first of those that are not. */
    default boolean standsIn() {
        return false;
    }

    /** Why new orders and transfers must be refused for now, or null. Cancels of open orders are still taken. */
    @Nullable
    Reason pressure();

    /** Whether, for want of disk, the frame holds back messages of this connection, or others of the key for a moment. A timer's renewal may be among them. */
    default boolean isHeldByQuota(long keyTag, int origin, long connection) {
        return false;
    }

    /** Whether long replies should wait: many bytes have yet to reach the gateway, or requests are queuing. */
    default boolean isCongested(int origin) {
        return false;
    }
}
