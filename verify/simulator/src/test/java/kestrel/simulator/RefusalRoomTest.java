package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What is short of room is not the leader's budget. */
@Tag("slow")
class RefusalRoomTest extends BudgetScene {
    private static final long RESERVE_BYTES = 256 << 10;

    RefusalRoomTest() {
        super(2, Tuning.DEFAULT.with(Setting.DISK_RESERVE_BYTES, RESERVE_BYTES));
        within(20, () -> cluster.isLive() && senders.stream().allMatch(sender -> sender.client.isReady()));
    }

    /** A partition's log is trimmed as soon as it is ordered, so only the order log grows. */
    @Test
    void theOrderLogStaysWithinItsBudget() {
        cluster.holders(ServiceNames.shard(0)).forEach(twin -> twin.stop(false, OUTAGE));

        flood();

        assertThat(cluster.machines)
                .filteredOn(machine -> machine.isFunds() && machine.process.partition() == ClusterSpec.ORDER)
                .hasSize(ClusterSpec.MEMBERS)
                .allSatisfy(member ->
                        assertThat(member.vital(Vital.DISK_USED_BYTES)).isBetween(BUDGET_BYTES * 3 / 4, BUDGET_BYTES));
    }

    @Test
    void devicesThatSomethingElseHasFilledKeepSomeRoom() {
        cluster.holders(ServiceNames.shard(0)).forEach(twin -> twin.stop(false, OUTAGE));
        List<Machine> members =
                cluster.machines.stream().filter(Machine::isFunds).toList();
        members.forEach(member -> member.host.disk().leaveFree(RESERVE_BYTES - 1));

        flood();

        assertThat(members)
                .allSatisfy(member -> assertThat(member.host.disk().freeBytes()).isGreaterThan(RESERVE_BYTES / 4));
    }

    private void flood() {
        senders.forEach(Sender::flood);
        world.runFor(OUTAGE.minusSeconds(10));
        long refusedBefore = refusals;
        world.runFor(Duration.ofSeconds(5));
        assertThat(refusals - refusedBefore).as(cluster::describe).isGreaterThan(1000);
    }
}
