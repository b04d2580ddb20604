package kestrel.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.client.Client;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.client.TransferBatch;
import kestrel.log.Folder;
import kestrel.pipeline.Store;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.mesh.Relocation;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.pipeline.spec.Wiring;
import kestrel.platform.Address;
import kestrel.platform.RarePath;
import kestrel.protocol.Allowance;
import kestrel.protocol.Encoder;
import kestrel.protocol.Enrolment;
import kestrel.protocol.Placement;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.Split;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.Venue;
import kestrel.protocol.funds.Call;
import kestrel.protocol.operate.AddPartition;
import kestrel.protocol.operate.Enrol;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.SetFrozen;
import kestrel.protocol.operate.SetIsolated;
import kestrel.simworld.Host;
import kestrel.simworld.SimDisk;
import kestrel.simworld.World;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What growth costs clients, in simulated time and with the usual settings. Storms are left to the seeds. */
class GrowthTest {
    private static final int ACCOUNTS = 4;
    private static final int SHARDS = 6;
    private static final long MILLI = 1_000_000;

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void onlyTheAccountsThatMoveAreRefusedOrKeptWaiting(int partitions) {
        Market market = new Market(partitions);
        market.addPartition(partitions - 1);
        market.within(2, () -> market.venue().listing().partitions() > partitions);
        market.pass(1);

        for (long account = 1; account <= ACCOUNTS; account++) {
            boolean moved = market.venue().listing().partitionOf(account) == partitions;
            assertThat(market.longestGapNanos.get(account)).isLessThan((moved ? 800 : 40) * MILLI);
            assertThat(market.refusals.containsKey(account)).isEqualTo(moved);
        }
        market.requireService();
    }

    @Test
    void aMemberThatIsLostAtTheForkHoldsUpNobody() {
        Market market = new Market(1);
        List<Machine> members = market.addPartition(0);
        market.within(2, () -> market.isAt(Split.Stage.FORKING));
        members.getFirst().destroy();
        market.within(2, () -> market.isAt(Split.Stage.DONE));

        assertThat(market.longestGapNanos.get(2L)).isLessThan(40 * MILLI);
        market.requireService();
    }

    @Test
    void whileTheNewPartitionIsDownJustAfterItsForkTheOldOneGoesOn() {
        Market market = new Market(1);
        List<Machine> members = market.addPartition(0);
        market.within(2, () -> market.isAt(Split.Stage.FORKING));
        members.forEach(member -> member.stop(false, Duration.ofSeconds(4)));
        market.pass(2);

        assertThat(market.refusalOfOrder(2)).isNull();
        assertThat(market.refusals).doesNotContainKey(2L);
        assertThat(market.longestGapNanos.get(2L)).isLessThan(40 * MILLI);
        assertThat(market.world.nanos() - requireNonNull(market.resultAt.get(2L)))
                .isLessThan(40 * MILLI);
        market.within(6, () -> market.isAt(Split.Stage.DONE));
        market.requireService();
    }

    @Test
    void aFreezeOfAnAccountThatIsMovingIsDoneOnlyOnceItsNewPartitionRuns() {
        Market market = new Market(1);
        List<Machine> members = market.addPartition(0);
        market.within(2, () -> market.isAt(Split.Stage.FORKING));
        members.forEach(member -> member.stop(false, Duration.ofSeconds(3)));

        CompletableFuture<Venue> moving = market.client.operate(new SetFrozen(1, true));
        market.operate(new SetFrozen(2, true));
        market.pass(1);
        assertThat(moving).isNotDone();

        market.within(6, moving::isDone);
        assertThat(moving.join().listing().partitionOf(1)).isEqualTo(1);
    }

    @Test
    void shardsRestartWithoutTheFirstPartitionSoonAfterItsSplit() {
        Market market = new Market(1);
        market.addPartition(0);
        market.within(2, () -> market.isAt(Split.Stage.DONE));
        market.pass(1);
        market.cluster.holders(ServiceNames.funds(0)).forEach(member -> member.stop(false, Duration.ofHours(1)));
        List<Machine> twins = market.cluster.machines.stream()
                .filter(machine -> machine.process.role() == Role.MATCHING)
                .toList();

        twins.forEach(twin -> twin.stop(false, Duration.ofMillis(100)));
        market.pass(1);

        market.within(5, () -> twins.stream().allMatch(Machine::isLive));
    }

    @Test
    void allNewMembersMayLosePowerAtTheFork() {
        Market market = new Market(1);
        List<Machine> members = market.addPartition(0);
        market.within(2, () -> market.isAt(Split.Stage.FORKING));
        members.forEach(member -> member.stop(true, Duration.ofSeconds(3)));
        market.within(6, () -> market.isAt(Split.Stage.DONE));

        market.requireService();
    }

