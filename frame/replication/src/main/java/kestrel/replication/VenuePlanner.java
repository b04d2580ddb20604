package kestrel.replication;

import kestrel.pipeline.spec.Wiring;
import kestrel.platform.RarePath;
import kestrel.protocol.Placement;
import kestrel.protocol.Venue;
import kestrel.replication.consensus.Group;
import kestrel.replication.watch.BackupNotes;
import kestrel.replication.watch.ClusterHealth;
import kestrel.replication.watch.Isolation;
import kestrel.replication.watch.StopLeases;
import kestrel.replication.watch.TwinReplacement;
import org.jspecify.annotations.Nullable;

/** The changes that the first partition's leader makes to the venue by itself, one at a time and the most urgent first. */
record VenuePlanner(
        Group group,
        ClusterHealth health,
        Relocations relocations,
        StopLeases stopLeases,
        SplitSteps splitSteps,
        BackupNotes backups) {
    VenuePlanner(
            Group group, ClusterHealth health, Relocations relocations, StopLeases stopLeases, SplitSteps splitSteps) {
        this(group, health, relocations, stopLeases, splitSteps, new BackupNotes(group));
    }

    /** Null if the venue is as it should be. */
    @Nullable
    Venue plan(Venue current, long nowNanos) {
        Venue next = relocations.plan(current);
        if (next != null) {
            group.note("logs the new address of a process that was replaced");
            return next;
        }
        next = stopLeases.plan(current);
        next = next != null ? next : backups.plan(current);
        if (next != null) {
            return next;
        }
        next = splitSteps.plan(current, health.isShortOfDisk(), nowNanos);
        if (next != null) {
            return next;
        }
        next = TwinReplacement.plan(group.host.mesh().spec(), current, health, nowNanos);
        if (next != null) {
            boolean moving = current.placement().twins().stream().anyMatch(holders -> holders.size() > Placement.TWINS);
            group.reached(moving ? RarePath.TWIN_MOVED : RarePath.TWIN_REPLACED);
            group.note("ends a move, or replaces twins that have stayed away or degraded: "
                    + TwinReplacement.describe(new Wiring(group.host.mesh().spec(), current), next.placement()));
            return next;
        }
        next = Isolation.plan(group.host.mesh().spec(), current, health);
        if (next != null) {
            group.reached(RarePath.SHARD_ISOLATED);
            group.note("makes room for an isolated shard: "
                    + TwinReplacement.describe(new Wiring(group.host.mesh().spec(), current), next.placement()));
        }
        return next;
    }
}
