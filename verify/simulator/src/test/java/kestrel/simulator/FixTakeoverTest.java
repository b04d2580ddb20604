package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import kestrel.client.Client;
import kestrel.client.ClientException;
import kestrel.client.Report;
import kestrel.client.ReportListener;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.simworld.Host;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a Logon that succeeds, and is the latest, takes a session from its connection. */
class FixTakeoverTest extends FixScene {
    private static final int BUDGET_BYTES = 3 << 19;

    FixTakeoverTest() {
        super(TUNING, BUDGET_BYTES);
    }

    @Test
    void aLogonThatIsRefusedForMemoryLeavesTheSessionWhereItIs() {
        ScriptedFirm big = firm("BIG").logOn(1, "");
        for (ScriptedFirm firm : List.of(ann, big)) {
            for (int i = 0; i < 1500; i++) {
                firm.send(buy("x".repeat(400), 1, 1, 1));
            }
            assertThat(firm.sync()).hasSize(1500);
        }

        ann.standby().dial(1, "|141=Y").expect("35=5|58=overloaded*");
        ann.send(buy("a", 1, 1, 10)).expectOnly("150=0");
    }

    /** The first gateway stops at each point of a Logon in turn, and wakes once the firm has moved to the second. */
    @Test
    void aGatewayThatWakesInALogonDisplacesNobody() {
        for (int step = 0; step < 24; step++) {
            String name = "MOVER-" + step;
            ScriptedFirm early = firm(name).dial(0, "|141=Y");
            world.runFor(Duration.ofNanos(step * 250_000L));
            gateway(0).host.pause(Duration.ofMillis(300));
            early.hangUp();
            ScriptedFirm later = early.standby().logOn(1, "|141=Y");
            run(500);
            later.send(buy(name, 1, 1, 10)).expectOnly("150=0");
        }
    }

