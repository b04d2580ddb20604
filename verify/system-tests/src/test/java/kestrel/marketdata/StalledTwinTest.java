package kestrel.marketdata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import kestrel.client.BlockingClient;
import kestrel.client.TransferBatch;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.ClusterPlan;
import kestrel.cluster.Layout;
import kestrel.pipeline.spec.Setting;
import kestrel.protocol.Asset;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.funds.Call;
import kestrel.protocol.market.Depth;
import kestrel.runtime.LoopThread;
import kestrel.system.FailureNotes;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One twin is cut off from funds and from the other, but still answers the gateways. A bid then rests. */
@Timeout(120)
class StalledTwinTest {
    /** The one that gateways prefer. */
    private static final String STALLED = "matching-1";

    private static final String TRADING = "matching-0";
    private static final String GATEWAY = "gateway-0";
    /** Which twin a new reader takes depends on which link opens first. */
    private static final int STARTS = 10;

    private static final Listing LISTING = new Listing(
            1,
            1,
            List.of(new Asset(0, "USD", 2), new Asset(1, "AAA", 2)),
            List.of(new Pair(0, "AAA-USD", 1, 0, 10, 1, 0, 0, 1000, 0)));

    private final Map<String, LoopThread> nodes = new HashMap<>();
    private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
    private final AtomicLong reportedSeq = new AtomicLong();
    private final DialledLinks links = new DialledLinks();
    private ClusterFolder folder;
    private BlockingClient client;
    private long lastId;

    @BeforeEach
    void stallOneTwin(@TempDir Path path) {
        ClusterPlan plan = new ClusterPlan(Layout.SMALL);
        plan.matching = 2;
        plan.spares = 0;
        plan.tuning = plan.tuning
                .with(Setting.FUNDS_SEGMENT_BYTES, 1 << 20)
                .with(Setting.FUNDS_CACHE_BYTES, 1 << 20)
                .with(Setting.FAILURE_TIMEOUT_MS, 1_000);
        folder = ClusterFolder.create(path, plan, LISTING);
        folder.names().forEach(this::start);
        client = BlockingClient.connect(
                folder.clientOptions(folder.operator(), 0),
                Duration.ofMinutes(1),
                report -> reportedSeq.accumulateAndGet(report.pairSeq, Math::max));
        client.transfer(new TransferBatch("opening", List.of(new Call.Transfers.Row(1, 0, 1_000_000))), _ -> {});
        // It has to have been live, which a bid that it takes alone shows.
        stop(TRADING);
        bid();
        start(TRADING);
        links.cut();
        bid();
    }

    @AfterEach
    void stopVenue() {
        client.close();
        nodes.values().forEach(LoopThread::close);
        assertThat(failures).isEmpty();
    }

    @Test
    void aFirstDepthHasWhatWasReported() throws Exception {
        for (int start = 0; start < STARTS; start++) {
            try (MarketData data = open()) {
                assertThat(awaitDepth(data).seq()).isEqualTo(reportedSeq.get());
            }
        }
    }

    @Test
    void aStalledTwinThatIsAloneGivesNoAnswerUntilItHasCaughtUp() throws Exception {
        stop(TRADING);
        try (MarketData data = open()) {
            Semaphore woken = new Semaphore(0);
            Feed feed = data.subscribe(0, woken::release);
            for (CompletableFuture<?> answer : List.of(data.depth(0, 1), data.trades(0))) {
                assertThatThrownBy(answer::get).cause().matches(StalledTwinTest::isRecovering);
            }
            assertThat(feed.poll()).isNull();

            links.heal();
            woken.acquire();
            assertThat(awaitDepth(data).seq()).isEqualTo(reportedSeq.get());
        }
    }

    /** On a busy host the twins may take longer to answer than one question waits. */
    private static Depth awaitDepth(MarketData data) throws Exception {
        CompletableFuture<Depth> depth;
        do {
            depth = data.depth(0, 1);
        } while (depth.handle((_, failure) -> isRecovering(failure)).get());
        return depth.get();
    }

    private static boolean isRecovering(Throwable failure) {
        return failure instanceof MarketDataException refusal && refusal.reason() == Reason.SHARD_RECOVERING;
    }

    /** Orders are refused while the shard looks dead. */
    private void bid() {
        for (long before = reportedSeq.get(); reportedSeq.get() == before; client.drain()) {
            client.send(new Request().limit(1, ++lastId, 0, Side.BUY, TimeInForce.GTC, 100, 1), 0);
        }
    }

    private MarketData open() {
        return new MarketData(folder::spec, GATEWAY, failures::add);
    }

    private void start(String name) {
        nodes.put(
                name,
                LoopThread.start(
                        name,
                        FailureNotes.keptFor(folder, name),
                        loop -> folder.newNode(name, name.equals(STALLED) ? links.of(loop) : loop)));
    }

    private void stop(String name) {
        Objects.requireNonNull(nodes.remove(name)).close();
    }
}
