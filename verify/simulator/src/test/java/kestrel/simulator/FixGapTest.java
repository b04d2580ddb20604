package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import kestrel.client.TransferBatch;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.Setting;
import kestrel.protocol.Breaker;
import kestrel.protocol.Protection;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.Side;
import kestrel.protocol.TextIds;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.funds.Call;
import kestrel.protocol.operate.SetProtection;
import org.junit.jupiter.api.Test;

/** Sessions that stay away for longer than the shard logs last. */
class FixGapTest extends FixScene {
    FixGapTest() {
        super(TUNING.with(Setting.SEGMENT_BYTES, 512)
                .with(Setting.CACHE_BYTES, 512)
                .with(Setting.SNAPSHOT_INTERVAL_MS, 200)
                .with(Setting.RESUME_GRACE_MS, 200));
    }

    @Test
    void aDropCopyHasTheAverageOfAPlainOrderThatWasPlacedInItsGap() {
        ScriptedFirm copy = dropCopy().logOn(0, "|9002=1");
        copy.logOut();
        fromDesk(new Request().limit(1, 1, 0, Side.BUY, TimeInForce.GTC, 5, 10));
        fromDesk(new Request().limit(2, 1, 0, Side.SELL, TimeInForce.GTC, 10, 4));
        outlastLogs();
        // The gap is not repaired until this has been answered.
        cluster.holders("shard-1").forEach(twin -> twin.host.pause(Duration.ofMillis(1800)));
        fromDesk(new Request().cancel(3, 1, 1, 77));
        copy.logOn(1, "|9002=1").expect("35=B|148=gap");
        fromDesk(new Request().replace(1, 2, 0, 1, 11, 10).with(RequestOptions.NONE.withOnce()));
        copy.expect("150=5");
        copy.expect("150=F|14=4|6=10");
    }

    @Test
    void missedFillsAndTheirTradeCancelsHaveAClOrdIdThatCouldBeAHash() {
        long number = TextIds.WIDE + 5;
        ann.send(buy(Long.toString(number), 1, 1, 11)).send(quote(41, 1, 10)).settle();
        ann.logOut();
        fromDesk(new Request().limit(BOB, 1, 0, Side.SELL, TimeInForce.IOC, 10, 2));
        outlastLogs();

        assertThat(ann.logOn(1, "").settle())
                .filteredOn(report -> ScriptedFirm.has(report, "150=F|58=missed"))
                .extracting(report -> report.get(11))
                .containsExactly(Long.toString(number), "41");
        reverse(1);
        reverse(2);
        ann.expectOnly("150=H|11=" + number, "150=H|11=41");
    }

    @Test
    void aResetGivesUpAGapThatTheLedgerDidNotFill() {
        ann.send(buy("a", 1, 1, 5)).expect("150=0");
        ann.logOut();
        outlastLogs();
        machines(Role.SETTLEMENT).forEach(twin -> twin.stop(false, Duration.ofHours(1)));
        ann.logOn(0, "").expect("35=B|148=gap");
        run(30_000);
        ann.expect("35=5|58=cursor_expired*");

        ann.logOn(1, "|141=Y").expect("35=B|148=cursor_expired");
        ann.send(cancel("c", "a", 1)).expect("150=4");
        assertThat(labelsOf(1)).isEmpty();
    }

    @Test
    void aTradeCancelDoesNotCallAnOrderOpenThatEndedInTheGap() {
        ScriptedFirm copy = dropCopy().logOn(0, "|9002=1");
        copy.logOut();
        fromDesk(new Request().limit(2, 1, 0, Side.SELL, TimeInForce.GTC, 10, 4));
        fromDesk(new Request().limit(1, 1, 0, Side.BUY, TimeInForce.IOC, 10, 10));
        outlastLogs();
        reverse(1);

        assertThat(copy.logOn(1, "|9002=1").sync())
                .filteredOn(report -> ScriptedFirm.has(report, "150=H"))
                .singleElement()
                .matches(report -> ScriptedFirm.has(report, "39=B|151=0"));
    }

    @Test
    void aTradeCancelIsNotAboutAnOrderThatTookItsIdInTheGap() {
        ScriptedFirm copy = dropCopy().logOn(0, "|9002=1");
        fromDesk(new Request().limit(1, 7, 0, Side.BUY, TimeInForce.GTC, 10, 5));
        bobSells(1, 10);
        copy.expectOnly("150=0", "150=F");
        copy.logOut();
        fromDesk(new Request().cancel(1, 8, 0, 7));
        fromDesk(new Request().limit(1, 7, 0, Side.BUY, TimeInForce.GTC, 11, 50));
        bobSells(1, 11);
        outlastLogs();
        copy.logOn(1, "|9002=1").expectOnly("148=gap", "150=F|58=missed", "148=gap_closed");

        reverse(1);
        copy.expectOnly("150=H|39=B|38=5|44=10|14=1|151=0|58=reversed");
        reverse(2);
        copy.expectOnly("150=H|39=1|38=50|14=1|151=49|58=reversed");
    }

