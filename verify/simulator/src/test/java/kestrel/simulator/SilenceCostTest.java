package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import kestrel.client.Client;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.client.TransferBatch;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.protocol.Allowance;
import kestrel.protocol.Asset;
import kestrel.protocol.Encoder;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.simworld.Host;
import kestrel.simworld.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The longest wait that a silent machine costs with default settings, in simulated time. Work is nearly free here, so this is what the
 * timeouts and round trips alone add up to.
 */
class SilenceCostTest {
    enum Victim {
        TWIN,
        FOLLOWER,
        LEADER,
        GATEWAY,
        ZONE
    }

    /** Only the sizes of files differ from the defaults. */
    private static final Tuning TUNING = Tuning.DEFAULT
            .with(Setting.FUNDS_SEGMENT_BYTES, 4 << 20)
            .with(Setting.FUNDS_CACHE_BYTES, 4 << 20)
            .with(Setting.SEGMENT_BYTES, 1 << 20)
            .with(Setting.CACHE_BYTES, 1 << 20);

    private static final int SHARDS = 3;
    private static final int ACCOUNTS = 8;
    private static final long GAP_NANOS = 1_000_000;
    private static final int REQUESTS_PER_READ = 5;
    private static final String ZONE = "0";
    private static final Duration NOISE = Duration.ofMillis(60);

    private final World world = new World(1);
    private long longestNanos;