    @Test
    void aLogThatWasLostBeforeTheForkDoesNotCountAgainstALaterLoss() {
        Market market = new Market(1);
        List<Machine> members = market.addPartition(0);
        members.getLast().stop(false, Duration.ofSeconds(2));
        market.pass(1);
        members.getFirst().stop(true, Duration.ofMillis(100));
        long clusterId = market.cluster.blueprint.spec().id();
        new Folder(members.getFirst().host.disk(), Store.logPath(ServiceNames.funds(1)), clusterId).deleteAll();
        market.within(5, () -> market.isAt(Split.Stage.DONE));

        members.forEach(member -> member.stop(true, Duration.ofMillis(100)));
        members.getLast().host.disk().wipe();
        market.pass(2);
        market.requireService();
    }

    @Test
    void aMemberThatWasReplacedBeforeItsSplitBeganDoesNotBlockIt() {
        Market market = new Market(1);
        market.cluster.addOrderMembers().forEach(member -> market.operate(new Enrol(member.enrolment())));
        List<Enrolment> members =
                market.cluster.addMembers().stream().map(ProcessSpec::enrolment).toList();
        market.operate(new Enrol(members.getLast()));
        market.operate(new AddPartition(0, 1, members));
        market.within(2, () -> market.isAt(Split.Stage.DONE));

        market.requireService();
    }

    /** The machine that had its name meanwhile may have voted. */
    @Test
    void aNewMemberThatIsGivenItsNameBackRecoversBeforeItVotes() {
        Market market = new Market(1);
        List<Machine> members = market.addPartition(0);
        // The fork follows one commit later, which can take less than the millisecond between two looks of within.
        assertThat(market.world.runUntil(() -> market.isAt(Split.Stage.FORKING), Duration.ofSeconds(2)))
                .isTrue();
        Machine away = members.getFirst();
        members.stream().skip(1).forEach(Machine::destroy);
        market.cluster.machines.forEach(other -> market.world.network().cutBothWays(away.host, other.host));
        market.world.network().reset(away.host, 1);
        market.operate(new Enrol(
                away.process.movedTo(new Address("elsewhere", 1), "zone").enrolment()));
        market.operate(new Enrol(away.process.enrolment()));
        market.pass(1);
        assertThat(market.world.rarePaths()).doesNotContainKey(RarePath.LOG_FORKED);

        market.world.network().healAll();
        market.within(10, () -> market.world.rarePaths().containsKey(RarePath.LOG_FORKED));
        market.pass(1);

        assertThat(new ServiceReplica(ServiceNames.funds(1), away)
                        .status()
                        .orElseThrow()
                        .waitsFor())
                .contains("waiting to hear from");
    }

