package kestrel.simulator;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.mesh.StopRequest;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.protocol.Encoder;
import kestrel.protocol.Placement;
import kestrel.protocol.StopLease;
import kestrel.protocol.StopLease.Uptime;
import kestrel.protocol.operate.Enrol;
import kestrel.protocol.operate.MoveTwin;
import kestrel.protocol.operate.Operation;
import kestrel.simworld.World;

/**
 * A simulated operator who does maintenance at random moments, whatever faults are under way: it moves twins, hands
 * over the lead, and asks for leases to stop processes.
 */
final class Operator {
    private static final Duration LEASE = Duration.ofMillis(600);

    private final World world;
    private final Scenario scenario;
    private final Cluster cluster;
    private final Treasurer treasurer;
    private final RandomGenerator random;
    private boolean over;

    /** It draws from a stream of its own, so that a seed has the same shape and storm with and without it. */
    Operator(long seed, World world, Scenario scenario, Cluster cluster, Treasurer treasurer) {
        this.world = world;
        this.scenario = scenario;
        this.cluster = cluster;
        this.treasurer = treasurer;
        random = new SplittableRandom(~seed);
    }

    /** It works in half of the runs. */
    void start() {
        if (random.nextBoolean()) {
            schedule();
        }
    }

    void stop() {
        over = true;
    }

    /** Once the cluster is sound again, in one run of six. */
    void maybeRescueShard(Rescue.Patience patience) {
        if (!scenario.beyondRepair() && random.nextInt(6) == 0) {
            new Rescue(world, cluster, treasurer, random, patience).play();
        }
    }

    private void schedule() {
        world.after(Dice.gapNanos(random, scenario.faultGap().multipliedBy(2)), () -> {
            if (!over) {
                switch (random.nextInt(4)) {
                    case 0 -> handOver();
                    case 1 -> stopGracefully();
                    default -> moveTwin();
                }
                schedule();
            }
        });
    }

    private void handOver() {
        cluster.machines.stream().filter(Machine::leads).forEach(leader -> {
            world.note(leader.name(), "* is asked to hand over");
            cluster.inspector.call(leader.name(), MessageType.HAND_OVER, new Encoder().text(""), _ -> {});
        });
    }

    private void stopGracefully() {
        Machine member = Dice.pick(
                random, cluster.machines.stream().filter(Machine::isFunds).toList());
        if (random.nextBoolean()) {
            member.leave(Dice.millis(random, 5, 500));
            return;
        }
        askLeaveToStop(
                world,
                cluster,
                member,
                LEASE,
                () -> world.after(random.nextLong(LEASE.toNanos()), () -> member.leave(Dice.millis(random, 5, 1500))));
    }

    /** It names no covers and waits for no answer, so a stop may come before or after the maintenance begins. */
    static void askLeaveToStop(World world, Cluster cluster, Machine member, Duration term, Runnable onAsked) {
        cluster.inspector.call(member.name(), MessageType.ASK_UPTIME, new Encoder(), answer -> {
            if (answer != null) {
                world.note(member.name(), "* asks for leave to stop");
                StopLease lease =
                        new StopLease(member.name(), Uptime.read(answer).plus(term.toNanos()));
                Encoder request = new StopRequest(lease, List.of(), List.of()).write(new Encoder());
                for (String asked : cluster.blueprint.spec().members(0)) {
                    cluster.inspector.call(asked, MessageType.ASK_STOP_LEASE, request, _ -> {});
                }
                onAsked.run();
            }
        });
    }

    /** Any move that is under way is called off instead. */
    private void moveTwin() {
        List<List<String>> twins = cluster.wiring().venue().placement().twins();
        int service = random.nextInt(twins.size());
        List<String> holders = twins.get(service);
        if (holders.size() > Placement.TWINS) {
            operate(new MoveTwin(service, holders.getLast(), holders.getFirst()));
            return;
        }
        ProcessSpec to = Dice.pick(
                random,
                cluster.blueprint.spec().processes().stream()
                        .filter(process -> process.enrolment().runsTwins() && !holders.contains(process.name()))
                        .toList());
        operate(new Enrol(to.enrolment()));
        operate(new MoveTwin(service, Dice.pick(random, holders), to.name()));
    }

    private void operate(Operation operation) {
        world.note("operator", "* " + operation.describe(cluster.blueprint.listing()));
        var _ = treasurer.ask(client -> client.operate(operation));
    }
}
