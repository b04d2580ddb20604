package kestrel.bench.chaos;

import kestrel.pipeline.spec.Role;

/** The role of the one process that a chaos scenario degrades with a {@link DegradationKind}. */
enum FaultTarget {
    FUNDS_LEADER,
    FUNDS_FOLLOWER,
    MATCHING,
    SETTLEMENT,
    GATEWAY,
    SPARE;

    String choose(Stage stage) {
        return this == SPARE
                ? stage.pick(stage.processes(Role.SPARE))
                : Victim.valueOf(name()).choose(stage).first();
    }
}
