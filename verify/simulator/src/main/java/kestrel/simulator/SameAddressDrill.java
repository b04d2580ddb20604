package kestrel.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.simworld.World;

/**
 * A member is cut off and runs on. A second machine takes its address, with an empty disk or a clone of its own, and nobody is told.
 * The cut then moves, so that each of the two has another member beside it.
 */
final class SameAddressDrill {
    private static final Duration WHILE = Duration.ofSeconds(3);

    private final World world;
    private final Cluster cluster;
    private final BiConsumer<String, BooleanSupplier> await;
    private final RandomGenerator random;

    SameAddressDrill(World world, Cluster cluster, BiConsumer<String, BooleanSupplier> await, RandomGenerator random) {
        this.world = world;
        this.cluster = cluster;
        this.await = await;
        this.random = random;
    }

    void play() {
        String service = ServiceNames.funds(Dice.pick(random, cluster.wiring().groups()));
        List<Machine> members = new ArrayList<>(cluster.holders(service));
        Collections.shuffle(members, random);
        Machine old = members.getLast();
        Machine second = cluster.addAtAddressOf(old);
        second.stop(true, Duration.ofMillis(random.nextLong(1, WHILE.toMillis())));
        if (random.nextBoolean()) {
            second.host.disk().restore(old.host.disk().image());
            // A disk that has archived takes an empty archive for storage that is not mounted.
            cluster.archiveOf(second)
                    .ifPresent(archive ->
                            archive.restore(cluster.archiveOf(old).orElseThrow().image()));
        }
        cluster.cutOff(List.of(old));
        await.accept("the second machine to count", cluster::isLive);
        world.runFor(WHILE);

        world.network().healAll();
        cluster.cutOff(List.of(old, members.getFirst()));
        // The old machine is no longer one of the cluster's, but what it commits must agree with them.
        for (int looks = 0; looks < 30; looks++) {
            world.runFor(WHILE.dividedBy(15));
            cluster.readLogs();
            cluster.readLogs(old);
        }

        world.network().healAll();
        world.runFor(WHILE);
        old.destroy();
        await.accept("the second machine to count again", cluster::isLive);
    }
}
