package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import kestrel.client.Client;
import kestrel.client.Proxy;
import kestrel.pipeline.spec.Role;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.simworld.Host;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a session has waiting for partition 1, which has the odd accounts and is away, does not hold up its even accounts. */
class SoundAccountsTest extends FixScene {
    private static final Duration OUTAGE = Duration.ofSeconds(25);
    private static final String OPEN_ORDERS_TRADE_CANCEL = "150=H|1=3|11=7|39=1|32=1|31=10|14=1|151=4|58=reversed*";

    SoundAccountsTest() {
        super(TUNING, Long.MAX_VALUE, 2);
    }

    @Test
    void aFixSessionIsReadHoweverManyAnswersOvertakeARequestAndGivesEachOnce() {
        ScriptedFirm firm = storedIn(0, "KESTREL").logOn(0, "");
        firm.send(buy("odd", 3, 1, 10)).send(buy("even", 2, 1, 10)).sync();
        stopPartition();
        firm.send(cancel("waits", "odd", 3));
        for (int round = 0; round < 140; round++) {
            for (int i = 0; i < 500; i++) {
                firm.send("35=R|131=" + i + "|146=1|55=A");
            }
            for (int i = 0; i < 500; i++) {
                assertThat(next(firm)).containsEntry(35, "j");
            }
        }
        firm.send(cancel("goes", "even", 2));
        assertThat(next(firm)).containsEntry(11, "goes");
        assertThat(cluster.isLive()).isFalse();

        ScriptedFirm forgetful = firm.standby();
        forgetful.nextOut = 1000;
        forgetful.dial(1, "").expect("35=5|58=MsgSeqNum too low*");
        gateway(0).stop(false, Duration.ofMillis(100));
        await(cluster::isLive);
        firm.logOn(1, "").expectOnly("150=4|11=waits");
    }

    @Test
    void anOrderStillWaitsForItsOwnMassCancel() {
        ScriptedFirm firm = storedIn(0, "KESTREL").logOn(0, "");
        stopPartition();
        firm.send(massCancel("m3") + "|1=3").send(buy("a", 3, 1, 10)).expect("11=a|58=overloaded*");

        firm.send(massCancel("m5") + "|1=5").send(buy("b", 5, 1, 10));
        firm.send(massCancel("m2") + "|1=2").send(buy("c", 2, 1, 10));
        run(500);

        assertThat(labelsOf(2)).containsExactly("c");
        firm.expect("11=b|58=overloaded*");
    }

    @ParameterizedTest
    @ValueSource(strings = {"stays", "moves", "resets"})
    void aTradeCancelThatNeedsThePartitionWaitsAloneAndComesOnce(String how) {
        fromDesk(plain(3, 7, Side.BUY, 10, 5), plain(4, 7, Side.SELL, 10, 1));
        ScriptedFirm firm = storedIn(0, "KESTREL").logOn(0, "|9002=2-4");
        firm.send(buy("resting", 2, 1, 5)).sync();
        firm.logOn(0, "|141=Y|9002=2-4").sync();
        firm.logOut();
        reverse(1);
        run(500);
        stopPartition();

        firm.logOn(0, "|9002=2-4").expect("150=H|1=4");
        firm.send(cancel("c", "resting", 2)).expect("150=4|11=c");
        if (!how.equals("stays")) {
            firm.logOut();
            firm.logOn(1, (how.equals("resets") ? "|141=Y" : "") + "|9002=2-4");
        }
        assertThat(cluster.isLive()).isFalse();
        await(cluster::isLive);
        run(1000);

        assertThat(firm.settle())
                .filteredOn(message -> ScriptedFirm.has(message, "150=H|1=3"))
                .singleElement()
                .matches(message -> ScriptedFirm.has(message, OPEN_ORDERS_TRADE_CANCEL));
        firm.logOn(0, "|9002=2-4").expectOnly();
    }

    /** As a WebSocket's stream, which offers in order and only when it is told to. */
    @Test
    void anOrderBehindItsTimerIsRefusedSoThatACancelCanFollow() {
        fromDesk(plain(2, 7, Side.BUY, 10, 1));
        Host door = world.host("door");
        List<String> told = new ArrayList<>();
        Client client = door.start(platform -> new Client(
                platform,
                cluster.blueprint.clientOptions(0),
                report -> told.add(report.account + " " + report.reasonText())));
        Proxy proxy = client.actFor(_ -> {});
        await(client::isReady);
        stopPartition();

        List<Request> backlog =
                new ArrayList<>(List.of(plain(3, 1, Side.BUY, 10, 1), new Request().cancel(2, 8, 0, 7)));
        door.post(() -> {
            var _ = client.cancelOnDisconnect(3, 1, Duration.ofSeconds(5));
            serve(door, proxy, backlog);
        });
        run(1000);

        assertThat(told).contains("3 shard_recovering", "2 cancelled");
    }

    private static void serve(Host door, Proxy proxy, List<Request> backlog) {
        while (!backlog.isEmpty() && proxy.offer(backlog.getFirst(), 0, false)) {
            backlog.removeFirst();
        }
        if (!backlog.isEmpty()) {
            proxy.whenOfferMaySucceed(() -> door.post(() -> serve(door, proxy, backlog)));
        }
    }

    /** Answers TestRequests on the way. */
    private static Map<Integer, String> next(ScriptedFirm firm) {
        Map<Integer, String> message = firm.next();
        for (; ScriptedFirm.has(message, "35=1"); message = firm.next()) {
            firm.send("35=0|112=" + message.get(112));
        }
        return message;
    }

    private static Request plain(long account, long id, Side side, long price, long lots) {
        return new Request().limit(account, id, 0, side, TimeInForce.GTC, price, lots);
    }

    private void stopPartition() {
        machines(Role.FUNDS).subList(4, 6).forEach(member -> member.stop(false, OUTAGE));
        run(2000);
    }
}
