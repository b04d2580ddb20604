package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import kestrel.client.Client;
import kestrel.client.ClientOptions;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.client.TransferBatch;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.protocol.Allowance;
import kestrel.protocol.Asset;
import kestrel.protocol.Placement;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.Venue;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.simworld.Host;
import kestrel.simworld.World;
import org.HdrHistogram.Histogram;

class PathCostTest {
    private static final Tuning TUNING = Tuning.DEFAULT
            .with(Setting.FUNDS_SEGMENT_BYTES, 4 << 20)
            .with(Setting.FUNDS_CACHE_BYTES, 4 << 20)
            .with(Setting.SEGMENT_BYTES, 1 << 20)
            .with(Setting.CACHE_BYTES, 1 << 20);

    private static final int SHARDS = Integer.getInteger("shards", 40);
    private static final int PARTITIONS = Integer.getInteger("partitions", 4);
    private static final int GATEWAYS = Integer.getInteger("gateways", 6);
    private static final int MATCHING = Integer.getInteger("matching", 6);
    private static final int RATE = Integer.getInteger("rate", 2_000_000);
    private static final int CLIENTS = 2 * PARTITIONS;
    private static final int ACCOUNTS = 16;
    private static final int PER_OFFER = 8;

    private final World world = new World(Long.getLong("seed", 1));
    private final Histogram acks = new Histogram(3);
    private final Histogram results = new Histogram(3);

    public static void main(String[] args) {
        new PathCostTest().run();
    }

    void run() {
        world.network().delay(Duration.ofNanos(650_000), Duration.ofNanos(850_000));
        if (!Boolean.getBoolean("unpaced")) {
            world.network().pace(Duration.ofNanos(1_500_000));
        }
        Cluster cluster = layOut();
        cluster.machines.forEach(machine -> machine.host.disk().syncTakesUpTo(Duration.ofNanos(700_000)));
        await(cluster, cluster::isLive);
        List<Sender> senders = IntStream.range(0, CLIENTS).mapToObj(i -> new Sender(cluster, i)).toList();
        await(cluster, () -> senders.stream().allMatch(sender -> sender.client.isReady()));
        senders.forEach(sender -> sender.fund(cluster));
        world.runFor(Duration.ofMillis(1500));
        senders.forEach(Sender::send);
        world.runFor(Duration.ofMillis(Integer.getInteger("warm", 400)));
        acks.reset();
        results.reset();
        Map<String, long[]> before = packets(cluster);
        java.util.Arrays.fill(kestrel.simworld.Packets.FRAMES, 0);
        kestrel.log.Log.APPENDS = 0;
        kestrel.simworld.Packets.HOLDS.clear();
        world.runFor(Duration.ofMillis(200));
        System.out.printf("ack %d / %d, result %d / %d us, %d results/s, %d appends/s%n", acks.getValueAtPercentile(50) / 1000, acks.getValueAtPercentile(99) / 1000,
                results.getValueAtPercentile(50) / 1000, results.getValueAtPercentile(99) / 1000, results.getTotalCount() * 5, kestrel.log.Log.APPENDS * 5);
        StringBuilder line = new StringBuilder();
        long[] total = {0};
        packets(cluster).forEach((role, now) -> {
            long[] then = before.get(role);
            total[0] += (now[0] - then[0]) * 5;
            line.append(String.format("%s %d/%d; ", role, (now[0] - then[0]) * 5 / now[2], (now[1] - then[1]) * 5 / now[2]));
        });
        System.out.println("  packets " + total[0] + ", out/in: " + line);
        line.setLength(0);
        Map<String, String> roles = new TreeMap<>();
        for (Machine m : cluster.machines) roles.put(m.name(), m.name().replaceAll("-\\d+", "").replace("funds-", "") + (m.isFunds() && m.leads() ? "L" : ""));
        Map<String, double[]> by = new TreeMap<>();
        kestrel.simworld.Packets.HOLDS.forEach((k, h) -> {
            String[] e = k.split(">");
            double[] s = by.computeIfAbsent(roles.getOrDefault(e[0], "c") + ">" + roles.getOrDefault(e[1], "c"), _ -> new double[4]);
            for (int i = 0; i < 3; i++) s[i] += h[i];
            if (h[0] > 40) s[3]++;
        });
        by.forEach((k, s) -> { if (s[0] * 5 > 900) line.append(String.format("%s %dx %.1fk %.0fus; ", k, (int) s[3], s[0] / 200, s[2] / s[1] / 1000)); });
        System.out.println("  holds " + line);
        line.setLength(0);
        for (var type : kestrel.pipeline.mesh.MessageType.values()) {
            long n = kestrel.simworld.Packets.FRAMES[type.ordinal()] * 5;
            if (n > 300) line.append(type + " " + n + "; ");
        }
        System.out.println("  frames " + line);
    }

