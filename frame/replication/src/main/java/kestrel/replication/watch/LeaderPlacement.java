package kestrel.replication.watch;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import kestrel.pipeline.health.Degradation;
import kestrel.pipeline.mesh.MessageType;
import kestrel.platform.RarePath;
import kestrel.protocol.Encoder;
import kestrel.replication.consensus.Consensus;
import kestrel.replication.consensus.Group;
import kestrel.replication.consensus.LeaderPenalty;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the lead with a member that serves well. The members tell each other their {@link Fitness}; one that another
 * clearly beats is degraded, and if it leads, it hands over. So does a leader whose machine stalls much more than a warm
 * follower's. It changes no rule of voting, so it cannot affect safety.
 */
final class LeaderPlacement {
    private static final long FRESH_NANOS = 1_000_000_000;

    private static final long FIRST_UNSTEADY_TENURE_NANOS = 10_000_000_000L;
    private static final long LONGEST_UNSTEADY_TENURE_NANOS = 64 * FIRST_UNSTEADY_TENURE_NANOS;

    /** Of stalls in a bad second. Under load a hand-over costs about as much, and may have other leads moved to balance the zones. */
    private static final long WORTH_A_HAND_OVER_NANOS = 40_000_000;

    /** A machine that was degraded this recently is likely to be so again, once it has a leader's load. */
    private static final long RELAPSE_NANOS = 60_000_000_000L;

    /** One that has been away has been idle, and so looks steady. */
    private static final long RETURN_NANOS = 10_000_000_000L;

    private record Rival(String name, Fitness fitness, LeaderPenalty penalty, boolean hearsThird, long heardAt) {}

    private final Group group;
    private final Consensus consensus;
    private final Probes probes;
    private final DegradationRule rule;
    private final Map<String, Rival> rivals = new TreeMap<>();
    private final Map<String, Long> trustedFrom = new TreeMap<>();
    private final Suspicion suspicion = new Suspicion();
    private final HandOverBackoff backoff = new HandOverBackoff();
    private long ledTerm;
    private long ledSince;
    private long toldAllAt;
    /** How long it must have led before it yields to a steadier member. */
    private long unsteadyTenureNanos = FIRST_UNSTEADY_TENURE_NANOS;

    LeaderPlacement(Group group, Consensus consensus, Probes probes) {
        this.probes = probes;
        this.group = group;
        this.consensus = consensus;
        rule = DegradationRule.of(group.host.tuning());
        group.host.mesh().on(MessageType.FITNESS, (from, message) -> {
            long nowNanos = group.host.platform().nanos();
            boolean hearsThird = message.flag();
            group.vouchedFor[thirdBeside(group.indexOf(from)).index()] = hearsThird;
            long degradedInTerm = message.varint();
            Degradation cause = null;
            if (message.hasRemaining()) {
                LeaderPenalty penalty = LeaderPenalty.read(message);
                Fitness fitness = Fitness.read(message);
                penalty = penalty.readRest(message);
                cause = message.hasRemaining() ? Degradation.read(message) : null;
                group.penalties[group.indexOf(from)] = penalty;
                if (!isWell(from.peer(), nowNanos) || penalty.degraded()) {
                    long waitNanos = penalty.degraded() ? RELAPSE_NANOS : RETURN_NANOS;
                    trustedFrom.merge(from.peer(), nowNanos + waitNanos, Math::max);
                }
                rivals.put(from.peer(), new Rival(from.peer(), fitness, penalty, hearsThird, nowNanos));
            } else {
                rivals.remove(from.peer());
            }
            if (degradedInTerm > 0) {
                backoff.onDegradedLeader(degradedInTerm, cause, nowNanos);
            }
        });
    }

    @Nullable
    Degradation verdict() {
        return suspicion.verdict();
    }

    boolean hasWellRival(long nowNanos) {
        return rivals.keySet().stream().anyMatch(member -> isWell(member, nowNanos));
    }

    /** Whether that member has lately said that it could lead, and is not degraded. */
    boolean isWell(String member, long nowNanos) {
        Rival rival = rivals.get(member);
        return rival != null && !rival.penalty.degraded() && nowNanos - rival.heardAt < FRESH_NANOS;
    }

