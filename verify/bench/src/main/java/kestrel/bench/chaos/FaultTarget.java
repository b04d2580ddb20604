package kestrel.bench.chaos;

import kestrel.pipeline.spec.Role;

/** Whom an {@link DegradationKind} strikes: always one process. */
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
