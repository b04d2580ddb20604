package kestrel.simulator;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import kestrel.protocol.Rulebook;
import kestrel.protocol.operate.FinalizeUpgrade;
import kestrel.simworld.World;

/**
 * Plays a rolling upgrade in the simulator, while faults strike: it takes machines forward and back between two
 * releases, then all forward, and finalizes. The old release then returns on one machine, and must stop.
 */
final class Upgrader {
    private static final Duration GAP = Duration.ofMillis(300);
    private static final Duration ROLLING_GAP = Duration.ofMillis(100);

    private final World world;
    private final Cluster cluster;
    private final Treasurer treasurer;
    private final Program.Installation old;
    private final RandomGenerator random;

    private long forwardFromNanos;
    private boolean finalized;

    /** It draws from a stream of its own. */
    Upgrader(long seed, World world, Cluster cluster, Treasurer treasurer, PreviousRelease previous) {
        this.world = world;
        this.cluster = cluster;
        this.treasurer = treasurer;
        old = previous.installation();
        random = new SplittableRandom(seed ^ 0x0607);
        cluster.machines.stream().filter(_ -> random.nextInt(4) > 0).forEach(machine -> {
            machine.install(old);
            machine.stop(false, Duration.ZERO);
        });
    }

    void start(Duration storm) {
        forwardFromNanos = world.nanos() + random.nextLong(storm.toNanos());
        later(GAP, this::waver);
    }

    boolean isDone() {
        return finalized && onOldRelease().isEmpty();
    }

    private void waver() {
        Machine machine = Dice.pick(random, cluster.machines);
        restart(machine, machine.hasOldRelease() ? NodeProgram.INSTALLATION : old);
        later(GAP, world.nanos() < forwardFromNanos ? this::waver : this::goForward);
    }

    private void goForward() {
        List<Machine> behind = onOldRelease();
        if (!behind.isEmpty()) {
            restart(Dice.pick(random, behind), NodeProgram.INSTALLATION);
            later(ROLLING_GAP, this::goForward);
        } else if (cluster.isFinalized()) {
            finalized = true;
            restart(Dice.pick(random, cluster.machines), old);
        } else {
            world.note("operator", "* finalizes the upgrade");
            // It may be declined, or get no answer.
            var _ = treasurer
                    .ask(client -> client.operate(new FinalizeUpgrade(Rulebook.LATEST.version())))
                    .whenComplete((_, _) -> later(GAP, this::goForward));
        }
    }

    private void restart(Machine machine, Program.Installation release) {
        world.note(
                machine.name(),
                "* gets the " + (NodeProgram.INSTALLATION.equals(release) ? "new" : "old") + " release");
        machine.install(release);
        Duration outage = Dice.millis(random, 1, 100);
        if (random.nextBoolean()) {
            machine.leave(outage);
        } else {
            machine.stop(false, outage);
        }
    }

    private List<Machine> onOldRelease() {
        return cluster.machines.stream()
                .filter(machine -> machine.hasOldRelease() && !machine.isDestroyed())
                .toList();
    }

    private void later(Duration meanGap, Runnable step) {
        world.after(Dice.gapNanos(random, meanGap), step);
    }
}
