package kestrel.gateway;

import static kestrel.gateway.Rig.buy;
import static kestrel.gateway.Rig.sell;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import kestrel.client.Checkpoint;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.protocol.Decoder;
import kestrel.protocol.LaneRecord;
import kestrel.protocol.Request;
import kestrel.protocol.ResultReader;
import kestrel.protocol.client.Accounts;
import kestrel.simworld.Host;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Losing a gateway, and resuming. Times are simulated. */
class FailoverTest {
    private Rig rig = new Rig();

    @Test
    void aClosedConnectionIsReplacedAtOnce() {
        assertThat(gapMillis(() -> rig.gatewayHost(0).kill())).isLessThan(20);
    }

    @Test
    void aPausedGatewayIsLeftAfterTheSilenceLimit() {
        assertThat(gapMillis(() -> rig.gatewayHost(0).pause(Duration.ofSeconds(30))))
                .isBetween(90L, 132L);
    }

    @Test
    void aGatewayThatAnswersButCannotReachFundsIsLeft() {
        assertThat(gapMillis(() -> rig.backends[0].fundsCut = true)).isLessThan(200);
    }

    @Test
    void aGatewayThatAnswersButCannotReachAShardIsLeft() {
        assertThat(gapMillis(() -> rig.backends[0].lostShards.add(0))).isLessThan(200);
    }

    @Test
    void aClientStaysWhenNoGatewayIsBetter() {
        Rig.User user = rig.connect(Rig.options());
        rig.backends[0].lostShards.add(0);
        rig.backends[1].lostShards.add(0);
        rig.run(3000);
        assertThat(user.client.reconnects()).isZero();
    }

    @Test
    void aClientMovesEverMoreRarelyWhileTroubleFollowsItAndQuicklyAgainAfterwards() {
        Rig.User user = rig.connect(Rig.options());
        for (int turn = 0; turn < 100; turn++) {
            int inUse = user.client.describe().contains("gateway-0") ? 0 : 1;
            rig.backends[inUse].lostShards.add(0);
            rig.backends[1 - inUse].lostShards.clear();
            rig.run(300);
        }
        assertThat(user.client.reconnects()).isBetween(5L, 15L);

        rig.backends[0].lostShards.clear();
        rig.backends[1].lostShards.clear();
        rig.run(90_000);
        rig.backends[0].lostShards.add(0);
        assertThat(user.client.describe()).contains("gateway-0");
        rig.run(200);
        assertThat(user.client.describe()).contains("gateway-1");
    }

    @Test
    void aSlowGatewayIsKeptWhileNoOtherAnswers() {
        Rig.User user = rig.connect(Rig.options());
        rig.gatewayHost(1).kill();
        rig.gatewayHost(0).pause(Duration.ofSeconds(2));
        user.send(buy(1, 1, 0));
        user.finish();
        assertThat(user.client.reconnects()).isZero();
    }

    @Test
    void aLogonThatHangsDoesNotKeepTheClientFromAGatewayThatReturns() {
        rig.gatewayHost(0).pause(Duration.ofSeconds(30));
        rig.gatewayHost(1).kill();
        rig.world.after(1_000_000_000, () -> rig.startGateway(1));
        assertThat(rig.connect(Rig.options()).client.describe()).contains("gateway-1");
        assertThat(rig.world.nanos()).isLessThan(2_000_000_000L);
    }

    @Test
    void anIdleCursorAdvancesPastWhatIsLaterTrimmed() {
        Rig.User user = rig.connect(Rig.options().accounts(Accounts.range(1, 1)));
        Checkpoint old = user.client.checkpoint();
        rig.venue.match(buy(2, 1, 0));
        rig.venue.match(buy(2, 2, 0));
        rig.run(1000);
        rig.venue.trimLogs();
        rig.gatewayHost(0).kill();
        user.send(buy(1, 3, 0));
        user.finish();

        assertThat(user.story()).containsExactly("3 accepted", "3 resting");
        assertThat(rig.connect(Rig.options().resume(old)).failure()).isEqualTo("cursor_expired");
    }

