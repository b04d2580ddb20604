package kestrel.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import kestrel.pipeline.spec.Setting;
import kestrel.protocol.Words;
import kestrel.simworld.World;

/**
 * Makes simulated machines slow or short of disk without stopping them: first among the other random faults, and then
 * alone, when trading must go on regardless.
 */
final class DegradationInjector {
    private static final List<DegradationKind> IN_STORMS = List.of(
            DegradationKind.CUT_FROM_GATEWAYS,
            DegradationKind.CUT_FROM_MATCHING,
            DegradationKind.SLOW_LINK,
            DegradationKind.NARROW_LINK);

    private static final int GOOD_RESULTS = 10;

    private final World world;
    private final Scenario scenario;
    private final Cluster cluster;
    private final Evidence evidence;
    private final RandomGenerator random;

    /** Its choices are its own, so that the rest of a seed's story stays as it is. */
    DegradationInjector(long seed, World world, Scenario scenario, Cluster cluster, Evidence evidence) {
        this.world = world;
        this.scenario = scenario;
        this.cluster = cluster;
        this.evidence = evidence;
        random = new SplittableRandom(seed ^ 0x51C4).split();
    }

    /** In one storm of four, two degradations come and go. */
    void joinStorm() {
        for (int left = random.nextInt(4) == 0 ? 2 : 0; left > 0; left--) {
            long fromNanos = random.nextLong(scenario.storm().toNanos());
            long forNanos = random.nextLong(scenario.storm().toNanos() - fromNanos);
            world.after(fromNanos, () -> {
                Runnable cure = Dice.pick(random, IN_STORMS).inflict(world, cluster, victim());
                world.after(forNanos, cure);
            });
        }
    }

    /** In every other run, one machine of the recovered cluster stays degraded until the service is good again. */
    void maybeRequireProgress(BiConsumer<String, BooleanSupplier> await) {
        if (random.nextBoolean()) {
            return;
        }
        await.accept("good service before any degradation", goodService());
        DegradationKind kind = Dice.pick(random, List.of(DegradationKind.values()));
        Machine victim = victim();
        String during = " while " + victim + " has " + Words.of(kind);
        Runnable cure = kind.inflict(world, cluster, victim);
        world.runFor(Duration.ofSeconds(1));
        if (victim.isFunds() && isSureToShow(kind)) {
            await.accept("another leader" + during, () -> !victim.leads());
        }
        await.accept("good service" + during, goodService());
        cure.run();
        await.accept("every process to be live again", cluster::isLive);
    }

    /** At the simulator's low rates a narrow link may be enough. With no reserve, a disk is never short. */
    private boolean isSureToShow(DegradationKind kind) {
        return kind != DegradationKind.NARROW_LINK
                && (kind != DegradationKind.FULL_DISK || scenario.tuning().get(Setting.DISK_RESERVE_BYTES) > 0);
    }

    /** Holds once a run of requests have been accepted and matched, with none refused for a fault in between. */
    private BooleanSupplier goodService() {
        return new BooleanSupplier() {
            long refusals = -1;
            long accepted;
            long finished;

            @Override
            public boolean getAsBoolean() {
                if (refusals != evidence.faultRefusals()) {
                    refusals = evidence.faultRefusals();
                    accepted = evidence.accepted();
                    finished = evidence.finishedRequests();
                }
                return Math.min(evidence.accepted() - accepted, evidence.finishedRequests() - finished) >= GOOD_RESULTS;
            }
        };
    }

    private Machine victim() {
        List<Machine> candidates = new ArrayList<>(cluster.machines);
        if (random.nextBoolean() && candidates.stream().anyMatch(Machine::leads)) {
            candidates.removeIf(machine -> !machine.leads());
        }
        return Dice.pick(random, candidates);
    }
}
