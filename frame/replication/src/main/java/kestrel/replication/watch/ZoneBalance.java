package kestrel.replication.watch;

import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.replication.consensus.Group;

/** Spreads the groups' leaders over the zones, so that the loss of one takes few of them. With one group it does nothing. */
final class ZoneBalance {
    /** A zone that has just come back may go again. */
    private static final long PATIENCE_NANOS = 10_000_000_000L;
    /** Leaders take turns, so that each sees what the one before has done. */
    private static final long TURN_NANOS = 500_000_000;

    private final Group group;
    private final Leaders leaders;
    private long evenAt;

    ZoneBalance(Group group, Leaders leaders) {
        this.group = group;
        this.leaders = leaders;
    }

    /** The members to which the lead should pass now, if any. The wait starts only once such a member is well. */
    List<String> successors(boolean leads, Predicate<String> isWell, long nowNanos) {
        ClusterSpec spec = group.host.mesh().spec();
        List<String> successors = leads && leaders.partitions() > 1
                ? inEmptierZones(spec).stream().filter(isWell).toList()
                : List.of();
        if (successors.isEmpty()) {
            evenAt = nowNanos;
            return successors;
        }
        long turn = spec.groups().reversed().indexOf(group.partition);
        return nowNanos - evenAt > PATIENCE_NANOS + turn * TURN_NANOS ? successors : List.of();
    }

    private List<String> inEmptierZones(ClusterSpec spec) {
        List<String> led = spec.groups().stream()
                .filter(other -> other != group.partition)
                .flatMap(other -> Stream.ofNullable(leaders.leader(other)))
                .map(leader -> spec.process(leader.peer()).zone())
                .toList();
        ToIntFunction<String> crowd =
                member -> Collections.frequency(led, spec.process(member).zone());
        return group.peers.stream()
                .map(peer -> peer.link().peer())
                .filter(member -> crowd.applyAsInt(member) < crowd.applyAsInt(group.name(group.self)))
                .toList();
    }
}
