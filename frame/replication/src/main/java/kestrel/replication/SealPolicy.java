package kestrel.replication;

import kestrel.pipeline.spec.Setting;
import kestrel.platform.Agent;
import kestrel.protocol.Stamp;
import kestrel.replication.consensus.Group;
import kestrel.replication.consensus.Leader;
import kestrel.replication.consensus.ReplicatedLog;

/**
 * The group commit policy of a funds leader: says when the batch that is being filled (the <em>open</em> batch) is
 * sealed and appended to the log, and with which stamp. Sealing early lowers latency, and sealing late shares one sync
 * among more requests.
 */
final class SealPolicy {
    static final int FULL_BATCH_BYTES = 128 * 1024;
    /** In a burst, the followers start on a batch of this many bytes of requests while the next is being decided. */
    private static final int EARLY_BATCH_BYTES = 6 * 1024;

    /** Feedback alone waits this long for requests to share a batch with. */
    private static final long FEEDBACK_WAIT_NANOS = 2_000_000;

    private final int partition;
    private final Leader leader;
    private final ReplicatedLog log;
    private final Feedback feedback;
    private final BatchPacer pacer;
    private final long gapNanos;

    // Of the open batch.
    private boolean isAwaited = true;
    private int requestBytes;
    private int requestCost;
    private int decidedBytes;

    // Of the last seal that was sent off. The log has caught up with it once no seal is running.
    private long lastStamp;
    private long sealedAtNanos;

    /** The next stamp must exceed this one, of another partition. */
    private long otherStamp;

    SealPolicy(Group group, Mandate mandate, Feedback feedback) {
        partition = group.partition;
        leader = mandate.leader();
        log = mandate.log();
        this.feedback = feedback;
        pacer = new BatchPacer(log.log.end(), group.host.platform().nanos());
        gapNanos = group.host.tuning().nanos(Setting.BATCH_GAP_US);
        lastStamp = log.lastStamp();
    }

    /** Call it every turn. */
    void observe(boolean polls, long nowNanos) {
        pacer.observe(log.log.end(), polls, nowNanos);
    }

    void onRequests(int bytes, int cost) {
        requestBytes += bytes;
        requestCost += cost;
        isAwaited = true;
    }

    /** Has the open batch sealed soon, even if it is empty. */
    void await() {
        isAwaited = true;
    }

    /** Has a batch with a later stamp sealed, even if it is empty. */
    void passStamp(long stamp) {
        otherStamp = Math.max(otherStamp, stamp);
    }

    /** Follows the append of whatever the round sealed. */
    void onRoundEnded(Round round) {
        // Otherwise a seal is on its way for what this round left open.
        if (!isSealing()) {
            isAwaited |= round.openIsAwaited;
            decidedBytes = round.openBytes;
        }
    }

    /** Returns the stamp of a batch that is sealed now, and opens the next. */
    long seal(long micros, long nowNanos) {
        lastStamp = nextStamp(micros);
        sealedAtNanos = nowNanos;
        isAwaited = false;
        requestBytes = 0;
        requestCost = 0;
        decidedBytes = 0;
        return lastStamp;
    }

    long nextStamp(long micros) {
        return Stamp.next(stampFloor(), micros, partition);
    }

    long stampFloor() {
        return Math.max(otherStamp, lastStamp);
    }

    boolean isAwaited() {
        return isAwaited;
    }

    /** Whether the log has all that has been decided, given that no round is running. */
    boolean isAllLogged() {
        return decidedBytes == 0 && !isSealing();
    }

    /** Whether the batch cannot wait for more, since it is full or the consensus needs an entry. */
    boolean isPressing() {
        return decidedBytes >= FULL_BATCH_BYTES || leader.needsEntry();
    }

    /** {@link Agent#IDLE} if there is nothing to seal. */
    long dueAtNanos() {
        if (Math.max(requestBytes, decidedBytes) >= FULL_BATCH_BYTES) {
            return 0;
        }
        long spacingNanos = Math.max(leader.batchSpacingNanos(), leader.cadenceNanos());
        long earliest = sealedAtNanos + Math.max(spacingNanos, pacer.sealGapNanos(requestCost));
        if (isAwaited || otherStamp > lastStamp || (!isSealing() && leader.needsEntry())) {
            // A batch sealed during a sync would only wait for the next one, and cost everyone a packet more.
            boolean diskIsFree = !isSealing() && (log.log.durable() == log.log.end() || log.commit() == log.log.end());
            boolean early = diskIsFree || requestCost >= (kestrel.protocol.Probe.on(2) ? 2048 : EARLY_BATCH_BYTES);
            return early ? earliest : Math.max(earliest, sealedAtNanos + gapNanos);
        }
        return decidedBytes == 0 && !feedback.hasUnlogged() ? Agent.IDLE : earliest + FEEDBACK_WAIT_NANOS;
    }

    /** Until when requests of this cost stay queued, so that the machine gets few, large rounds. Zero if they need not. */
    long nextRoundAtNanos(long queuedCost) {
        long gap = pacer.roundGapNanos(requestCost + queuedCost);
        return gap == 0 ? 0 : sealedAtNanos + gap;
    }

    private boolean isSealing() {
        return lastStamp > log.lastStamp();
    }
}
