package kestrel.replication.watch;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import kestrel.pipeline.health.Condition;
import kestrel.pipeline.health.Degradation;
import kestrel.pipeline.health.Warming;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.protocol.Encoder;
import kestrel.protocol.Venue;
import kestrel.replication.consensus.Consensus;
import kestrel.replication.consensus.Group;
import kestrel.replication.consensus.LeaderPenalty;
import kestrel.replication.watch.Fitness.Wait;
import kestrel.replication.watch.Fitness.Weight;
import org.jspecify.annotations.Nullable;

/**
 * A member's watch for degraded machines. It measures its own fitness to lead, and while it leads, it judges every other
 * process against those that do the same job.
 */
public final class FailureDetector {
    /** A flood fills every queue, and excuses any wait that ends. */
    private static final long FLOOD_EXCUSE_NANOS = 60_000_000_000L;

    private static final long FLOOD_AFTERMATH_NANOS = 500_000_000;

    /** A new leader's probes queue behind what clients resend, longest on the gateway that has the most. */
    private static final long RESENDS_NANOS = 1_000_000_000;

    /** One member may find a dead machine's connection closed this much sooner than another finds it silent. */
    private static final long NOTICING_NANOS = 600_000_000;

    /** When a cut ends, one member's link may come back this much sooner than another's, whose dialling backs off. */
    private static final long REDIAL_NANOS = 2_000_000_000L;

    /** A gateway that has said that its turns are long counts as overloaded for this long. */
    private static final long OVERLOAD_NANOS = 1_000_000_000;

    /** Beside a member that tells of such a wait, only a cut counts against another. */
    private static final long EXCUSING_NANOS = DegradationRule.FOR_EVER / 8;

    private final Group group;
    private final Leaders leaders;
    private final Consensus consensus;
    private final Condition condition;
    private final DegradationRule rule;
    private final Probes probes;
    private final LeaderPlacement placement;
    private final ZoneBalance balance;
    private final Steadiness steadiness = new Steadiness();
    private final Map<String, Suspicion> suspicions = new HashMap<>();
    private final Map<String, Long> reachedAt = new HashMap<>();
    private final Map<String, Long> excusedUntil = new HashMap<>();
    private final Map<String, Long> overloadedUntil = new HashMap<>();
    private @Nullable Peers peers;
    private long floodedUntil;
    private long followedAt;
    private long allLedAt;
    private long fedAt;
    private boolean lacksPartition;
    private boolean stalled;
    private boolean hasWellFollower = true;
    private long tickAt;

    public FailureDetector(Group group, Leaders leaders, Consensus consensus, Condition condition) {
        this.group = group;
        this.leaders = leaders;
        this.consensus = consensus;
        this.condition = condition;
        rule = DegradationRule.of(group.host.tuning());
        probes = new Probes(group);
        placement = new LeaderPlacement(group, consensus, probes);
        balance = new ZoneBalance(group, leaders);
    }

    /** Whether another partition has been without a leader for longer than an election takes. */
    public boolean lacksPartition() {
        return lacksPartition;
    }

    /** The same for any group, the order log included. */
    public boolean lacksGroup() {
        return lacksPartition || stalled;
    }

    /** The same for a group without which no shard can match. */
    public boolean isMatchingStalled() {
        return stalled;
    }

    /**
     * Whether shards should take their input from another member. A leader is spared that work while a follower is well.
     * A follower that lacks only room, or its link to the gateways, does it as well as any.
     */
    public boolean shouldNotFeed() {
        Degradation degradation = condition.degradation();
        return (consensus.leader() != null && hasWellFollower)
                || (degradation != null
                        && degradation != Degradation.FULL_DISK
                        && degradation != Degradation.GATEWAY_LINK);
    }

