package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import kestrel.client.Client;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.protocol.Outcome;
import kestrel.protocol.Reason;
import kestrel.protocol.Removal;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.AccountCall.Timer.Step;
import kestrel.protocol.funds.AccountReply.TimerState;
import kestrel.protocol.funds.AccountReply.TimerState.State;
import kestrel.simworld.Host;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Accounts 3 and 5, of partition 1, have a bid each, and account 4 offers at 20. That partition leaves and returns. */
class AbsentTimersTest extends FixScene {
    private static final long NAME = 1;
    private static final Duration OUTAGE = Duration.ofSeconds(60);

    enum Absence {
        KILLED,
        PAUSED,
        FOLLOWERS_PAUSED,
        CUT_FROM_THE_ORDER_LOG
    }

    private final List<Report> reports = new ArrayList<>();
    private final Host host = world.host("guarded");
    private final Client client = host.start(platform -> new Client(
            platform,
            cluster.blueprint.clientOptions(0).accounts(Accounts.range(3, 5)),
            report -> reports.add(report.copy())));

    AbsentTimersTest() {
        super(TUNING, Long.MAX_VALUE, 2);
    }

    @BeforeEach
    void placeOrders() {
        await(client::isReady);
        offer(bid(3, 1, 10));
        offer(bid(5, 1, 10));
        fromDesk(new Request().limit(4, 1, 0, Side.SELL, TimeInForce.GTC, 20, 100));
        run(100);
    }

    @ParameterizedTest
    @EnumSource
    void anOrderInFlightDoesNotOutliveTheTimer(Absence absence) {
        guard(3, 1000);
        leave(absence, 1500);
        run(800);
        offer(bid(3, 2, 20));
        offer(bid(5, 2, 20));
        await(() -> wasDisconnected(3));

        await(() -> lastOf(3, 2).lastResult || lastOf(3, 2).event == Event.REFUSED);
        run(1000);

        assertThat(reports).noneMatch(report -> report.account == 3 && report.event == Event.FILL);
        // A member that has just started refuses every order until the shards have dialled it.
        if (absence == Absence.KILLED && lastOf(5, 2).reason == Reason.SHARD_RECOVERING) {
            offer(bid(5, 2, 20));
            run(1000);
        }
        assertThat(lastOf(5, 2).outcome).isEqualTo(Outcome.FILLED);
        offer(bid(3, 3, 20));
        await(() -> lastOf(3, 3).outcome == Outcome.FILLED);
    }

    @Test
    void aLeaderThatReturnsRefusesTheFencedSessionsOrders() {
        guard(3, 1000);
        leave(Absence.KILLED, 3000);
        offer(bid(3, 2, 20));

        await(() -> lastOf(3, 2).account != 0);

        assertThat(lastOf(3, 2).reason).isEqualTo(Reason.TIMER_FIRED);
    }

    @ParameterizedTest
    @EnumSource
    void noRenewalIsConfirmedOnceTheTimerHasFired(Absence absence) {
        resultOf(timer(Step.START, 3, 0, 1000));
        leave(absence, 1800);
        run(400);
        CompletableFuture<TimerState> early = timer(Step.RENEW, 3, 1, 0);
        await(() -> wasDisconnected(3));
        CompletableFuture<TimerState> late = timer(Step.RENEW, 3, 1, 0);

        assertThat(List.of(resultOf(early), resultOf(late)))
                .allMatch(answer -> !answer.applied() && answer.state() == State.FIRED);
    }

    @ParameterizedTest
    @EnumSource
    void aTimerThatStartsInTheAbsenceRunsFromItsAnswer(Absence absence) {
        resultOf(timer(Step.START, 3, 0, 2000));
        leave(absence, 3000);
        run(100);

        assertThat(resultOf(timer(Step.START, 5, 0, 1000)).applied()).isTrue();

        run(900);
        assertThat(wasDisconnected(3)).isTrue();
        assertThat(wasDisconnected(5)).isFalse();
        run(200);
        assertThat(wasDisconnected(5)).isTrue();
    }

    /** Zero stands for a stop. */
    @ParameterizedTest
    @ValueSource(longs = {0, 60_000})
    void aChangeThatTheOrderLogMissedIsAnsweredWithTheFiring(long millis) {
        resultOf(timer(Step.START, 3, 0, 1000));
        leave(Absence.CUT_FROM_THE_ORDER_LOG, 3000);
        CompletableFuture<TimerState> change = timer(millis == 0 ? Step.STOP : Step.START, 3, 1, millis);
        run(100);
        partition().stream().filter(Machine::leads).forEach(leader -> leader.stop(false, Duration.ofSeconds(1)));

        assertThat(resultOf(change).state()).isEqualTo(State.FIRED);
        assertThat(wasDisconnected(3)).isTrue();
    }

