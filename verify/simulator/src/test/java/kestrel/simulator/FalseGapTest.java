package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import kestrel.history.Historian;
import kestrel.history.Page;
import kestrel.history.Search;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.protocol.Encoder;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.operate.MoveTwin;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A twin that is still copying its log must not report the part that it lacks as lost. */
class FalseGapTest extends FixScene {
    private static final String SHARD = ServiceNames.shard(0);
    private static final long ACCOUNT = 20;
    private static final int ORDERS_AT_ONCE = 50;

    FalseGapTest() {
        super(TUNING.with(Setting.FUNDS_SEGMENT_BYTES, 4096)
                .with(Setting.SEGMENT_BYTES, 4096)
                .with(Setting.SNAPSHOT_INTERVAL_MS, 200));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewTwinGivesAllEventsOrNone(boolean ofClosedOrders) {
        for (long first = 1; first < 20 * ORDERS_AT_ONCE; first += ORDERS_AT_ONCE) {
            fromDesk(LongStream.range(first, first + ORDERS_AT_ONCE)
                    .mapToObj(id -> new Request().limit(ACCOUNT, id, 0, Side.BUY, TimeInForce.IOC, 1, 1))
                    .toArray(Request[]::new));
            run(200);
        }
        List<Machine> twins = cluster.holders(SHARD);
        Machine successor = machines(Role.MATCHING).stream()
                .filter(machine -> !twins.contains(machine))
                .findFirst()
                .orElseThrow();
        // The slow link leaves time for questions between the snapshot and the log.
        world.network().impair(successor.host, Duration.ofMillis(10), 1_000_000);
        ask(client -> client.operate(new MoveTwin(0, twins.getFirst().name(), successor.name())));

        Search search = ofClosedOrders
                ? Search.closed(ACCOUNT, Request.ALL_PAIRS, Integer.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE)
                : Search.eventsOf(Accounts.all(), Integer.MAX_VALUE);
        long told = new ServiceReplica(SHARD, twins.getLast())
                .status()
                .orElseThrow()
                .watermark();
        Encoder question = Historian.question(SHARD, told, search);
        List<Page> pages = new ArrayList<>();
        List<Historian.Answer> answers = new ArrayList<>();
        for (int left = 4000; left > 0 && pages.isEmpty(); left--) {
            cluster.watcher.post(() -> cluster.inspector.call(successor.name(), MessageType.SEARCH, question, said -> {
                if (said != null) {
                    answers.add(said.code(Historian.Answer.values()));
                    if (answers.getLast() == Historian.Answer.FOUND) {
                        pages.add(Page.read(said));
                    }
                }
            }));
            run(5);
        }

        assertThat(pages)
                .isNotEmpty()
                .allSatisfy(page -> assertThat(page.entries()).isNotEmpty().noneMatch(Page.Found::isGap));
        assertThat(answers).as("it was asked while it lacked entries").contains(Historian.Answer.FAILED);
    }
}
