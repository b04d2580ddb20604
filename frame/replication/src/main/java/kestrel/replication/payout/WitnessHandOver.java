package kestrel.replication.payout;

import java.util.HashSet;
import java.util.Set;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.MessageType;
import kestrel.protocol.Encoder;
import kestrel.protocol.payout.PayoutCursor;
import kestrel.protocol.payout.WitnessRequest;
import kestrel.replication.consensus.Consensus;
import kestrel.replication.consensus.Group;

/**
 * Passes the lead from a member that cannot reach the witness to one that has just read it. A witness that is away for all moves
 * nothing, since each hand-over holds up orders.
 */
public final class WitnessHandOver {
    private static final long ASK_GAP_NANOS = 2_000_000_000L;

    /** A follower only reads, so storage that refuses every write would otherwise keep the lead going round. */
    private static final long REST_NANOS = 30_000_000_000L;

    private final Group group;
    private final Consensus consensus;
    private final WitnessCourier courier;
    private final Set<String> asked = new HashSet<>();
    private long lookedInTerm;
    private long askAt;
    private long restEndsAt = Long.MIN_VALUE;

    public WitnessHandOver(Group group, Consensus consensus, WitnessCourier courier) {
        this.group = group;
        this.consensus = consensus;
        this.courier = courier;
        group.host
                .mesh()
                .onCall(
                        MessageType.TRY_WITNESS,
                        (message, answer) -> courier.tryReading(
                                PayoutCursor.read(message), isRead -> answer.accept(new Encoder().flag(isRead))));
    }

    /** At each tick of a leader. */
    public void step(long nowNanos) {
        WitnessRequest failed = courier.failed();
        if (failed == null || lookedInTerm != group.term()) {
            lookedInTerm = group.term();
            askAt = nowNanos + ASK_GAP_NANOS;
        } else if (nowNanos >= askAt && (failed.append() == null || nowNanos >= restEndsAt)) {
            askAt = nowNanos + ASK_GAP_NANOS;
            group.peers.forEach(peer -> ask(peer.link(), failed.from()));
        }
    }

    private void ask(Link link, PayoutCursor stuckAt) {
        String peer = link.peer();
        if (!asked.add(peer)) {
            return;
        }
        Encoder question = new Encoder();
        stuckAt.write(question);
        link.call(MessageType.TRY_WITNESS, question, reply -> {
            asked.remove(peer);
            long nowNanos = group.host.platform().nanos();
            if (reply != null
                    && reply.flag()
                    && courier.failed() != null
                    && !consensus.isHandingOver()
                    && consensus.handOver(peer::equals, nowNanos)) {
                group.note("cannot reach the witness, so it hands the lead to " + peer + ", which can");
                restEndsAt = nowNanos + REST_NANOS;
            }
        });
    }
}
