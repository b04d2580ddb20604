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
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.protocol.Allowance;
import kestrel.protocol.Outcome;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.simworld.Host;
import kestrel.simworld.World;
import org.jspecify.annotations.Nullable;

/** A small disk budget, and clients that never stop sending. */
abstract class BudgetScene {
    static final long BUDGET_BYTES = 1 << 20;
    private static final long MILLI = 1_000_000;
    static final long ACCOUNT = 1;
    static final long ORDER = 1;
    static final long CANCEL = 2;
    static final Duration OUTAGE = Duration.ofSeconds(90);

    final World world = new World(1);
    final Blueprint blueprint;
    final Cluster cluster;
    final List<Sender> senders;
    private final Map<Long, List<Event>> events = new HashMap<>();
    private long lastId = CANCEL;
    long refusals;

    @Nullable
    Outcome outcomeOfCancel;

    BudgetScene(int partitions, Tuning tuning) {
        blueprint = blueprint(world, partitions, tuning);
        cluster = new Cluster(world, blueprint);
        senders = List.of(new Sender(0), new Sender(1), new Sender(2));
    }

    private static Blueprint blueprint(World world, int partitions, Tuning given) {
        Duration unused = Duration.ofMillis(1);
        Tuning tuning = given.with(Setting.REPLACE_TWIN_MS, OUTAGE.toMillis() * 2)
                .with(Setting.DISK_BUDGET_BYTES, BUDGET_BYTES)
                .with(Setting.FUNDS_SEGMENT_BYTES, 32 << 10)
                .with(Setting.SEGMENT_BYTES, 16 << 10);
        return Blueprint.draw(
                new Scenario(partitions, 4, 2, 2, 1, 1, unused, unused, unused, List.of(), false, false, tuning),
                Allowance.UNLIMITED,
                world.newRandom());
    }

    List<Event> eventsOf(long id) {
        return events.computeIfAbsent(id, _ -> new ArrayList<>());
    }

    void within(int seconds, BooleanSupplier reached) {
        for (int left = seconds * 100; !reached.getAsBoolean(); left--) {
            assertThat(left).as(cluster::describe).isPositive();
            world.runFor(Duration.ofMillis(10));
        }
    }

    final class Sender {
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
