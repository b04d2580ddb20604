package kestrel.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.simworld.SimDisk;
import kestrel.simworld.World;

/** The drills in which members of one funds group are lost for good, under load. */
final class MemberDrills {
    private static final Duration BLINK = Duration.ofMillis(20);

    /** What makes it harder to tell whether the survivor has everything. */
    private enum Twist {
        SURVIVOR_IS_CUT_OFF,
        SURVIVOR_RESTARTS,
        SURVIVOR_GETS_AN_OLD_DISK,
        WITNESSES_ARE_PAUSED,
        WITNESSES_RESTART,
        ONLY_GATEWAYS_HEAR
    }

    private final World world;
    private final Scenario scenario;
    private final Cluster cluster;
    private final BiConsumer<String, BooleanSupplier> await;
    private final RandomGenerator random;
    private final String service;

    MemberDrills(
            World world,
            Scenario scenario,
            Cluster cluster,
            BiConsumer<String, BooleanSupplier> await,
            RandomGenerator random) {
        this.world = world;
        this.scenario = scenario;
        this.cluster = cluster;
        this.await = await;
        this.random = random;
        service = ServiceNames.funds(Dice.pick(random, cluster.wiring().groups()));
    }

    /** Machines restart while the spare takes over, and the old machine comes back at any time. */
    void healFromSpare() {
        Machine lost = Dice.pick(random, cluster.holders(service));
        cluster.spares.offer(successor -> world.after(0, () -> cluster.startSuccessor(successor)));
        lost.destroy();
        world.runFor(scenario.time(Setting.MARK_OUT_MS).plus(scenario.time(Setting.REPLACE_MEMBER_MS)));
        await.accept("the member to be moved", () -> cluster.isMoved(lost) || random.nextInt(8) == 0);
        for (int restarts = random.nextInt(3); restarts > 0; restarts--) {
            Dice.pick(random, random.nextBoolean() ? cluster.holders(service) : cluster.machines)
                    .stop(random.nextBoolean(), Dice.millis(random, 1, 300));
            world.runFor(Dice.millis(random, 1, 500));
        }
        // On one host, the spare starts the member at its old address.
        if (cluster.blueprint.spec().isSpread()) {
            await.accept("the move to be logged", () -> cluster.isMoved(lost));
            world.runFor(Dice.millis(random, 1, 2000));
            lost.returnReplaced();
        }
        await.accept("the successor to count", () -> !cluster.machines.contains(lost) && cluster.isLive());
        await.accept("the old machine to stop", () -> !lost.host.isRunning());
        cluster.spares.withdraw();
    }

    /** The group must go on if its leader survives undisturbed. If it stays down, it must say so, and the disks are put back. */
    void loseTwo() {
        List<Machine> lost = new ArrayList<>(cluster.holders(service));
        Collections.shuffle(lost, random);
        Machine survivor = lost.removeLast();
        List<Machine> witnesses = cluster.machines.stream()
                .filter(machine -> !machine.equals(survivor) && !lost.contains(machine))
                .toList();
        List<Twist> twists = random.nextInt(3) == 0
                ? List.of()
                : List.of(Twist.values()).stream()
                        .filter(_ -> random.nextInt(3) == 0)
                        .toList();
        world.note("drill", "* " + survivor + " survives, with " + twists);

        long keptTo = new Copy(service, survivor).status().orElseThrow().settled();
        SimDisk.Image old = survivor.host.disk().image();
        if (twists.contains(Twist.SURVIVOR_IS_CUT_OFF)) {
            lost.forEach(member -> world.network().cutBothWays(member.host, survivor.host));
        }
        if (twists.contains(Twist.ONLY_GATEWAYS_HEAR)) {
            witnesses.stream()
                    .filter(witness -> !witness.isGateway())
                    .forEach(witness -> lost.forEach(member -> world.network().cut(member.host, witness.host)));
        }
        if (twists.contains(Twist.WITNESSES_ARE_PAUSED)) {
            witnesses.forEach(witness -> witness.host.pause(Dice.millis(random, 1, 1500)));
        }
        world.runFor(Dice.millis(random, 1, random.nextBoolean() ? 80 : 1000));

        boolean mustGoOn = twists.isEmpty() && survivor.leads();
        Map<Machine, SimDisk.Image> disks = new LinkedHashMap<>();
        for (Machine member : lost) {
            member.stop(random.nextBoolean(), Dice.millis(random, 1, 1500));
            disks.put(member, member.host.disk().image());
            member.host.disk().wipe();
        }
        // A commit that no other process has heard of may vanish. The derived logs and the clients judge the rest.
        cluster.logs.forgetAfter(service, keptTo);
        if (twists.contains(Twist.SURVIVOR_GETS_AN_OLD_DISK)) {
            survivor.stop(true, BLINK);
            disks.put(survivor, survivor.host.disk().image());
            survivor.host.disk().restore(old);
        } else if (twists.contains(Twist.SURVIVOR_RESTARTS)) {
            survivor.stop(random.nextBoolean(), BLINK);
        }
        if (twists.contains(Twist.WITNESSES_RESTART)) {
            witnesses.forEach(witness -> witness.stop(random.nextBoolean(), BLINK));
        }
        world.network().healAll();

        await.accept("the group to go on, or to say why not", () -> isLed(lost) || isDeadEnd(lost));
        if (!isLed(lost)) {
            if (mustGoOn) {
                throw new Failure(service + " stays down although its leader survived" + cluster.describe());
            }
            disks.forEach((member, image) -> {
                member.stop(true, BLINK);
                member.host.disk().restore(image);
            });
        }
    }

    private static boolean isLed(List<Machine> members) {
        return members.stream().allMatch(Machine::isLive);
    }

    private boolean isDeadEnd(List<Machine> members) {
        return members.stream()
                .allMatch(member -> new Copy(service, member)
                        .status()
                        .filter(status -> status.deadEnd().contains("2 members have lost their logs"))
                        .isPresent());
    }
}
