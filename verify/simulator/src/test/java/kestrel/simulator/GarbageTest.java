package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.protocol.Allowance;
import kestrel.simworld.Host;
import kestrel.simworld.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Processes whose backups and searches each leave 8 MiB of garbage, in a heap that is far larger than their share of the host. */
class GarbageTest {
    private static final long MIB = 1 << 20;
    private static final long SHARE_BYTES = 512 * MIB;
    private static final int ERRANDS = 100;

    private final World world = new World(1);
    private final Cluster cluster = cluster();

    @Test
    void settlementsMemoryLevelsOff() {
        Host twin = cluster.holders(ServiceNames.SETTLEMENT).getFirst().host;

        assertThat(mostGarbage(twin)).isLessThan(64 * MIB);
    }

    @ParameterizedTest
    @ValueSource(strings = {"shard-0", "funds-0"})
    void aServiceThatClientsWaitForStaysWithinItsShareAndIsSeldomStopped(String service) {
        Host twin = cluster.holders(service).getFirst().host;

        assertThat(mostGarbage(twin)).isLessThan(SHARE_BYTES);
        assertThat(twin.collections()).isEqualTo(2);
    }

    private long mostGarbage(Host twin) {
        assertThat(world.runUntil(cluster::isLive, Duration.ofSeconds(20))).isTrue();
        long most = 0;
        for (int errand = 0; errand < ERRANDS; errand++) {
            twin.addGarbage(8 * MIB);
            most = Math.max(most, twin.garbageBytes());
            world.runFor(Duration.ofMillis(100));
        }
        return most;
    }

    private Cluster cluster() {
        Duration none = Duration.ZERO;
        var tuning = FixScene.TUNING.with(Setting.MEMORY_BYTES, SHARE_BYTES);
        Scenario scenario = new Scenario(1, 2, 1, 1, 1, 1, none, none, none, List.of(), false, false, tuning);
        return new Cluster(world, Blueprint.draw(scenario, Allowance.UNLIMITED, world.newRandom()));
    }
}
