package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import kestrel.client.Client;
import kestrel.client.TransferBatch;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.protocol.Breaker;
import kestrel.protocol.PairState;
import kestrel.protocol.Protection;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.Call;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.RevokeKey;
import kestrel.protocol.operate.SetFrozen;
import kestrel.protocol.operate.SetHalted;
import kestrel.protocol.operate.SetPairState;
import kestrel.protocol.operate.SetProtection;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Of three partitions, the first has account 3, the second 4, and the third 5, which offers at 20. An operator stops things without one. */
class StopgapTest extends FixScene {
    private static final Duration OUTAGE = Duration.ofSeconds(5);

    private long lastId = 100;
    private int operators;

    StopgapTest() {
        super(TUNING, Long.MAX_VALUE, 3);
    }

    @BeforeEach
    void offer() {
        fromDesk(new Request().limit(5, 1, 0, Side.SELL, TimeInForce.GTC, 20, 100));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHaltHoldsInEveryPartitionUntilItIsLifted(boolean ofOnePair) {
        lose(0);

        operate(ofOnePair ? new SetPairState(0, PairState.HALTED) : new SetHalted(true));

        assertThat(cluster.isLive()).isFalse();
        assertThat(buys(4)).isFalse();
        assertThat(ask(Client::venue).listing().pairs().getFirst().state()).isEqualTo(PairState.HALTED);
        members(1).forEach(member -> member.stop(true, Duration.ofSeconds(1)));
        await(cluster::isLive);
        assertThat(List.of(buys(3), buys(4))).containsOnly(false);
        operate(ofOnePair ? new SetPairState(0, PairState.OPEN) : new SetHalted(false));
        assertThat(List.of(buys(3), buys(4))).containsOnly(true);
    }

    @Test
    void aFreezeCancelsTheAccountsOrdersAndHoldsUntilItIsLifted() {
        fromDesk(new Request().limit(4, 1, 0, Side.BUY, TimeInForce.GTC, 10, 1));
        lose(0);

        operate(new SetFrozen(4, true));

        assertThat(cluster.isLive()).isFalse();
        run(100);
        assertThat(labelsOf(4)).isEmpty();
        assertThat(List.of(buys(4), buys(7))).containsExactly(false, true);
        await(cluster::isLive);
        assertThat(buys(4)).isFalse();
        operate(new SetFrozen(4, false));
        assertThat(buys(4)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void aRevocationEndsTheKeysConnections(int absent) {
        ScriptedFirm thief = limited(firm("THIEF"), 100).logOn(0, "|9002=4");
        lose(absent);

        operate(new RevokeKey("slow"));

        assertThat(cluster.isLive()).isFalse();
        thief.expect("35=5");
        await(cluster::isLive);
        run(100);
        assertThat(ask(Client::venue).key("slow")).matches(key -> key != null && key.revoked());
    }

    @Test
    void whatPartitionZeroAcceptsBeforeItHearsOfAHaltDoesNotTrade() {
        NetworkFaults faults = new NetworkFaults(world);
        Duration cut = Duration.ofMillis(1990);
        members(0)
                .forEach(member -> cluster.holders(ServiceNames.ORDER)
                        .forEach(other -> faults.cutBothWays(List.of(member.host), List.of(other.host), cut)));
        members(0).forEach(member -> faults.cutBothWays(List.of(member.host), List.of(gateway(0).host), cut));
        members(0).forEach(member -> world.network().reset(member.host, 1));
        CompletableFuture<?> halt = begin(client -> client.operate(new SetHalted(true)));
        await(halt::isDone);
        assertThat(halt).isCompleted();

        assertThat(buys(3)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aWithdrawalThatWaitedForAPartitionMeetsTheHalt(int absent) {
        lose(absent);
        operate(new SetHalted(true));

        CompletableFuture<?> withdrawal = begin(client ->
                client.transfer(new TransferBatch("out", List.of(new Call.Transfers.Row(3 + absent, 0, -1))), _ -> {}));
        await(withdrawal::isDone);

        assertThat(withdrawal.exceptionNow()).hasMessageContaining("venue_halted");
    }

    @Test
    void aPartitionThatWasAwayTooObeysBeforePartitionZeroIsBack() {
        members(0).forEach(member -> member.stop(false, Duration.ofSeconds(100)));
        lose(1);
        operate(new SetHalted(true));

        await(() -> members(1).stream().anyMatch(Machine::leads));

        assertThat(buys(4)).isFalse();
    }

    @Test
    void manyFreezesOutlastARestartOfEverything() {
        lose(0);
        List<Long> accounts = LongStream.range(4, ACCOUNTS)
                .filter(each -> each % 3 != 0)
                .boxed()
                .toList();
        ask(client -> CompletableFuture.allOf(accounts.stream()
                .map(account -> client.operate(new SetFrozen(account, true)))
                .toArray(CompletableFuture<?>[]::new)));

        cluster.machines.stream()
                .filter(machine -> machine.host.isRunning())
                .forEach(machine -> machine.stop(true, Duration.ofSeconds(1)));
        await(cluster::isLive);
        run(500);

        assertThat(ask(Client::venue).frozen()).isEqualTo(accounts);
    }

    @Test
    void aFreezeInTheAbsentPartitionIsNotConfirmedUntilThatObeys() {
        lose(0);

        operate(new SetFrozen(3, true));

        assertThat(members(0)).anyMatch(Machine::leads);
        assertThat(buys(3)).isFalse();
    }

    @Test
    void aPairThatIsHaltedInABreakersPauseUncrossesOnlyOnceItIsOpened() {
        operate(new SetProtection(0, Protection.NONE.with(new Breaker(1000, 60_000, 4000))));
        assertThat(buys(4)).isTrue();
        fromDesk(new Request().limit(7, 1, 0, Side.BUY, TimeInForce.GTC, 5, 1));
        fromDesk(new Request().limit(7, 2, 0, Side.BUY, TimeInForce.GTC, 1, 1));
        fromDesk(new Request().limit(5, 2, 0, Side.SELL, TimeInForce.GTC, 5, 1));
        long before = unitsOf(5);
        lose(0);
        operate(new SetHalted(true));

        run(2000);
        fromDesk(new Request().cancel(7, 3, 0, 2));
        await(cluster::isLive);
        run(1000);

        assertThat(unitsOf(5)).isEqualTo(before);
        operate(new SetHalted(false));
        run(100);
        assertThat(unitsOf(5)).isEqualTo(before - 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFreezeUnderTheIdOfOneThatHasBeenLiftedHolds(boolean wasStopgap) {
        if (wasStopgap) {
            lose(0);
        }
        ask(client -> client.operate(77, new SetFrozen(4, true)));
        await(cluster::isLive);
        operate(new SetFrozen(4, false));
        lose(0);

        ask(client -> client.operate(77, new SetFrozen(4, true)));

        assertThat(buys(4)).isFalse();
        await(cluster::isLive);
        run(1000);
        assertThat(buys(4)).isFalse();
    }

    @Test
    void aStopThatDoesNotFitIsDeclined() {
        lose(0);

        assertThatThrownBy(() -> operate(new RevokeKey("nobody"))).hasMessageContaining("no key named nobody");
    }

    private void lose(int partition) {
        members(partition).stream().skip(1).forEach(member -> member.stop(false, OUTAGE));
        run(1500);
    }

    private void operate(Operation operation) {
        ask(client -> client.operate(operation));
    }

    /** Whether an order of the account gets a lot of the offer. */
    private boolean buys(long account) {
        long before = unitsOf(5);
        fromDesk(new Request().limit(account, ++lastId, 0, Side.BUY, TimeInForce.IOC, 20, 1));
        run(1500);
        return unitsOf(5) < before;
    }

    private long unitsOf(long account) {
        return ask(client -> client.balances(account)).getFirst().total();
    }

    /** Through the first gateway. */
    private CompletableFuture<?> begin(Function<Client, CompletableFuture<?>> call) {
        List<CompletableFuture<?>> begun = new ArrayList<>();
        world.host("operator-" + ++operators).start(platform -> {
            Client client =
                    new Client(platform, cluster.blueprint.clientOptions(0).accounts(Accounts.none()), _ -> {});
            begun.add(call.apply(client));
            return client;
        });
        return begun.getFirst();
    }

    private List<Machine> members(int partition) {
        return cluster.holders(ServiceNames.funds(partition));
    }
}
