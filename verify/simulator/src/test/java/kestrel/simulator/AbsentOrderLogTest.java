package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import kestrel.client.Client;
import kestrel.client.TransferBatch;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.Balance;
import kestrel.protocol.funds.Call;
import kestrel.protocol.operate.RevokeKey;
import kestrel.protocol.operate.SetFrozen;
import kestrel.protocol.operate.SetHalted;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A restore ends where the order log does, so nothing that must last is confirmed before that log has it. */
class AbsentOrderLogTest extends FixScene {
    private static final long OPENING = 1_000_000;
    private static final long OUTAGE_MILLIS = 4000;

    AbsentOrderLogTest() {
        super(TUNING, Long.MAX_VALUE, 2);
    }

    @ParameterizedTest
    @CsvSource({"4, 7", "5, 7", "5, -7"})
    void aTransferIsConfirmedOnlyOnceTheOrderLogHasIt(long account, long units) {
        assertWaitsForOrderLog(client -> client.transfer(transfer(account, units), _ -> {}));

        assertThat(balanceOf(account)).isEqualTo(OPENING + units);
    }

    @Test
    void soIsAFreeze() {
        assertWaitsForOrderLog(client -> client.operate(new SetFrozen(4, true)));
    }

    @Test
    void soIsARevocation() {
        limited(firm("SLOW"), 10);

        assertWaitsForOrderLog(client -> client.operate(new RevokeKey("slow")));
    }

    @Test
    void aTransferHasNoEffectWhileTheOrderLogIsKnownToBeAway() {
        orderLog().forEach(member -> member.stop(true, Duration.ofSeconds(6)));
        run(3000);

        CompletableFuture<?> answer = begin(client -> client.transfer(transfer(4, 7), _ -> {}));
        run(1000);

        assertThat(balanceOf(4)).isEqualTo(OPENING);
        await(answer::isDone);
        assertThat(balanceOf(4)).isEqualTo(OPENING + 7);
    }

    @Test
    void aFreezeHoldsAndTiesNobodyToPartitionZero() {
        fromDesk(new Request().limit(3, 1, 0, Side.BUY, TimeInForce.GTC, 11, 1));
        fromDesk(new Request().limit(5, 1, 0, Side.BUY, TimeInForce.GTC, 10, 1));
        run(100);
        orderLog().forEach(member -> member.stop(false, Duration.ofSeconds(5)));
        run(3000);
        var _ = begin(client -> client.operate(new SetFrozen(3, true)));
        run(500);
        cluster.holders(ServiceNames.funds(0)).forEach(member -> member.stop(false, Duration.ofMinutes(1)));
        run(4000);

        fromDesk(new Request().limit(7, 1, 0, Side.SELL, TimeInForce.IOC, 10, 2));

        assertThat(List.of(balanceOf(3), balanceOf(5))).containsExactly(OPENING, OPENING + 1);
    }

    @Test
    void aHaltReturnsAndHoldsThoughPartitionZeroIsLostBeforeTheOrderLogHasIt() {
        fromDesk(new Request().limit(5, 1, 0, Side.BUY, TimeInForce.GTC, 10, 1));
        run(100);
        orderLog().forEach(member -> member.stop(false, Duration.ofSeconds(5)));
        run(3000);
        ask(client -> client.operate(new SetHalted(true)));
        cluster.holders(ServiceNames.funds(0)).forEach(member -> member.stop(false, Duration.ofMinutes(1)));
        run(4000);

        fromDesk(new Request().limit(7, 1, 0, Side.SELL, TimeInForce.IOC, 10, 1));

        assertThat(balanceOf(5)).isEqualTo(OPENING);
    }

    private void assertWaitsForOrderLog(Function<Client, CompletableFuture<?>> call) {
        orderLog().forEach(member -> member.host.pause(Duration.ofMillis(OUTAGE_MILLIS)));
        CompletableFuture<?> answer = begin(call);

        run(OUTAGE_MILLIS - 100);
        assertThat(answer).isNotDone();
        await(answer::isDone);
        assertThat(answer).isCompleted();
    }

    private CompletableFuture<?> begin(Function<Client, CompletableFuture<?>> call) {
        List<CompletableFuture<?>> begun = new ArrayList<>();
        world.host("operator").start(platform -> {
            Client client =
                    new Client(platform, cluster.blueprint.clientOptions(0).accounts(Accounts.none()), _ -> {});
            begun.add(call.apply(client));
            return client;
        });
        return begun.getFirst();
    }

    private static TransferBatch transfer(long account, long units) {
        return new TransferBatch("late", List.of(new Call.Transfers.Row(account, 0, units)));
    }

    private long balanceOf(long account) {
        return ask(client -> client.balances(account)).stream()
                .filter(row -> row.asset() == 0)
                .mapToLong(Balance::total)
                .sum();
    }

    private List<Machine> orderLog() {
        return cluster.holders(ServiceNames.ORDER);
    }
}
