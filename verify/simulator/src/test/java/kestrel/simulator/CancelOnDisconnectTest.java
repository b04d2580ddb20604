package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import kestrel.client.Client;
import kestrel.client.ClientOptions;
import kestrel.client.Event;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.AccountCall.Timer.Step;
import kestrel.simworld.Host;
import org.junit.jupiter.api.Test;

/** An order is accepted under cancel on disconnect only while its timer runs, and a timer fires only for a silent client. */
class CancelOnDisconnectTest extends FixScene {
    private static final Duration GRACE = Duration.ofMillis(500);

    private final ScriptedFirm firm = limited(firm("GUARDED"), 1);
    private final Program program = new Program("program");

    @Test
    void aFixOrderIsRefusedWhileTheRateKeepsItsFiredTimerFromStarting() {
        firm.logOn(0, "|9001=500").send(buy("first", 1, 1, 10)).expect("150=0");
        program.useUpCalls();
        gateway(0).host.pause(Duration.ofMillis(1500));
        run(2000);
        answerTestRequests();
        firm.send(buy("second", 1, 1, 10)).expect("150=8|58=timer_fired retry=Y");

        run(20_000);
        answerTestRequests();
        firm.send(buy("third", 1, 1, 10)).expect("150=0");
        firm.hangUp();
        run(2000);
        assertThat(labelsOf(1)).isEmpty();
    }

    @Test
    void soIsAProgramsOrderThoughItsCancelGoesThrough() {
        program.get(client -> client.cancelOnDisconnect(1, 0, GRACE));
        program.send(order(2, 1));
        program.useUpCalls();
        program.host.pause(Duration.ofMillis(1500));
        run(2000);

        assertThat(program.send(order(1, 2))).isEqualTo("timer_fired");
        assertThat(program.send(new Request().cancel(2, 3, 0, 1))).isEmpty();
        run(20_000);
        assertThat(program.send(order(1, 4))).isEmpty();
        program.host.kill();
        run(2000);
        assertThat(labelsOf(1)).isEmpty();
    }

    @Test
    void aLogonsTimerThatFoundNoRoomStartsOnceThereIsSome() {
        ann.send(buy("old", 1, 1, 10)).expect("150=0");
        ann.logOut();
        ask(client -> CompletableFuture.allOf(LongStream.range(0, 4096)
                        .mapToObj(name -> client.cancelAfter(2, name, Duration.ofHours(1)))
                        .toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> true));
        ann.logOn(0, "|9001=500").expect("148=no_timer");
        run(2000);
        ask(client -> client.cancelAfter(2, 0, Duration.ZERO));
        run(2000);

        assertThat(ann.sync()).isEmpty();
        ann.hangUp();
        run(2000);
        assertThat(labelsOf(1)).isEmpty();
    }

    @Test
    void aTimerThatTheFirmStartsItselfIsNoLongerRenewedForIt() {
        ask(client -> client.cancelOnDisconnect(1, 0, GRACE));
        fromDesk(order(1, 1));
        long generation = ask(client -> client.timer(Step.RENEW, 1, 0, 0, 0)).generation();

        assertThat(ask(client -> client.timer(Step.START, 1, 0, generation, 1000))
                        .applied())
                .isTrue();
        run(3000);

        assertThat(labelsOf(1)).isEmpty();
    }

    @Test
    void noOrderOvertakesTheFirstStartOfItsTimer() {
        program.useUpCalls();
        var _ = program.ask(client -> client.cancelOnDisconnect(1, 0, GRACE));
        List<Boolean> taken = new ArrayList<>();
        program.host.post(() -> taken.add(program.client.offer(order(1, 1), 0)));
        run(1000);

        assertThat(taken).containsExactly(false);
    }

    @Test
    void norTheStartThatFollowsAStop() {
        program.get(client -> client.cancelOnDisconnect(1, 0, GRACE));
        List<Boolean> taken = new ArrayList<>();
        program.get(client -> {
            var _ = client.cancelOnDisconnect(1, 0, Duration.ZERO);
            CompletableFuture<Boolean> start = client.cancelOnDisconnect(1, 0, GRACE);
            taken.add(client.offer(order(1, 1), 0));
            return start;
        });

        assertThat(taken).containsExactly(false);
    }

    @Test
    void aCancelDoesNotWaitForAFiredTimersChangeThatWaitsForTheRate() {
        program.get(client -> client.cancelOnDisconnect(1, 0, GRACE));
        program.useUpCalls();
        CompletableFuture<Boolean> change =
                program.ask(client -> client.cancelOnDisconnect(1, 0, GRACE.multipliedBy(2)));
        run(100);
        program.host.pause(Duration.ofMillis(1500));
        run(2000);

        assertThat(program.send(new Request().cancel(2, 3, 0, 1))).isEmpty();
        assertThat(change).isNotDone();
    }

