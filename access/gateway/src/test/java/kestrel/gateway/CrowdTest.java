package kestrel.gateway;

import static kestrel.gateway.Rig.buy;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.client.Client;
import kestrel.client.ClientGroup;
import kestrel.client.ClientOptions;
import kestrel.client.Event;
import kestrel.platform.Address;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.client.ReportCursor;
import kestrel.protocol.funds.KeyHold;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No load may feed itself: what a crowd does about a fault must not give it a reason to do more. */
class CrowdTest {
    private static final int SIZE = 1000;

    private final Rig rig = new Rig();

    private Crowd onFirstGateway() {
        Crowd crowd = new Crowd(rig, SIZE, _ -> Rig.options());
        // Each has then heard the pace of the whole crowd.
        rig.run(1000);
        return crowd;
    }

    @Test
    void aLossMovesEachClientOnceAndSpreadsThemOverAllTheOtherGateways() {
        Address third = new Address("gateway-2", 1);
        Address far = new Address("far", 1);
        List<Gateway> others = List.of(rig.gateways[1], rig.startGateway(third));
        Gateway ofOtherSite = rig.startGateway(far);
        List<Address> near =
                Stream.concat(Rig.ADDRESSES.stream(), Stream.of(third)).toList();
        rig.run(50);
        Crowd crowd = new Crowd(rig, SIZE, _ -> new ClientOptions(near, "trader", "secret").otherSite(List.of(far)));
        rig.run(1000);

        IntStream.rangeClosed(1, SIZE).forEach(account -> crowd.buy(account, 1));
        rig.gatewayHost(0).kill();
        rig.run(3000);

        assertThat(crowd.moves()).isEqualTo(SIZE);
        assertThat(crowd.rested)
                .filteredOn(List.of(1L)::equals)
                .as("all but the poor account")
                .hasSize(SIZE - 1);
        assertThat(others).allMatch(other -> other.connections() > SIZE / 3);
        assertThat(ofOtherSite.connections()).isZero();
    }

    @Test
    void aMoveDoesNotMakeACrowdsMembersPassForBusyEnoughToNeedAStandby() {
        Address third = new Address("gateway-2", 1);
        Gateway spare = rig.startGateway(third);
        rig.run(50);
        List<Address> all =
                Stream.concat(Rig.ADDRESSES.stream(), Stream.of(third)).toList();
        Crowd crowd = new Crowd(rig, SIZE, _ -> new ClientOptions(all, "trader", "secret"));
        rig.run(1000);
        tradeForASecond(crowd, 0);
        rig.gatewayHost(0).kill();
        rig.run(3000);
        int connections = rig.gateways[1].connections() + spare.connections();

        assertThat(connections).isEqualTo(SIZE);
    }

    @Test
    void afterALossThoseThatWaitForAnAnswerGoFirst() {
        Crowd crowd = onFirstGateway();
        crowd.buy(SIZE, 1);
        rig.gatewayHost(0).kill();
        rig.await(() -> !crowd.rested.getLast().isEmpty());

        assertThat(crowd.moves()).isLessThan(SIZE / 3);
    }

    @Test
    void afterALossNobodyDialsAgainWhileItsLogonWaitsBehindTheOthers() {
        Address third = new Address("gateway-2", 1);
        Gateway spare = rig.startGateway(third);
        rig.run(50);
        List<Address> all =
                Stream.concat(Rig.ADDRESSES.stream(), Stream.of(third)).toList();
        new Crowd(rig, 4 * SIZE, _ -> Rig.optionsFor(0));
        List<Rig.User> users = Stream.generate(
                        () -> rig.connect(new ClientOptions(all, "trader", "secret").silence(Duration.ofMillis(20))))
                .limit(20)
                .toList();
        rig.gatewayHost(1).pause(Duration.ofSeconds(10));
        rig.gatewayHost(0).kill();
        users.forEach(user -> user.offer(buy(1, 1, 0)));

        rig.run(200);
        assertThat(spare.connections()).as("only those that chose it first").isBetween(1, users.size() - 1);
        rig.run(200);
        assertThat(spare.connections())
                .as("a logon that does not end is given up")
                .isEqualTo(users.size());
    }