    @Test
    void aClientThatWantsNoReportsHasNoCursorToExpire() {
        Rig.User user = rig.connect(Rig.optionsFor(0).accounts(Accounts.none()));
        rig.backends[0].reportsHeld = true;
        rig.venue.match(buy(1, 1, 0));
        rig.venue.trimLogs();
        rig.run(2000);
        assertThat(user.client.failure()).isNull();
    }

    @Test
    void aGatewayThatMissesTrimmedEntriesSaysSo() {
        Rig.User user = rig.connect(Rig.optionsFor(0));
        rig.backends[0].reportsHeld = true;
        rig.venue.match(buy(1, 1, 0));
        rig.venue.trimLogs();
        assertThat(user.failure()).isEqualTo("cursor_expired");
    }

    @Test
    void resumingOnAGatewayThatIsBehindRepeatsNothing() {
        rig.backends[1].reportsHeld = true;
        Rig.User user = rig.connect(Rig.options());
        user.send(buy(1, 1, 0));
        user.finish();
        rig.gatewayHost(0).kill();
        user.send(buy(1, 2, 0));
        rig.run(100);
        rig.backends[1].reportsHeld = false;
        user.finish();
        assertThat(user.story()).containsExactly("1 accepted", "1 resting", "2 accepted", "2 resting");
    }

    @Test
    void aCrowdThatResumesWithNoTailSharesAFewStreams() {
        rig = new Rig(1, Limits.DEFAULT.withTailOfAtMost(0));
        int size = 1000;
        Crowd crowd = new Crowd(rig, size, _ -> Rig.options());
        IntStream.rangeClosed(1, size).forEach(account -> rig.venue.match(buy(account, 1, 0)));
        rig.run(10);
        rig.gatewayHost(0).kill();
        IntStream.rangeClosed(1, size).forEach(account -> rig.venue.match(buy(account, 2, 0)));
        rig.run(500);

        assertThat(crowd.rested).allMatch(List.of(1L, 2L)::equals);
        assertThat(rig.backends[1].catchUpStreams).isBetween(1, 20);
    }

    @Test
    void aSlowClientIsClosedAndResumesWhileOthersGoOn() {
        rig = new Rig(
                1, new Limits(10, Duration.ofSeconds(5), Duration.ofSeconds(30), 400_000, Duration.ofSeconds(15)));
        rig.world.network().window(4096);
        Rig.User slow = rig.connect(Rig.optionsFor(0));
        Rig.User quick = rig.connect(Rig.optionsFor(0));
        slow.host.pause(Duration.ofSeconds(5));
        int count = 60_000;
        for (int id = 1; id <= count; id++) {
            rig.venue.match(buy(1, id, 0));
            rig.run(id % 100 == 0 ? 2 : 0);
        }
        quick.finish();
        assertThat(quick.of(Event.RESTING)).hasSize(count);
        assertThat(rig.gateways[0].connections()).isOne();

        slow.finish();
        assertThat(slow.story()).isEqualTo(quick.story());
    }

