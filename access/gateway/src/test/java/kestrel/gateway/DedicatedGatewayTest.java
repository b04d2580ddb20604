package kestrel.gateway;

import static kestrel.gateway.Rig.buy;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.client.ClientOptions;
import kestrel.client.Event;
import kestrel.platform.Address;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.client.GatewayMessage.Dedicated;
import kestrel.simworld.Host;
import org.junit.jupiter.api.Test;

/** Four gateways, of which the last two are dedicated to partition 1, which has the odd accounts. Clients list them all. */
class DedicatedGatewayTest {
    private static final List<Address> ALL = IntStream.range(0, 4)
            .mapToObj(i -> new Address("dedicated-" + i, 1))
            .toList();
    private static final Accounts ODD = Accounts.modulo(FakeVenue.PARTITIONS, 1);

    private final Rig rig = new Rig();
    private final FakeBackend[] backends = new FakeBackend[ALL.size()];
    private final Gateway[] gateways = new Gateway[ALL.size()];
    private long lastId;

    DedicatedGatewayTest() {
        IntStream.range(0, ALL.size()).forEach(this::start);
        rig.run(50);
    }

    @Test
    void clientsSpreadOverTheirPartitionsGatewaysWhateverTheirLists() {
        List<Rig.User> users = IntStream.range(0, 200)
                .mapToObj(i -> rig.connect(listing(i).accounts(ODD)))
                .toList();
        rig.run(30_000);

        assertThat(backends[0].forwarded + backends[1].forwarded).isLessThan(users.size());
        assertThat(List.of(gateways[2], gateways[3])).allMatch(gateway -> gateway.connections() > 70);
        assertThat(users).allMatch(user -> user.client.reconnects() == 0);
    }

    @Test
    void gatewaysThatAreBothSlowDoNotSendTheirClientsToAnotherPartitions() {
        Rig.User user = rig.connect(listing(2).accounts(ODD));
        Stream.of(backends[2], backends[3]).forEach(backend -> backend.lostShards.add(2));
        trade(user, 5000);

        assertThat(user.client.reconnects()).isZero();
    }

    @Test
    void aBusyClientsStandbyIsItsPartitionsOtherGatewayAlsoWhereTheListHasThatLast() {
        Rig.User user = rig.connect(listing(3).accounts(ODD));
        trade(user, 2000);
        assertThat(Stream.of(gateways).map(Gateway::connections)).containsExactly(0, 0, 1, 1);

        host(3).pause(Duration.ofSeconds(3));
        trade(user, 100);
        assertThat(user.client.describe()).contains("dedicated-2");
    }

    @Test
    void withBothDownItUsesAnotherPartitionsUntilEitherIsBack() {
        Rig.User user = rig.connect(listing(2).accounts(ODD));
        host(2).kill();
        host(3).kill();
        trade(user, 1000);
        assertThat(user.of(Event.RESTING)).hasSize((int) lastId);

        start(3);
        rig.run(60_000);
        assertThat(user.client.describe()).contains("dedicated-3");
    }

    @Test
    void aClientThatListsOnlyAnotherPartitionsIsServedWithoutAWait() {
        Rig.User user = rig.new User(new ClientOptions(ALL.subList(0, 2), "trader", "secret").accounts(ODD));
        rig.run(50);

        assertThat(user.client.isReady()).isTrue();
    }

    @Test
    void aClientOfSeveralPartitionsAndAnApisSessionKeepTheirFirst() {
        assertThat(rig.connect(listing(0)).client.describe()).contains("dedicated-0");
        assertThat(rig.connect(listing(0).accounts(ODD).keepsFirstGateway())
                        .client
                        .describe())
                .contains("dedicated-0");
    }

    @Test
    void aGatewayWithNoClientsReadsItsOwnPartition() {
        rig.run(10_000);

        assertThat(Stream.of(backends).map(backend -> backend.wantedPartitions)).containsExactly(1L, 1L, 2L, 2L);
    }

    private void trade(Rig.User user, int millis) {
        for (int passed = 0; passed < millis; passed += 10) {
            user.send(buy(1, ++lastId, 0));
            rig.run(10);
        }
    }

    private void start(int index) {
        backends[index] = new FakeBackend(rig.venue);
        backends[index].dedicatedTo = Dedicated.partitionOf(index, ALL.size(), FakeVenue.PARTITIONS);
        gateways[index] = rig.startGateway(ALL.get(index), backends[index]);
    }

    private Host host(int index) {
        return rig.world.host(ALL.get(index).host());
    }

    private static ClientOptions listing(int first) {
        List<Address> order = new ArrayList<>(ALL);
        Collections.rotate(order, -first);
        return new ClientOptions(order, "trader", "secret");
    }
}
