package kestrel.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import kestrel.pipeline.spec.Setting;
import kestrel.simworld.Host;
import kestrel.simworld.SimDisk;
import kestrel.simworld.World;

/** Strikes the cluster with a scenario's faults, at random times, until it is stopped. Every fault ends by itself. */
final class Storm {
    static final double FASTEST_CLOCK = 1.25;

    private static final double MONTH_MILLIS = 30 * 86_400_000.0;
    static final Duration USUAL_SYNC = Duration.ofNanos(400_000);
    private static final List<Fault> SPOILERS =
            List.of(Fault.DAMAGED_LOG, Fault.DAMAGED_SNAPSHOT, Fault.OLD_DISK, Fault.EMPTY_DISK);

    private final World world;
    private final Scenario scenario;
    private final Cluster cluster;
    private final List<Trader> traders;
    private final RandomGenerator random;
    private final NetworkFaults network;
    private final BadDisks disks;
    private final List<Host> hosts = new ArrayList<>();
    private final Map<Fault, Long> struck = new EnumMap<>(Fault.class);
    private boolean over;

    Storm(
            World world,
            Scenario scenario,
            Cluster cluster,
            Redundancy redundancy,
            List<Trader> traders,
            Host treasurer) {
        this.world = world;
        this.scenario = scenario;
        this.cluster = cluster;
        this.traders = traders;
        random = world.newRandom();
        network = new NetworkFaults(world);
        network.drawWeather();
        disks = new BadDisks(world, cluster, redundancy, scenario.beyondRepair());
        hosts.addAll(hostsOf(cluster.machines));
        traders.forEach(trader -> hosts.add(trader.host()));
        hosts.add(treasurer);
    }

    /** Lets the network's faults reach these too. */
    void include(List<Host> clients) {
        hosts.addAll(clients);
    }

    void start() {
        world.after(Dice.gapNanos(random, scenario.faultGap()), () -> {
            if (!over) {
                disks.backUp(Dice.pick(random, cluster.machines));
                strike(Dice.pick(random, scenario.faults()), victims());
                if (scenario.beyondRepair() && random.nextInt(4) == 0) {
                    strike(Dice.pick(random, SPOILERS), holdersOfOneService());
                }
                start();
            }
        });
    }

    void stop() {
        over = true;
        world.note("storm", "* is over");
        cluster.machines.forEach(machine -> machine.host.disk().disarm());
    }

    Map<Fault, Long> struck() {
        return struck;
    }

    private void strike(Fault fault, List<Machine> victims) {
        if (over) {
            return;
        }
        Duration duration = fault == Fault.LONG_OUTAGE
                ? scenario.time(Setting.REPLACE_TWIN_MS).plusMillis(random.nextInt(1000))
                : Dice.millis(random, 5, 1500);
        if (inflict(fault, victims, duration)) {
            struck.merge(fault, 1L, Long::sum);
        }
        if (random.nextInt(4) == 0) {
            // Again, in the middle of their recovery.
            world.after(
                    duration.plus(Dice.millis(random, 0.2, 300)).toNanos(),
                    () -> strike(Dice.pick(random, scenario.faults()), random.nextBoolean() ? victims : victims()));
        }
    }

    private boolean inflict(Fault fault, List<Machine> victims, Duration duration) {
        List<Host> inside = hostsOf(victims);
        switch (fault) {
            case KILL -> stop(victims, false, duration);
            case POWER_LOSS -> stop(victims, true, duration);
            case LONG_OUTAGE -> stop(victims, random.nextBoolean(), duration);
            case HALT_MID_TASK ->
                inside.forEach(host -> host.disk().haltAfter(random.nextInt(30), random.nextInt(4) > 0));
            case PAUSE -> inside.forEach(host -> host.pause(duration));
            case CUT_OFF -> network.cutBothWays(inside, outside(inside), duration);
            case CUT_ONE_WAY -> cutOneWay(inside, duration);
            case CUT_LINK -> network.cutBothWays(inside, List.of(Dice.pick(random, outside(inside))), duration);
            case FLAPPING_CUT -> network.flap(inside, outside(inside));
            case CUT_AROUND_LEADER -> cutAround(leader(), duration);
            case RESET_CONNECTIONS -> withAClient(inside).forEach(network::reset);
            case STALL_CONNECTIONS -> withAClient(inside).forEach(host -> network.stall(host, duration));
            case SLOW_DISK -> inside.forEach(host -> slowDisk(host, duration));
            case FULL_DISK -> inside.forEach(host -> fillDisk(host, duration));
            case FAILED_SYNC -> inside.forEach(host -> host.disk().failNextSync());
            case KILL_AT_FAILED_SYNC -> inside.forEach(host -> host.disk().killAtFailedSync());
            case CLOCK_JUMP -> withAClient(inside).forEach(this::jumpClock);
            case CLOCK_DRIFT -> inside.forEach(host -> host.driftClocks(random.nextDouble(0.8, FASTEST_CLOCK)));
            case CLIENT_RESTART -> Dice.pick(random, traders).restart(duration.dividedBy(3), random.nextBoolean());
            case DAMAGED_TAIL,
                    DAMAGED_LOG,
                    DAMAGED_SNAPSHOT,
                    OLD_DISK,
                    EMPTY_DISK,
                    FOREIGN_DISK,
                    FAILED_READS,
                    DELETED_FILE -> {
                return spoil(fault, victims, duration);
            }
        }
        return true;
    }

