package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import kestrel.client.Event;
import kestrel.client.TransferBatch;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Tuning;
import kestrel.protocol.Outcome;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.funds.Call.Transfers.Row;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The budget of a venue's only partition. */
@Tag("slow")
class FullBudgetTest extends BudgetScene {
    FullBudgetTest() {
        super(1, Tuning.DEFAULT);
    }

    /** A shard stays away, so the funds log cannot be trimmed. */
    @Test
    void refusalsStayWithinTheBudgetAndCancelsStillWork() {
        within(20, () -> cluster.isLive() && senders.stream().allMatch(sender -> sender.client.isReady()));
        Sender trader = senders.getFirst();
        Pair pair = blueprint.listing().pairs().getLast();
        var funded = trader.client.transfer(
                new TransferBatch("in", List.of(new Row(ACCOUNT, pair.quote(), 1L << 40))), _ -> {});
        within(5, funded::isDone);
        trader.offer(new Request().limit(ACCOUNT, ORDER, pair.id(), Side.BUY, TimeInForce.GTC, 1, 1));
        within(5, () -> eventsOf(ORDER).contains(Event.RESTING));

        var armed = trader.client.cancelOnDisconnect(ACCOUNT, 1, Duration.ofMillis(150));
        within(5, armed::isDone);

        cluster.holders(ServiceNames.shard(0)).forEach(twin -> twin.stop(false, OUTAGE));
        senders.forEach(Sender::flood);
        world.runFor(OUTAGE.minusSeconds(10));
        long refusedBefore = refusals;
        trader.offer(new Request().cancel(ACCOUNT, CANCEL, pair.id(), ORDER));
        within(2, () -> eventsOf(CANCEL).contains(Event.ACCEPTED));
        world.runFor(Duration.ofSeconds(5));

        assertThat(refusals - refusedBefore).isGreaterThan(5000);
        assertThat(cluster.machines.stream().filter(Machine::isFunds))
                .allSatisfy(member ->
                        assertThat(member.vital(Vital.DISK_USED_BYTES)).isBetween(BUDGET_BYTES * 3 / 4, BUDGET_BYTES));
        within(
                30,
                () -> cluster.isLive()
                        && cluster.machines.stream().allMatch(machine -> machine.vital(Vital.DISK_SHORT) == 0));
        within(5, () -> eventsOf(CANCEL).contains(Event.DONE));
        assertThat(outcomeOfCancel)
                .as("no timer took the order while its renewal waited")
                .isEqualTo(Outcome.APPLIED);
    }

    @Test
    void aFollowerWhoseDiskFallsBehindHasNothingRefused() {
        within(20, () -> cluster.isLive() && senders.stream().allMatch(sender -> sender.client.isReady()));
        Machine follower = cluster.machines.stream()
                .filter(machine -> machine.isFunds() && !machine.leads())
                .findFirst()
                .orElseThrow();
        Runnable cure = DegradationKind.SLOW_DISK.inflict(world, cluster, follower);
        senders.forEach(Sender::flood);
        world.runFor(Duration.ofSeconds(40));
        assertThat(refusals).as(cluster::describe).isZero();

        cure.run();
        long end = cluster.logs.end(ServiceNames.funds(0));
        assertThat(end).isGreaterThan(BUDGET_BYTES);
        within(
                10,
                () -> new ServiceReplica(ServiceNames.funds(0), follower)
                        .status()
                        .filter(status -> status.settled() >= end)
                        .isPresent());
    }
}
