package kestrel.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import kestrel.platform.Agent;
import kestrel.simworld.World;
import org.junit.jupiter.api.Test;

class SnapshotScheduleTest {
    private record Idle(Host host) implements Agent {
        @Override
        public long step(long nowNanos) {
            return IDLE;
        }
    }

    @Test
    void aSmallBudgetBoundsBothTheOwnLogAndUpstreams() {
        Tuning tuning = Tuning.DEFAULT.with(Setting.DISK_BUDGET_BYTES, 8000);
        ClusterSpec spec = new ClusterSpec(1, "secret", Rig.spec().processes(), tuning);
        var machine = new World(1).host("a");
        Idle process = machine.start(platform -> new Idle(new Host(new Mesh(platform, spec, "a"), machine.disk())));
        SnapshotSchedule schedule = new SnapshotSchedule(process.host());

        assertThat(schedule.owed(new Store.Progress(1000, 0, 0))).isEqualTo(1);
        assertThat(schedule.owed(new Store.Progress(0, 1000, 0))).isEqualTo(1);
    }
}