    public long step(long nowNanos, boolean couldLead, boolean flooded) {
        if (flooded) {
            floodedUntil = nowNanos + FLOOD_AFTERMATH_NANOS;
        }
        if (nowNanos < tickAt) {
            return tickAt;
        }
        tickAt = (nowNanos / Probes.TICK_NANOS + 1) * Probes.TICK_NANOS;
        Venue venue = leaders.venue();
        if (venue == null) {
            return tickAt;
        }
        if (peers == null || peers.venue().version() != venue.version()) {
            peers = Peers.of(group.host.mesh().spec(), venue, group.name(group.self));
        }
        long lateNanos =
                nowNanos < floodedUntil ? FLOOD_EXCUSE_NANOS : condition.signs().lateNanos();
        boolean gatewaysSilent = peers.gateways().stream()
                        .allMatch(name ->
                                !probes.isConnected(name) || probes.isSilent(name, group.timeoutNanos, nowNanos))
                && peers.gateways().stream().anyMatch(probes::isConnected);
        Fitness fitness = new Fitness(
                waits(peers, nowNanos), lateNanos, group.host.platform().workNanos());
        placement.look(couldLead ? fitness : null, gatewaysSilent, nowNanos);
        steadiness.observe(group.host.platform().stalledNanos(), nowNanos);
        group.penalty = new LeaderPenalty(
                condition.degradation() != null,
                condition.warming() == Warming.WHILE_LIVE,
                steadiness.stallNanos(),
                fitness.workNanos());
        hasWellFollower = placement.hasWellRival(nowNanos);
        // A full disk needs no judge, and is well as soon as it has room.
        Degradation own = placement.verdict();
        condition.onVerdict(group.name(group.self), own == Degradation.FULL_DISK ? null : own);
        if (consensus.leader() != null) {
            boolean resends = nowNanos - followedAt < RESENDS_NANOS;
            judge(peers, rule.excusing(resends ? FLOOD_EXCUSE_NANOS : lateNanos), nowNanos);
        } else {
            followedAt = nowNanos;
            suspicions.clear();
        }
        List<String> successors = balance.successors(
                consensus.leader() != null && !flooded && venue.placement().pendingSplit() == null,
                member -> placement.isWell(member, nowNanos),
                nowNanos);
        if (!successors.isEmpty()) {
            var _ = placement.yieldTo(successors, fitness, nowNanos);
        }
        watchGroups(venue, nowNanos);
        probes.send(nowNanos, this::verdictOn);
        return tickAt;
    }

    private List<Wait> waits(Peers known, long nowNanos) {
        List<Wait> waits = new ArrayList<>();
        waits.add(new Wait(Degradation.FULL_DISK, condition.isDiskFull() ? DegradationRule.FOR_EVER : 0));
        waits.add(new Wait(Degradation.SLOW_DISK, condition.signs().diskNanos()));
        waits.add(new Wait(Degradation.BUSY_PROCESSORS, condition.signs().coreNanos()));
        waits.add(new Wait(Degradation.FUNDS_LINK, quickest(known.followers(), nowNanos), Weight.HOLDS_UP_CLIENTS));
        for (List<String> twins : known.venue().placement().twins()) {
            waits.add(waitForTwins(twins, nowNanos));
        }
        // One gateway's trouble is cured by moving its clients.
        long gatewayNanos = DegradationRule.median(known.gateways(), name -> waitForGateway(name, nowNanos));
        waits.add(new Wait(
                Degradation.GATEWAY_LINK,
                gatewayNanos,
                gatewayNanos == EXCUSING_NANOS ? Weight.NONE : Weight.HOLDS_UP_CLIENTS));
        // But a gateway needs every leader, so leaders that are each cut from another one leave clients nowhere to
        // move.
        known.gateways().forEach(gateway -> waits.add(cutFrom(gateway, Degradation.GATEWAY_LINK, nowNanos)));
        known.foreigners().forEach(member -> waits.add(cutFrom(member, Degradation.FUNDS_LINK, nowNanos)));
        return waits;
    }

    /**
     * A twin that has lost the other does the work of both, and is slowest to answer the member that it has most traffic with,
     * whichever that is. So its delays count against no member.
     */
    private Wait waitForTwins(List<String> twins, long nowNanos) {
        long answering = twins.stream()
                .filter(twin -> probes.isConnected(twin) && !probes.isSilent(twin, group.timeoutNanos, nowNanos))
                .count();
        return new Wait(Degradation.SHARD_LINK, quickest(twins, nowNanos), answering == 1 ? Weight.NONE : Weight.USUAL);
    }

    /** An overloaded gateway is furthest behind on the leader's link, whoever leads. A hand-over would only have its clients resend. */
    private long waitForGateway(String gateway, long nowNanos) {
        if (probes.signs(gateway).lateNanos() > rule.marginNanos()) {
            overloadedUntil.put(gateway, nowNanos + OVERLOAD_NANOS);
        }
        long nanos = probes.waitNanos(gateway, nowNanos);
        return nowNanos < overloadedUntil.getOrDefault(gateway, Long.MIN_VALUE)
                ? Math.max(nanos, EXCUSING_NANOS)
                : nanos;
    }

