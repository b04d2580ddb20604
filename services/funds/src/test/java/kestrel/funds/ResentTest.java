package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC_USD;
import static kestrel.funds.FakeVenue.ETH_USD;
import static kestrel.funds.FakeVenue.USD;
import static org.assertj.core.api.Assertions.assertThat;

import kestrel.protocol.History;
import kestrel.protocol.Key;
import kestrel.protocol.OrderField;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.Rulebook;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.funds.Fate;
import kestrel.state.RecordTable;
import org.junit.jupiter.api.Test;

/** Resent copies whose first left no receipt. */
class ResentTest extends Story {
    private static final RequestOptions ONCE = RequestOptions.NONE.withOnce();
    private static final String HELD = "overloaded";
    private static final long UNDATED = 0;
    private static final long HASH = 0x7ABC_1234_5678_9DEFL;

    ResentTest() {
        super(Limits.DEFAULT);
        skipSeconds(100);
    }

    @Test
    void anOrderThatMayBeFromBeforeAMassCancelThatCoversItIsRefused() {
        long before = group.micros - 1;
        answers(massCancel(10, BTC_USD));
        failOver();
        assertThat(answers(order(9, UNDATED), order(8, before), order(11, before), order(HASH, UNDATED)))
                .containsOnly(HELD);
        assertThat(answers(order(HASH + 1, before + Fate.SKEW_MICROS)))
                .as("the client's clock may be ahead")
                .containsExactly(HELD);
        assertThat(answers(order(5000, UNDATED)))
                .as("its id may be from another counter")
                .containsExactly(HELD);
        assertThat(answers(resent(buy(7, ETH_USD, 1, 1), before))).containsExactly("locked 1");

        answers(massCancel(12, Request.ALL_PAIRS));
        assertThat(answers(resent(buy(6, ETH_USD, 1, 1), before))).containsExactly(HELD);
    }

    @Test
    void itIsTooOldOnlyAfterTheWindowAndUntilThenItsSenderMayPlaceItAnew() {
        long before = group.micros - 1;
        answers(massCancel(10, BTC_USD));
        assertThat(answers(order(7, before), order(8, before), order(5000, UNDATED)))
                .containsOnly(HELD);
        skipSeconds(Fate.MIN_WINDOW_SECONDS - 2);
        failOver();
        assertThat(answers(order(7, before), order(8, before), order(5000, UNDATED)))
                .containsOnly(HELD);
        assertThat(answers(buy(7, BTC_USD, 1, 1).with(ONCE))).containsExactly("locked 1");
        skipSeconds(3);
        assertThat(answers(order(7, before), order(8, before), order(5000, UNDATED), order(5001, UNDATED)))
                .containsExactly("repeated", "too_old", "too_old", "locked 1");
    }

    @Test
    void anOrderFromAfterItIsTaken() {
        answers(massCancel(10, BTC_USD));
        skipSeconds(6);
        assertThat(answers(order(HASH, group.micros))).containsExactly("locked 1");

        long clientsTime = group.micros - 3_000_000;
        answers(streamed(resent(massCancel(13, ETH_USD), clientsTime)));
        failOver();
        assertThat(answers(
                        streamed(resent(buy(2, ETH_USD, 1, 1), clientsTime)),
                        streamed(resent(buy(3, ETH_USD, 1, 1), clientsTime + 1))))
                .as("a stream's dates are from one clock")
                .containsExactly(HELD, "locked 1");
    }

    @Test
    void aKeysOwnDatesAndIdsShowNothingWithinTheSkewEither() {
        long aheadMicros = group.micros + 2_000_000;
        answers(massCancel(100, BTC_USD), resent(massCancel(101, ETH_USD), group.micros));
        assertThat(answers(order(5000, aheadMicros), resent(buy(5001, ETH_USD, 1, 1), aheadMicros)))
                .containsOnly(HELD);
    }