    @ParameterizedTest
    @CsvSource({"TWIN, 1, 25", "FOLLOWER, 1, 25", "LEADER, 1, 15", "GATEWAY, 1, 35", "ZONE, 1, 15", "ZONE, 2, 15"})
    void beyondAnyElectionACutCostsAtMost(Victim victim, int partitions, long millis) {
        Cluster cluster = inThreeZones(partitions);
        await(cluster, cluster::isLive);
        List<Sender> senders = List.of(new Sender(cluster, 0), new Sender(cluster, 1));
        await(cluster, () -> senders.stream().allMatch(sender -> sender.client.isReady()));
        senders.forEach(sender -> sender.fund(cluster));
        gatherLeaders(cluster);
        senders.forEach(Sender::send);
        // The detectors must first find their peers steady.
        world.runFor(Duration.ofSeconds(4));

        List<Machine> lost = choose(victim, cluster);
        cluster.cutOff(lost);
        lost.forEach(machine -> senders.forEach(sender -> world.network().cutBothWays(machine.host, sender.host)));
        longestNanos = 0;
        long cutNanos = world.nanos();
        await(cluster, () -> isLedWithout(cluster, lost));
        long leaderlessNanos = world.nanos() - cutNanos;
        world.runFor(Duration.ofSeconds(1));
        assertThat(longestNanos - leaderlessNanos).isLessThan(millis * 1_000_000);
        assertThat(senders).allMatch(sender -> sender.client.outstanding() < 10);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void leadersThatWouldBeGivenLongAreReplacedAtOnceIfTheirWholeZoneIsSilent(int partitions) {
        Cluster cluster = withNoisyLeaders(partitions);
        List<Machine> lost = choose(Victim.ZONE, cluster);

        cluster.cutOff(lost);

        assertThat(world.runUntil(() -> isLedWithout(cluster, lost), Duration.ofMillis(25)))
                .isTrue();
    }

    @Test
    void soIsALeaderWhoseZoneFailsAMomentAfterIt() {
        Cluster cluster = withNoisyLeaders(1);
        List<Machine> lost = choose(Victim.ZONE, cluster);
        cluster.cutOff(choose(Victim.LEADER, cluster));
        world.runFor(Duration.ofMillis(20));

        cluster.cutOff(lost);

        assertThat(world.runUntil(() -> isLedWithout(cluster, lost), Duration.ofMillis(25)))
                .isTrue();
    }

    @Test
    void aNoisyLeaderKeepsTheLeadWhileOneOfItsNeighboursAnswers() {
        Cluster cluster = withNoisyLeaders(1);
        Machine leader = choose(Victim.LEADER, cluster).getFirst();

        choose(Victim.ZONE, cluster).stream()
                .filter(machine -> machine.process.role() != Role.MATCHING)
                .forEach(machine -> machine.host.pause(NOISE));
        world.runFor(Duration.ofSeconds(1));

        assertThat(leader.leads()).isTrue();
    }

    @Test
    void afterAZoneHasOnlyHiccupedItsLeaderIsGivenLongAgain() {
        Cluster cluster = withNoisyLeaders(1);
        Machine leader = choose(Victim.LEADER, cluster).getFirst();
        List<Boolean> kept = new ArrayList<>();

        for (int hiccup = 0; hiccup < 2; hiccup++) {
            choose(Victim.ZONE, cluster).forEach(machine -> machine.host.pause(NOISE));
            // Long enough for the neighbours' own thresholds to have fallen again.
            world.runFor(Duration.ofSeconds(5));
            kept.add(leader.leads());
            gatherLeaders(cluster);
            world.runFor(Duration.ofMillis(100));
        }

        assertThat(kept).containsExactly(false, true);
    }

    @Test
    void aHiccupThatCausedNoElectionDoesNotSlowTheNextLossOfTheZone() {
        Cluster cluster = withNoisyLeaders(1);
        Machine leader = choose(Victim.LEADER, cluster).getFirst();
        Machine follower = choose(Victim.FOLLOWER, cluster).getFirst();
        List<Machine> zone = choose(Victim.ZONE, cluster);
        zone.forEach(machine -> world.network().stall(machine.host, follower.host, NOISE));
        world.runFor(Duration.ofSeconds(5));
        assertThat(leader.leads()).isTrue();
        makeLeadersNoisy(cluster);

        cluster.cutOff(zone);

        assertThat(world.runUntil(() -> isLedWithout(cluster, zone), Duration.ofMillis(30)))
                .isTrue();
    }

    /** They all are in one zone, and each has just been silent for long enough to be given the whole timeout. */
    private Cluster withNoisyLeaders(int partitions) {
        Cluster cluster = inThreeZones(partitions);
        await(cluster, cluster::isLive);
        world.runFor(Duration.ofSeconds(4));
        makeLeadersNoisy(cluster);
        return cluster;
    }

    private void makeLeadersNoisy(Cluster cluster) {
        // Only a new leader outlasts its first such silence, and the first zone may have led from the start.
        gatherLeaders(cluster, 1);
        world.runFor(Duration.ofMillis(100));
        gatherLeaders(cluster);
        cluster.machines.stream().filter(Machine::leads).toList().forEach(leader -> {
            leader.host.pause(NOISE);
            world.runFor(NOISE.multipliedBy(2));
        });
        world.runFor(Duration.ofMillis(200));
        assertThat(cluster.machines).filteredOn(Machine::leads).isSubsetOf(choose(Victim.ZONE, cluster));
    }

    private static boolean isLedWithout(Cluster cluster, List<Machine> lost) {
        return cluster.machines.stream()
                        .filter(machine -> machine.isFunds() && !lost.contains(machine) && machine.leads())
                        .count()
                == cluster.blueprint.spec().groups().size();
    }

    private static List<Machine> choose(Victim victim, Cluster cluster) {
        List<Machine> members = cluster.holders(ServiceNames.funds(0));
        return switch (victim) {
            case TWIN -> cluster.holders(ServiceNames.shard(0)).subList(0, 1);
            case FOLLOWER -> List.of(members.get(1));
            case LEADER -> members.stream().filter(Machine::leads).toList();
            case GATEWAY ->
                cluster.machines.stream().filter(Machine::isGateway).limit(1).toList();
            case ZONE ->
                cluster.machines.stream()
                        .filter(machine -> machine.process.zone().equals(ZONE))
                        .toList();
        };
    }

    private void gatherLeaders(Cluster cluster) {
        gatherLeaders(cluster, 0);
    }

    private void gatherLeaders(Cluster cluster, int zone) {
        for (int group : cluster.blueprint.spec().groups()) {
            List<Machine> members = cluster.holders(ServiceNames.funds(group));
            Machine chosen = members.get(zone);
            Encoder successor = new Encoder().text(chosen.name());
            cluster.watcher.post(() -> members.stream()
                    .filter(other -> !other.equals(chosen))
                    .forEach(other -> cluster.inspector.call(other.name(), MessageType.HAND_OVER, successor, _ -> {})));
            await(cluster, chosen::leads);
        }
    }

    private void onAnswered(long dueNanos) {
        longestNanos = Math.max(longestNanos, world.nanos() - dueNanos);
    }

    private void await(Cluster cluster, BooleanSupplier condition) {
        assertThat(world.runUntil(condition, Duration.ofSeconds(20)))
                .as(cluster::describe)
                .isTrue();
    }

    /** The last digit of a process's name is its zone. */
    private Cluster inThreeZones(int partitions) {
        Duration none = Duration.ZERO;
        Scenario scenario =
                new Scenario(partitions, 3, SHARDS, SHARDS, 1, 1, none, none, none, List.of(), false, false, TUNING);
        Blueprint drawn = Blueprint.draw(scenario, Allowance.UNLIMITED, world.newRandom());
        List<ProcessSpec> zoned = drawn.spec().processes().stream()
                .map(process -> process.movedTo(
                        process.address(),
                        process.name().substring(process.name().length() - 1)))
                .toList();
        ClusterSpec spec = new ClusterSpec(
                drawn.spec().id(), Blueprint.SECRET, zoned, drawn.spec().tuning());
        return new Cluster(world, new Blueprint(spec, drawn.venue()));
    }

    /** Its orders meet an empty book. A read must wait until funds has heard that from the shard. */
    private final class Sender {
        final Host host;
        final Client client;
        private final long firstAccount;
        private long lastId;

        Sender(Cluster cluster, int gateway) {
            firstAccount = 1 + (long) gateway * ACCOUNTS;
            host = world.host("client-" + gateway);
            Accounts own = Accounts.range(firstAccount, firstAccount + ACCOUNTS - 1);
            client = host.start(platform -> new Client(
                    platform, cluster.blueprint.clientOptions(gateway).accounts(own), this::onReport));
        }

        void fund(Cluster cluster) {
            List<Row> rows = new ArrayList<>();
            for (long account = firstAccount; account < firstAccount + ACCOUNTS; account++) {
                for (Asset asset : cluster.blueprint.listing().assets()) {
                    rows.add(new Row(account, asset.id(), 1_000_000));
                }
            }
            List<CompletableFuture<?>> funded = new ArrayList<>();
            host.post(() -> funded.add(client.transfer(new TransferBatch("in-" + firstAccount, rows), _ -> {})));
            await(cluster, () -> !funded.isEmpty() && funded.getFirst().isDone());
        }

        void send() {
            long id = ++lastId;
            long dueNanos = world.nanos();
            Request order = new Request()
                    .limit(firstAccount + id % ACCOUNTS, id, (int) (id % SHARDS), Side.BUY, TimeInForce.IOC, 1, 1);
            host.post(() -> assertThat(client.offer(order, dueNanos)).isTrue());
            if (id % REQUESTS_PER_READ == 0) {
                host.post(() -> read(order.account, dueNanos));
            }
            world.after(GAP_NANOS, this::send);
        }

        private void read(long account, long dueNanos) {
            var _ = client.balances(account).thenRun(() -> onAnswered(dueNanos));
        }

        private void onReport(Report report) {
            if (report.event == Event.DONE) {
                onAnswered(report.tag);
            }
        }
    }
}
