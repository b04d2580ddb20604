package kestrel.replication.consensus;

import java.util.function.BooleanSupplier;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.MessageType;
import kestrel.platform.Agent;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * Raft's election with pre-vote, for a group of three, in which one other vote wins. Of two members without a leader,
 * only the one with the better log, or else the fitter, or else the lower index, passes the pre-vote, so votes are seldom split.
 *
 * <p>A member votes at most once in a term, only for a log that is at least as good as its own, and durably before its vote is counted.
 * A pre-vote changes nothing on either side.
 */
final class Election {
    private final Group group;
    private final BooleanSupplier couldServe;
    private final Runnable beforeStanding;
    private long campaignAt;
    private boolean preVoting;
    private long candidateIn = -1;
    private long stoodAt;
    /** It cannot serve yet, but one that can is short of its log, and so would never get its vote. */
    private boolean standsIn;

    Election(Group group, BooleanSupplier couldServe, Runnable beforeStanding) {
        this.beforeStanding = beforeStanding;
        this.couldServe = couldServe;
        this.group = group;
    }

    /** For a member that has no leader, or suspects the one that it follows. */
    long campaign(long nowNanos, Tail own) {
        if (!mayStand(own) && !(standsIn && counts(own))) {
            return Agent.IDLE;
        }
        if (nowNanos >= campaignAt) {
            long pause = group.leaderWatch.heartbeatNanos() / 2;
            campaignAt = nowNanos + pause + group.host.platform().random().nextLong(pause);
            preVoting = true;
            ask(true, group.term() + 1, own);
        }
        return campaignAt;
    }

    /** When this member last asked for real votes. */
    long stoodAt() {
        return stoodAt;
    }

    /** A leader has been heard from, or this member has given its vote. */
    void standDown(long untilNanos) {
        preVoting = false;
        standsIn = false;
        candidateIn = -1;
        campaignAt = untilNanos;
    }

    /** The caller has already stepped down for a real vote in a higher term. Returns whether a real vote was given. */
    boolean onAsk(Link from, Ask ask, Tail own, boolean hasLeader) {
        int candidate = group.indexOf(from);
        boolean lacksEntries = own.isAfter(ask.tail());
        boolean granted;
        if (ask.pre()) {
            boolean losesTie = group.penalty.isWorseThan(ask.penalty())
                    || (candidate < group.self && !ask.penalty().isWorseThan(group.penalty));
            boolean yields = ask.tail().isAfter(own) || losesTie || !mayStand(own);
            granted = !hasLeader && ask.term() > group.term() && !lacksEntries && yields;
            standsIn |= !hasLeader && lacksEntries;
        } else {
            boolean free =
                    ask.term() > group.term() || group.votedFor() == Group.NOBODY || group.votedFor() == candidate;
            granted = ask.term() >= group.term() && free && !lacksEntries;
            if (granted || ask.term() > group.term()) {
                group.record(ask.term(), granted ? candidate : Group.NOBODY);
            }
        }
        from.begin(MessageType.VOTE)
                .varint(group.term())
                .flag(ask.pre())
                .varint(ask.term())
                .flag(granted);
        from.send();
        return granted && !ask.pre();
    }

    /** The rest of a vote, after the voter's term. Returns true if this member has won. */
    boolean onVote(Link from, Decoder vote, Tail own) {
        boolean pre = vote.flag();
        long term = vote.varint();
        if (!vote.flag() || !Membership.of(own.epoch()).counts(group.indexOf(from))) {
            return false;
        }
        if (pre && preVoting && term == group.term() + 1) {
            stand(own);
        }
        return !pre && term == candidateIn && term == group.term();
    }

    /** Stands without a pre-vote, as the leader's chosen successor. Returns false if it is not fit to. */
    boolean takeOver(Tail own) {
        boolean fit = mayStand(own);
        if (fit) {
            stand(own);
        }
        return fit;
    }

    /** A request for a vote. */
    record Ask(boolean pre, long term, LeaderPenalty penalty, Tail tail) {
        static Ask read(Decoder in) {
            boolean pre = in.flag();
            long term = in.varint();
            LeaderPenalty penalty = LeaderPenalty.read(in);
            Tail tail = Tail.read(in);
            return new Ask(pre, term, penalty.readRest(in), tail);
        }
    }

    private void stand(Tail own) {
        beforeStanding.run();
        preVoting = false;
        candidateIn = group.term() + 1;
        // The voters sync while this member does. It reads no answer before its own vote is durable, since that call
        // blocks.
        ask(false, candidateIn, own);
        group.host.mesh().flush();
        stoodAt = group.host.platform().nanos();
        group.record(candidateIn, group.self);
        campaignAt = group.host.platform().nanos() + group.timeoutNanos / 2;
    }

    private boolean mayStand(Tail own) {
        return counts(own) && couldServe.getAsBoolean();
    }

    private boolean counts(Tail own) {
        return Membership.of(own.epoch()).counts(group.self);
    }

    private void ask(boolean pre, long term, Tail own) {
        for (Group.Peer peer : group.peers) {
            Encoder out = peer.link().begin(MessageType.ASK_VOTE).flag(pre).varint(term);
            own.write(group.penalty.write(out));
            group.penalty.writeRest(out);
            peer.link().send();
        }
    }
}
