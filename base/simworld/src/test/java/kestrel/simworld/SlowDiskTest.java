package kestrel.simworld;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import kestrel.platform.Agent;
import kestrel.platform.DiskFile;
import org.junit.jupiter.api.Test;

class SlowDiskTest {
    private static final int WRITES = 50;

    private final World world = new World(1);
    private final Host host = world.host("slow");
    private boolean done;
    private boolean turned;

    SlowDiskTest() {
        host.disk().writeTakes(Duration.ofSeconds(1));
        host.start(platform -> {
            platform.newWorker("writer").submit(this::write, () -> done = true);
            return (Agent) _ -> Agent.IDLE;
        });
    }

    @Test
    void aTaskPaysForEachOfItsWrites() {
        world.runFor(Duration.ofSeconds(WRITES - 1));
        assertThat(done).isFalse();
        world.runFor(Duration.ofSeconds(2));
        assertThat(done).isTrue();
    }

    @Test
    void aCureReachesTheTaskThatIsUnderWay() {
        world.runFor(Duration.ofSeconds(1));
        host.disk().writeTakes(Duration.ZERO);
        world.runFor(Duration.ofMillis(200));
        assertThat(done).isTrue();
    }

    @Test
    void aCureReachesAProcessThatIsBlockedOnItsOwnThread() {
        host.post(this::write);
        world.runFor(Duration.ofMillis(1));
        host.post(() -> turned = true);
        world.runFor(Duration.ofSeconds(1));
        assertThat(turned).isFalse();

        host.disk().writeTakes(Duration.ZERO);
        world.runFor(Duration.ofMillis(200));
        assertThat(turned).isTrue();
    }

    private void write() {
        try (DiskFile file = host.disk().create("file")) {
            for (int at = 0; at < WRITES; at++) {
                file.write(at, new byte[1], 0, 1);
            }
        }
    }
}
