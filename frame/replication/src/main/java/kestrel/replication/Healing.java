package kestrel.replication;

import kestrel.pipeline.health.Condition;
import kestrel.pipeline.mesh.Leaders;
import kestrel.platform.Agent;
import kestrel.protocol.Venue;
import kestrel.replication.consensus.Consensus;
import kestrel.replication.consensus.Group;
import kestrel.replication.consensus.Membership;
import kestrel.replication.watch.ClusterHealth;
import kestrel.replication.watch.DeathWatch;
import kestrel.replication.watch.FailureDetector;
import kestrel.replication.watch.MemberReplacement;

/**
 * A member's part in keeping the cluster healthy. It finds processes that are dead or degraded, has a lost member replaced, and
 * moves the lead off a machine that is about to be stopped. A wrong judgement here may cost time, but never safety.
 */
final class Healing {
    final ClusterHealth health;
    final FailureDetector detector;

    private final Group group;
    private final Leaders leaders;
    private final Consensus consensus;
    private final Condition condition;
    private final Announcer announcer;
    private final MemberReplacement replacement;
    private final DeathWatch deathWatch;

    Healing(Group group, Leaders leaders, Consensus consensus, Condition condition, Announcer announcer) {
        this.group = group;
        this.leaders = leaders;
        this.consensus = consensus;
        this.condition = condition;
        this.announcer = announcer;
        health = new ClusterHealth(group.host, leaders);
        detector = new FailureDetector(group, leaders, consensus, condition);
        replacement = new MemberReplacement(group, leaders, health);
        deathWatch = new DeathWatch(group, member -> {
            announcer.tellOfEnding(member);
            group.host.mesh().hangUpOn(member);
        });
    }

    /** For every turn. Returns when the next is due. */
    long watch(MemberRole<?> role, boolean couldLead, long nowNanos) {
        long deadline = switch (role) {
            case MemberRole.Learner<?> _ -> Agent.IDLE;
            case MemberRole.Follower<?> _ -> detector.step(nowNanos, couldLead, false);
            case MemberRole.Leader<?> leader ->
                detector.step(nowNanos, couldLead, leader.author().isFlooded());
        };
        health.setMatchingStalled(detector.isMatchingStalled());
        announcer.setStalled(detector.lacksPartition());
        return deadline;
    }

    /** For every turn. Returns when the next is due. */
    long watchForDeaths(long logEnd, long nowNanos) {
        return deathWatch.step(nowNanos, logEnd);
    }

    /** For every tick of {@link ClusterHealth#step}. */
    void tick(MemberRole<?> role, boolean isAdmitted, Membership membership, long stateBytes, long nowNanos) {
        boolean replacesMembers = switch (role) {
            case MemberRole.Learner<?> _ -> false;
            // There may be no leader until the lost member's successor runs.
            case MemberRole.Follower<?> _ -> isAdmitted && !consensus.isCurrent();
            case MemberRole.Leader<?> _ -> true;
        };
        replacement.step(
                replacesMembers ? membership : Membership.ALL, role instanceof MemberRole.Leader, stateBytes, nowNanos);
        followStopLease(nowNanos);
    }

    private void followStopLease(long nowNanos) {
        Venue venue = leaders.venue();
        group.mayStop = venue != null
                && venue.placement().stopLeases().stream()
                        .anyMatch(lease ->
                                lease.process().equals(group.name(group.self)) && lease.holdsAt(condition.uptime()));
        if (group.mayStop) {
            consensus.handOver(_ -> true, nowNanos);
        }
    }
}