    @Test
    void anotherKeysDatesAndIdsShowNothingWithinTheSkew() {
        long aheadMicros = group.micros + 2_000_000;
        FakeClient risk = FakeClient.attached(venue, 0, new Key("risk", "", Key.Access.TRADE, ANN, ANN), 5);
        risk.send(resent(massCancel(10, BTC_USD), group.micros));
        venue.run();
        assertThat(answers(order(11, aheadMicros))).containsExactly(HELD);

        answers(resent(massCancel(12, BTC_USD), aheadMicros - 1));
        assertThat(answers(order(13, aheadMicros)))
                .as("its own key's mass cancel does not hide the other")
                .containsExactly(HELD);
        skipSeconds(6);
        assertThat(answers(order(14, group.micros))).containsExactly("locked 1");
    }

    @Test
    void idsShowNothingOnceAnEarlierOrderHasHadAHigherOne() {
        answers(buy(4999, BTC_USD, 1, 1), streamed(massCancel(100, BTC_USD)));
        assertThat(answers(order(5000, group.micros + 2_000_000), streamed(order(5001, UNDATED))))
                .containsOnly(HELD);

        group.pressure = Reason.DISK_FULL;
        assertThat(answers(buy(6000, ETH_USD, 1, 1).with(ONCE))).containsExactly("disk_full");
        group.pressure = null;
        answers(streamed(massCancel(101, ETH_USD)));
        assertThat(answers(streamed(resent(buy(6001, ETH_USD, 1, 1), UNDATED)))).containsExactly(HELD);

        skipSeconds(Fate.MAX_WINDOW_SECONDS + 2);
        assertThat(answers(resent(buy(6000, ETH_USD, 1, 1), UNDATED))).containsExactly("too_old");
        assertThat(group.machine().state().receipts.successors.versionFor(buy(1, ETH_USD, 1, 1), RecordTable.NONE))
                .as("the mass cancel takes no room any more")
                .isZero();
    }

    @Test
    void aStreamOrdersOnlyItsOwnRequestsAndOnlyByTheirDates() {
        answers(streamed(resent(massCancel(10, BTC_USD), group.micros)), streamed(massCancel(20, ETH_USD)));
        long aheadMicros = group.micros + 2_000_000;
        failOver();
        FakeClient other = FakeClient.attached(venue, 0, FakeVenue.OPERATOR, 5);
        long number = other.send(streamed(order(12, aheadMicros)));
        assertThat(answers(
                        streamed(order(9, UNDATED)),
                        streamed(order(11, UNDATED)),
                        streamed(resent(buy(5000, ETH_USD, 1, 1), aheadMicros)),
                        streamed(order(13, aheadMicros))))
                .containsExactly(HELD, HELD, HELD, "locked 1");
        assertThat(other.answer(number)).isEqualTo(HELD);
    }

    @Test
    void aLaterMassCancelHidesNothingThatAnEarlierOneShowed() {
        answers(massCancel(7, BTC_USD), streamed(resent(massCancel(200, BTC_USD), group.micros - 2)));
        assertThat(answers(streamed(order(201, UNDATED)), streamed(order(202, group.micros - 1))))
                .containsOnly(HELD);

        answers(buy(5000, ETH_USD, 1, 1), massCancel(100, ETH_USD));
        answers(massCancel(101, ETH_USD));
        assertThat(answers(resent(buy(5001, ETH_USD, 1, 1), group.micros + 2_000_000)))
                .containsExactly(HELD);
        skipSeconds(Fate.MIN_WINDOW_SECONDS + 1);
        assertThat(answers(resent(buy(5002, ETH_USD, 1, 1), UNDATED))).containsExactly(HELD);
        answers(massCancel(5003, ETH_USD));
        skipSeconds(Fate.MIN_WINDOW_SECONDS + 1);
        assertThat(answers(resent(buy(5004, ETH_USD, 1, 1), UNDATED)))
                .as("the ids have only raced")
                .containsExactly("locked 1");
    }

    @Test
    void aFixSessionsNumbersOrderItsRequestsWhateverTheirDatesAndIds() {
        long early = group.micros - 10_000_000;
        answers(numbered(massCancel(HASH, BTC_USD), 900));
        failOver();
        assertThat(answers(numbered(order(2, early), 899), numbered(order(1, early), 901)))
                .containsExactly(HELD, "locked 1");

        answers(numbered(massCancel(HASH + 1, BTC_USD), 3));
        assertThat(answers(numbered(order(3, early), 2), numbered(order(4, early), 4)))
                .as("after a reset")
                .containsExactly(HELD, "locked 1");
        assertThat(answers(order(5, group.micros + 2_000_000)))
                .as("the same key's other requests have another clock")
                .containsExactly(HELD);
    }

