package kestrel.gateway;

import static kestrel.gateway.Rig.buy;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.client.ClientOptions;
import kestrel.client.Event;
import kestrel.platform.Agent;
import kestrel.platform.Connection;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Request;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.client.ClientMessage;
import kestrel.protocol.client.Closure;
import kestrel.protocol.client.Frames;
import kestrel.protocol.client.GatewayMessage;
import kestrel.protocol.client.ReportCursor;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.KeyHold;
import kestrel.protocol.funds.RequestRun;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a gateway does with connections that break the rules or its limits. */
class ApiTest {
    private static final ClientMessage LOGON = new ClientMessage.Logon(Frames.VERSION, "trader", "secret", -1);

    private final Rig rig =
            new Rig(1, new Limits(3, Duration.ofSeconds(1), Duration.ofSeconds(5), 1 << 20, Duration.ofSeconds(15)));

    @Test
    void aWrongSecretAndAnUnknownKeyGetTheSameAnswer() {
        Rig.User wrong = rig.connect(new ClientOptions(Rig.ADDRESSES, "trader", "guess"));
        Rig.User unknown = rig.connect(new ClientOptions(Rig.ADDRESSES, "nobody", "secret"));
        assertThat(wrong.failure()).isEqualTo("bad_key");
        assertThat(unknown.client.describe()).isEqualTo(wrong.client.describe());
    }

    @Test
    void aGatewayThatCannotAskFundsCallsNoKeyBad() {
        ClientMessage logon = new ClientMessage.Logon(Frames.VERSION, "just-issued", "secret", -1);
        rig.backends[0].fundsCut = true;
        assertThat(new Wire().send(logon).closure()).isEqualTo(Closure.NOT_READY);
        rig.backends[0].fundsCut = false;
        assertThat(new Wire().send(logon).send(LOGON).closure()).isEqualTo(Closure.BAD_KEY);
    }

    @Test
    void nothingIsTakenBeforeALogon() {
        Encoder call = Frames.startFunds(0, new Encoder());
        new Call.ReadBalances(1, 1).write(call);
        assertThat(new Wire().send(call).closure()).isEqualTo(Closure.BAD_KEY);
        assertThat(rig.venue.messages).isZero();
    }

    @Test
    void anotherVersionIsToldSo() {
        assertThat(new Wire()
                        .send(new Encoder().u8('K').varint(Frames.VERSION + 1).i64(7))
                        .closure())
                .isEqualTo(Closure.UNSUPPORTED_VERSION);
    }

    /** Releases 0.2.0 to 0.5.0 speak version 2. */
    @Test
    void aClientOfAnEarlierReleaseIsToldToUpgrade() {
        Wire wire = new Wire()
                .send(new Encoder().u8('K').varint(2).text("key").text("secret").signed(-1));

        assertThat(wire.closure()).isEqualTo(Closure.UNSUPPORTED_VERSION);
        assertThat(new String(wire.heard.getLast(), StandardCharsets.UTF_8)).endsWith("upgrade the client");
    }

    @Test
    void silentConnectionsTimeOut() {
        long startNanos = rig.world.nanos();
        assertThat(new Wire().closure()).isEqualTo(Closure.TIMED_OUT);
        assertThat(rig.world.nanos() - startNanos).isBetween(1_000_000_000L, 2_000_000_000L);
        assertThat(new Wire().send(LOGON).closure()).isEqualTo(Closure.TIMED_OUT);
    }

    @Test
    void fundsHearsOfACallerThatHasGone() {
        rig.connect(Rig.options()).client.close();
        rig.run(5);

        assertThat(rig.venue.hangups).isPositive();
    }

    @Test
    void connectionsAreBoundedAndClientsGoElsewhere() {
        IntStream.range(0, 3).forEach(_ -> new Wire().send(LOGON));
        rig.run(5);
        assertThat(new Wire().closure()).isEqualTo(Closure.TOO_MANY_CONNECTIONS);
        assertThat(rig.connect(Rig.options()).client.describe()).contains("gateway-1");
    }

    @Test
    void connectionsThatHaveShownNoKeyKeepNobodyOut() {
        IntStream.range(0, 3).forEach(_ -> new Wire());
        rig.run(5);
        assertThat(rig.connect(Rig.options()).client.describe()).contains("gateway-0");
    }