    @Test
    void theClientsOfAThreadHaveABoundedNumberOfLogonsUnderWayAtAGateway() {
        rig.backends[0].repliesHeld = true;
        rig.newHost().start(platform -> {
            ClientGroup group = new ClientGroup(platform);
            IntStream.range(0, SIZE).forEach(_ -> group.add(Rig.optionsFor(0), _ -> {}));
            return group;
        });
        rig.await(() -> rig.gateways[0].connections() > 0);
        int[] most = {0};
        rig.await(() -> {
            most[0] =
                    Math.max(most[0], rig.gateways[0].connections() - rig.backends[0].forwarded / FakeVenue.PARTITIONS);
            return rig.backends[0].forwarded >= FakeVenue.PARTITIONS * SIZE;
        });

        assertThat(most[0]).isLessThan(SIZE * 6 / 10);
    }

    @Test
    void aGatewayThatAnswersSomeClientsOfAThreadIsNotYetSilentForTheOthers() {
        Crowd crowd = onFirstGateway();
        rig.world.network().stall(rig.gatewayHost(0), 0.5, Duration.ofMillis(600));
        tradeForASecond(crowd, 0);
        assertThat(crowd.moves()).isZero();

        rig.world.network().stall(rig.gatewayHost(0), 0.5, Duration.ofSeconds(20));
        tradeForASecond(crowd, 10);
        rig.run(500);
        assertThat(crowd.answered).as("those that it never answers have moved").hasSize(20 * SIZE);
    }

    private void tradeForASecond(Crowd crowd, int lastId) {
        for (int id = lastId + 1; id <= lastId + 10; id++) {
            for (int account = 1; account <= SIZE; account++) {
                crowd.buy(account, id);
            }
            rig.run(100);
        }
    }

    @Test
    void ofANewLeaderThoseThatWaitHearFirstAndAllHearSoon() {
        Crowd crowd = onFirstGateway();
        IntStream.rangeClosed(1, FakeVenue.PARTITIONS).forEach(account -> crowd.buy(account, 1));
        rig.run(10);
        crowd.answered.clear();
        FakeBackend funds = rig.backends[0];
        funds.fundsCut = true;
        crowd.buy(SIZE / 2, 1);
        rig.run(2);
        int before = funds.forwarded;
        funds.fundsCut = false;
        funds.changeLeader();

        rig.await(() -> !crowd.answered.isEmpty());
        assertThat(funds.forwarded - before).isLessThan(SIZE / 2);
        rig.run(100);
        assertThat(funds.forwarded - before).as("attaches").isGreaterThanOrEqualTo(FakeVenue.PARTITIONS * SIZE);
    }

    @Test
    void aCallerThatSendsBeforeItsTurnHearsOfTheNewLeaderAtOnce() {
        Crowd crowd = onFirstGateway();
        rig.backends[0].changeLeader();
        rig.run(2);
        IntStream.rangeClosed(1, SIZE).forEach(account -> crowd.buy(account, 1));
        rig.run(10);

        assertThat(crowd.answered).hasSize(SIZE);
    }

    @Test
    void aBusyCrowdsAcknowledgementsWaitBrieflyForTheirResultsButNoRejectionDoes() {
        Crowd crowd = onFirstGateway();
        rig.backends[0].reportsHeld = true;
        rig.backends[0].repliesHeld = true;
        IntStream.rangeClosed(1, SIZE).forEach(account -> crowd.buy(SIZE + 1 - account, 1));
        rig.run(5);
        rig.backends[0].repliesHeld = false;
        rig.await(() -> !crowd.answered.isEmpty());
        rig.world.runFor(Duration.ofNanos(DeferredAnswers.LEAST_WAIT_NANOS / 2));
        assertThat(crowd.answered).hasSizeLessThan(SIZE / 10).contains(FakeVenue.POOR_ACCOUNT);

        rig.world.runFor(Duration.ofNanos(DeferredAnswers.LEAST_WAIT_NANOS));
        assertThat(crowd.answered).hasSize(SIZE).doesNotHaveDuplicates();
    }