    @Test
    void aResentMassCancelLeavesWhatItsKeyHasPlacedSinceItWasRefused() {
        group.pressure = Reason.DISK_FULL;
        assertThat(answers(massCancel(2, BTC_USD))).containsExactly("disk_full");
        group.pressure = null;
        answers(buy(1, BTC_USD, 1, 1).with(ONCE));
        FakeClient.attached(venue, 0, new Key("other", "", Key.Access.TRADE, ANN, ANN), 5)
                .send(buy(3, BTC_USD, 1, 1).with(ONCE));
        venue.run();
        assertThat(answers(resent(massCancel(2, BTC_USD), UNDATED))).containsExactly("locked 1");
        assertThat(openIds()).containsExactly(1L);

        answers(resent(massCancel(4, BTC_USD), group.micros - 10_000_000));
        assertThat(openIds())
                .as("a date alone spares nothing, as its clock may be behind")
                .isEmpty();
    }

    @Test
    void butItTakesThoseThatWereFirstSentBeforeIt() {
        group.pressure = Reason.DISK_FULL;
        assertThat(answers(buy(1, BTC_USD, 1, 1).with(ONCE), massCancel(4, BTC_USD)))
                .containsOnly("disk_full");
        group.pressure = null;
        assertThat(answers(
                        buy(1, BTC_USD, 1, 1).with(ONCE), order(2, UNDATED), resent(massCancel(4, BTC_USD), UNDATED)))
                .containsExactly("locked 1", "locked 1", "locked 2");
        assertThat(openIds()).isEmpty();
    }

    @Test
    void replacesThatWereAllRefusedAreTakenInTheirOrder() {
        answers(buy(1, BTC_USD, 1, 1));
        group.pressure = Reason.DISK_FULL;
        answers(
                replace(2, BTC_USD, 1, 2, 1).with(ONCE),
                replace(3, BTC_USD, 1, 3, 1).with(ONCE));
        group.pressure = null;
        assertThat(answers(
                        resent(replace(2, BTC_USD, 1, 2, 1), UNDATED), resent(replace(3, BTC_USD, 1, 3, 1), UNDATED)))
                .containsOnly("locked 1");
    }

    @Test
    void anOrderThatWasRefusedAfterAMassCancelIsTakenUntilAnotherComes() {
        long onTheWay = group.micros - 1;
        answers(massCancel(1, Request.ALL_PAIRS));
        group.pressure = Reason.DISK_FULL;
        answers(buy(2, BTC_USD, 1, 1).with(ONCE), buy(3, BTC_USD, 1, 1).with(ONCE));
        group.pressure = null;
        assertThat(answers(order(2, onTheWay))).containsExactly("locked 1");

        answers(massCancel(4, BTC_USD));
        assertThat(answers(order(3, onTheWay))).containsExactly(HELD);
    }

    @Test
    void aReplaceFromBeforeTheOrdersLatestIsRefused() {
        long before = group.micros - 1;
        answers(
                buy(1, BTC_USD, 1, 1),
                buy(2, BTC_USD, 1, 1),
                replace(4, BTC_USD, 1, 9, 1).with(ONCE));
        failOver();
        assertThat(answers(
                        resent(replace(3, BTC_USD, 1, 5, 50), UNDATED),
                        resent(replace(HASH, BTC_USD, 1, 5, 50), before),
                        resent(replace(HASH + 1, BTC_USD, 2, 2, 1), before),
                        resent(replace(5, BTC_USD, 1, 10, 1), group.micros)))
                .containsExactly(HELD, HELD, "locked 1", "locked 1");
    }

    @Test
    void anOrderStaysTooOldOnceTheCancelThatMissedItIsForgotten() {
        long firstSent = group.micros;
        answers(cancel(2, BTC_USD, 1).with(ONCE));
        skipSeconds(Fate.MAX_WINDOW_SECONDS + 2);
        assertThat(answers(order(1, UNDATED), order(1, firstSent), order(3, UNDATED)))
                .containsExactly("too_old", "too_old", "locked 1");
    }

