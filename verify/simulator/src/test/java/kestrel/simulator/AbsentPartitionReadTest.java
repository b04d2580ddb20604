package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import kestrel.client.Client;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.stream.StreamSpec;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.Balance;
import kestrel.protocol.funds.Fate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Account 2, in partition 0, bids for two lots. Partition 1, with Bob's account, goes away. */
class AbsentPartitionReadTest extends FixScene {
    private static final Duration OUTAGE = Duration.ofSeconds(60);
    private static final long OPENING = 1_000_000;

    private int readers;

    AbsentPartitionReadTest() {
        super(TUNING, Long.MAX_VALUE, 2);
    }

    @BeforeEach
    void bid() {
        ann.send(buy("22", 2, 2, 10)).expectOnly("150=0");
    }

    @Test
    void anAccountWithAnOpenOrderIsRead() {
        bobSells(1, 10);
        stopPartition();

        assertThat(bought(read(client -> client.balances(2)).resultNow())).isEqualTo(1);
        assertThat(read(client -> client.openOrders(2, 0)).resultNow().rows()).hasSize(1);
        assertThat(read(client -> client.fate(2, 22)).resultNow().state()).isEqualTo(Fate.State.OPEN);
    }

    @Test
    void aToolThatReadsALaneHoldsNoReadUp() {
        List<String> members = cluster.blueprint.spec().members(0);
        cluster.watcher.post(() -> cluster.inspector.open(
                new StreamSpec(ServiceNames.funds(0), 0, 0, StreamSpec.TIP_NANOS), members, null));
        run(100);
        stopPartition();

        assertThat(bought(read(client -> client.balances(2)).resultNow())).isZero();
    }

    @Test
    void onlyTheAccountWhoseCancelWaitsToBeMatchedIsRefused() {
        fromDesk(new Request().limit(4, 44, 0, Side.BUY, TimeInForce.GTC, 9, 1));
        // The desk waits only for the acknowledgement, and an order that is still unmatched would rightly hold up its
        // account.
        assertThat(read(client -> client.openOrders(4, 0)).resultNow().rows()).hasSize(1);
        stopPartition();
        ann.send(cancel("c", "22", 2));
        run(100);

        assertPending(read(client -> client.openOrders(2, Request.ALL_PAIRS)));
        assertThat(read(client -> client.openOrders(4, Request.ALL_PAIRS))
                        .resultNow()
                        .rows())
                .hasSize(1);
    }

    @Test
    void aReadWaitsForAFillThatOnlyOneTwinHasTold() {
        fillThroughOneTwin();
        assertPending(read(client -> client.balances(2)));

        world.network().healAll();
        run(1000);
        assertThat(bought(read(client -> client.balances(2)).resultNow())).isEqualTo(1);
    }

    @Test
    void aTwinThatHasLostWhatItToldDoesNotVouchForItself() {
        Machine teller = fillThroughOneTwin();
        teller.stop(true, Duration.ofMillis(100));
        world.network().heal(teller.host, leader().host);
        run(5000);

        assertThat(teller.host.isRunning()).isTrue();
        assertPending(read(client -> client.balances(2)));
    }

    /** Ann hears of a fill that neither the other twin nor her funds leader has, and then nobody can work it out again. */
    private Machine fillThroughOneTwin() {
        List<String> names = cluster.blueprint.venue().placement().twins().getFirst();
        List<Machine> twins = cluster.machines.stream()
                .filter(machine -> names.contains(machine.process.name()))
                .toList();
        Machine teller = twins.getFirst();
        world.network().cut(teller.host, leader().host);
        otherPartition().forEach(member -> world.network().cut(member.host, twins.getLast().host));
        bob.send(buy("hit", BOB, 1, 10).replace("|54=1", "|54=2"));
        ann.expect("150=F|11=22");
        otherPartition().forEach(member -> member.stop(true, OUTAGE));
        return teller;
    }

    private <T> CompletableFuture<T> read(Function<Client, CompletableFuture<T>> question) {
        List<CompletableFuture<T>> asked = new ArrayList<>();
        world.host("reader-" + ++readers).start(platform -> {
            Client reader = new Client(
                    platform,
                    cluster.blueprint.clientOptions(0).accounts(Accounts.none()).refusesStuckReads(),
                    _ -> {});
            asked.add(question.apply(reader));
            return reader;
        });
        await(() -> asked.getFirst().isDone());
        return asked.getFirst();
    }

    private static void assertPending(CompletableFuture<?> read) {
        assertThat(read).isCompletedExceptionally();
        assertThat(read.exceptionNow()).hasMessageStartingWith("results_pending");
    }

    private static long bought(List<Balance> balances) {
        return balances.stream()
                        .filter(row -> row.asset() == 0)
                        .mapToLong(Balance::total)
                        .sum()
                - OPENING;
    }

    private List<Machine> otherPartition() {
        return machines(Role.FUNDS).subList(3, 6);
    }

    private void stopPartition() {
        otherPartition().stream().skip(1).forEach(member -> member.stop(false, OUTAGE));
        run(2000);
    }
}
