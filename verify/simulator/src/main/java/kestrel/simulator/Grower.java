package kestrel.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import kestrel.client.ClientException;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.protocol.Split;
import kestrel.protocol.Venue;
import kestrel.protocol.operate.AddPartition;
import kestrel.protocol.operate.CallOffPartition;
import kestrel.protocol.operate.Enrol;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.SetIsolated;
import kestrel.simworld.World;

/**
 * A simulated operator who grows the cluster while faults strike: it adds funds partitions, and gives shards processes
 * of their own. As a real one would, it asks again for a partition that has been called off.
 */
final class Grower {
    private static final Duration GAP = Duration.ofMillis(400);

    private final World world;
    private final Cluster cluster;
    private final Treasurer treasurer;
    private final RandomGenerator random;
    private final List<AddPartition> wanted = new ArrayList<>();
    private final List<ProcessSpec> orderMembers;
    private boolean stormy = true;
    private Duration absence = Duration.ZERO;

    /** It draws from a stream of its own. Call it before anything else looks at the cluster's machines. */
    Grower(long seed, World world, Cluster cluster, Treasurer treasurer) {
        orderMembers = cluster.addOrderMembers();
        this.world = world;
        this.cluster = cluster;
        this.treasurer = treasurer;
        random = new SplittableRandom(seed ^ 0x5917);
        for (int left = random.nextInt(1, 3); left > 0; left--) {
            List<ProcessSpec> members = cluster.addMembers();
            int added = members.getFirst().partition();
            wanted.add(new AddPartition(
                    random.nextInt(added),
                    added,
                    members.stream().map(ProcessSpec::enrolment).toList()));
        }
    }

    /** One member of the first new partition stops for this long, just as that is asked for. */
    void keepMemberAway(Duration time) {
        absence = time;
    }

    void start() {
        world.after(Dice.gapNanos(random, GAP), this::act);
    }

    /** From now on it only finishes what it has set out to add. */
    void calm() {
        stormy = false;
    }

    boolean isDone() {
        return venue().listing().partitions() > wanted.getLast().added();
    }

    private void act() {
        Venue venue = venue();
        Split pending = venue.placement().pendingSplit();
        if (stormy && random.nextInt(4) == 0) {
            operate(new SetIsolated(random.nextInt(venue.listing().shards()), random.nextInt(3) > 0));
        } else if (pending == null && !isDone()) {
            operate(orderMembers.stream()
                    .filter(member -> !venue.placement().names(member.name()))
                    .findFirst()
                    .<Operation>map(member -> new Enrol(member.enrolment()))
                    .orElse(wanted.get(
                            venue.listing().partitions() - wanted.getFirst().added())));
        } else if (pending != null && stormy && random.nextInt(6) == 0) {
            operate(new CallOffPartition(pending.partition()));
        } else if (stormy || !isDone()) {
            start();
        }
    }

    /** Leaves the future's own stack before going on, since a future would swallow a {@link Failure}. */
    private void operate(Operation operation) {
        world.note("operator", "* " + operation.describe(cluster.blueprint.listing()));
        if (operation instanceof AddPartition add && stormy && absence.isPositive()) {
            String member = add.members().getLast().name();
            cluster.machines.stream()
                    .filter(machine -> machine.process.name().equals(member))
                    .forEach(machine -> machine.stop(false, absence));
            absence = Duration.ZERO;
        }
        var _ = treasurer
                .ask(client -> client.operate(operation))
                .whenComplete((_, failure) -> world.after(0, () -> {
                    if (failure != null && !Treasurer.timedOut(failure) && !isDeclined(failure)) {
                        throw new Failure(operation + " failed", failure);
                    }
                    start();
                }));
    }

    private static boolean isDeclined(Throwable failure) {
        return failure.getCause() instanceof ClientException cause
                && cause.code().equals("declined");
    }

    private Venue venue() {
        return cluster.wiring().venue();
    }
}