    @Test
    void aSlowOrderNeverRestsAfterItsCancelOrReplaceWasTooLate() {
        answers(cancel(3, BTC_USD, 1).with(ONCE), replace(4, BTC_USD, 2, 5, 1).with(ONCE));
        skipSeconds(Fate.MAX_WINDOW_SECONDS - 2);
        failOver();
        assertThat(answers(
                        buy(1, BTC_USD, 1, 1).with(ONCE), buy(2, BTC_USD, 1, 1).with(ONCE)))
                .containsOnly("overtaken");
        assertThat(answers(buy(1, BTC_USD, 1, 1).with(ONCE), order(2, UNDATED))).containsOnly("repeated");
        assertThat(openIds()).isEmpty();
    }

    @Test
    void norDoesOneWhoseCopyHadBeenHeldBack() {
        answers(massCancel(10, BTC_USD));
        assertThat(answers(order(1, UNDATED), order(2, UNDATED))).containsOnly(HELD);
        answers(cancel(11, BTC_USD, 1).with(ONCE));
        assertThat(answers(
                        buy(1, BTC_USD, 1, 1).with(ONCE), buy(2, BTC_USD, 1, 1).with(ONCE)))
                .containsExactly("overtaken", "locked 1");
    }

    @Test
    void aCancelOvertakesOnlyAnOrderOfItsOwnPair() {
        answers(
                cancel(3, ETH_USD, 1).with(ONCE),
                cancel(4, ETH_USD, 2).with(ONCE),
                cancel(5, BTC_USD, 2).with(ONCE));
        skipSeconds(1);
        assertThat(answers(
                        buy(1, BTC_USD, 1, 1).with(ONCE), buy(2, BTC_USD, 1, 1).with(ONCE)))
                .containsExactly("locked 1", "overtaken");
        skipSeconds(Fate.MAX_WINDOW_SECONDS + 2);
        assertThat(answers(order(6, UNDATED))).containsExactly("locked 1");
    }

    @Test
    void aCancelThatFoundItsOrderLeavesTheIdFree() {
        answers(buy(1, BTC_USD, 1, 1));
        answers(cancel(2, BTC_USD, 1).with(ONCE));
        assertThat(answers(buy(1, BTC_USD, 1, 1).with(ONCE))).containsExactly("locked 1");
    }

    @Test
    void aCancelOfAnIdThatWasNeverUsedMakesNoOtherTooOld() {
        answers(cancel(2, BTC_USD, 999_999).with(ONCE));
        skipSeconds(Fate.MAX_WINDOW_SECONDS + 2);
        failOver();
        assertThat(answers(order(999_999, UNDATED), order(3, UNDATED))).containsExactly("too_old", "locked 1");
    }

    @Test
    void anOrderThatWasRejectedBeforeItsAccountExistedIsTooOldOnceThatIsForgotten() {
        long firstSent = group.micros;
        assertThat(answers(ofNewAccount(buy(1, BTC_USD, 1, 1).with(ONCE)))).containsExactly("unknown_account");
        skipSeconds(Fate.MAX_WINDOW_SECONDS + 2);
        transfer("first", new Row(3, USD, 10));
        assertThat(answers(ofNewAccount(order(1, UNDATED)), ofNewAccount(order(1, firstSent))))
                .containsOnly("too_old");
    }

    @Test
    void theIdsOfAnAccountThatDoesNotExistCountAgainstNoOther() {
        // These two have Ann's hash.
        long first = 75_026;
        long second = 121_394;
        answers(of(second, buy(HASH, BTC_USD, 1, 1).with(ONCE)));
        skipSeconds(Fate.MAX_WINDOW_SECONDS + 2);
        transfer("first", new Row(first, USD, 10));
        assertThat(answers(order(1, UNDATED), of(first, order(1, UNDATED)))).containsOnly("locked 1");

        for (long account = 1_000_000; account < 1_100_000; account++) {
            client.send(of(account, buy(HASH, BTC_USD, 1, 1).with(ONCE)));
        }
        venue.run();
        skipSeconds(Fate.MAX_WINDOW_SECONDS + 2);
        failOver();
        transfer("second", new Row(second, USD, 10), new Row(1_099_999, USD, 10));
        assertThat(answers(order(2, UNDATED), of(second, order(1, UNDATED)), of(1_099_999, order(1, UNDATED))))
                .containsExactly("locked 1", "too_old", "too_old");
    }