    @Test
    void aMemberThatStaysAwayCallsThePartitionOffWithNoRefusal() {
        Market market = new Market(1);
        market.addPartition(0).getLast().destroy();
        market.within(1, () -> market.isAt(Split.Stage.COPYING));
        market.within(5, () -> market.venue().placement().splits().isEmpty());

        assertThat(market.venue().placement().enrolled())
                .extracting(Enrolment::role)
                .containsOnly(Enrolment.ORDER_ROLE);
        assertThat(market.refusals).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void theCopyThatAnEarlierTryLeftOnADiskOverrulesNobody(int firstDonor) {
        Market market = new Market(2);
        for (int terms = 0; terms < 4; terms++) {
            market.cluster
                    .holders(ServiceNames.funds(firstDonor))
                    .forEach(one -> one.stop(false, Duration.ofMillis(100)));
            market.pass(2);
        }
        List<Machine> members = market.addPartition(firstDonor);
        members.getLast().stop(false, Duration.ofSeconds(4));
        market.within(5, () -> market.venue().placement().splits().isEmpty());
        Machine reused = members.getFirst();
        SimDisk.Image leftover = reused.host.disk().image();
        market.pass(2);
        market.operate(new AddPartition(
                1, 2, members.stream().map(one -> one.process.enrolment()).toList()));
        market.within(5, () -> market.isAt(Split.Stage.DONE));
        market.depositForAll();

        reused.stop(true, Duration.ofMillis(100));
        reused.host.disk().restore(leftover);
        market.pass(5);

        assertThat(members).allMatch(member -> member.host.isRunning());
        market.within(5, market.cluster::isLive);
        members.getLast().destroy();
        market.requireService();
    }

    @Test
    void aLongerCopyThatAnEarlierTryLeftIsReplacedThoughItHasLostItsSnapshots() {
        Market market = new Market(2);
        market.lengthenLog(0);
        List<Machine> members = market.addPartition(0);
        members.getLast().stop(false, Duration.ofSeconds(4));
        market.within(5, () -> market.venue().placement().splits().isEmpty());
        SimDisk disk = members.getFirst().host.disk();
        SimDisk.Image leftover = disk.image();
        market.pass(2);
        market.operate(new AddPartition(
                1, 2, members.stream().map(one -> one.process.enrolment()).toList()));
        market.within(5, () -> market.isAt(Split.Stage.DONE));

        members.getFirst().stop(true, Duration.ofMillis(100));
        disk.restore(leftover);
        String service = ServiceNames.funds(2);
        disk.files(Store.snapshotPath(service)).forEach(disk::delete);
        long start =
                new Folder(disk, Store.logPath(service), 0).numbers(".segment").getFirst();
        market.pass(2);

        assertThat(new ServiceReplica(service, members.getLast()).logEnd()).isLessThan(start);
        assertThat(members.getFirst().sources())
                .allMatch(source -> source.store().log() != null);
        market.within(5, market.cluster::isLive);
        members.getLast().destroy();
        market.requireService();
    }

    @Test
    void aSuccessorWhoseMoveOnlyItsOwnPartitionKnowsOfIsNotStoppedByTheFirst() {
        Market market = new Market(1);
        List<Machine> members = market.addPartition(0);
        market.within(5, () -> market.isAt(Split.Stage.DONE));
        Machine old = members.getFirst();
        List<Machine> survivors = members.subList(1, members.size());
        Host newHost = market.world.host("successor");
        for (Machine other : market.cluster.machines) {
            if (!other.equals(old)) {
                market.world.network().cutBothWays(old.host, other.host);
            }
            if (!members.contains(other)) {
                survivors.forEach(survivor -> market.world.network().cutBothWays(survivor.host, other.host));
            }
        }
        survivors.forEach(survivor -> market.world.network().cutBothWays(survivor.host, newHost));
        ProcessSpec moved = old.process.movedTo(new Address("successor", 1), "successor");
        Encoder question = new Encoder();
        Relocation.of(moved.enrolment(), 1, market.venue()).write(question);
        List<Boolean> taken = new ArrayList<>();
        survivors.forEach(survivor -> market.cluster.inspector.call(
                survivor.name(), MessageType.RELOCATE, question, answer -> taken.add(answer != null && answer.flag())));
        market.within(1, () -> taken.equals(List.of(true, true)));

        Machine successor = market.cluster.replace(old, moved);
        market.pass(2);
        market.world.network().healAll();

        market.within(5, () -> market.cluster.isLive() && !old.host.isRunning());
        assertThat(successor.host.isRunning()).isTrue();
        market.requireService();
    }

    @Test
    void theForkWaitsWhileAnotherPartitionIsDown() {
        Market market = new Market(2);
        List<Machine> added = market.addPartition(0);
        added.getLast().stop(false, Duration.ofSeconds(2));
        market.cluster.machines.stream()
                .filter(machine -> machine.process.role() == Role.FUNDS && machine.process.partition() == 1)
                .limit(2)
                .forEach(member -> member.stop(false, Duration.ofSeconds(6)));
        market.pass(5);
        assertThat(market.isAt(Split.Stage.COPYING)).isTrue();

        market.within(10, () -> market.isAt(Split.Stage.DONE));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aSecondForkWaitsUntilTheFirstHasSettledAndHoldsUpNothing(int from) {
        Market market = new Market(2);
        market.cluster.holders(ServiceNames.SETTLEMENT).forEach(twin -> twin.stop(false, Duration.ofSeconds(12)));
        market.depositForAll();
        market.addPartition(from);
        market.within(3, () -> market.venue().listing().partitions() == 3);
        market.addPartition(from);
        market.pass(2);
        assertThat(market.isAt(Split.Stage.COPYING)).isTrue();

        market.operate(new SetIsolated(0, true));
        market.within(5, () -> market.isAlone(0));
        market.within(20, () -> market.venue().listing().partitions() == 4);
        market.requireService();
    }

    @Test
    void aShardThatHasNotHeardOfTheForkIsNotToldToTrimPastIt() {
        Market market = new Market(1);
        Wiring before = market.cluster.wiring();
        market.addPartition(0);
        market.within(2, () -> market.isAt(Split.Stage.FORKING));
        Wiring after = market.cluster.wiring();

        assertThat(before.consumers(0)).contains(before.feedbackConsumer(0)).doesNotContain(after.feedbackConsumer(0));
        assertThat(after.consumers(0)).contains(after.feedbackConsumer(0), after.feedbackConsumer(1));
    }

    @Test
    void anIsolatedShardIsLeftAloneWithNoRefusalAndAgainAfterItLosesAProcess() {
        Market market = new Market(1);
        assertThat(market.isAlone(3)).isFalse();
        market.operate(new SetIsolated(3, true));
        market.within(5, () -> market.isAlone(3));

        String lost = market.venue().placement().twins().get(3).getFirst();
        market.cluster.holders(market.cluster.wiring().service(3)).getFirst().destroy();
        market.within(10, () -> !market.venue().placement().holdsTwin(lost) && market.isAlone(3));
        assertThat(market.refusals).isEmpty();
    }

    @Test
    void aSpareThatIsPutToUseIsLoggedForLeadersWhoseFileLacksIt() {
        Market market = new Market(1);
        Placement before = market.venue().placement();
        market.cluster.holders(ServiceNames.SETTLEMENT).getFirst().destroy();
        market.within(10, () -> !market.venue().placement().settlement().equals(before.settlement()));

        Placement after = market.venue().placement();
        assertThat(after.enrolled().stream().map(Enrolment::name))
                .isNotEmpty()
                .containsExactlyElementsOf(after.settlement().stream()
                        .filter(twin -> !before.holdsTwin(twin))
                        .toList());
        ProcessSpec readdressed =
                ProcessSpec.of(after.enrolled().getFirst()).movedTo(new Address("elsewhere", 1), "zone");
        assertThat(filed(market, Stream.of())
                        .with(after)
                        .hasAll(after.enrolled().stream().map(Enrolment::name).toList()))
                .isTrue();
        assertThat(filed(market, Stream.of(readdressed)).with(after).processes())
                .contains(readdressed);
    }

    private static ClusterSpec filed(Market market, Stream<ProcessSpec> besideFunds) {
        Stream<ProcessSpec> funds =
                market.cluster.wiring().spec().processes().stream().filter(process -> process.role() == Role.FUNDS);
        return new ClusterSpec(1, "secret", Stream.concat(funds, besideFunds).toList(), Tuning.DEFAULT);
    }

    @Tag("slow")
    @Test
    void growingClustersKeepTheirPromisesInStorms() {
        Batch batch = Batch.run(2_000_000, 24, seed -> Run.withGrowth(seed, null), 2, false, _ -> {});

        assertThat(batch.failures()).isEmpty();
        assertThat(batch.summary()).contains("partition_added", "shard_isolated");
    }

    @Test
    void aHandoverThatNeverCommitsMisleadsNobody() {
        Market market = new Market(1);
        List<Machine> first = market.cluster.holders(ServiceNames.funds(0));
        Machine leader = first.stream().filter(Machine::leads).findFirst().orElseThrow();
        List<Machine> added = market.addPartition(0);
        // The leader forks within a moment of their catching up.
        market.within(
                2,
                () -> added.stream()
                        .allMatch(member -> new ServiceReplica(ServiceNames.funds(1), member)
                                .status()
                                .filter(status -> status.live())
                                .isPresent()));
        first.forEach(member -> market.world.network().cut(leader.host, member.host));
        market.pass(1);
        market.world.network().healAll();

        market.within(5, () -> market.isAt(Split.Stage.DONE));
        market.requireService();
    }

    @Tag("slow")
    @ParameterizedTest
    @ValueSource(longs = {4, 8, 12, 16})
    void fixSessionsCarryOnWhileAClusterGrowsInAStorm(long seed) {
        assertThat(Run.forSeed(seed, 0, true, null).failure()).isEmpty();
    }

    /** A cluster, and a client that sends a cancel for each account every few milliseconds. */
    private static final class Market {
        final World world = new World(1);
        final Cluster cluster;
        final Map<Long, Integer> refusals = new TreeMap<>();

        /** By account, the longest time between two results. */
        final Map<Long, Long> longestGapNanos = new TreeMap<>();

        private final Map<Long, Long> resultAt = new HashMap<>();
        private final Map<Long, Reason> reasons = new HashMap<>();
        private final Host host = world.host("client");
        private final Client client;
        private long nextId = 1;

        Market(int partitions) {
            Duration unused = Duration.ofMillis(1);
            Tuning tuning =
                    Tuning.DEFAULT.with(Setting.REPLACE_TWIN_MS, 3000).with(Setting.FUNDS_SEGMENT_BYTES, 1 << 20);
            Blueprint blueprint = Blueprint.draw(
                    new Scenario(
                            partitions,
                            4,
                            SHARDS,
                            SHARDS,
                            1,
                            ACCOUNTS,
                            unused,
                            unused,
                            unused,
                            List.of(),
                            false,
                            false,
                            tuning),
                    Allowance.UNLIMITED,
                    world.newRandom());
            cluster = new Cluster(world, blueprint);
            client = host.start(platform -> new Client(platform, blueprint.clientOptions(0), this::onReport));
            within(20, () -> cluster.isLive() && client.isReady());
            pass(1);
            send();
            pass(1);
        }

        List<Machine> addPartition(int from) {
            cluster.addOrderMembers().forEach(member -> operate(new Enrol(member.enrolment())));
            List<ProcessSpec> members = cluster.addMembers();
            operate(new AddPartition(
                    from,
                    members.getFirst().partition(),
                    members.stream().map(ProcessSpec::enrolment).toList()));
            return cluster.machines.stream()
                    .filter(machine -> members.contains(machine.process))
                    .toList();
        }

        @Nullable
        Reason refusalOfOrder(long account) {
            long id = nextId++;
            host.post(() -> client.offer(new Request().limit(account, id, 0, Side.BUY, TimeInForce.GTC, 1, 1), id));
            pass(1);
            return reasons.get(id);
        }

        /** Puts its snapshots further on than the other partitions' logs get. */
        void lengthenLog(int partition) {
            long account = LongStream.rangeClosed(1, ACCOUNTS)
                    .filter(one -> venue().ownership().partitionOf(one) == partition)
                    .findFirst()
                    .orElseThrow();
            List<Machine> members = cluster.holders(ServiceNames.funds(partition));
            ServiceReplica copy = new ServiceReplica(ServiceNames.funds(partition), members.getFirst());
            while (copy.logEnd() < 2_000_000) {
                host.post(() -> {
                    for (int burst = 0; burst < 500; burst++) {
                        client.offer(new Request().cancel(account, nextId++, 0, Long.MAX_VALUE), 0);
                    }
                });
                world.runFor(Duration.ofMillis(10));
            }
            members.forEach(member -> member.host.post(
                    () -> member.sources().forEach(source -> source.store().ensureSnapshot(_ -> false))));
            pass(1);
        }

        void depositForAll() {
            List<Call.Transfers.Row> rows = LongStream.rangeClosed(1, ACCOUNTS)
                    .mapToObj(account -> new Call.Transfers.Row(account, 0, 1))
                    .toList();
            CompletableFuture<?> done = client.transfer(new TransferBatch("all", rows), _ -> {});
            within(1, done::isDone);
            done.join();
        }

        void operate(Operation operation) {
            CompletableFuture<Venue> done = client.operate(operation);
            within(1, done::isDone);
            done.join();
        }

        Venue venue() {
            return cluster.wiring().venue();
        }

        boolean isAt(Split.Stage stage) {
            return venue().placement().splits().stream().anyMatch(split -> split.stage() == stage);
        }

        boolean isAlone(int shard) {
            Placement placement = venue().placement();
            List<String> holders = placement.twins().get(shard);
            return holders.size() == Placement.TWINS
                    && holders.stream().allMatch(holder -> placement.load(holder) == 1);
        }

        /** Every account has results again, and no refusal. */
        void requireService() {
            pass(1);
            refusals.clear();
            resultAt.clear();
            pass(1);
            assertThat(refusals).isEmpty();
            assertThat(resultAt).hasSize(ACCOUNTS);
            assertThat(world.rarePaths()).containsKey(RarePath.PARTITION_ADDED);
        }

        void pass(int seconds) {
            world.runFor(Duration.ofSeconds(seconds));
        }

        void within(int seconds, BooleanSupplier reached) {
            for (int left = seconds * 1000; !reached.getAsBoolean(); left--) {
                assertThat(left).as(cluster::describe).isPositive();
                world.runFor(Duration.ofMillis(1));
            }
        }

        private void send() {
            host.post(() -> {
                for (long account = 1; account <= ACCOUNTS; account++) {
                    long id = nextId++;
                    client.offer(new Request().cancel(account, id, (int) (id % SHARDS), Long.MAX_VALUE), 0);
                }
            });
            world.after(5 * MILLI, this::send);
        }

        private void onReport(Report report) {
            if (report.event == Event.REFUSED) {
                refusals.merge(report.account, 1, Integer::sum);
                reasons.put(report.tag, report.reason);
            } else if (report.event == Event.DONE) {
                Long before = resultAt.put(report.account, world.nanos());
                longestGapNanos.merge(report.account, before == null ? 0 : world.nanos() - before, Math::max);
            }
        }
    }
}
