package kestrel.simulator;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.protocol.Split;
import kestrel.protocol.Stamp;
import kestrel.simworld.World;

/**
 * Keeps setting the wall clock of one member of each funds group ahead, mostly the leader's, and then right again. No
 * stamp may run ahead of the true time. It works only in runs whose storm leaves the clocks alone.
 */
final class WrongClocks {
    private static final double MONTH_MILLIS = 30 * 86_400_000.0;
    /** Longer than a member believes what it read from another, so that two wrong clocks never seem to agree. */
    private static final Duration REST = Duration.ofMillis(1500);

    private static final Duration LOOK_GAP = Duration.ofMillis(50);
    private static final long ALLOWED_MICROS = 100_000;

    private final World world;
    private final Scenario scenario;
    private final Cluster cluster;
    private final RandomGenerator random;
    private final boolean works;

    /** It draws from a stream of its own, so that a seed has the same shape and storm with and without it. */
    WrongClocks(long seed, World world, Scenario scenario, Cluster cluster) {
        this.world = world;
        this.scenario = scenario;
        this.cluster = cluster;
        random = new SplittableRandom(seed ^ 0xC10C);
        works = scenario.hasTrueClocks() && random.nextInt(4) == 0;
    }

    /** A member that restarts with a wrong clock learns the time only to within a round trip. */
    boolean leavesTimeExact() {
        return !works;
    }

    void start() {
        if (scenario.hasTrueClocks()) {
            requireNoEarlyStamp();
        }
        for (int partition = 0; works && partition < scenario.partitions(); partition++) {
            strike(cluster.holders(ServiceNames.funds(partition)));
        }
    }

    private void strike(List<Machine> members) {
        Machine victim = members.stream()
                .filter(member -> member.leads() && random.nextInt(4) > 0)
                .findFirst()
                .orElseGet(() -> Dice.pick(random, members));
        Duration jump = Dice.millis(random, 60_000, MONTH_MILLIS);
        victim.host.jumpWallClock(jump);
        world.after(Dice.millis(random, 100, 10_000).toNanos(), () -> {
            victim.host.jumpWallClock(jump.negated());
            world.after(REST.toNanos(), () -> strike(members));
        });
    }

    private void requireNoEarlyStamp() {
        for (Machine machine : cluster.machines) {
            if (machine.isFunds()) {
                machine.logs().forEach(log -> {
                    long aheadMicros = Stamp.micros(log.watermark()) - world.trueWallMicros();
                    // Until clients hear of it, a new partition has stamps and nothing to date with them.
                    boolean forking = machine.process.partition()
                            >= cluster.wiring().venue().listing().partitions();
                    if (aheadMicros > ALLOWED_MICROS + (forking ? Split.HEAD_START_MICROS : 0)) {
                        throw new Failure(
                                machine.name() + " has a stamp " + aheadMicros + " µs ahead of the true time");
                    }
                });
            }
        }
        world.after(LOOK_GAP.toNanos(), this::requireNoEarlyStamp);
    }
}