    @Test
    void aBugThatAFrameMeetsClosesOnlyItsConnection() {
        Rig.User bystander = rig.connect(Rig.optionsFor(0));
        rig.run(100);
        Encoder call = Frames.startFunds(0, new Encoder());
        new Call.ReadBalances(1, 1).write(call);
        rig.backends[0].broken = true;
        assertThat(new Wire().send(LOGON).send(call).closure()).isEqualTo(Closure.NOT_READY);

        bystander.send(buy(1, 1, 0));
        bystander.finish();
        assertThat(bystander.client.reconnects()).isZero();
    }

    @Test
    void aMalformedOrOversizedFrameClosesOnlyItsConnectionAndNeverReachesFunds() {
        Rig.User bystander = rig.connect(Rig.optionsFor(0));
        int messages = rig.venue.messages;
        Encoder cutShort = Frames.startFunds(0, new Encoder());
        RequestRun run = new RequestRun();
        Request request = buy(1, 1, 0);
        request.number = 1;
        run.start(1, 1, 0, cutShort);
        run.write(request, cutShort);
        cutShort.u8(1);
        Encoder noSuchPartition = Frames.startFunds(FakeVenue.PARTITIONS, new Encoder());
        new Call.ReadProgress(1).write(noSuchPartition);
        Encoder oversized = Frames.startFunds(0, new Encoder());
        oversized.reserve(Frames.MAX_CLIENT_BYTES);

        for (Encoder frame : List.of(cutShort, noSuchPartition, new Encoder().u8(99))) {
            assertThat(new Wire().send(LOGON).send(frame).closure()).isEqualTo(Closure.MALFORMED);
        }
        assertThat(new Wire().send(LOGON).send(oversized).closure()).isNull();

        assertThat(rig.venue.messages).isEqualTo(messages);
        bystander.send(buy(1, 1, 0));
        bystander.finish();
        assertThat(bystander.client.reconnects()).isZero();
    }

    @Test
    void randomFramesNeverStopTheGateway() {
        Random random = new Random(1);
        for (int i = 0; i < 2000; i++) {
            Encoder frame = new Encoder().u8(random.nextInt(5));
            random.ints(random.nextInt(24), 0, random.nextBoolean() ? 8 : 256).forEach(frame::u8);
            Wire wire = new Wire().send(LOGON).send(frame).send(new Encoder().u8(99));
            assertThat(wire.closure()).isIn(Closure.MALFORMED, Closure.CURSOR_EXPIRED);
        }
        assertThat(rig.gateways[0].connections()).isZero();
    }

    @Test
    void aFalseCursorExpiresWithoutHarmingATrueOneAtTheSamePosition() {
        Rig.User user = rig.connect(Rig.optionsFor(0));
        user.host.kill();
        rig.venue.match(buy(1, 1, 0));
        rig.run(5);
        ReportCursor forged = new ReportCursor(FakeVenue.SHARDS);
        forged.advance(0, 0, 12_345);
        Wire wire = new Wire().send(LOGON).send(new ClientMessage.Subscribe(Accounts.all(), forged));
        Rig.User resumed = rig.connect(Rig.optionsFor(0).resume(user.client.checkpoint()));
        resumed.finish();

        assertThat(wire.closure()).isEqualTo(Closure.CURSOR_EXPIRED);
        assertThat(resumed.story()).containsExactly("1 accepted", "1 resting");
    }

    @Test
    void aCursorAheadOfTheLogEndsItsClientBeforeThatIsReady() {
        ReportCursor ahead = rig.connect(Rig.options()).client.cursor();
        ahead.advance(1, 1_000_000, 12_345);
        Rig.User user = rig.connect(Rig.options().from(ahead));
        assertThat(user.client.whenReady()).isCompletedExceptionally();
        assertThat(user.failure()).isEqualTo("history_ended");
    }

