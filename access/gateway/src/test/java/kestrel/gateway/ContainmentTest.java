package kestrel.gateway;

import static kestrel.gateway.Rig.buy;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.client.Client;
import kestrel.client.ClientException;
import kestrel.client.ClientGroup;
import kestrel.client.ClientOptions;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.client.ReportListener;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.client.ReportCursor;
import org.junit.jupiter.api.Test;

/** What one client does costs only that client. */
class ContainmentTest {
    @Test
    void manyConnectionsThatEachLeaveALittleUnreadAreClosedAndAnotherKeysIsNot() {
        Rig rig = new Rig(1, Limits.DEFAULT, 12 << 20);
        rig.world.network().window(4096);
        List<Rig.User> slow =
                Stream.generate(() -> rig.connect(Rig.optionsFor(0))).limit(20).toList();
        Rig.User other = rig.connect(new ClientOptions(List.of(Rig.ADDRESSES.getFirst()), "operator", "secret"));
        Stream.concat(slow.stream(), Stream.of(other)).forEach(user -> user.host.pause(Duration.ofSeconds(5)));

        int count = 6000;
        for (int id = 1; id <= count; id++) {
            rig.venue.match(buy(1, id, 0));
            rig.run(id % 100 == 0 ? 2 : 0);
        }
        assertThat(rig.gateways[0].connections()).isBetween(2, slow.size() - 1);

        other.finish();
        assertThat(other.client.reconnects()).isZero();
        for (Rig.User user : slow) {
            user.finish();
            assertThat(user.of(Event.RESTING)).hasSize(count);
        }
    }

    @Test
    void theLinksToFundsHoldNoMoreThanTheirPartOfTheHeap() {
        long heapBytes = 384 << 20;
        Rig rig = new Rig(1, Limits.DEFAULT, heapBytes);
        Rig.User user = rig.connect(Rig.optionsFor(0));
        rig.backends[0].unsentBytes = heapBytes / 8 / FakeVenue.PARTITIONS + 1;
        user.send(buy(1, 1, 0));
        rig.run(100);
        assertThat(rig.venue.accepted).isEmpty();

        rig.backends[0].unsentBytes = 0;
        user.finish();
        assertThat(rig.venue.accepted).hasSize(1);
    }

    @Test
    void aSmallHeapHasFewerFeedsForCatchingUpAndAllAreServed() {
        Rig rig = new Rig(1, Limits.DEFAULT, 12 << 20);
        ClientOptions watcher = new ClientOptions(List.of(Rig.ADDRESSES.getLast()), "operator", "secret");
        List<ReportCursor> newestFirst = new ArrayList<>();
        for (int id = 1; id <= 3; id++) {
            newestFirst.addFirst(rig.connect(watcher).client.cursor());
            rig.venue.match(buy(1, id, 0));
            rig.run(20);
        }
        rig.backends[0].reportsHeld = true;
        List<Rig.User> late = new ArrayList<>();
        for (ReportCursor cursor : newestFirst) {
            late.add(rig.connect(Rig.optionsFor(0).from(cursor)));
            rig.run(200);
        }
        assertThat(rig.backends[0].catchUpStreams).isOne();

        rig.backends[0].reportsHeld = false;
        late.forEach(Rig.User::finish);
        assertThat(late).extracting(user -> user.of(Event.RESTING).size()).containsExactly(1, 2, 3);
    }

    @Test
    void aKeyHasItsShareOfModuliAndAnotherKeyHasItsOwn() {
        Rig rig = new Rig();
        List<Rig.User> held = IntStream.range(0, SliceShares.MAX_MODULI)
                .mapToObj(i -> rig.connect(Rig.optionsFor(0).accounts(Accounts.modulo(2 + i, 0))))
                .toList();
        Rig.User surplus = rig.new User(Rig.optionsFor(0).accounts(Accounts.modulo(100, 0)));
        rig.await(() -> surplus.client.describe().contains(SliceShares.RULE));
        assertThat(surplus.client.isReady()).isFalse();
        ClientOptions other = new ClientOptions(List.of(Rig.ADDRESSES.getFirst()), "operator", "secret");
        assertThat(rig.connect(other.accounts(Accounts.modulo(100, 0))).client.isReady())
                .isTrue();

        held.getFirst().host.kill();
        rig.await(surplus.client::isReady);

        Accounts tooMany = IntStream.rangeClosed(0, SliceShares.MAX_MODULI)
                .mapToObj(i -> Accounts.modulo(2 + i, 0))
                .reduce(Accounts.none(), Accounts::plus);
        assertThat(rig.connect(Rig.optionsFor(1).accounts(tooMany)).failure()).isEqualTo("malformed");
    }

    @Test
    void aKeysSlicesAndFurtherModuliAreBounded() {
        SliceShares shares = new SliceShares();
        Accounts many = new Accounts(Collections.nCopies(Accounts.MAX_SLICES, new Accounts.Slice(0, 9, 1, 0)));
        Accounts mixed = Accounts.modulo(2, 0).plus(Accounts.modulo(3, 0));

        assertThat(IntStream.range(0, 1000)
                        .filter(_ -> shares.tryTake("many", many))
                        .count())
                .isEqualTo(SliceShares.MAX_SLICES / Accounts.MAX_SLICES);
        assertThat(IntStream.range(0, 1000)
                        .filter(_ -> shares.tryTake("mixed", mixed))
                        .count())
                .isEqualTo(SliceShares.MAX_FURTHER_MODULI);
    }

    @Test
    void aListenerThatThrowsStopsOnlyItsOwnClientOfAApisGroup() {
        Rig rig = new Rig();
        List<RuntimeException> bugs = new ArrayList<>();
        List<String> heard = new ArrayList<>();
        List<Client> clients = new ArrayList<>();
        rig.newHost().start(platform -> {
            ClientGroup group = new ClientGroup(platform);
            clients.add(group.add(
                    Rig.options(),
                    new ReportListener() {
                        @Override
                        public void onReport(Report report) {
                            throw new IllegalStateException("a bug");
                        }

                        @Override
                        public void onFailure(ClientException failure) {
                            heard.add(failure.code());
                        }
                    },
                    bugs::add));
            clients.add(group.add(Rig.options(), _ -> heard.add("report"), bugs::add));
            return group;
        });
        rig.await(() -> clients.stream().allMatch(Client::isReady));

        rig.venue.match(buy(1, 1, 0));
        rig.run(100);

        assertThat(bugs).singleElement().extracting(Throwable::getMessage).isEqualTo("a bug");
        assertThat(heard).containsOnlyOnce(ClientException.INTERNAL).contains("report");
        assertThat(clients.getLast().isReady()).isTrue();
    }
}
