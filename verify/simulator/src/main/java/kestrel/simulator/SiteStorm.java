package kestrel.simulator;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.simworld.Host;
import kestrel.simworld.SimDisk;
import kestrel.simworld.World;

/** Faults for two sites and their witness. Those that strike at random pass by themselves. */
final class SiteStorm {
    /** A member that runs this much slow, and a standby that runs this much fast, are within a promotion's margin. */
    private static final double DRIFT = 0.04;

    private final World world;
    private final RandomGenerator random;
    private final SimSite first;
    private final SimSite standby;
    private final Duration lease;
    private boolean raging;
    private boolean hasSpoiltDisk;

    SiteStorm(World world, SimSite first, SimSite standby, Duration lease) {
        this.world = world;
        this.first = first;
        this.standby = standby;
        this.lease = lease;
        random = world.newRandom();
    }

    void start() {
        raging = true;
        strikeLater(Dice.millis(random, 150, 3000));
    }

    void stop() {
        raging = false;
    }

    void heal() {
        world.note("storm", "* heals every cut");
        world.network().healAll();
        first.setWitness(WitnessMount.State.MOUNTED);
        standby.setWitness(WitnessMount.State.MOUNTED);
    }

    void cutSites() {
        world.note("storm", "* cuts the sites apart");
        cut(first.members(), standby.members());
    }

    void splitMembers(SimSite site) {
        List<Machine> members = site.members();
        for (int i = 1; i < members.size(); i++) {
            cut(members.subList(0, i), List.of(members.get(i)));
        }
    }

    void loseWitness(SimSite site) {
        WitnessMount.State state = Dice.pick(random, List.of(WitnessMount.State.FAILING, WitnessMount.State.UNMOUNTED));
        world.note("storm", "* the witness is " + state + " for " + site.members());
        site.setWitness(state);
    }

    /** Makes the first site look lost, in one of the ways in which it may yet think otherwise. */
    void loseFirstSite() {
        if (standby.spec.hasOrderLog()) {
            // The standby's logs then end at different times.
            int group = Dice.pick(random, standby.spec.groups());
            cut(
                    first.members(),
                    standby.members().stream()
                            .filter(member -> member.process.partition() == group)
                            .toList());
            world.runFor(Dice.millis(random, 50, 800));
        }
        Duration outage = lease.multipliedBy(2);
        int way = random.nextInt(7);
        world.note("storm", "* loses the first site in way " + way);
        if (way > 0) {
            loseWitness(first);
        }
        switch (way) {
            case 0, 1 -> cutSites();
            case 2 -> {
                // One of the standby's members hears of no promotion, and goes on granting leases.
                Machine loyal = Dice.pick(random, standby.members().subList(0, ClusterSpec.MEMBERS));
                List<Machine> others = standby.members().stream()
                        .filter(member -> !member.equals(loyal))
                        .toList();
                cut(first.members(), others);
                cut(List.of(loyal), others);
                standby.mountOf(loyal).state = WitnessMount.State.FAILING;
            }
            case 3 -> freezeFirstSite(host -> host.pause(outage));
            case 4, 5 -> freezeFirstSite(host -> host.suspend(outage, way == 4));
            default -> {
                first.machines.forEach(
                        machine -> machine.stop(true, Dice.millis(random, 100, 2.0 * outage.toMillis())));
                cutSites();
            }
        }
    }

    /** The cut comes a moment later, so that answers which were on their way wait for the site to wake. */
    private void freezeFirstSite(Consumer<Host> freeze) {
        first.machines.forEach(machine -> freeze.accept(machine.host));
        world.runFor(Duration.ofMillis(200));
        cutSites();
    }

    private void cut(List<Machine> these, List<Machine> those) {
        these.forEach(one -> those.forEach(other -> world.network().cutBothWays(one.host, other.host)));
    }

    private void strikeLater(Duration meanGap) {
        world.after(Dice.gapNanos(random, meanGap), () -> {
            if (raging) {
                strike();
                strikeLater(meanGap);
            }
        });
    }

    private void strike() {
        SimSite site = random.nextBoolean() ? first : standby;
        Machine victim = Dice.pick(random, random.nextInt(3) == 0 ? site.machines : site.members());
        Duration time = Dice.millis(random, 5, 1.5 * lease.toMillis());
        switch (random.nextInt(8)) {
            case 0, 1 -> victim.stop(random.nextBoolean(), time);
            case 2 -> victim.host.pause(time);
            case 3 -> victim.host.suspend(time, random.nextBoolean());
            case 4 -> {
                Duration jump = Dice.millis(random, 10, 1e7).multipliedBy(random.nextBoolean() ? 1 : -1);
                victim.host.jumpWallClock(jump);
                world.after(time.toNanos(), () -> victim.host.jumpWallClock(jump.negated()));
            }
            case 5 -> victim.host.driftClocks(1 + random.nextDouble(-DRIFT, DRIFT));
            case 6 -> world.network().stall(victim.host, 0.5, time);
            default -> spoilDisk();
        }
    }

    /** Once in a run, since only one disk of three may be bad. */
    private void spoilDisk() {
        if (!hasSpoiltDisk) {
            hasSpoiltDisk = true;
            Machine victim = Dice.pick(random, standby.members());
            SimDisk.Image old = victim.host.disk().image();
            boolean empties = random.nextBoolean();
            world.after(Dice.millis(random, 10, 3.0 * lease.toMillis()).toNanos(), () -> {
                victim.stop(true, Dice.millis(random, 5, 500));
                if (empties) {
                    victim.host.disk().wipe();
                } else {
                    victim.host.disk().restore(old);
                }
            });
        }
    }
}