    @Test
    void aCursorThatIsOnlyAheadOfItsGatewayWaitsForIt() {
        rig.backends[1].reportsHeld = true;
        Rig.User first = rig.connect(Rig.optionsFor(0));
        first.send(buy(1, 1, 0));
        first.finish();
        Rig.User second = rig.connect(Rig.optionsFor(1).from(first.client.cursor()));
        rig.run(5000);
        rig.backends[1].reportsHeld = false;
        second.send(buy(1, 2, 0));
        second.finish();
        assertThat(second.story()).containsExactly("2 accepted", "2 resting");
    }

    @Test
    void aClientOfAnotherHistoryIsToldSoWhateverItsKey() {
        for (String key : List.of("trader", "revoked-by-the-restore")) {
            Wire wire = new Wire().send(new ClientMessage.Logon(Frames.VERSION, key, "secret", -1, 77));
            assertThat(wire.closure()).isEqualTo(Closure.HISTORY_ENDED);
        }
    }

    @Test
    void aRevokedKeyLosesItsConnections() {
        Rig.User user = rig.connect(Rig.options());
        rig.venue.venue = FakeVenue.venue(2, List.of(FakeVenue.OPERATOR));
        assertThat(user.failure()).isEqualTo("bad_key");
    }

    @Test
    void aFullLinkToFundsPausesReadingWithoutLosingTheClient() {
        Rig.User user = rig.connect(Rig.options());
        rig.backends[0].unsentBytes = Forwarder.PAUSE_BYTES + 1;
        user.send(buy(1, 1, 0));
        rig.run(10);
        user.send(buy(1, 2, 0));
        rig.run(8000);
        assertThat(rig.venue.accepted).hasSize(1);

        rig.backends[0].unsentBytes = 0;
        user.finish();
        assertThat(rig.venue.accepted).hasSize(2);
        assertThat(user.client.reconnects()).isZero();
    }

    @Test
    void aConnectionThatFundsCutsOffIsClosedAndItsClientGoesOn() {
        Rig.User user = rig.connect(Rig.optionsFor(0));
        rig.gatewayHost(0).post(() -> LongStream.rangeClosed(1, 10).forEach(rig.backends[0]::cutOff));
        user.send(buy(1, 1, 0));

        user.finish();
        assertThat(user.client.reconnects()).isOne();
        assertThat(rig.venue.accepted).hasSize(1);
    }

    @Test
    void aKeyThatFundsHoldsIsNotReadUntilTheHoldLapsesAndOthersAre() {
        Rig.User held = rig.connect(Rig.optionsFor(0));
        Rig.User other = rig.connect(new ClientOptions(List.of(Rig.ADDRESSES.getFirst()), "operator", "secret"));
        rig.backends[0].heldKey = FakeVenue.TRADER;
        rig.run(10);
        held.flood(1, 1);
        other.flood(2, 1);
        rig.run(2000);
        assertThat(rig.venue.accepted).hasSize(Rig.FLOOD).allMatch(order -> order.account == 2);

        rig.backends[0].endHold(KeyHold.UNLIMITED);
        rig.run(50);
        assertThat(rig.venue.accepted).hasSize(2 * Rig.FLOOD);
        assertThat(held.client.reconnects()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"0, 1030", KeyHold.BRIEF + ", 50"})
    void aHoldThatIsNotRepeatedLapses(long bytes, long withinMillis) {
        Rig.User user = rig.connect(Rig.optionsFor(0));
        rig.backends[0].heldKey = FakeVenue.TRADER;
        rig.run(10);
        user.flood(1, 1);
        rig.run(10);
        assertThat(rig.venue.accepted).isEmpty();

        rig.backends[0].endHold(bytes);
        rig.run(withinMillis);

        assertThat(rig.venue.accepted).hasSize(Rig.FLOOD);
    }

    @Test
    void aHoldOutlastsALeadersLongTurnButNotItsLeader() {
        Rig.User user = rig.connect(Rig.optionsFor(0));
        rig.backends[0].heldKey = FakeVenue.TRADER;
        rig.run(10);
        user.flood(1, 1);

        rig.backends[0].heldKey = null;
        rig.run(500);
        assertThat(rig.venue.accepted).isEmpty();

        rig.backends[0].changeLeader();
        rig.run(50);
        assertThat(rig.venue.accepted).hasSize(Rig.FLOOD);
    }

