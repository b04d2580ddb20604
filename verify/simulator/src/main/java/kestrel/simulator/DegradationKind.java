package kestrel.simulator;

import java.time.Duration;
import java.util.List;
import kestrel.pipeline.spec.Role;
import kestrel.simworld.SimNetwork;
import kestrel.simworld.World;

/** What can be wrong with a machine that goes on running. */
enum DegradationKind {
    CUT_FROM_GATEWAYS,
    /** From every machine that may run a twin. */
    CUT_FROM_MATCHING,
    SLOW_LINK,
    NARROW_LINK,
    SLOW_DISK,
    BUSY_PROCESSORS,
    /** Something else takes all but half a megabyte. */
    FULL_DISK;

    private static final Duration DELAY = Duration.ofMillis(50);
    private static final Duration SLOW_CALL = Duration.ofMillis(400);
    private static final double STARVED_SHARE = 0.5;
    private static final long NARROW_BYTES_PER_SECOND = 8000;
    private static final long LAST_FREE_BYTES = 512 << 10;

    /** Returns what ends it. */
    Runnable inflict(World world, Cluster cluster, Machine victim) {
        SimNetwork network = world.network();
        List<Machine> cutFrom = cluster.machines.stream()
                .filter(other -> !other.equals(victim) && cuts(other.process.role()))
                .toList();
        world.note(victim.name(), "* falls ill: " + this);
        cutFrom.forEach(other -> network.cutBothWays(victim.host, other.host));
        set(network, victim, true);
        return () -> {
            world.note(victim.name(), "* is cured of " + this);
            for (Machine other : cutFrom) {
                network.heal(victim.host, other.host);
                network.heal(other.host, victim.host);
            }
            set(network, victim, false);
        };
    }

    private boolean cuts(Role role) {
        return role == Role.GATEWAY ? this == CUT_FROM_GATEWAYS : role != Role.FUNDS && this == CUT_FROM_MATCHING;
    }

    private void set(SimNetwork network, Machine victim, boolean ill) {
        switch (this) {
            case SLOW_LINK -> network.impair(victim.host, ill ? DELAY : Duration.ZERO, 0);
            case NARROW_LINK -> network.impair(victim.host, Duration.ZERO, ill ? NARROW_BYTES_PER_SECOND : 0);
            case SLOW_DISK -> {
                victim.host.disk().syncTakesUpTo(ill ? SLOW_CALL : Storm.USUAL_SYNC);
                victim.host.disk().writeTakes(ill ? SLOW_CALL : Duration.ZERO);
            }
            case BUSY_PROCESSORS -> victim.host.starve(ill ? STARVED_SHARE : 0);
            case FULL_DISK -> victim.host.disk().leaveFree(ill ? LAST_FREE_BYTES : Long.MAX_VALUE);
            case CUT_FROM_GATEWAYS, CUT_FROM_MATCHING -> {}
        }
    }
}