    @Test
    void aTimerWhoseStopWasConfirmedCancelsNothing() {
        resultOf(timer(Step.START, 3, 0, 2000));
        orderLog().forEach(member -> member.stop(false, Duration.ofSeconds(1)));
        assertThat(resultOf(timer(Step.STOP, 3, 1, 0)).applied()).isTrue();

        leave(Absence.KILLED, OUTAGE.toMillis());
        run(8000);

        assertThat(wasDisconnected(3)).isFalse();
    }

    @Test
    void aTimerWhoseRenewalWaitsForTheOrderLogDoesNotFire() {
        resultOf(timer(Step.START, 3, 0, 200));
        orderLog().forEach(member -> member.host.pause(Duration.ofSeconds(3)));

        assertThat(resultOf(timer(Step.RENEW, 3, 1, 0)).applied()).isTrue();
    }

    @Test
    void aRenewalThatWaitsForTheOrderLogDoesNotKeepADeadClientsTimerRunning() {
        guard(3, 1000);
        orderLog().forEach(member -> member.host.pause(Duration.ofSeconds(3)));
        run(300);
        host.pause(OUTAGE);

        run(2800);

        assertThat(labelsOf(3)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void timersRunOnThroughChangesOfTheOrderLogsLeader(boolean allMembers) {
        resultOf(timer(Step.START, 3, 0, 10_000));
        leave(Absence.KILLED, OUTAGE.toMillis());
        long since = world.nanos();
        for (int change = 0; change < 2; change++) {
            run(3500);
            orderLog().stream()
                    .filter(member -> allMembers || member.leads())
                    .forEach(member -> member.stop(false, Duration.ofMillis(500)));
        }

        await(() -> wasDisconnected(3));

        assertThat(Duration.ofNanos(world.nanos() - since).toMillis()).isBetween(10_000L, 10_400L);
    }

    private void leave(Absence absence, long millis) {
        Duration duration = Duration.ofMillis(millis);
        Consumer<Machine> fault = switch (absence) {
            case KILLED -> member -> member.stop(false, duration);
            case PAUSED, FOLLOWERS_PAUSED -> member -> member.host.pause(duration);
            case CUT_FROM_THE_ORDER_LOG ->
                member -> new NetworkFaults(world)
                        .cutBothWays(
                                List.of(member.host),
                                orderLog().stream().map(other -> other.host).toList(),
                                duration);
        };
        partition().stream()
                .filter(member -> absence != Absence.FOLLOWERS_PAUSED || !member.leads())
                .forEach(fault);
    }

    private void guard(long account, long millis) {
        List<CompletableFuture<Boolean>> asked = new ArrayList<>();
        host.post(() -> asked.add(client.cancelOnDisconnect(account, NAME, Duration.ofMillis(millis))));
        await(() -> !asked.isEmpty() && asked.getFirst().isDone());
    }

    private CompletableFuture<TimerState> timer(Step step, long account, long generation, long millis) {
        List<CompletableFuture<TimerState>> asked = new ArrayList<>();
        host.post(() -> asked.add(client.timer(step, account, NAME, generation, millis)));
        await(() -> !asked.isEmpty());
        return asked.getFirst();
    }

    private TimerState resultOf(CompletableFuture<TimerState> call) {
        await(call::isDone);
        return call.join();
    }

    private void offer(Request request) {
        host.post(() -> assertThat(client.offer(request, 0)).isTrue());
        run(1);
    }

    private static Request bid(long account, long id, long price) {
        return new Request().limit(account, id, 0, Side.BUY, TimeInForce.GTC, price, 1);
    }

    private boolean wasDisconnected(long account) {
        return reports.stream().anyMatch(report -> report.account == account && report.removal == Removal.DISCONNECT);
    }

    /** An empty report if it has had none. */
    private Report lastOf(long account, long id) {
        return reports.stream()
                .filter(report -> report.account == account && report.clientOrderId == id)
                .reduce(new Report(), (_, later) -> later);
    }

    private List<Machine> partition() {
        return cluster.holders(ServiceNames.funds(1));
    }

    private List<Machine> orderLog() {
        return cluster.holders(ServiceNames.ORDER);
    }
}