    @Test
    void aConnectionsBacklogReachesFundsAsThatAllowsAndInOrder() {
        Rig.User user = rig.connect(Rig.optionsFor(0));
        rig.backends[0].heldKey = FakeVenue.TRADER;
        for (int flood = 0; flood < 20; flood++) {
            rig.run(10);
            user.flood(1, 1 + (long) flood * Rig.FLOOD);
        }

        for (int grants = 1; grants <= 10; grants++) {
            rig.backends[0].grantedBytes = 2L * KeyHold.weight(0, Rig.FLOOD);
            rig.run(50);
            assertThat(rig.venue.accepted).hasSize(2 * grants * Rig.FLOOD);
        }

        assertThat(rig.venue.accepted).extracting(order -> order.clientOrderId).isSorted();
    }

    @Test
    void whatAPausedConnectionHasDeliveredIsServedWhenItIsClosed() {
        Rig.User user = rig.connect(Rig.optionsFor(0));
        rig.backends[0].heldKey = FakeVenue.TRADER;
        rig.run(10);
        user.flood(1, 1);
        rig.run(10);
        assertThat(rig.venue.accepted).isEmpty();

        rig.gatewayHost(0).post(rig.gateways[0]::leave);
        rig.await(() -> rig.gateways[0].connections() == 0);

        assertThat(rig.venue.accepted).hasSize(Rig.FLOOD);
    }

    @Test
    void aHeldKeyCanConnectAndCancelButNotFloodWithCancels() {
        rig.backends[0].heldKey = FakeVenue.TRADER;
        Rig.User user = rig.connect(Rig.optionsFor(0));

        for (long id = 1; id <= 200; id++) {
            user.send(new Request().cancel(1, id, 0, 1000 + id));
            rig.run(1);
        }

        assertThat(rig.venue.accepted).hasSizeBetween(40, 100);
    }

    /** It cannot be told from one of 0.7.0, which resends after three seconds without a run of answers. */
    @Test
    void aClientThatWaitsBehindABacklogHearsRunsWithNoAnswers() {
        Rig.User user = rig.connect(Rig.optionsFor(0));
        rig.backends[0].heldKey = FakeVenue.OPERATOR;
        rig.backends[0].queueNanos = 15_000_000_000L;
        user.send(buy(1, 1, 0));
        rig.run(10);
        int forwarded = rig.backends[0].forwarded;

        rig.run(14_000);

        assertThat(rig.backends[0].forwarded).as("probes").isEqualTo(forwarded);
        user.finish();
        assertThat(user.story()).containsExactly("1 accepted", "1 resting");
    }

    @Test
    void fundsIsToldWhileAConnectionsRenewalsMayLieUnreadAndNotOfOneThatIsSilent() {
        Rig.User user = rig.connect(Rig.optionsFor(0));
        user.get(user.client.cancelOnDisconnect(1, 0, Duration.ofSeconds(1)));
        user.host.pause(Duration.ofSeconds(2));
        rig.run(50);
        rig.backends[0].heldKey = FakeVenue.TRADER;
        rig.run(1900);
        assertThat(rig.venue.unreadNotes).isZero();

        user.flood(1, 1);
        rig.run(1000);
        assertThat(rig.venue.unreadNotes).isGreaterThan(20);
        rig.backends[0].endHold(KeyHold.UNLIMITED);
        rig.run(100);
        rig.venue.unreadNotes = 0;
        rig.run(1000);
        assertThat(rig.venue.unreadNotes).isZero();
    }

    @Test
    void aKeyWhoseConnectionsAllFollowABusyAccountHasTheSurplusWaitAndLosesNoConnectionOrEvent() {
        Rig roomy = new Rig();
        List<Rig.User> onlookers = Stream.generate(() -> roomy.connect(Rig.optionsFor(0)))
                .limit(200)
                .toList();
        Rig.User other = roomy.connect(new ClientOptions(List.of(Rig.ADDRESSES.getFirst()), "operator", "secret"));

        other.send(LongStream.rangeClosed(1, 7000).mapToObj(id -> buy(1, id, 0)).toArray(Request[]::new));
        other.finish();
        roomy.run(100);
        assertThat(onlookers)
                .filteredOn(user -> user.reports.size() == 2 * 7000)
                .hasSizeBetween(FanOut.FREE_COPIES, 199);
        roomy.await(() -> onlookers.stream().allMatch(user -> user.reports.size() == 2 * 7000));

        assertThat(other.client.reconnects()).isZero();
        assertThat(onlookers).allMatch(user -> user.client.reconnects() == 0);
    }