    /** Only a cut matters here: a slow link to one of many processes is that one's trouble. */
    private Wait cutFrom(String process, Degradation cause, long nowNanos) {
        boolean cut = probes.waitNanos(process, nowNanos) == DegradationRule.FOR_EVER;
        if (!cut) {
            reachedAt.put(process, nowNanos);
        }
        boolean lasts = nowNanos - reachedAt.getOrDefault(process, 0L) > NOTICING_NANOS;
        if (lasts) {
            excusedUntil.put(process, nowNanos + REDIAL_NANOS);
        }
        boolean excuses = nowNanos < excusedUntil.getOrDefault(process, Long.MIN_VALUE);
        return new Wait(cause, cut || excuses ? EXCUSING_NANOS : 0, lasts ? Weight.USUAL : Weight.NONE);
    }

    private void judge(Peers known, DegradationRule usual, long nowNanos) {
        known.alike().forEach((process, alike) -> {
            // One that is away is down, which is not for this rule to judge.
            if (!probes.isConnected(process)) {
                return;
            }
            List<String> sound = alike.stream()
                    .filter(other ->
                            isHeard(other, nowNanos) && suspicionOf(other).verdict() == null)
                    .toList();
            DegradationRule fair = usual.excusing(probes.signs(process).lateNanos());
            Degradation seen = null;
            if (!sound.isEmpty()) {
                if (isWorse(process, sound, fair, name -> probes.signs(name).diskNanos())) {
                    seen = Degradation.SLOW_DISK;
                } else if (isWorse(
                        process, sound, rule, name -> probes.signs(name).coreNanos())) {
                    seen = Degradation.BUSY_PROCESSORS;
                } else if (fair.isWorse(
                        probes.lastingWaitNanos(process, nowNanos),
                        DegradationRule.median(sound, name -> probes.waitNanos(name, nowNanos)))) {
                    seen = Degradation.FUNDS_LINK;
                }
            }
            suspicionOf(process).observe(seen, nowNanos);
        });
    }

    private void watchGroups(Venue venue, long nowNanos) {
        boolean allLed =
                IntStream.range(0, venue.listing().partitions()).allMatch(partition -> isLed(partition, nowNanos));
        boolean ordered = venue.ownership().partitions() > 1;
        allLedAt = allLed ? nowNanos : allLedAt;
        lacksPartition = nowNanos - allLedAt > 2 * group.timeoutNanos;
        fedAt = !ordered || isLed(ClusterSpec.ORDER, nowNanos) ? nowNanos : fedAt;
        boolean wasStalled = stalled;
        stalled = nowNanos - fedAt > 2 * group.timeoutNanos;
        if (stalled && !wasStalled && consensus.leader() != null) {
            group.note("the order log has no leader, so nothing can be matched; new orders are refused until it has."
                    + " Start its members");
        }
    }

    /** Whether a group has a leader that this member hears. */
    public boolean isLed(int other) {
        return isLed(other, group.host.platform().nanos());
    }

    private boolean isLed(int other, long nowNanos) {
        Link leader = leaders.leader(other);
        return other == group.partition || (leader != null && isHeard(leader.peer(), nowNanos));
    }

    private Encoder verdictOn(String process) {
        Suspicion suspicion = suspicions.get(process);
        return suspicion == null
                ? new Encoder(0)
                : Degradation.write(suspicion.verdict(), new Encoder(32).text("leader of " + group.partition));
    }

    private Suspicion suspicionOf(String process) {
        return suspicions.computeIfAbsent(process, _ -> new Suspicion());
    }

    private boolean isHeard(String process, long nowNanos) {
        return probes.waitNanos(process, nowNanos) < DegradationRule.FOR_EVER;
    }

    private long quickest(List<String> processes, long nowNanos) {
        long least = DegradationRule.FOR_EVER;
        for (String process : processes) {
            least = Math.min(least, probes.lastingWaitNanos(process, nowNanos));
        }
        return least;
    }

    private static boolean isWorse(
            String process, List<String> others, DegradationRule by, ToLongFunction<String> wait) {
        return by.isWorse(wait.applyAsLong(process), DegradationRule.median(others, wait));
    }
}