    /**
     * @param own null while this member could not lead anyway
     * @param gatewaysSilent whether no gateway has been heard for as long as it takes to give up on a leader. To clients
     *     the two are the same
     */
    void look(@Nullable Fitness own, boolean gatewaysSilent, long nowNanos) {
        List<Rival> better = rivals.values().stream()
                .map(rival -> corrected(rival, nowNanos))
                .filter(rival -> own != null
                        && nowNanos - rival.heardAt < FRESH_NANOS
                        && own.flawBeside(rival.fitness, rule) != null)
                .toList();
        Degradation flaw = own == null || better.isEmpty() ? null : own.flawBeside(better.getFirst().fitness, rule);
        if (own != null
                && flaw != null
                && gatewaysSilent
                && own.holdsUpClientsBeside(better.getFirst().fitness, rule, 0)) {
            suspicion.convict(flaw, nowNanos);
        } else if (own != null
                && flaw != null
                && own.holdsUpClientsBeside(better.getFirst().fitness, rule, group.timeoutNanos)) {
            // Each moment adds to what the next leader must catch up on.
            suspicion.observeGrave(flaw, nowNanos);
        } else if (own != null) {
            suspicion.observe(flaw, nowNanos);
        }
        long unwell = rivals.values().stream()
                .filter(rival -> rival.penalty.degraded())
                .count();
        if (unwell + (group.penalty.degraded() ? 1 : 0) > 1) {
            backoff.onMostDegraded(nowNanos);
        }
        boolean leads = consensus.leader() != null;
        if (leads && ledTerm != group.term()) {
            ledTerm = group.term();
            ledSince = nowNanos;
        }
        boolean failsAsLeader = leads && own != null && suspicion.isAcute();
        tell(own, failsAsLeader, nowNanos);
        if (own != null && failsAsLeader && !consensus.isHandingOver()) {
            backoff.onDegradedLeader(ledTerm, verdict(), nowNanos);
            handOver(own, better, nowNanos);
        } else if (leads && own != null && !consensus.isHandingOver() && nowNanos - ledSince >= unsteadyTenureNanos) {
            yieldToSteadier(own, nowNanos);
        }
    }

    private void yieldToSteadier(Fitness own, long nowNanos) {
        List<String> steadier = rivals.values().stream()
                .filter(rival -> !rival.penalty.cold()
                        && group.penalty.stallsMoreThan(rival.penalty, WORTH_A_HAND_OVER_NANOS)
                        && nowNanos >= trustedFrom.getOrDefault(rival.name, Long.MIN_VALUE))
                .map(Rival::name)
                .toList();
        if (!steadier.isEmpty() && yieldTo(steadier, own, nowNanos)) {
            group.note("its machine stands still for " + group.penalty.stallNanos() / 1_000_000
                    + " ms in a bad second, so it passes the lead to a steadier member");
            // If the stalls come from the load, they follow the lead, and the members must not take turns for ever.
            unsteadyTenureNanos = Math.min(4 * unsteadyTenureNanos, LONGEST_UNSTEADY_TENURE_NANOS);
        }
    }

    /**
     * A rival that has only this member to commit with waits for it as long as the reverse. Its own figure is as old as
     * that wait is long, so while the wait grows, each of the two would find the other better.
     */
    private Rival corrected(Rival rival, long nowNanos) {
        return rival.hearsThird
                ? rival
                : new Rival(
                        rival.name,
                        rival.fitness.withFollowerWait(probes.waitNanos(rival.name, nowNanos)),
                        rival.penalty,
                        false,
                        rival.heardAt);
    }

    private void handOver(Fitness own, List<Rival> better, long nowNanos) {
        List<Rival> best = better.stream()
                .filter(rival ->
                        better.stream().allMatch(other -> rival.fitness.flawBeside(other.fitness, rule) == null))
                .toList();
        boolean tenureOver = nowNanos - ledSince >= backoff.leastTenureNanos(ledTerm, verdict());
        List<String> successors = best.stream()
                .filter(rival -> best.stream().noneMatch(other -> rival.penalty.isWorseThan(other.penalty)))
                .filter(rival -> tenureOver || own.isCutOffBeside(rival.fitness, rule))
                .map(Rival::name)
                .toList();
        if (consensus.handOver(successors::contains, nowNanos)) {
            group.reached(RarePath.DEGRADED_LEADER_REPLACED);
        }
    }

    /** Hands over to one of these, if it would serve as well. Returns whether it does. */
    boolean yieldTo(List<String> members, Fitness own, long nowNanos) {
        List<String> fit = rivals.values().stream()
                .filter(rival -> members.contains(rival.name) && nowNanos - rival.heardAt < FRESH_NANOS)
                .filter(rival ->
                        !rival.penalty.isWorseThan(group.penalty) && rival.fitness.flawBeside(own, rule) == null)
                .map(Rival::name)
                .toList();
        return consensus.handOver(fit::contains, nowNanos);
    }

    private Group.Peer thirdBeside(int member) {
        return group.peers.get(group.peers.getFirst().index() == member ? 1 : 0);
    }

    private void tell(@Nullable Fitness own, boolean failsAsLeader, long nowNanos) {
        boolean overdue = nowNanos - toldAllAt >= FRESH_NANOS / 4;
        toldAllAt = overdue ? nowNanos : toldAllAt;
        for (Group.Peer peer : group.peers) {
            // Each one would only wait behind the last, and take its share of a link that is already full.
            if (!overdue && probes.waitNanos(peer.link().peer(), nowNanos) > group.timeoutNanos) {
                continue;
            }
            String third = thirdBeside(peer.index()).link().peer();
            Encoder out = peer.link()
                    .begin(MessageType.FITNESS)
                    .flag(probes.waitNanos(third, nowNanos) < group.timeoutNanos)
                    .varint(failsAsLeader ? ledTerm : 0);
            if (own != null) {
                own.write(group.penalty.write(out));
                group.penalty.writeRest(out);
                Degradation.write(verdict(), out);
            }
            peer.link().send();
        }
    }
}