    @Test
    void aTimerIsRenewedWhileItsChangeWaitsForTheRate() {
        program.get(client -> client.cancelOnDisconnect(1, 0, GRACE));
        program.send(order(1, 1));
        program.useUpCalls();

        program.get(client -> client.cancelOnDisconnect(1, 0, Duration.ofSeconds(30)));
        assertThat(labelsOf(1)).hasSize(1);
    }

    @Test
    void soIsTheOneThatAnEarlierConnectionLeft() {
        firm.logOn(0, "|9001=1000").send(buy("quote", 1, 1, 10)).expect("150=0");
        program.useUpCalls();
        firm.logOn(1, "|9001=2000");
        run(20_000);

        assertThat(labelsOf(1)).containsExactly("quote");
    }

    @Test
    void renewalsDoNotWaitForTheirAnswers() {
        program.get(client -> client.cancelOnDisconnect(1, 0, GRACE));
        program.send(order(1, 1));
        world.network().cut(gateway(1).host, program.host);
        run(1000);
        var _ = program.ask(client -> client.cancelOnDisconnect(1, 0, GRACE.multipliedBy(2)));
        run(2000);
        world.network().healAll();
        run(1000);

        assertThat(labelsOf(1)).hasSize(1);
    }

    @Test
    void aRenewalTellsOfAFiringThoughAnotherProgramHasStartedTheTimerSince() {
        Program other = new Program("other");
        assertThat(program.cancelAfter(GRACE)).isFalse();
        assertThat(program.cancelAfter(GRACE)).isTrue();
        run(1000);
        assertThat(other.cancelAfter(GRACE)).isFalse();

        assertThat(program.cancelAfter(GRACE)).isFalse();
        assertThat(program.cancelAfter(Duration.ZERO)).isTrue();
        assertThat(program.cancelAfter(Duration.ZERO)).isFalse();
    }

    @Test
    void aTimerThatTwoProgramsShareRunsUntilBothAreGone() {
        Program other = new Program("other");
        program.get(client -> client.cancelOnDisconnect(1, 0, GRACE));
        other.get(client -> client.cancelOnDisconnect(1, 0, GRACE));
        program.send(order(1, 1));
        run(1000);
        other.host.kill();
        run(2000);
        assertThat(labelsOf(1)).hasSize(1);

        program.host.kill();
        run(1000);
        assertThat(labelsOf(1)).isEmpty();
    }

    /** A sync would wait for the key's rate. */
    private void answerTestRequests() {
        firm.send("35=1|112=end");
        for (Map<Integer, String> message = firm.next(); !"end".equals(message.get(112)); message = firm.next()) {
            if ("1".equals(message.get(35))) {
                firm.send("35=0|112=" + message.get(112));
            }
        }
    }

    private static Request order(long account, long id) {
        return new Request().limit(account, id, 0, Side.BUY, TimeInForce.GTC, 10, 1);
    }

    /** A user of the Java client with the firm's key, on the second gateway alone. */
    private final class Program {
        final Host host;
        final Client client;
        private final List<String> answers = new ArrayList<>();

        Program(String name) {
            ClientOptions options = new ClientOptions(
                            List.of(Objects.requireNonNull(gateway(1).process.clientAddress())),
                            "slow",
                            Blueprint.SECRET)
                    .accounts(Accounts.none());
            host = world.host(name);
            client = host.start(platform -> new Client(
                    platform,
                    options,
                    report -> answers.add(report.event == Event.ACCEPTED ? "" : report.reasonText())));
            await(client::isReady);
        }

        boolean cancelAfter(Duration timeout) {
            return get(asked -> asked.cancelAfter(1, 0, timeout));
        }

        /** For about 15 seconds. */
        void useUpCalls() {
            get(asked -> asked.fills(1, 1000));
        }

        /** Returns why it was not accepted, if it was not. */
        String send(Request request) {
            answers.clear();
            host.post(() -> assertThat(client.offer(request, 0)).isTrue());
            await(() -> !answers.isEmpty());
            return answers.getFirst();
        }

        <T> CompletableFuture<T> ask(Function<Client, CompletableFuture<T>> question) {
            CompletableFuture<Client> turn = new CompletableFuture<>();
            host.post(() -> turn.complete(client));
            return turn.thenCompose(question);
        }

        <T> T get(Function<Client, CompletableFuture<T>> question) {
            CompletableFuture<T> answer = ask(question);
            await(answer::isDone);
            return answer.join();
        }
    }
}
