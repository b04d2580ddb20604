package kestrel.replication;

import java.util.BitSet;
import java.util.List;
import kestrel.pipeline.mesh.Link;
import kestrel.replication.LaneReaders.Bound;
import kestrel.replication.consensus.Group;

/**
 * While another partition is away the shards' watermarks stand still, and cannot show that a leader has every result that a
 * client may have been told. It then has its members ask all that they have fed how far their logs reach.
 */
final class ToldResults {
    private static final long GAP_NANOS = 10_000_000;
    private static final long PATIENCE_NANOS = 250_000_000;

    private final LaneReaders ownReaders;
    private final List<Link> members;
    private final int[] generations;
    private final BitSet reported = new BitSet();

    /** A member that has restarted has forgotten whom it fed. That was the log up to here at most. */
    private long forgottenStamp;

    /** Of the last batch that was sealed before the latest question. */
    private long askedStamp;

    private long askedNanos = Long.MIN_VALUE / 2;
    private long answeredStamp;
    private long reportedStamp;
    private Bound bound = Bound.UNKNOWN;

    ToldResults(Group group, LaneReaders ownReaders, long lastStamp) {
        this.ownReaders = ownReaders;
        members = group.peers.stream().map(Group.Peer::link).toList();
        generations = members.stream().mapToInt(Link::generation).toArray();
        forgottenStamp = lastStamp;
    }

    /** {@code wantedStamp} is of the last batch for which something waits on stalled shards, or zero. */
    void step(long nowNanos, long wantedStamp, long lastStamp) {
        for (int i = 0; i < generations.length; i++) {
            if (generations[i] != members.get(i).generation()) {
                generations[i] = members.get(i).generation();
                forgottenStamp = lastStamp;
            }
        }
        if (answeredStamp < askedStamp && nowNanos - askedNanos >= PATIENCE_NANOS) {
            onAnswer(askedStamp, Bound.UNKNOWN);
        }
        if (answeredStamp == askedStamp && wantedStamp > askedStamp && nowNanos - askedNanos >= GAP_NANOS) {
            askedStamp = lastStamp;
            askedNanos = nowNanos;
            Bound known = new Bound(forgottenStamp, List.of());
            ownReaders.ask(own -> LaneReaders.ask(members, own.and(known), all -> onAnswer(lastStamp, all)));
        }
    }

    /** Follows the results that the round has been given. */
    void report(Feedback feedback, Round round) {
        if (answeredStamp == reportedStamp && reported.cardinality() == feedback.shards()) {
            return;
        }
        BitSet whole = new BitSet();
        long lostStamp = Math.max(bound.lostStamp(), forgottenStamp);
        for (int shard = 0; shard < feedback.shards(); shard++) {
            whole.set(shard, feedback.hasTaken(shard, bound.end(shard), lostStamp));
        }
        if (answeredStamp != reportedStamp || !whole.equals(reported)) {
            reportedStamp = answeredStamp;
            reported.clear();
            reported.or(whole);
            round.toldResults(answeredStamp, whole);
        }
    }

    private void onAnswer(long stamp, Bound answer) {
        if (stamp >= answeredStamp) {
            answeredStamp = stamp;
            bound = answer;
        }
    }
}