    static LongStream seeds() {
        return LongStream.range(0, 20);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyReportComesOnceAndInOrderThroughRandomFaults(long seed) {
        rig = new Rig(seed, Limits.DEFAULT);
        Random random = new Random(seed);
        List<Rig.User> users = IntStream.range(0, 3)
                .mapToObj(i -> rig.connect(Rig.options().window(64).accounts(Accounts.modulo(3, i))))
                .toList();
        List<Request> sent = new ArrayList<>();
        for (int id = 1; id <= 2000; id++) {
            int account = 1 + random.nextInt(12);
            int pair = random.nextInt(FakeVenue.SHARDS);
            Request request = random.nextBoolean() ? buy(account, id, pair) : sell(account, id, pair);
            if (users.get(account % 3).offer(request)) {
                sent.add(request);
            }
            if (random.nextInt(60) == 0) {
                disturb(random, users);
            }
            rig.run(random.nextInt(4));
        }
        users.forEach(user -> rig.await(() -> user.client.outstanding() == 0));
        users.forEach(Rig.User::finish);

        for (int account = 1; account <= 12; account++) {
            assertThat(idsOf(account, rig.venue.accepted)).isEqualTo(idsOf(account, sent));
        }
        for (int i = 0; i < users.size(); i++) {
            for (int pair = 0; pair < FakeVenue.SHARDS; pair++) {
                assertThat(matchingEvents(users.get(i), pair)).isEqualTo(loggedEvents(i, pair));
            }
        }
        List<Report> all = users.stream().flatMap(user -> user.reports.stream()).toList();
        List<Long> ids = sent.stream().map(request -> request.clientOrderId).toList();
        assertThat(tags(all, report -> report.event == Event.ACCEPTED)).isEqualTo(ids);
        assertThat(tags(all, report -> report.firstResult)).isEqualTo(ids);
    }

    private void disturb(Random random, List<Rig.User> users) {
        int index = random.nextInt(2);
        Host host = rig.gatewayHost(index);
        FakeBackend backend = rig.backends[index];
        long nanos = random.nextLong(400_000_000);
        switch (random.nextInt(7)) {
            case 0 -> {
                host.kill();
                rig.startGateway(index);
            }
            case 1 -> host.pause(Duration.ofNanos(nanos));
            case 2 -> rig.world.network().reset(host, 0.7);
            case 3 -> rig.world.network().stall(users.get(index).host, 1, Duration.ofNanos(nanos));
            case 4 -> {
                backend.reportsHeld = true;
                rig.world.after(nanos, () -> backend.reportsHeld = false);
            }
            case 5 -> {
                backend.repliesHeld = true;
                rig.world.after(nanos, () -> backend.repliesHeld = false);
            }
            default -> {
                backend.fundsCut = true;
                rig.world.after(nanos, () -> {
                    backend.fundsCut = false;
                    backend.changeLeader();
                });
            }
        }
    }

    private static List<Long> tags(List<Report> reports, Predicate<Report> wanted) {
        return reports.stream()
                .filter(wanted)
                .map(report -> report.tag)
                .sorted()
                .toList();
    }

    private static List<Long> idsOf(long account, List<Request> requests) {
        return requests.stream()
                .filter(request -> request.account == account)
                .map(request -> request.clientOrderId)
                .toList();
    }

    private static List<String> matchingEvents(Rig.User user, int pair) {
        return user.reports.stream()
                .filter(report -> report.pair == pair && report.pairSeq > 0)
                .map(report -> report.pairSeq
                        + (report.event == Event.FILL ? " TRADE " : " " + report.event + " ")
                        + report.clientOrderId)
                .toList();
    }

    private List<String> loggedEvents(int residue, int pair) {
        List<String> events = new ArrayList<>();
        for (FakeVenue.Logged entry : rig.venue.logs.get(pair).entries.values()) {
            ResultReader result = new ResultReader().wrap(new Decoder().wrap(entry.payload()));
            while (result.hasNext()) {
                LaneRecord kind = result.next();
                BiConsumer<Long, Long> tell = (account, order) -> {
                    if (account % 3 == residue) {
                        events.add(result.pairSeq + " " + kind + " " + order);
                    }
                };
                if (kind == LaneRecord.TRADE) {
                    tell.accept(result.request.account, result.request.clientOrderId);
                    tell.accept(result.trade.makerAccount, result.trade.makerOrder);
                } else if (kind != LaneRecord.REQUEST) {
                    tell.accept(result.account, result.clientOrderId);
                }
            }
        }
        return events;
    }

    /** From a fault on the client's gateway to the result of a request sent at that moment. */
    private long gapMillis(Runnable fault) {
        Rig.User user = rig.connect(Rig.options());
        user.send(buy(1, 1, 0));
        user.finish();
        long startNanos = rig.world.nanos();
        fault.run();
        user.send(buy(1, 2, 0));
        rig.await(() -> user.client.outstanding() == 0);
        assertThat(user.story()).containsExactly("1 accepted", "1 resting", "2 accepted", "2 resting");
        return (rig.world.nanos() - startNanos) / 1_000_000;
    }

    @Test
    void aClientOutlivesTheElectionOfAPartitionThatIsStillBeingAdded() {
        Rig growing = new Rig();
        Rig.User user = growing.connect(Rig.optionsFor(0));
        growing.backends[0].partitionsWithLeaders++;
        growing.backends[0].changeLeader();
        growing.run(50);

        assertThat(user.client.failure()).isNull();
        user.send(Rig.buy(1, 1, 0));
        user.finish();
        assertThat(user.story()).contains("1 accepted");
    }
}