    @Test
    void theWaitFollowsTheTimeThatResultsTakeWithinItsBounds() {
        Crowd crowd = onFirstGateway();
        long id = 0;
        for (int round = 0; round < 10; round++) {
            var _ = answeredAheadOfResults(crowd, ++id, 8);
        }
        assertThat(answeredAheadOfResults(crowd, ++id, 5)).isLessThan(SIZE / 10);

        for (int round = 0; round < 10; round++) {
            var _ = answeredAheadOfResults(crowd, ++id, 50);
        }
        assertThat(answeredAheadOfResults(crowd, ++id, 25)).isEqualTo(SIZE);

        for (int round = 0; round < 20_000 / SIZE + 10; round++) {
            var _ = answeredAheadOfResults(crowd, ++id, 1);
        }
        assertThat(answeredAheadOfResults(crowd, ++id, 5)).isEqualTo(SIZE);
    }

    /** Each client sends an order, whose result comes so long after its answer. Returns how many had heard that by then. */
    private int answeredAheadOfResults(Crowd crowd, long id, int lagMillis) {
        crowd.answered.clear();
        rig.backends[0].reportsHeld = true;
        rig.backends[0].repliesHeld = true;
        IntStream.rangeClosed(1, SIZE).forEach(account -> crowd.buy(account, id));
        rig.run(5);
        rig.backends[0].repliesHeld = false;
        rig.await(() -> !crowd.answered.isEmpty());
        rig.run(lagMillis);
        int early = crowd.answered.size();
        rig.backends[0].reportsHeld = false;
        rig.run(10);
        assertThat(crowd.answered).hasSize(SIZE);
        return early;
    }

    @Test
    void aQuietCrowdsAcknowledgementsDoNotWait() {
        Crowd crowd = onFirstGateway();
        rig.backends[0].reportsHeld = true;
        for (int account = 1; account <= 100; account++) {
            crowd.buy(account, 1);
            rig.world.runFor(Duration.ofNanos(DeferredAnswers.LEAST_WAIT_NANOS));
            assertThat(crowd.answered).hasSize(account);
        }
    }

    @Test
    void whatEveryGatewayLacksIsToldToAFewClientsAtATimeAndMovesNobody() {
        Crowd crowd = onFirstGateway();
        Stream.of(rig.backends).forEach(backend -> backend.lostShards.add(2));
        rig.run(1000);

        assertThat(crowd.clients)
                .filteredOn(client -> client.describe().contains("lacks"))
                .hasSizeBetween(1, 3 * 128);
        assertThat(crowd.moves()).isZero();
    }

    @Test
    void aSlowGatewayShedsItsClientsButNotTheSessionsOfItsOwnApis() {
        Crowd sessions = new Crowd(rig, SIZE / 4, _ -> Rig.options().copyCost(4));
        Crowd clients = new Crowd(rig, SIZE / 4, _ -> Rig.options());
        rig.gateways[0].degradeWhile(() -> true);
        rig.run(5000);

        assertThat(clients.moves()).isEqualTo(SIZE / 4);
        assertThat(sessions.moves()).isZero();
    }

    @Test
    void aGatewayThatAloneIsCutFromAShardSendsAllItsClientsAway() {
        Crowd crowd = onFirstGateway();
        rig.backends[0].lostShards.add(2);
        rig.run(2000);

        assertThat(crowd.moves()).isEqualTo(SIZE);
        assertThat(rig.gateways[0].connections()).isZero();
    }

    @Test
    void aHoldOfACrowdsKeyPausesOnlyThoseThatSend() {
        Crowd crowd = onFirstGateway();
        rig.backends[0].heldKey = FakeVenue.TRADER;
        rig.run(10);
        crowd.buy(1, 1);
        rig.run(10);
        LongStream.rangeClosed(2, 40).forEach(id -> crowd.buy(1, id));
        rig.run(2000);
        assertThat(rig.gateways[0].pausedConnections()).isOne();
        assertThat(crowd.rested.getFirst()).containsExactly(1L);

        rig.backends[0].endHold(KeyHold.UNLIMITED);
        rig.run(100);
        assertThat(crowd.rested.getFirst()).hasSize(40).isSorted();
        assertThat(crowd.moves()).isZero();
    }

