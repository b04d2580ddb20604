package kestrel.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import kestrel.pipeline.health.ServiceStatus;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.mesh.Relocation;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.platform.Address;
import kestrel.protocol.Encoder;
import kestrel.simworld.SimDisk;
import kestrel.simworld.World;

/** A member is cut off and replaced, and no other cluster file is changed. It returns as a survivor restarts, with any disk. */
final class MemberDrill {
    /** The manual's figure for a successor while a member is out. The product's own would excuse any change to it. */
    private static final Duration PROMISED_WAIT = Duration.ofSeconds(33);

    private static final Duration BLINK = Duration.ofMillis(20);
    private static final Duration WHILE = Duration.ofSeconds(2);

    private final World world;
    private final Cluster cluster;
    private final BiConsumer<String, BooleanSupplier> await;
    private final RandomGenerator random;

    MemberDrill(World world, Cluster cluster, BiConsumer<String, BooleanSupplier> await, RandomGenerator random) {
        this.world = world;
        this.cluster = cluster;
        this.await = await;
        this.random = random;
    }

    void play(Scenario scenario) {
        String service = ServiceNames.funds(Dice.pick(random, cluster.wiring().groups()));
        List<Machine> survivors = new ArrayList<>(cluster.holders(service));
        Collections.shuffle(survivors, random);
        Machine old = survivors.removeLast();
        Machine restarted = survivors.getFirst();
        SimDisk.Image image = restarted.host.disk().image();

        // Half of the seeds draw from all combinations, and the rest from those in which the old machine can fool a
        // disk.
        boolean aimed = random.nextBoolean();
        boolean inMaintenance = random.nextInt(aimed ? 4 : 3) == 0;
        boolean oneIsAway = (aimed && inMaintenance) || random.nextInt(3) > 0;
        Machine away = !aimed ? Dice.pick(random, survivors) : inMaintenance ? restarted : survivors.getLast();
        if (inMaintenance) {
            Operator.askLeaveToStop(world, cluster, away, WHILE, () -> {});
            world.runFor(WHILE.dividedBy(2));
        }
        if (oneIsAway) {
            Duration outage = scenario.time(Setting.MARK_OUT_MS).plus(WHILE);
            away.stop(false, outage.plus(BLINK));
            world.runFor(outage);
        }
        cluster.cutOff(List.of(old));
        if (random.nextBoolean()) {
            image = restarted.host.disk().image();
        }
        Machine successor = replace(old, survivors);
        cluster.cutOff(List.of(old));
        for (long left = oneIsAway ? PROMISED_WAIT.dividedBy(BLINK) : 0; left > 0 && !cluster.isLive(); left--) {
            world.runFor(BLINK);
        }
        await.accept("the successor to count", cluster::isLive);
        await.accept(
                "all three to be whole",
                () -> cluster.holders(service).stream()
                        .allMatch(member -> new ServiceReplica(service, member)
                                .status()
                                .filter(ServiceStatus::whole)
                                .isPresent()));

        if (aimed ? oneIsAway : random.nextBoolean()) {
            world.network().healAll();
            cluster.cutOff(List.of(old, restarted));
        } else {
            // Only the successor is then sure to hold the latest commits.
            survivors.getLast().stop(true, BLINK.multipliedBy(20));
            world.runFor(BLINK.multipliedBy(8));
            successor.stop(true, WHILE);
            world.network().healAll();
            cluster.cutOff(List.of(old, restarted, survivors.getLast()));
        }
        restarted.stop(true, BLINK);
        switch (random.nextInt(3)) {
            case 0 -> restarted.host.disk().wipe();
            case 1 -> restarted.host.disk().restore(image);
            default -> {}
        }
        world.runFor(WHILE);
        world.network().healAll();
        await.accept("the old machine to stop", () -> !old.host.isRunning());
    }

    private Machine replace(Machine old, List<Machine> survivors) {
        String host = old.name() + "-again";
        ProcessSpec moved = old.process.movedTo(new Address(host, 1), host);
        Encoder question = new Encoder();
        Relocation.of(moved.enrolment(), 1, cluster.wiring().venue()).write(question);
        Set<Machine> told = new HashSet<>();
        await.accept("both survivors to be told", () -> {
            survivors.forEach(survivor ->
                    cluster.inspector.call(survivor.name(), MessageType.RELOCATE, question, answer -> {
                        if (answer != null) {
                            told.add(survivor);
                        }
                    }));
            return told.containsAll(survivors);
        });
        return cluster.replace(old, moved);
    }
}