    @Test
    void theUpgradeOfARestoredVenueThatIsOpenMakesNoFreshCopyTooOld() {
        History restored = History.after(0, 0, 1, () -> 0);
        group.goBackTo(Rulebook.V0_4);
        group.leadership.configure(
                FakeVenue.venue(2, venue.listing.with(venue.listing.standing().with(restored))));
        venue.seal(0);
        long beforeTheStop = group.micros - 1;
        venue.advanceMillis(20_000);
        long meanwhile = group.micros - 10_000_000;
        failOver();
        assertThat(answers(order(1, beforeTheStop), order(2, meanwhile))).containsExactly(HELD, "locked 1");
    }

    @Test
    void aCopyFromBeforeTheRestoredVenueWasStartedIsTooOld() {
        History restored = History.after(0, 0, group.micros / 1_000_000, () -> 0);
        group.leadership.configure(
                FakeVenue.venue(2, venue.listing.with(venue.listing.standing().with(restored))));
        venue.seal(0);
        venue.advanceMillis(30_000);
        long toTheOldCluster = group.micros - 1;
        failOver();
        skipSeconds(6);
        failOver();
        assertThat(answers(order(1, toTheOldCluster), order(2, group.micros))).containsExactly("too_old", "locked 1");
    }

    @Test
    void aCopyFromBeforeAnUpgradeIsRefusedAsTheEarlierReleaseMayHaveOvertakenIt() {
        long before = group.micros - 1;
        answers(buy(1, BTC_USD, 1, 1).with(ONCE));
        group.goBackTo(Rulebook.V0_4);
        failOver();
        skipSeconds(6);
        failOver();
        assertThat(answers(
                        order(2, before),
                        order(3, UNDATED),
                        resent(replace(4, BTC_USD, 1, 2, 1), before),
                        order(5, group.micros)))
                .containsExactly(HELD, HELD, HELD, "locked 1");
        skipSeconds(Fate.MIN_WINDOW_SECONDS);
        assertThat(answers(order(6, UNDATED))).containsExactly("locked 1");
    }

    @Test
    void anUpgradeFromAReleaseThatKeptTheOrderOfCopiesHoldsNoneBack() {
        long before = group.micros - 1;
        answers(buy(1, BTC_USD, 1, 1).with(ONCE));
        group.goBackTo(Rulebook.V0_5);
        failOver();
        assertThat(answers(order(2, before), order(3, UNDATED))).containsExactly("locked 1", "locked 1");
    }

    @Test
    void aCopyThatAReleaseWithoutForgottenIdsMayHaveDroppedIsTooOld() {
        long firstSent = group.micros;
        skipSeconds(70);
        group.machine().state().receipts.date(170);
        group.follower().state().receipts.date(170);
        assertThat(answers(order(1, firstSent), order(1, UNDATED), order(2, group.micros)))
                .containsExactly("too_old", "too_old", "locked 1");
    }

    /** A leader counts at most 100 ms for a turn. */
    private void skipSeconds(long seconds) {
        for (long step = 0; step < seconds * 10; step++) {
            venue.advanceMillis(100);
            venue.turn(0);
        }
    }

    private static Request ofNewAccount(Request request) {
        return of(3, request);
    }

    private static Request of(long account, Request request) {
        request.account = account;
        return request;
    }

    private static Request massCancel(long id, int pair) {
        return new Request().massCancel(ANN, id, pair).with(ONCE);
    }

    private static Request streamed(Request request) {
        request.isStreamed = true;
        return request;
    }

    private static Request numbered(Request request, long sequence) {
        request.with(OrderField.SEQUENCE, sequence);
        return request;
    }

    private static Request order(long id, long firstSentMicros) {
        return resent(buy(id, BTC_USD, 1, 1), firstSentMicros);
    }

    private static Request resent(Request request, long firstSentMicros) {
        request.with(ONCE).resent = true;
        request.firstSentMicros = firstSentMicros;
        return request;
    }
}