    @Test
    void aCrowdsBacklogStaysWithItButForWhatFundsAllowsToThoseThatHaveWaitedLongest() {
        Crowd crowd = onFirstGateway();
        rig.backends[0].heldKey = FakeVenue.TRADER;
        for (int account = 1; account <= SIZE; account++) {
            rig.run(account % 100 == 1 ? 10 : 0);
            for (long id = 1; id <= 40; id++) {
                crowd.buy(account, id);
            }
        }
        rig.run(100);

        rig.backends[0].grantedBytes = KeyHold.weight(0, 100 * 40);
        rig.run(1000);

        assertThat(crowd.answered).hasSizeBetween(100 * 40, 110 * 40).allMatch(account -> account <= 200);
        rig.backends[0].heldKey = null;
        rig.await(() -> crowd.answered.size() == SIZE * 40);
        assertThat(crowd.moves()).isZero();
    }

    @Test
    void howeverManyResumeATurnSpendsABoundedShareOnThem() {
        rig.connect(Rig.optionsFor(1).accounts(Accounts.range(900, 901)));
        ReportCursor before = rig.connect(Rig.optionsFor(0).accounts(Accounts.range(1, 2)))
                .client
                .cursor();
        for (int id = 1; id <= 50; id++) {
            for (int account = 1; account <= SIZE; account++) {
                rig.venue.match(buy(account, id, account % FakeVenue.SHARDS));
            }
        }
        rig.run(100);
        long[] spent = {0, 0};
        Runnable watch = () -> {
            spent[1] = Math.max(spent[1], rig.gateways[1].resumingBytes() - spent[0]);
            spent[0] = rig.gateways[1].resumingBytes();
        };
        Crowd crowd = new Crowd(rig, SIZE, _ -> Rig.optionsFor(1).from(before), watch);
        rig.await(() -> {
            watch.run();
            return crowd.rested.stream().allMatch(ids -> ids.size() == 50);
        });

        assertThat(spent[0]).isGreaterThan(1 << 20);
        assertThat(spent[1]).isLessThan(80 << 10);
    }

    /** Packets stand for the gateway's work, since waking a connection is most of what a copy costs. The higher cost is a WebSocket's. */
    @ParameterizedTest
    @CsvSource({"0, 12000, 1", "0.8, 5000, 1", "0, 12000, 24", "0.8, 5000, 24"})
    void thousandsOfFollowersOfOneAccountTakeABoundedShareAndDelayNoOtherKey(
            double starvedShare, int mostPackets, int copyCost) {
        int followers = 4 * SIZE;
        int[] heard = new int[followers];
        List<Client> clients = new ArrayList<>();
        rig.newHost().start(platform -> {
            ClientGroup group = new ClientGroup(platform);
            IntStream.range(0, followers)
                    .forEach(each -> clients.add(group.add(
                            Rig.options().accounts(Accounts.range(2, 2)).copyCost(copyCost),
                            report -> heard[each] += report.event == Event.RESTING ? 1 : 0)));
            return group;
        });
        Rig.User other = rig.connect(new ClientOptions(List.of(Rig.ADDRESSES.getFirst()), "operator", "secret")
                .accounts(Accounts.range(1, 1)));
        rig.await(() -> clients.stream().allMatch(Client::isReady));
        rig.gatewayHost(0).starve(starvedShare);
        rig.run(2000);

        long before = rig.gatewayHost(0).packets().sent();
        for (int id = 1; id <= 100; id++) {
            rig.venue.match(buy(2, id, 0));
            other.send(buy(1, id, 0));
            rig.run(10);
            assertThat(other.of(Event.RESTING)).hasSize(id);
        }
        assertThat(rig.gatewayHost(0).packets().sent() - before)
                .as("in a second, where every event would wake all")
                .isLessThan(mostPackets + followers);

        rig.gatewayHost(0).starve(0);
        for (int second = 0; second < 120 && IntStream.of(heard).min().orElseThrow() < 100; second++) {
            rig.run(1000);
        }
        assertThat(heard).containsOnly(100);
        assertThat(clients).allMatch(client -> client.reconnects() == 0);
    }

    @Test
    void aNewListingReachesEveryClientAndIsHeldOnce() {
        Crowd crowd = onFirstGateway();
        rig.venue.split();
        rig.run(100);

        assertThat(crowd.clients.getFirst().markets().listing().partitions()).isEqualTo(FakeVenue.PARTITIONS + 1);
        assertThat(crowd.clients.stream().map(Client::markets).distinct()).hasSize(1);
    }
}
