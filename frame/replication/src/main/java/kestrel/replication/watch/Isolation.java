package kestrel.replication.watch;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import kestrel.pipeline.mesh.Relays;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.protocol.Placement;
import kestrel.protocol.Venue;
import org.jspecify.annotations.Nullable;

/**
 * Begins the moves that leave each {@link Placement#isolated isolated} shard alone in its two processes. Its neighbours are the
 * ones to go: they are quiet, whereas a new twin of the busy shard would have to catch up with cold code. {@link TwinReplacement}
 * ends each move once the new twin is verified, so no shard ever has fewer than two.
 */
public final class Isolation {
    /** Each is a snapshot to copy and a replay, beside the trading. */
    private static final int MOVES_AT_ONCE = 8;

    private final ClusterSpec spec;
    private final ClusterHealth health;
    private final List<String> relays;
    private Placement placement;

    private Isolation(ClusterSpec spec, Placement placement, ClusterHealth health) {
        this.spec = spec;
        this.placement = placement;
        this.health = health;
        relays = Relays.of(spec);
    }

    /** The venue with the next moves begun, or null if none is needed, or none can be made now. */
    public static @Nullable Venue plan(ClusterSpec spec, Venue venue, ClusterHealth health) {
        Placement before = venue.placement();
        if (before.isolated().isEmpty()
                || moves(before) > 0
                || !before.twins().stream().allMatch(spec::hasAll)) {
            return null;
        }
        Isolation plan = new Isolation(spec, before, health);
        before.isolated().forEach(plan::seekOwnHosts);
        if (moves(plan.placement) == 0) {
            before.isolated().forEach(plan::moveNeighbours);
        }
        return moves(plan.placement) == 0 ? null : TwinReplacement.placed(spec, venue, plan.placement.twins());
    }

    /** No neighbour can leave a host by leaving a process, so the shard goes itself if an unused host is to be had. */
    private void seekOwnHosts(int shard) {
        for (String holder : placement.twins().get(shard)) {
            if (spec.sharesHost(spec.process(holder), placement)) {
                Optional<ProcessSpec> unused = destinations(shard, holder)
                        .filter(process -> !placement.holdsTwin(process.name()) && !spec.sharesHost(process, placement))
                        .findFirst();
                unused.ifPresent(to -> move(shard, holder, to.name()));
            }
        }
    }

    private void moveNeighbours(int shard) {
        for (String holder : placement.twins().get(shard)) {
            for (int service = 0; service < placement.twins().size() && moves(placement) < MOVES_AT_ONCE; service++) {
                int neighbour = service;
                // Of two isolated shards in one process, the later one goes.
                boolean stays = placement.isolated().contains(service) && service <= shard;
                if (!stays && placement.twins().get(service).contains(holder)) {
                    destinations(service, holder)
                            .min(Comparator.comparingInt(stayer(service, holder)::closeness)
                                    .thenComparingInt(process -> placement.load(process.name())))
                            .ifPresent(to -> move(neighbour, holder, to.name()));
                }
            }
        }
    }

    /** None while the service is moving or lacks a whole twin, and none that would fail together with the twin that stays. */
    private Stream<ProcessSpec> destinations(int service, String from) {
        List<String> holders = placement.twins().get(service);
        if (holders.size() > Placement.TWINS || !holders.stream().allMatch(twin -> health.isVerified(service, twin))) {
            return Stream.empty();
        }
        ProcessSpec stayer = stayer(service, from);
        int closeness = stayer.closeness(spec.process(from));
        return spec.processes().stream()
                .filter(process -> process.role() == Role.MATCHING || process.role() == Role.SPARE)
                .filter(process -> stayer.closeness(process) <= closeness)
                .filter(process -> isFree(process.name()) && !holders.contains(process.name()))
                .filter(process -> health.clusterMemory()
                        .shortfall(placement.twins(), service, process.name())
                        .isEmpty());
    }

    private boolean isFree(String process) {
        return health.isPresent(process)
                && !health.isDegraded(process)
                && !relays.contains(process)
                && !placement.isReserved(process);
    }

    private ProcessSpec stayer(int service, String from) {
        List<String> holders = placement.twins().get(service);
        return spec.process(holders.get(holders.getFirst().equals(from) ? 1 : 0));
    }

    private void move(int service, String from, String to) {
        List<List<String>> twins = new ArrayList<>(placement.twins());
        twins.set(service, List.of(from, stayer(service, from).name(), to));
        placement = placement.withTwins(twins);
    }

    private static long moves(Placement placement) {
        return placement.twins().stream()
                .filter(holders -> holders.size() > Placement.TWINS)
                .count();
    }
}
