package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import kestrel.client.Client;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.client.TransferBatch;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.protocol.Allowance;
import kestrel.protocol.Asset;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.simworld.Host;
import kestrel.simworld.World;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What a result costs on small machines, in simulated time. Work is nearly free here, so this is what hops, syncs and the pace of
 * links add up to. See journal/batch-cadence.md.
 */
class PathCostTest {
    /** Only the sizes of files differ from the defaults. */
    private static final Tuning TUNING = Tuning.DEFAULT
            .with(Setting.FUNDS_SEGMENT_BYTES, 4 << 20)
            .with(Setting.FUNDS_CACHE_BYTES, 4 << 20)
            .with(Setting.SEGMENT_BYTES, 1 << 20)
            .with(Setting.CACHE_BYTES, 1 << 20);

    private static final int MATCHING = 6;
    private static final int SHARDS = 12;
    private static final long MEAN_GAP_NANOS = 100_000;
    private static final Duration ROUND_TRIP = Duration.ofNanos(1_500_000);

    private final World world = new World(1);
    private final List<Long> resultNanos = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"1, 6800, 39", "4, 10900, 73"})
    void aResultTakesAtMostThisLongAndTheClusterSendsAtMostThisManyPackets(
            int partitions, long medianMicros, long packetsPerMilli) {
        world.network()
                .delay(
                        ROUND_TRIP.dividedBy(2).minusNanos(100_000),
                        ROUND_TRIP.dividedBy(2).plusNanos(100_000));
        world.network().pace(ROUND_TRIP);
        Duration none = Duration.ZERO;
        Scenario scenario = new Scenario(
                partitions, MATCHING, SHARDS, SHARDS, 1, 1, none, none, none, List.of(), false, false, TUNING);
        Cluster cluster = new Cluster(world, Blueprint.draw(scenario, Allowance.UNLIMITED, world.newRandom()));
        await(cluster, cluster::isLive);
        List<Sender> senders = IntStream.rangeClosed(1, partitions)
                .mapToObj(account -> new Sender(cluster, account))
                .toList();
        senders.forEach(sender -> sender.fund(cluster));
        world.runFor(Duration.ofSeconds(1));
        senders.forEach(Sender::send);
        world.runFor(Duration.ofMillis(500));

        resultNanos.clear();
        long before = packets(cluster);
        world.runFor(Duration.ofMillis(200));

        Collections.sort(resultNanos);
        assertThat(resultNanos.get(resultNanos.size() / 2) / 1000).isLessThan(medianMicros);
        assertThat((packets(cluster) - before) / 200).isLessThan(packetsPerMilli);
    }

    private static long packets(Cluster cluster) {
        return cluster.machines.stream()
                .mapToLong(machine -> machine.host.packets().sent())
                .sum();
    }

    private void await(Cluster cluster, BooleanSupplier condition) {
        assertThat(world.runUntil(condition, Duration.ofSeconds(20)))
                .as(cluster::describe)
                .isTrue();
    }

    /** It has one account, whose orders meet an empty book. */
    private final class Sender {
        private final Host host;
        private final Client client;
        private final int account;
        private final SplittableRandom random = world.newRandom();
        private long lastId;

        Sender(Cluster cluster, int account) {
            this.account = account;
            host = world.host("client-" + account);
            var options = cluster.blueprint.clientOptions(account).accounts(Accounts.range(account, account));
            client = host.start(platform -> new Client(platform, options, this::onReport));
        }

        void fund(Cluster cluster) {
            await(cluster, client::isReady);
            List<Row> rows = new ArrayList<>();
            for (Asset asset : cluster.blueprint.listing().assets()) {
                rows.add(new Row(account, asset.id(), 1_000_000_000));
            }
            List<CompletableFuture<?>> funded = new ArrayList<>();
            host.post(() -> funded.add(client.transfer(new TransferBatch("in-" + account, rows), _ -> {})));
            await(cluster, () -> !funded.isEmpty() && funded.getFirst().isDone());
        }

        void send() {
            long dueNanos = world.nanos();
            Request order =
                    new Request().limit(account, ++lastId, random.nextInt(SHARDS), Side.BUY, TimeInForce.IOC, 1, 1);
            host.post(() -> assertThat(client.offer(order, dueNanos)).isTrue());
            world.after((long) (random.nextExponential() * MEAN_GAP_NANOS), this::send);
        }

        private void onReport(Report report) {
            if (report.event == Event.DONE) {
                resultNanos.add(world.nanos() - report.tag);
            }
        }
    }
}
