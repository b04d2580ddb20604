package kestrel.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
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
        SnapshotSchedule schedule = new SnapshotSchedule(host(tuning));

        assertThat(schedule.owed(new Store.Progress(1000, 0, 0))).isEqualTo(1);
        assertThat(schedule.owed(new Store.Progress(0, 1000, 0))).isEqualTo(1);
    }

    @Test
    void aShardOwesLessReplayThanOtherServicesAndMoreAsItsStateGrows() {
        SnapshotSchedule schedule = new SnapshotSchedule(host(Tuning.DEFAULT));
        Store.Progress small = new Store.Progress(8 << 20, 0, 0);
        assertThat(schedule.owed(small)).isEqualTo(0.125);

        schedule.useShardLimit();

        assertThat(schedule.owed(small)).isEqualTo(1);
        assertThat(schedule.owed(new Store.Progress(8 << 20, 0, 1 << 30))).isEqualTo(0.25);
    }

    @Test
    void aShardRestsForLessTimeAfterASlowSnapshotThanOtherServices() {
        long second = 1_000_000_000;
        Store.Progress overdue = new Store.Progress(0, 192 << 20, 0);
        SnapshotSchedule other = new SnapshotSchedule(host(Tuning.DEFAULT));
        SnapshotSchedule shard = new SnapshotSchedule(host(Tuning.DEFAULT));
        shard.useShardLimit();
        other.finished(2 * second);
        shard.finished(2 * second);

        assertThat(shard.takeTurn(3 * second - 1, overdue)).isFalse();
        assertThat(shard.takeTurn(3 * second, overdue)).isTrue();
        assertThat(other.takeTurn(10 * second - 1, overdue)).isFalse();
        assertThat(other.takeTurn(10 * second, overdue)).isTrue();
    }

    @Test
    void aServiceThatTakesLittleOfItsUpstreamStillSnapshotsOnceItHasPassedAQuarterOfItsSize() {
        SnapshotSchedule schedule = new SnapshotSchedule(host(Tuning.DEFAULT));

        assertThat(schedule.owed(new Store.Progress(0, 256 << 20, 1 << 30))).isEqualTo(1);
    }

    @Test
    void aServiceThatIsCatchingUpPutsOffItsSnapshotForHalfAMinuteUnlessADiskIsShort() {
        Host host = host(Tuning.DEFAULT);
        SnapshotSchedule schedule = new SnapshotSchedule(host);
        Store.Progress far = new Store.Progress(4L << 30, 0, 0);
        schedule.setCatchingUp(true);

        assertThat(schedule.takeTurn(29_000_000_000L, far)).isFalse();
        assertThat(schedule.takeTurn(30_000_000_000L, far)).isTrue();
        host.setShortOfDisk(false, true);
        assertThat(schedule.takeTurn(1_000_000_000, far)).isTrue();
        host.setShortOfDisk(false, false);
        schedule.setCatchingUp(false);
        assertThat(schedule.takeTurn(1_000_000_000, far)).isTrue();
    }

    @Test
    void aServiceThatHasLostEverySnapshotIsNotWholeUntilItHasKeptAnother() {
        SnapshotSchedule schedule = new SnapshotSchedule(host(Tuning.DEFAULT));
        Store.Progress none = new Store.Progress(0, 0, 0);
        assertThat(schedule.takeTurn(0, none)).isFalse();

        schedule.onAllLost();

        assertThat(schedule.takeTurn(0, none)).isTrue();
        schedule.restart(0, none);
        assertThat(schedule.hasFirst()).isFalse();
        schedule.onKept();
        assertThat(schedule.hasFirst()).isTrue();
    }

    @Test
    void routineScrubsShareOnePaceAndNeverHoldUpAnUrgentOne() {
        Host host = host(Tuning.DEFAULT);
        long nowNanos = host.platform().nanos();

        assertThat(host.bookScrub(8 << 20, 0) - nowNanos).isEqualTo(1_000_000_000);
        assertThat(host.bookScrub(8 << 20, 0) - nowNanos).isEqualTo(2_000_000_000);
        assertThat(host.bookScrub(8 << 20, 8L << 30) - nowNanos).isEqualTo(1_000_000_000 / 16);
    }

    @Test
    void aServiceThatHasWaitedGetsTheWriterBeforeOneThatAsksFirstInTheTurn() {
        Host host = host(Tuning.DEFAULT);
        SnapshotSchedule waiting = new SnapshotSchedule(host);
        SnapshotSchedule busy = new SnapshotSchedule(host);
        Store.Progress due = new Store.Progress(1L << 40, 0, 0);
        host.snapshotQueue.add(waiting);

        assertThat(busy.takeTurn(0, due)).isFalse();
        assertThat(waiting.takeTurn(0, due)).isTrue();
        assertThat(busy.takeTurn(0, due)).isTrue();
    }

    private static Host host(Tuning tuning) {
        ClusterSpec spec = new ClusterSpec(1, "secret", Rig.spec().processes(), tuning);
        var machine = new World(1).host("a");
        return machine.start(platform -> new Idle(new Host(new Mesh(platform, spec, "a"), machine.disk())))
                .host();
    }
}
