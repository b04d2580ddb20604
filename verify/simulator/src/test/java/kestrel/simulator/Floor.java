package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.platform.RarePath;
import kestrel.protocol.Allowance;
import kestrel.protocol.Encoder;
import kestrel.simworld.World;

/** A cluster with the usual timeouts, on which two traders trade and every answer is checked. */
final class Floor {
    static final Duration REPLACING = Duration.ofSeconds(8);
    static final Tuning TUNING = Tuning.DEFAULT
            .with(Setting.FUNDS_SEGMENT_BYTES, 32 << 10)
            .with(Setting.FUNDS_CACHE_BYTES, 1 << 20)
            .with(Setting.SEGMENT_BYTES, 32 << 10)
            .with(Setting.CACHE_BYTES, 64 << 10)
            .with(Setting.DISK_RESERVE_BYTES, 1 << 20)
            .with(Setting.REPLACE_TWIN_MS, REPLACING.toMillis());

    final World world = new World(1);
    final Cluster cluster;
    final Evidence evidence;
    private final List<Trader> traders;

    Floor(int partitions) {
        this(partitions, 3, TUNING);
    }

    Floor(int partitions, int matching, Tuning tuning) {
        Duration gap = Duration.ofMillis(20);
        int shards = Math.ceilDiv(matching, 2);
        Scenario scenario = new Scenario(
                partitions, matching, shards, shards, 2, 4, gap, gap, gap, List.of(), false, false, tuning);
        Blueprint blueprint = Blueprint.draw(scenario, Allowance.UNLIMITED, world.newRandom());
        cluster = new Cluster(world, blueprint);
        evidence = new Evidence(world, blueprint, Lateness.in(cluster), true, false);
        within(Duration.ofSeconds(20), cluster::isLive);
        CursorExpiryCheck grace = new CursorExpiryCheck(world, scenario, cluster);
        traders = List.of(
                new Trader(world, scenario, cluster, evidence, grace, Controls.none(), 0),
                new Trader(world, scenario, cluster, evidence, grace, Controls.none(), 1));
        new Treasurer(world, scenario, blueprint, evidence, false)
                .openAccounts(() -> traders.forEach(trader -> trader.trade(true)));
        pass(1);
    }

    Runnable inflict(DegradationKind kind, Machine victim) {
        return kind.inflict(world, cluster, victim);
    }

    List<Machine> members() {
        return cluster.holders(ServiceNames.funds(0));
    }

    Machine leader() {
        return members().stream().filter(Machine::leads).findFirst().orElseThrow();
    }

    long unusedAccountOf(int partition) {
        return LongStream.iterate(1000, account -> account + 1)
                .filter(account -> cluster.blueprint.listing().partitionOf(account) == partition)
                .findFirst()
                .orElseThrow();
    }

    Machine runningMember(boolean leads) {
        return members().stream()
                .filter(member -> member.host.isRunning() && member.leads() == leads)
                .findFirst()
                .orElseThrow();
    }

    Machine firstOf(Role role) {
        return cluster.machines.stream()
                .filter(machine -> machine.process.role() == role && !machine.leads())
                .findFirst()
                .orElseThrow();
    }

    List<Machine> degraded() {
        return cluster.machines.stream()
                .filter(machine -> machine.degradation() != null)
                .toList();
    }

    /** Of the first partition, hand-overs included. */
    long elections() {
        return members().stream()
                .mapToLong(member -> member.vital(Vital.FUNDS_ELECTIONS_TOTAL))
                .max()
                .orElseThrow();
    }

    /** To either follower. */
    void handOver() {
        String leader = leader().name();
        cluster.watcher.post(
                () -> cluster.inspector.call(leader, MessageType.HAND_OVER, new Encoder().text(""), _ -> {}));
    }

    /** The members' logs then become equal. */
    void stopTrading() {
        traders.forEach(trader -> trader.trade(false));
        pass(1);
    }

    long handOvers() {
        return world.rarePaths().getOrDefault(RarePath.DEGRADED_LEADER_REPLACED, 0L);
    }

    void requireGoodService() {
        long refusals = evidence.faultRefusals();
        long finished = evidence.finishedRequests();
        pass(1);
        assertThat(evidence.faultRefusals()).isEqualTo(refusals);
        assertThat(evidence.finishedRequests()).isGreaterThan(finished + 20);
    }

    void requireOrdersRefused() {
        pass(1);
        long refusals = evidence.faultRefusals();
        long orders = evidence.acceptedOrders();
        pass(1);
        assertThat(evidence.acceptedOrders()).isEqualTo(orders);
        assertThat(evidence.faultRefusals()).isGreaterThan(refusals);
    }

    void pass(long seconds) {
        world.runFor(Duration.ofSeconds(seconds));
        evidence.requireNoViolationSoFar();
    }

    void within(Duration limit, BooleanSupplier reached) {
        assertThat(world.runUntil(reached, limit)).as(cluster::describe).isTrue();
    }
}