    /** The first gateway wakes to a Logon that resets the sequences, and has not heard the hang-up. */
    @Test
    void aLogonThatArrivesAfterItWasGivenUpDisplacesNobody() {
        ScriptedFirm early = firm("MOVER");
        early.logOn(0, "|141=Y").dial(0, "|141=Y");
        gateway(0).host.pause(Duration.ofMillis(300));
        run(50);
        ScriptedFirm later = early.standby().logOn(1, "|141=Y");

        early.expect("35=5|58=stale*");
        later.send(buy("a", 1, 1, 10)).expectOnly("150=0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesOneOfWhichOnlyItOrTheLaterOneResets(boolean earlyResets) {
        ScriptedFirm early = firm("MOVER");
        early.logOn(0, "|141=Y").send(buy("first", 1, 1, 10)).sync();
        ScriptedFirm later = early.standby();
        later.nextOut = early.nextOut;
        early.dial(0, earlyResets ? "|141=Y" : "");
        gateway(0).host.pause(Duration.ofMillis(300));
        run(50);
        later.logOn(1, earlyResets ? "" : "|141=Y");

        early.expect("35=5|58=stale*");
        assertThat(later.send(buy("a", 1, 1, 10)).sync()).anyMatch(report -> ScriptedFirm.has(report, "150=0|11=a"));
    }

    @Test
    void aLogonTakesOverFromAnEarlierReleasesClientWhoseClockWasAhead() {
        ScriptedFirm firm = firm("UPGRADED");
        Host old = world.host("old-gateway");
        old.jumpWallClock(Duration.ofHours(1));
        Client earlier = old.start(platform -> new Client(
                platform, cluster.blueprint.clientOptions(0).takeOver(firm.sessionName()), new ReportListener() {
                    @Override
                    public void onReport(Report report) {}

                    @Override
                    public void onFailure(ClientException failure) {}
                }));
        await(earlier::isReady);

        firm.logOn(1, "").send(buy("a", 1, 1, 10)).expectOnly("150=0");
        assertThat(earlier.failure()).isNotNull();
    }

    @Test
    void aDropCopyThatCannotListItsNewAccountsLeavesTheSessionWhereItIs() {
        ScriptedFirm copy = limited(dropCopy(), 1).logOn(0, "|9002=1");
        ScriptedFirm standby = copy.standby();
        standby.credential = copy.credential;
        // A read of many orders puts the key far past its rate.
        fromDesk(LongStream.rangeClosed(1, 2000)
                .mapToObj(id -> new Request().limit(2, id, 0, Side.BUY, TimeInForce.GTC, 1, 1))
                .toArray(Request[]::new));
        ScriptedFirm reader = firm("READER");
        reader.credential = copy.credential;
        reader.logOn(0, "").send("35=AF|584=all|585=7|1=2").expect("150=I");

        standby.dial(1, "|141=Y|9002=1-20").expect("35=5|58=shard_recovering*");
        ann.send(buy("a", 1, 1, 10));
        copy.expect("150=0|11=a");
    }

    @Test
    void aLogonWithAccountsThatNoGatewayServesIsRefused() {
        ann.standby().dial(1, "|141=Y" + withModuli(2, 18)).expect("35=5|58=tag 9002*");
        ann.send(buy("a", 1, 1, 10)).expectOnly("150=0");
    }

    @Test
    void aLogonPastItsKeysShareOfSlicesIsRefusedAndDisplacesNobody() {
        // Ann's and Bob's plain ranges take the sixteenth.
        firm("CROWD").logOn(0, withModuli(2, 16));
        firm("THRONG").logOn(1, withModuli(2, 16));

        String refusal = "35=5|58=too_many_connections: a key's subscriptions*";
        ann.standby().dial(1, "|141=Y" + withModuli(17, 17)).expect(refusal);
        firm("NEW").dial(0, withModuli(17, 17)).expect(refusal);
        dropCopy().dial(0, withModuli(17, 17)).expect(refusal);
        ann.send(buy("a", 1, 1, 10)).expectOnly("150=0");
    }

    @Test
    void norDoesOneWhoseSpellingOfTheSameAccountsHasNoRoom() {
        firm("CROWD").logOn(0, withModuli(2, 16));
        firm("THRONG").logOn(1, withModuli(2, 16));
        ScriptedFirm holder = firm("HOLDER").logOn(0, "|9002=1");

        holder.standby().dial(1, "|141=Y|9002=1-2%17=1").expect("35=5|58=too_many_connections*");
        holder.send(buy("a", 1, 1, 10)).expectOnly("150=0");
    }

    /** The rival comes at each point of the Logon in turn, and wants the same last modulus for another. */
    @Test
    void norDoesOneThatRacesForTheLastRoom() {
        firm("CROWD").logOn(0, withModuli(2, 15));
        firm("THRONG").logOn(1, withModuli(2, 15));
        firm("LAST").logOn(1, withModuli(16, 16));
        for (int step = 0; step < 24; step++) {
            ScriptedFirm holder = firm("HOLDER" + step).logOn(0, "|9002=1");
            ScriptedFirm rival = firm("RIVAL" + step);
            ScriptedFirm standby = holder.standby().dial(0, "|141=Y" + withModuli(17, 17));
            world.runFor(Duration.ofNanos(step * 250_000L));
            rival.dial(0, withModuli(18, 18));

            boolean isIn = ScriptedFirm.has(standby.next(), "35=A");
            (isIn ? standby : holder).send(buy("a" + step, 1, 1, 10)).expectOnly("150=0");
            List.of(holder, standby, rival).forEach(ScriptedFirm::hangUp);
            run(1500);
        }
    }

    @Test
    void aLogonWithTheHoldersOwnTermsKeepsItsRoom() {
        firm("CROWD").logOn(0, withModuli(2, 15));
        firm("THRONG").logOn(1, withModuli(2, 16));

        assertTakeoverOutrunsRival(withModuli(17, 17));
    }

    @Test
    void alsoIfTheyAreAPlainRange() {
        List.of(ann, bob).forEach(ScriptedFirm::logOut);
        run(1000);
        firm("CROWD").logOn(0, withModuli(2, 16));
        firm("THRONG").logOn(1, withModuli(2, 17));

        assertTakeoverOutrunsRival("|9002=1-40");
    }

    /** Only the holder's gateway has room, and a rival asks for it while that is out of the Logon's reach. */
    private void assertTakeoverOutrunsRival(String accounts) {
        ScriptedFirm holder = firm("HOLDER").logOn(0, accounts);
        firm("RIVAL").dial(0, withModuli(18, 18));
        world.network().cut(gateway(1).host, gateway(0).host);

        ScriptedFirm standby = holder.standby().dial(1, "|141=Y" + accounts);
        run(100);
        holder.send("35=1|112=busy");
        run(1000);
        world.network().healAll();

        standby.expect("35=A");
    }
}
