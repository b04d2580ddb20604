package kestrel.simulator;

import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import kestrel.simworld.Host;
import kestrel.simworld.World;

/**
 * Deposes leaders that are in good health, many times a second. Each is parted from the other members for a moment, and its links to
 * them break, so that they elect. It still hears the gateways, and so goes on deciding what will never commit.
 */
final class WrongElections {
    enum Break {
        /** As the leader is parted. Its attempts to dial again are lost, so it stays away for longer. */
        FIRST,
        /** As it comes back, and only once the last leader follows again, so that no attempt to dial is lost. */
        LAST,
        /** As {@link #LAST}, but the leader's whole zone is parted from the other two, so that its neighbours fall silent with it. */
        ZONE
    }

    private final World world;
    private final Cluster cluster;
    private final NetworkFaults network;
    private final RandomGenerator random;
    private final Break linksBreak;
    private boolean isOver;

    WrongElections(World world, Cluster cluster, Break linksBreak) {
        this.linksBreak = linksBreak;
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
        List<Machine> followers = cluster.machines.stream()
                .filter(other -> other.isFunds()
                        && other.process.partition() == leader.process.partition()
                        && !other.equals(leader))
                .toList();
        if (linksBreak != Break.FIRST && followers.stream().anyMatch(other -> !other.isLive() || other.leads())) {
            return;
        }
        List<Host> others = followers.stream().map(other -> other.host).toList();
        Duration apart = Dice.millis(random, 10, linksBreak == Break.FIRST ? 80 : 35);
        Runnable reset = () -> others.forEach(other -> world.network().reset(leader.host, other));
        if (linksBreak == Break.FIRST) {
            reset.run();
        } else {
            world.after(apart.toNanos(), reset);
        }
        if (linksBreak == Break.ZONE) {
            cutOffZone(leader.process.zone(), apart);
        } else {
            network.cutBothWays(List.of(leader.host), others, apart);
        }
    }

    private void cutOffZone(String zone, Duration apart) {
        network.cutBothWays(hosts(zone::equals), hosts(other -> !other.equals(zone)), apart);
    }

    private List<Host> hosts(Predicate<String> zones) {
        return cluster.machines.stream()
                .filter(machine -> zones.test(machine.process.zone()))
                .map(machine -> machine.host)
                .toList();
    }
}