    @Test
    void aDropCopyDoesNotGiveAnOrderTheTermsOrFillsThatItsIdHadBeforeTheGap() {
        RequestOptions once = RequestOptions.NONE.withOnce();
        ScriptedFirm copy = dropCopy().logOn(0, "|9002=1");
        fromDesk(new Request().limit(1, 5, 0, Side.BUY, TimeInForce.GTC, 10, 10));
        fromDesk(new Request().limit(1, 6, 0, Side.BUY, TimeInForce.GTC, 4, 7));
        bobSells(3, 10);
        copy.expectOnly("150=0", "150=0", "150=F");
        copy.logOut();
        fromDesk(new Request().cancel(1, 7, 0, 5));
        fromDesk(new Request().limit(1, 5, 0, Side.BUY, TimeInForce.GTC, 20, 9).with(once));
        fromDesk(new Request().replace(1, 8, 0, 6, 5, 11));
        outlastLogs();
        // The gap is not repaired until this has been answered.
        cluster.holders("shard-1").forEach(twin -> twin.host.pause(Duration.ofMillis(1800)));
        fromDesk(new Request().cancel(3, 1, 1, 77));
        copy.logOn(1, "|9002=1").expect("35=B|148=gap");

        fromDesk(new Request().cancel(1, 9, 0, 6));
        copy.expect("150=4|37=6|38=|44=|14=0|151=0");
        fromDesk(new Request().limit(2, 1, 0, Side.SELL, TimeInForce.IOC, 20, 2));
        copy.expect("150=F|37=5|38=9|44=20|14=2|151=7|6=20");
        fromDesk(new Request().limit(1, 10, 0, Side.BUY, TimeInForce.GTC, 3, 2));
        fromDesk(new Request().cancel(1, 11, 0, 10));
        copy.expect("150=0");
        copy.expect("150=4|37=10|38=2|44=3");
    }

    @Test
    void aMissedFillHasItsOwnOrdersTotalsAlthoughAnotherHadItsId() {
        ScriptedFirm copy = dropCopy().logOn(0, "|9002=1");
        fromDesk(new Request().limit(1, 5, 0, Side.BUY, TimeInForce.GTC, 10, 10));
        bobSells(3, 10);
        copy.expectOnly("150=0", "150=F");
        copy.logOut();
        bobSells(1, 10);
        fromDesk(new Request().cancel(1, 6, 0, 5));
        fromDesk(new Request().limit(1, 5, 0, Side.BUY, TimeInForce.GTC, 20, 10));
        bobSells(2, 20);
        fromDesk(new Request().replace(1, 7, 0, 5, 23, 10));
        bobSells(1, 23);
        outlastLogs();

        copy.logOn(1, "|9002=1")
                .expectOnly(
                        "148=gap",
                        "58=missed|14=4|151=6|6=10",
                        "58=missed|14=2|151=8|6=20",
                        "58=missed|14=3|151=7|6=21",
                        "148=gap_closed");
        fromDesk(new Request().cancel(1, 8, 0, 5));
        copy.expectOnly("150=4|38=10|44=23|14=3|151=0|6=21");
    }

    @Test
    void anOrderThatTookAnIdInTheGapAndEndsBeforeItIsClosedHasNoFills() {
        ScriptedFirm copy = dropCopy().logOn(0, "|9002=1");
        fromDesk(new Request().limit(1, 5, 0, Side.BUY, TimeInForce.GTC, 10, 10));
        bobSells(3, 10);
        copy.expectOnly("150=0", "150=F");
        copy.logOut();
        fromDesk(new Request().cancel(1, 6, 0, 5));
        fromDesk(new Request().limit(1, 5, 0, Side.BUY, TimeInForce.GTC, 20, 10));
        outlastLogs();
        // The gap is not repaired until this has been answered.
        cluster.holders("shard-1").forEach(twin -> twin.host.pause(Duration.ofMillis(1800)));
        fromDesk(new Request().cancel(3, 1, 1, 77));
        copy.logOn(1, "|9002=1").expect("35=B|148=gap");

        fromDesk(new Request().cancel(1, 7, 0, 5));
        copy.expect("150=4|37=5|14=0|6=0");
    }

