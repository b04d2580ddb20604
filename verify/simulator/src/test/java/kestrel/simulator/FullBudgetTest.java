package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import kestrel.client.Client;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.client.TransferBatch;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.protocol.Allowance;
import kestrel.protocol.Outcome;
import kestrel.protocol.Pair;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.simworld.Host;
import kestrel.simworld.World;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A small disk budget, and clients that never stop sending. */
@Tag("slow")
class FullBudgetTest {
    private static final long BUDGET_BYTES = 1 << 20;
    private static final long MILLI = 1_000_000;
    private static final long ACCOUNT = 1;
    private static final long ORDER = 1;
    private static final long CANCEL = 2;
    private static final Duration OUTAGE = Duration.ofSeconds(90);

    private final World world = new World(1);
    private final Blueprint blueprint = blueprint(world);
    private final Cluster cluster = new Cluster(world, blueprint);
    private final List<Sender> senders = List.of(new Sender(0), new Sender(1), new Sender(2));
    private final Map<Long, List<Event>> events = new HashMap<>();
    private long lastId = CANCEL;
    private long refusals;
    private @Nullable Outcome outcomeOfCancel;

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

    private static Blueprint blueprint(World world) {
        Duration unused = Duration.ofMillis(1);
        Tuning tuning = Tuning.DEFAULT
                .with(Setting.REPLACE_TWIN_MS, OUTAGE.toMillis() * 2)
                .with(Setting.DISK_BUDGET_BYTES, BUDGET_BYTES)
                .with(Setting.FUNDS_SEGMENT_BYTES, 32 << 10)
                .with(Setting.SEGMENT_BYTES, 16 << 10);
        return Blueprint.draw(
                new Scenario(1, 4, 2, 2, 1, 1, unused, unused, unused, List.of(), false, false, tuning),
                Allowance.UNLIMITED,
                world.newRandom());
    }

    private List<Event> eventsOf(long id) {
        return events.computeIfAbsent(id, _ -> new ArrayList<>());
    }

    private void within(int seconds, BooleanSupplier reached) {
        for (int left = seconds * 100; !reached.getAsBoolean(); left--) {
            assertThat(left).as(cluster::describe).isPositive();
            world.runFor(Duration.ofMillis(10));
        }
    }

    private final class Sender {
        final Host host;
        final Client client;

        Sender(int index) {
            host = world.host("client-" + index);
            client = host.start(platform -> new Client(platform, blueprint.clientOptions(index), this::onReport));
        }

        void offer(Request request) {
            host.post(() -> client.offer(request, 0));
        }

        void flood() {
            offer(new Request().cancel(ACCOUNT, ++lastId, 0, Long.MAX_VALUE));
            world.after(2 * MILLI, this::flood);
        }

        private void onReport(Report report) {
            refusals += report.reason == Reason.DISK_FULL ? 1 : 0;
            if (report.clientOrderId == CANCEL && report.event == Event.DONE) {
                outcomeOfCancel = report.outcome;
            }
            if (report.clientOrderId <= CANCEL) {
                eventsOf(report.clientOrderId).add(report.event);
            }
        }
    }
}
