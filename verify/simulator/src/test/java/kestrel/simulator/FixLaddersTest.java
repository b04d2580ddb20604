package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import kestrel.pipeline.spec.Role;
import kestrel.protocol.Ladder;
import kestrel.protocol.Outcome;
import kestrel.protocol.PairState;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.operate.RelistPair;
import kestrel.protocol.operate.SetFrozen;
import kestrel.protocol.operate.SetPairState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A FIX session's ladders, beside its orders and those of other sessions. */
class FixLaddersTest extends FixScene {
    private final ScriptedFirm other = firm("OTHER").logOn(1, "");

    @Test
    void aMassCancelSparesTheAccountsWhoseLaddersHaveGone() {
        quoteAndLeaveFiveAccounts();

        ann.send(massCancel("all")).sync();

        assertOnlyTheSixthIsEmptied();
    }

    @Test
    void soDoesALaterConnectionsCancelOnDisconnect() {
        quoteAndLeaveFiveAccounts();
        ann.logOut();

        ann.logOn(1, "|9001=500").sync();
        ann.hangUp();
        run(2000);

        assertOnlyTheSixthIsEmptied();
    }

    @Test
    void aLadderIsCountedAgainWhenItsAccountIsNamedAgain() {
        ann.send(quote(1, 1, 10)).sync();
        ann.logOut();
        ann.logOn(0, "|141=Y|9002=2").sync();
        ann.logOut();
        ann.logOn(0, "|141=Y").sync();
        run(500);
        bobSells(2, 10);
        ann.sync();
        other.send(buy("other", 1, 1, 5)).expect("150=0");

        ann.send(massCancel("all")).sync();

        assertThat(labelsOf(1)).containsExactly("other");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLadderThatWasReplacedMeanwhileIsNoLongerTheSessions(boolean hadFilled) {
        ann.send(quote(1, 1, 10)).sync();
        bobSells(hadFilled ? 2 : 1, 10);
        ann.sync();
        ann.logOut();
        ann.logOn(0, "|141=Y|9002=2").sync();
        other.send(quote(2, 1, 11)).sync();
        ann.sync();
        ann.logOut();
        ann.logOn(0, "|141=Y").sync();
        run(500);

        ann.send(massCancel("all")).sync();
        bobSells(1, 11);

        other.expectOnly("150=F|37=2.B.11");
        ann.expectOnly();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norIsOneThatALaterQuoteHasKeptAsItWas(boolean isRepeated) {
        ann.send(quote(1, 1, 10)).sync();
        ann.logOn(0, "|141=Y|9002=2").sync();
        other.send(isRepeated ? quote(2, 1, 10) : onB(quote(2, 1, 10))).sync();
        ann.send(buy("later", 2, 1, 1)).sync();
        ann.logOut();
        ann.logOn(0, "|141=Y");

        bobSells(1, 10);

        assertThat(List.of(ann, other))
                .map(firm -> firm.sync().stream().anyMatch(each -> ScriptedFirm.has(each, "150=F|37=1.B.10")))
                .containsExactly(!isRepeated, isRepeated);
    }

    @Test
    void norIsAFillThatSuchALevelHadWhileTheSessionWasLoggedOut() {
        ann.send(quote(1, 1, 10)).sync();
        ann.logOn(0, "|141=Y|9002=2").sync();
        other.send(quote(2, 1, 10)).sync();
        ann.send(buy("later", 2, 1, 1)).sync();
        ann.logOut();
        bobSells(1, 10);

        ann.logOn(0, "|141=Y");

        assertThat(List.of(ann, other))
                .map(firm -> firm.sync().stream().anyMatch(each -> ScriptedFirm.has(each, "150=F|37=1.B.10")))
                .containsExactly(false, true);
    }

    @Test
    void aLadderIsCountedAlthoughItsLevelsEndWhileTheyAreListed() {
        String entries = LongStream.range(11, 31)
                .mapToObj(price -> "|299=" + price + "|55=A|132=" + price + "|134=2")
                .collect(Collectors.joining());
        ann.send(quote(1, 1, 10).replace("304=1|295=1", "304=21|295=21") + entries)
                .sync();
        ann.logOut();
        ann.logOn(0, "|141=Y|9002=2").sync();
        ann.logOut();
        ann.dial(0, "|141=Y");
        for (long price = 30; price >= 10; price--) {
            fromDesk(new Request().limit(BOB, price, 0, Side.SELL, TimeInForce.IOC, price, 2));
        }
        ann.sync();
        other.send(buy("other", 1, 1, 5)).expect("150=0");

        ann.send(massCancel("all")).sync();

        assertThat(labelsOf(1)).containsExactly("other");
    }

    @Test
    void aQuoteHasAStatusAndLeavesItsIdToAnOrder() {
        ann.send(quote(7, 1, 10)).sync();

        assertThat(ask(client -> client.fate(1, 7)).outcome()).isEqualTo(Outcome.APPLIED);
        ann.send(buy("7", 1, 1, 5)).expectOnly("150=0");
        assertThat(ann.send(quote(7, 1, 11)).sync())
                .anyMatch(message -> ScriptedFirm.has(message, "35=AI|297=5|58=too_late*"));
    }

    /** Funds moves the pull to the pair's new id, and only the shard's result reaches the gateway. */
    @Test
    void aPullThatCrossesARelistingIsAcknowledged() {
        ann.send(quote(1, 1, 10)).sync();
        machines(Role.FUNDS).forEach(member -> world.network().cut(member.host, gateway(0).host));
        machines(Role.MATCHING).forEach(twin -> world.network().cut(twin.host, gateway(0).host));
        ask(client -> client.operate(new RelistPair(0, 2, 2)));
        ann.send(pull(2, 1));
        run(50);
        machines(Role.MATCHING).forEach(twin -> world.network().heal(twin.host, gateway(0).host));
        run(400);
        world.network().healAll();

        assertThat(ann.settle()).anyMatch(message -> ScriptedFirm.has(message, "35=b|117=2|297=0"));
    }

    @Test
    void theCopyOfARejectedQuoteIsRejectedToo() {
        ask(client -> client.operate(new SetPairState(0, PairState.CANCEL_ONLY)));
        ann.send(quote(1, 1, 10)).sync();
        ask(client -> client.operate(new SetPairState(0, PairState.OPEN)));

        assertThat(ann.send(quote(1, 1, 10).replace("35=i", "35=i|97=Y")).sync())
                .anyMatch(message -> ScriptedFirm.has(message, "35=b|297=5|58=pair_cancel_only*"));
    }

    @Test
    void theCopyOfAnotherQuoteUnderARejectedIdLeavesTheLadder() {
        ann.send(quote(1, 1, 10)).sync();
        ask(client -> client.operate(new SetPairState(0, PairState.CANCEL_ONLY)));
        ann.send(quote(2, 1, 11)).sync();
        ask(client -> client.operate(new SetPairState(0, PairState.OPEN)));

        assertThat(ann.send(quote(2, 1, 12).replace("35=i", "35=i|43=Y|122=20200101-00:00:00.000"))
                        .sync())
                .anyMatch(message -> ScriptedFirm.has(message, "35=b|297=5"));
        assertThat(labelsOf(1)).isNotEmpty();
    }

    @Test
    void aPullMayHaveTheIdOfARejectedQuote() {
        ann.send(quote(1, 1, 10)).sync();
        ask(client -> client.operate(new SetPairState(0, PairState.CANCEL_ONLY)));

        ann.send(quote(2, 1, 11)).send(pull(2, 1)).sync();

        assertThat(labelsOf(1)).isEmpty();
    }

    @Test
    void aRepeatedIdTakesAPairSeqAndReachesDropCopies() {
        ScriptedFirm copy = dropCopy().logOn(1, "|9002=1");
        loseAnswersTo(() -> ann.send(quote(7, 1, 10)));

        assertThat(ann.logOn(1, "").sync())
                .anyMatch(message -> ScriptedFirm.has(message, "35=AI|297=5|58=too_late pair_seq=2 *"));
        ann.send(quote(7, 1, 11)).sync();

        copy.expectOnly("297=0", "297=5|58=too_late pair_seq=2 *", "297=5|58=too_late pair_seq=3 *");
        assertThat(labelsOf(1)).hasSize(1);
    }

    @Test
    void aRefusedPullUnderARejectedIdIsNoDuplicate() {
        ScriptedFirm slow = limited(firm("SLOW"), 2).logOn(0, "");
        ask(client -> client.operate(new SetPairState(0, PairState.CANCEL_ONLY)));
        slow.send(quote(2, 1, 11)).sync();

        LongStream.range(1, 50).forEach(id -> slow.send(pull(id, 2)));

        assertThat(answersToQuotes(slow.send(pull(2, 1))))
                .contains("b 5 rate_limited")
                .doesNotContain("b 5 duplicate_id");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theStatusOfAnIdIsThatOfItsFirstQuoteThroughAnyApi(boolean isFixFirst) {
        Runnable overFix = () -> ann.send(quote(7, 1, 10)).sync();
        Runnable otherwise = () -> fromDesk(new Request()
                .quote(1, 7, 1, Ladder.builder().bid(10, 1).build())
                .with(RequestOptions.NONE.withOnce()));

        (isFixFirst ? List.of(overFix, otherwise) : List.of(otherwise, overFix)).forEach(Runnable::run);

        assertThat(ask(client -> client.fate(1, 7)).pair()).isEqualTo(isFixFirst ? 0 : 1);
    }

    @Test
    void aMassCancelTakesALadderThatIsOnItsWay() {
        ann.send(quote(1, 1, 10))
                .send(pull(2, 1))
                .send(quote(3, 1, 10))
                .send(massCancel("all"))
                .sync();

        assertThat(labelsOf(1)).isEmpty();
    }

    @Test
    void alsoIfAnEarlierConnectionSentIt() {
        cluster.holders("shard-0").forEach(twin -> twin.host.pause(Duration.ofSeconds(4)));
        ann.send(quote(1, 1, 10)).expect("35=b|297=0");
        ann.hangUp();

        ann.logOn(1, "").send(massCancel("all"));
        run(10_000);

        assertThat(labelsOf(1)).isEmpty();
    }

    @Test
    void aMassQuoteOfWhichOnlyTheProtectIsTakenIsNotAcknowledgedAsAccepted() {
        ask(client -> client.operate(new SetFrozen(1, true)));

        assertThat(ann.send(quote(1, 1, 10) + "|9004=5|9005=1000").sync())
                .anyMatch(message -> ScriptedFirm.has(message, "35=b|297=5|58=account_frozen*"));
    }

    @Test
    void eachEntrysSecurityIdIsComparedWithItsOwnSymbol() {
        String first = quote(1, 1, 10).replace("304=1|295=1", "304=2|295=2").replace("55=A", "55=A|48=A");

        ann.send(first + "|299=2|55=B|48=A|132=9|134=2").expectOnly("35=3|371=48");
        ann.send(first + "|299=2|55=B|48=B|132=9|134=2").sync();

        assertThat(labelsOf(1)).hasSize(2);
    }

    @Test
    void aMassStatusThatAQuoteOvertakesListsTheNewLadder() {
        ann.send(quote(1, 1, 10)).sync();
        // The list has been made, and waits on the way.
        world.network().cut(leader().host, gateway(0).host);
        ann.send("35=AF|584=all|585=7|1=1");
        run(20);
        fromDesk(
                new Request().quote(1, 2, 0, Ladder.builder().bid(11, 3).build()),
                new Request().limit(1, 3, 0, Side.BUY, TimeInForce.GTC, 5, 4));
        run(20);
        world.network().healAll();

        assertThat(ann.sync())
                .filteredOn(message -> ScriptedFirm.has(message, "150=I"))
                .extracting(message -> message.get(37) + " " + message.get(151))
                .containsExactly("2.B.11 3", "3 4");
    }

    @Test
    void aStatusRequestFindsALevelByItsOrderId() {
        ann.send(quote(7, 1, 10)).sync();
        bobSells(1, 10);
        ann.sync();

        ann.send("35=H|37=7.B.10|11=7|1=1|55=A|54=1").expectOnly("150=I|37=7.B.10|39=1|14=1|151=1");
        ann.send("35=H|37=7.B.11|11=7|1=1|55=A|54=1").expectOnly("35=j|58=too_late*");
    }

    @Test
    void aCancelOrReplaceOfALevelSparesTheOrderWithItsId() {
        ann.send(buy("9", 1, 1, 5)).send(quote(9, 1, 10)).sync();

        ann.send(cancel("c", "9", 1) + "|37=9.B.10").expectOnly("35=3|371=37");
        ann.send(replace("r", "9", 1, "8") + "|37=9.B.10").expectOnly("35=3|371=37");

        assertThat(labelsOf(1)).hasSize(2);
    }

    @Test
    void aLevelsTradeCancelIsNotAboutTheOrderWithItsId() {
        ann.send(buy("9", 1, 50, 5)).expect("150=0");
        bobSells(20, 5);
        ann.send(quote(9, 1, 10)).sync();
        bobSells(1, 10);
        ann.sync();
        ScriptedFirm late = dropCopy().logOn(0, "|9002=1");

        reverse(2);

        ann.expectOnly("150=H|37=9.B.10|38=2|44=10|14=1|39=B");
        late.expectOnly("150=H|37=9.B.10|38=2|44=10|14=1|39=B");
    }

    @Test
    void aFilledLevelDoesNotMakeTheCancelledOrderWithItsIdFilled() {
        ann.send(buy("7", 1, 1, 5))
                .send(cancel("c", "7", 1))
                .send(quote(7, 1, 10))
                .sync();
        bobSells(2, 10);
        ann.sync();
        ann.logOut();

        ann.logOn(1, "").send(cancel("late", "7", 1)).expectOnly("35=9|39=4");
    }

    @Test
    void aFragmentAndTheVenuesTagsInTheWrongPlaceAreRejected() {
        ann.send(quote(1, 1, 10).replace("304=1", "304=2")).expectOnly("35=3|371=304");
        ann.send(buy("a", 1, 1, 5) + "|9004=2|9005=1000").expectOnly("35=3|371=9004");
        ann.send(massCancel("all") + "|9002=1").expectOnly("35=3|371=9002");
        ann.send(cancel("c", "a", 1) + "|9001=500").expectOnly("35=3|371=9001");
        ann.send("35=H|11=a|1=1|55=A|54=1|9004=2").expectOnly("35=3|371=9004");

        assertThat(labelsOf(1)).isEmpty();
    }

    @Test
    void aLadderWhoseLevelsWereAllLeftOutIsNotSaidToStand() {
        fromDesk(new Request().limit(2, 1, 0, Side.SELL, TimeInForce.GTC, 9, 1));

        assertThat(ann.send(quote(1, 1, 10)).sync()).anyMatch(message -> ScriptedFirm.has(message, "35=AI|297=6"));
    }

    /** The ladders are pulled, filled, cancelled, replaced and never placed. Half of a sixth stands. */
    private void quoteAndLeaveFiveAccounts() {
        ann.send(quote(1, 1, 10)).send(pull(2, 1)).send(quote(1, 2, 20)).send(quote(1, 3, 10));
        ann.send(quote(1, 4, 10)).send(quote(1, 5, 10).replace("55=A", "55=NONE"));
        ann.send(quote(1, 6, 19).replace("304=1|295=1", "304=2|295=2") + "|299=2|55=A|132=9|134=2")
                .sync();
        bobSells(2, 20);
        bobSells(2, 19);
        fromDesk(
                new Request().massCancel(3, 5, 0),
                new Request().quote(4, 5, 0, Ladder.builder().bid(8, 1).build()));
        ann.sync();
        for (long account = 1; account <= 6; account++) {
            other.send(buy("other", account, 1, 5)).expect("150=0");
        }
    }

    private void assertOnlyTheSixthIsEmptied() {
        for (long account = 1; account <= 5; account++) {
            assertThat(labelsOf(account)).as("account " + account).contains("other");
        }
        assertThat(labelsOf(6)).isEmpty();
    }
}