    @Test
    void aPlainOrderHasItsAverageForSessionsThatNeverSawItsFills() {
        fromDesk(new Request().limit(2, 1, 0, Side.SELL, TimeInForce.GTC, 7, 1));
        fromDesk(new Request().limit(1, 5, 0, Side.BUY, TimeInForce.GTC, 10, 10));
        bobSells(2, 10);
        ScriptedFirm copy = dropCopy().logOn(0, "|9002=1");

        ann.send("35=H|11=5|1=1").expectOnly("150=I|14=3|6=9");
        ann.send("35=AF|584=all|585=7|1=1").expectOnly("150=I|14=3|6=9");
        bobSells(3, 10);
        copy.expectOnly("150=F|14=6|6=9.5");
    }

    @Test
    void aMassCancelTakesOnlyTheAccountsWhoseLaddersOutlastedTheGap() {
        ann.send(quote(1, 1, 10)).send(quote(1, 2, 10)).sync();
        ann.logOut();
        fromDesk(new Request().massCancel(1, 2, 0));
        fromDesk(new Request().limit(1, 3, 0, Side.BUY, TimeInForce.GTC, 5, 1));
        outlastLogs();
        ann.logOn(0, "").expect("148=gap");
        ann.expect("148=gap_closed");

        ann.send(massCancel("all")).sync();

        assertThat(labelsOf(1)).hasSize(1);
        assertThat(labelsOf(2)).isEmpty();
    }

    @Test
    void aLadderThatAnotherSessionRepeatedInTheGapIsTheirsOnceItIsClosed() {
        ann.send(quote(1, 1, 10)).sync();
        ann.logOut();
        bobSells(1, 10);
        ScriptedFirm other = firm("OTHER").logOn(1, "");
        other.send(quote(2, 1, 10).replace("134=2", "134=1")).sync();
        outlastLogs();
        ann.logOn(0, "").expectOnly("148=gap", "150=F|37=1.B.10|14=1", "148=gap_closed");

        bobSells(1, 10);

        other.expectOnly("150=F|37=1.B.10|14=2");
        ann.expectOnly();
    }

    @Test
    void andSoAreItsFillsInTheGap() {
        ann.send(quote(1, 1, 10)).sync();
        ann.logOut();
        ScriptedFirm other = firm("OTHER").logOn(1, "");
        other.send(quote(2, 1, 10)).sync();
        bobSells(1, 10);
        outlastLogs();

        ann.logOn(0, "").expectOnly("148=gap", "148=gap_closed");
    }

    @Test
    void aGapDoesNotBringBackALadderThatTheSessionHasSeenReplaced() {
        ann.send(buy("a", 2, 1, 5)).send(quote(1, 1, 10)).sync();
        firm("OTHER").logOn(1, "").send(quote(2, 1, 10)).sync();
        ann.expectOnly("35=AI|58=replaced*");
        ann.logOut();
        bobSells(1, 10);
        outlastLogs();

        ann.logOn(0, "").expectOnly("148=gap", "148=gap_closed");
    }

    @Test
    void aSessionWithNoOrderHearsThatItMayHaveMissedAPause() {
        ask(client -> client.operate(new SetProtection(0, Protection.NONE.with(new Breaker(1000, 60_000, 60_000)))));
        ann.sync();
        ann.logOut();
        outlastLogs();

        ann.logOn(0, "").expectOnly("35=B|148=phases_missed");
    }

    @Test
    void aGapWithNewsOfAPairIsCrossedOnceOnAVenueWithABreaker() {
        ann.send(buy("a", 1, 1, 5)).expect("150=0");
        ann.logOut();
        ask(client -> client.operate(new SetProtection(1, Protection.NONE.with(new Breaker(1000, 60_000, 60_000)))));
        fromDesk(new Request().limit(BOB + 1, 1, 0, Side.SELL, TimeInForce.GTC, 5, 1));
        // The transfer lane moves on too, so that the news comes inside the gap, and sooner than funds can answer.
        for (int id = 0; id < 100; id++) {
            TransferBatch batch = new TransferBatch("filler-" + id, List.of(new Call.Transfers.Row(4, 0, 1)));
            ask(client -> client.transfer(batch, _ -> {}));
        }
        outlastLogs();
        machines(Role.FUNDS).forEach(member -> world.network().impair(member.host, Duration.ofMillis(40), 0));

        assertThat(ann.logOn(0, "").sync())
                .anyMatch(message -> ScriptedFirm.has(message, "35=f|55=B"))
                .anyMatch(message -> ScriptedFirm.has(message, "150=F|11=a"))
                .filteredOn(message -> ScriptedFirm.has(message, "35=B|148=gap"))
                .hasSize(1);
    }

    private void outlastLogs() {
        for (long id = 1; id <= 300; id++) {
            fromDesk(new Request().limit(4, id, 0, Side.BUY, TimeInForce.IOC, 1, 1));
            run(10);
        }
    }
}
