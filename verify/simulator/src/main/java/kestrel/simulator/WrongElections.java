package kestrel.simulator;

import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import kestrel.simworld.Host;
import kestrel.simworld.World;

/**
 * Deposes leaders that are in good health, many times a second. Each is parted from the other members for a moment, and its links to
 * them break, so that they elect at once. It still hears the gateways, and so goes on deciding what will never commit.
 */
final class WrongElections {
    private final World world;
    private final Cluster cluster;
    private final NetworkFaults network;
    private final RandomGenerator random;
    private boolean isOver;

    WrongElections(World world, Cluster cluster) {
        this.world = world;
        this.cluster = cluster;
        network = new NetworkFaults(world);
        random = world.newRandom();
    }

    void start() {
        world.after(Dice.millis(random, 40, 120).toNanos(), () -> {
            if (!isOver) {
                cluster.machines.stream().filter(Machine::leads).toList().forEach(this::depose);
                start();
            }
        });
    }

    void stop() {
        isOver = true;
    }

    private void depose(Machine leader) {
        List<Host> others = cluster.machines.stream()
                .filter(other -> other.isFunds()
                        && other.process.partition() == leader.process.partition()
                        && !other.equals(leader))
                .map(other -> other.host)
                .toList();
        Duration apart = Dice.millis(random, 10, 80);
        others.forEach(other -> world.network().reset(leader.host, other));
        network.cutBothWays(List.of(leader.host), others, apart);
    }
}