    private static Map<String, long[]> packets(Cluster cluster) {
        Map<String, long[]> byRole = new TreeMap<>();
        for (Machine machine : cluster.machines) {
            String role = machine.name().replaceAll("-\\d+", "") + (machine.isFunds() && machine.leads() ? "L" : "");
            long[] sum = byRole.computeIfAbsent(role, _ -> new long[3]);
            sum[0] += machine.host.packets().sent();
            sum[1] += machine.host.packets().received();
            sum[2]++;
        }
        return byRole;
    }

    private void await(Cluster cluster, BooleanSupplier condition) {
        assertThat(world.runUntil(condition, Duration.ofSeconds(20)))
                .as(cluster::describe)
                .isTrue();
    }

    private Cluster layOut() {
        Duration none = Duration.ZERO;
        Scenario scenario = new Scenario(
                PARTITIONS, MATCHING, SHARDS, SHARDS, 1, 1, none, none, none, List.of(), false, false, TUNING);
        Blueprint drawn = Blueprint.draw(scenario, Allowance.UNLIMITED, world.newRandom());
        List<ProcessSpec> processes = new ArrayList<>(drawn.spec().processes());
        processes.removeIf(process -> process.role() == Role.GATEWAY);
        Blueprint.add(processes, "gateway", Role.GATEWAY, GATEWAYS, 0);
        List<List<String>> twins = new ArrayList<>();
        for (int lane = 0; lane <= SHARDS; lane++) {
            int first = lane % MATCHING;
            int second = first;
            for (int i = 0; second % 3 == first % 3; i++) {
                second = (first + 1 + (lane / MATCHING + (MATCHING - 1) / 3 + i) % (MATCHING - 1)) % MATCHING;
            }
            if (Boolean.getBoolean("pairs")) second = first ^ 1;
            twins.add(List.of("matching-" + first, "matching-" + second));
        }
        twins.add(drawn.venue().placement().settlement());
        Venue venue = new Venue(1, drawn.listing(), drawn.venue().keys(), new Placement(twins));
        return new Cluster(world, new Blueprint(new ClusterSpec(drawn.spec().id(), Blueprint.SECRET, processes, TUNING), venue));
    }

    /** It has accounts of one partition. Its orders meet an empty book. */
    private final class Sender {
        final Host host;
        final Client client;
        private final long[] accounts;
        private final SplittableRandom random = world.newRandom();
        private long lastId;

        Sender(Cluster cluster, int number) {
            host = world.host("client-" + number);
            Accounts own = Accounts.modulo(CLIENTS, number).within(1, (long) CLIENTS * ACCOUNTS);
            accounts = own.slices().getFirst().members().toArray();
            var gateway = cluster.blueprint.spec().process("gateway-" + number % Math.min(GATEWAYS, Math.max(2, PARTITIONS)));
            var options = new ClientOptions(
                    List.of(Objects.requireNonNull(gateway.clientAddress())), Blueprint.KEY, Blueprint.SECRET);
            client = host.start(platform -> new Client(platform, options.accounts(own).window(ClientOptions.MAX_WINDOW), this::onReport));
        }

        void fund(Cluster cluster) {
            List<Row> rows = new ArrayList<>();
            for (long account : accounts) {
                for (Asset asset : cluster.blueprint.listing().assets()) {
                    rows.add(new Row(account, asset.id(), 1_000_000_000));
                }
            }
            List<CompletableFuture<?>> funded = new ArrayList<>();
            host.post(() -> funded.add(client.transfer(new TransferBatch("in-" + accounts[0], rows), _ -> {})));
            await(cluster, () -> !funded.isEmpty() && funded.getFirst().isDone());
        }

        void send() {
            long dueNanos = world.nanos();
            host.post(() -> {
                for (int i = 0; i < PER_OFFER; i++) {
                    long account = accounts[random.nextInt(accounts.length)];
                    Request order = new Request()
                            .limit(account, ++lastId, random.nextInt(SHARDS), Side.BUY, TimeInForce.IOC, 1, 1);
                    assertThat(client.offer(order, dueNanos)).isTrue();
                }
            });
            world.after((long) (random.nextExponential() * 1e9 * PER_OFFER * CLIENTS / RATE), this::send);
        }

        private void onReport(Report report) {
            if (report.event == Event.ACCEPTED) {
                acks.recordValue(world.nanos() - report.tag);
            } else if (report.event == Event.DONE) {
                results.recordValue(world.nanos() - report.tag);
            }
        }
    }
}