    /** One machine, a leader, some or all holders of one service, or everything. */
    private List<Machine> victims() {
        int roll = random.nextInt(20);
        if (roll < 9) {
            return List.of(Dice.pick(random, cluster.machines));
        }
        if (roll < 14) {
            return List.of(leader());
        }
        return roll < 19 ? holdersOfOneService() : cluster.machines;
    }

    private List<Machine> holdersOfOneService() {
        List<Machine> holders = new ArrayList<>(
                cluster.holders(Dice.pick(random, cluster.copies()).service()));
        if (holders.size() > 2 && random.nextInt(3) > 0) {
            holders.remove(random.nextInt(holders.size()));
        }
        return holders;
    }

    private Machine leader() {
        List<Machine> leaders = cluster.machines.stream().filter(Machine::leads).toList();
        return Dice.pick(
                random,
                leaders.isEmpty()
                        ? cluster.machines.stream().filter(Machine::isFunds).toList()
                        : leaders);
    }

    private void stop(List<Machine> victims, boolean powerLost, Duration outage) {
        for (Machine victim : victims) {
            victim.stop(powerLost, random.nextBoolean() ? outage : outage.plus(Dice.millis(random, 1, 300)));
        }
        if (powerLost && victims.size() == cluster.machines.size()) {
            cluster.archives().forEach(SimDisk::losePower);
        }
    }

    /** Those that cannot be spared lose power instead, so that the bad copy recovers without their memory. */
    private boolean spoil(Fault fault, List<Machine> victims, Duration outage) {
        boolean spoiled = false;
        int first = random.nextInt(victims.size());
        for (int i = 0; i < victims.size(); i++) {
            Machine victim = victims.get((first + i) % victims.size());
            if (disks.strike(fault, victim, outage)) {
                spoiled = true;
            } else {
                victim.stop(true, outage);
            }
        }
        return spoiled;
    }

    private void cutOneWay(List<Host> inside, Duration duration) {
        List<Host> others = random.nextBoolean() ? outside(inside) : List.of(Dice.pick(random, outside(inside)));
        if (random.nextBoolean()) {
            network.cut(inside, others, duration);
        } else {
            network.cut(others, inside, duration);
        }
    }

    private void cutAround(Machine leader, Duration duration) {
        List<Machine> members = cluster.machines.stream()
                .filter(other -> other.isFunds() && !other.equals(leader))
                .toList();
        network.cutBothWays(List.of(leader.host), hostsOf(members), duration);
    }

    private void slowDisk(Host host, Duration duration) {
        Duration sync = Dice.millis(random, 5, 200);
        world.note(host.name(), "* syncs take up to " + sync.toMillis() + " ms");
        host.disk().syncTakesUpTo(sync);
        world.after(duration.toNanos(), () -> host.disk().syncTakesUpTo(USUAL_SYNC));
    }

    private void fillDisk(Host host, Duration duration) {
        SimDisk disk = host.disk();
        world.note(host.name(), "* the disk is all but full for " + duration.toMillis() + " ms");
        disk.capacity(disk.usedBytes() + random.nextInt(1 << random.nextInt(20)));
        world.after(duration.toNanos(), () -> disk.capacity(Long.MAX_VALUE));
    }

    private void jumpClock(Host host) {
        Duration jump = Dice.millis(random, 10, MONTH_MILLIS);
        host.jumpWallClock(random.nextBoolean() ? jump : jump.negated());
    }

    private List<Host> withAClient(List<Host> inside) {
        List<Host> more = new ArrayList<>(inside);
        more.add(Dice.pick(random, traders).host());
        return more;
    }

    private List<Host> outside(List<Host> inside) {
        return hosts.stream().filter(host -> !inside.contains(host)).toList();
    }

    private static List<Host> hostsOf(List<Machine> machines) {
        return machines.stream().map(machine -> machine.host).toList();
    }
}
