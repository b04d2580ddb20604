package kestrel.bench.chaos;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import kestrel.cluster.injection.InjectedFault;
import kestrel.pipeline.health.Degradation;
import kestrel.pipeline.spec.Role;

/** What can be wrong with a machine that goes on running. Limits are those for 300,000 a second, and scale with the rate. */
enum DegradationKind {
    CUT_FROM_GATEWAYS(Degradation.GATEWAY_LINK),
    CUT_FROM_MATCHING(Degradation.SHARD_LINK),
    /** 4 MiB a second. */
    SLOW_DISK(Degradation.SLOW_DISK),
    /** 20 writes or syncs a second. */
    STALLING_DISK(Degradation.SLOW_DISK),
    FULL_DISK(Degradation.FULL_DISK),
    /** 50 ms more. */
    SLOW_LINK(Degradation.FUNDS_LINK),
    /** 100 Mbit a second. */
    NARROW_LINK(Degradation.FUNDS_LINK);

    private static final long FULL_RATE = 300_000;

    final Degradation degradation;

    DegradationKind(Degradation degradation) {
        this.degradation = degradation;
    }

    /** Those that it is sure to make degraded. */
    List<FaultTarget> victims() {
        return switch (this) {
            case CUT_FROM_GATEWAYS, CUT_FROM_MATCHING, NARROW_LINK -> List.of(FaultTarget.FUNDS_LEADER);
            case SLOW_DISK -> List.of(FaultTarget.FUNDS_LEADER, FaultTarget.FUNDS_FOLLOWER);
            case STALLING_DISK -> List.of(FaultTarget.FUNDS_LEADER, FaultTarget.FUNDS_FOLLOWER, FaultTarget.MATCHING);
            case FULL_DISK ->
                List.of(
                        FaultTarget.FUNDS_LEADER,
                        FaultTarget.FUNDS_FOLLOWER,
                        FaultTarget.MATCHING,
                        FaultTarget.SETTLEMENT,
                        FaultTarget.SPARE);
            case SLOW_LINK -> List.of(FaultTarget.values());
        };
    }

    /** What each process must act out. A cut is made by those who dial the victim. */
    Map<String, InjectedFault> injectedFaults(Stage stage, String victim) {
        long rate = stage.run.rate();
        return switch (this) {
            case CUT_FROM_GATEWAYS -> cut(stage, Role.GATEWAY, victim);
            case CUT_FROM_MATCHING -> cut(stage, Role.MATCHING, victim);
            case SLOW_DISK -> Map.of(victim, InjectedFault.disk(Math.ceilDiv((4 << 20) * rate, FULL_RATE), 0));
            case STALLING_DISK -> Map.of(victim, InjectedFault.disk(0, 20));
            case FULL_DISK -> Map.of(victim, InjectedFault.fullDisk());
            case SLOW_LINK -> Map.of(victim, InjectedFault.link(50, 0));
            case NARROW_LINK ->
                Map.of(victim, InjectedFault.link(0, 12_500_000 * Math.max(rate, FULL_RATE / 100) / FULL_RATE));
        };
    }

    private static Map<String, InjectedFault> cut(Stage stage, Role from, String victim) {
        return stage.processes(from).stream()
                .collect(Collectors.toMap(name -> name, _ -> InjectedFault.cut(List.of(victim))));
    }
}