    @Test
    void aKeysSurplusConnectionsAreWokenInTurnsAndAnotherKeysAtOnce() {
        Rig roomy = new Rig();
        List<Rig.User> onlookers = Stream.generate(() -> roomy.connect(Rig.optionsFor(0)))
                .limit(400)
                .toList();
        Rig.User other = roomy.connect(new ClientOptions(List.of(Rig.ADDRESSES.getFirst()), "operator", "secret"));

        roomy.venue.match(buy(1, 1, 0));
        roomy.venue.match(buy(1, 2, 0));
        roomy.await(() -> other.of(Event.RESTING).size() == 2);
        roomy.run(5);
        assertThat(onlookers).filteredOn(user -> !user.reports.isEmpty()).hasSizeBetween(FanOut.FREE_COPIES, 200);

        roomy.run(100);
        assertThat(onlookers).allSatisfy(user -> assertThat(user.story()).isEqualTo(other.story()));
    }

    @Test
    void aGatewayThatWaitsForItsCoreWakesSurplusConnectionsMoreSlowly() {
        Rig crowded = new Rig();
        List<Rig.User> onlookers = Stream.generate(() -> crowded.connect(Rig.optionsFor(0)))
                .limit(400)
                .toList();
        crowded.gatewayHost(0).starve(0.8);

        crowded.venue.match(buy(1, 1, 0));
        crowded.run(100);
        assertThat(onlookers).filteredOn(user -> !user.reports.isEmpty()).hasSizeBetween(FanOut.FREE_COPIES, 250);
        crowded.await(() -> onlookers.stream().allMatch(user -> !user.reports.isEmpty()));
    }

    @Test
    void aApisCopiesCostTheirKeyMore() {
        assertThat(servedAtOnce(1)).isEqualTo(40);
        assertThat(servedAtOnce(250)).isLessThan(40);
    }

    private static long servedAtOnce(int copyCost) {
        Rig roomy = new Rig();
        List<Rig.User> onlookers = Stream.generate(
                        () -> roomy.connect(Rig.optionsFor(0).copyCost(copyCost)))
                .limit(40)
                .toList();
        LongStream.rangeClosed(1, 400).forEach(id -> roomy.venue.match(buy(1, id, 0)));
        roomy.run(90);
        long served = onlookers.stream()
                .filter(user -> user.reports.size() == 2 * 400)
                .count();
        roomy.await(() -> onlookers.stream().allMatch(user -> user.reports.size() == 2 * 400));
        return served;
    }

    /** A connection to the first gateway that sends whatever it is told to. */
    private final class Wire implements Connection.Listener {
        final List<byte[]> heard = new ArrayList<>();
        private final List<Encoder> frames = new ArrayList<>();
        private @Nullable Closure closure;
        private boolean closed;

        Wire() {
            rig.newHost().start(platform -> {
                platform.network().connect(Rig.ADDRESSES.getFirst(), this);
                return (Agent) _ -> Agent.IDLE;
            });
        }

        Wire send(Encoder frame) {
            frames.add(frame);
            return this;
        }

        Wire send(ClientMessage message) {
            Encoder frame = new Encoder();
            message.write(frame);
            return send(frame);
        }

        @Nullable
        Closure closure() {
            rig.await(() -> closed);
            return closure;
        }

        @Override
        public void onOpen(Connection connection) {
            frames.forEach(frame -> connection.send(frame.array(), 0, frame.size()));
        }

        @Override
        public void onFrame(byte[] bytes, int offset, int length) {
            Decoder in = new Decoder().wrap(bytes, offset, length);
            heard.add(Arrays.copyOfRange(bytes, offset, offset + length));
            int type = in.u8();
            if (type > Frames.REPORTS && GatewayMessage.read(type, in) instanceof GatewayMessage.Closing closing) {
                closure = closing.closure();
            }
        }

        @Override
        public void onClose(String cause) {
            closed = true;
        }
    }
}
