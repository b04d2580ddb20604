package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC_USD;
import static kestrel.funds.FakeVenue.ETH_USD;
import static kestrel.funds.FakeVenue.USD;
import static org.assertj.core.api.Assertions.assertThat;

import kestrel.funds.retries.RepeatCheck;
import kestrel.protocol.History;
import kestrel.protocol.Key;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.Rulebook;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.funds.Envelope;
import kestrel.protocol.funds.Fate;
import org.junit.jupiter.api.Test;

/** Requests that are sent again, or come late. */
class ResentTest extends Story {
    private static final RequestOptions ONCE = RequestOptions.NONE.withOnce();
    private static final String NOT_RECEIVED = "not_received";
    private static final long UNDATED = 0;
    private static final long HASH = 0x7ABC_1234_5678_9DEFL;

    ResentTest() {
        super(Limits.DEFAULT);
        skipSeconds(100);
    }

    @Test
    void aRetryGetsItsFirstSendingsAnswerOrUsesUpItsId() {
        answers(buy(1, BTC_USD, 1, 1).with(ONCE));

        assertThat(answers(
                        order(1, UNDATED),
                        order(2, UNDATED),
                        order(HASH, group.micros),
                        resent(replace(3, BTC_USD, 1, 2, 1), UNDATED)))
                .containsExactly("repeated", NOT_RECEIVED, NOT_RECEIVED, NOT_RECEIVED);
        failOver();

        assertThat(answers(
                        buy(2, BTC_USD, 1, 1).with(ONCE),
                        replace(3, BTC_USD, 1, 2, 1).with(ONCE),
                        order(2, UNDATED)))
                .as("the first sendings come late")
                .containsOnly("repeated");

        assertThat(openIds()).containsExactly(1L);
    }

    @Test
    void aMassCancelThatWasLostTakesNoLaterOrder() {
        answers(buy(2, BTC_USD, 1, 1).with(ONCE));

        assertThat(answers(resent(massCancel(1, BTC_USD), group.micros - 1), massCancel(1, BTC_USD)))
                .containsExactly(NOT_RECEIVED, "repeated");
        assertThat(openIds()).containsExactly(2L);
    }

    @Test
    void aSingleCancelAlwaysActs() {
        answers(buy(1, BTC_USD, 1, 1).with(ONCE), resent(cancel(2, BTC_USD, 1), UNDATED));

        assertThat(openIds()).isEmpty();
    }

    @Test
    void aRetryOfWhatWasRefusedIsNotReceived() {
        group.pressure = Reason.DISK_FULL;
        assertThat(answers(buy(1, BTC_USD, 1, 1).with(ONCE))).containsExactly("disk_full");
        group.pressure = null;

        assertThat(answers(order(1, UNDATED))).containsExactly(NOT_RECEIVED);
    }

    @Test
    void aFixSessionsResendsActOnlyInTheOrderOfTheirNumbers() {
        long early = group.micros - 10_000_000;
        answers(numbered(massCancel(HASH, BTC_USD), 900));
        failOver();
        assertThat(answers(resentAs(899, buy(2, BTC_USD, 1, 1), early), resentAs(901, buy(1, BTC_USD, 1, 1), early)))
                .containsExactly(NOT_RECEIVED, "locked 1");

        answers(numbered(replace(10, BTC_USD, 1, 2, 1).with(ONCE), 903));
        assertThat(answers(
                        resentAs(902, replace(11, BTC_USD, 1, 9, 1), early),
                        resentAs(904, replace(9, BTC_USD, 1, 3, 1), early)))
                .containsExactly(NOT_RECEIVED, "locked 1");
    }

    @Test
    void numbersFromBeforeAResetCountForNothing() {
        long first = 7L << Integer.SIZE;
        long second = 3L << Integer.SIZE;
        answers(numbered(massCancel(10, BTC_USD), first + 900));
        assertThat(answers(resentAs(second + 2, buy(1, BTC_USD, 1, 1), 1))).containsExactly("locked 1");

        answers(numbered(massCancel(11, BTC_USD), second + 4));
        assertThat(answers(resentAs(second + 3, buy(2, BTC_USD, 1, 1), 1))).containsExactly(NOT_RECEIVED);
    }

    @Test
    void aFixOrderThatWasAwayDuringAnotherSessionsMassCancelIsNotReceived() {
        long before = group.micros - 1;
        FakeClient.attached(venue, 0, new Key("risk", "", Key.Access.TRADE, ANN, ANN), 5)
                .send(massCancel(10, BTC_USD));
        venue.run();
        skipSeconds(1);
        long after = group.micros;
        skipSeconds(1);
        answers(numbered(massCancel(11, BTC_USD), 1));
        failOver();

        assertThat(answers(
                        resentAs(2, buy(1, BTC_USD, 1, 1), before),
                        resentAs(3, buy(2, ETH_USD, 1, 1), before),
                        resentAs(4, buy(3, BTC_USD, 1, 1), after)))
                .containsExactly(NOT_RECEIVED, "locked 1", "locked 1");

        skipSeconds(3 * Fate.MIN_WINDOW_SECONDS);
        answers(order(20, UNDATED));
        skipSeconds(1);
        assertThat(group.machine().state().receipts.cutoffs.bytes()).isZero();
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
    void noSessionOfAnotherKeyCountsAsThisOne() {
        Key key = new Key("other", "", Key.Access.TRADE, BOB, BOB);
        long apart = RepeatCheck.nameOf(Envelope.keyTagOf(FakeVenue.OPERATOR), client.session)
                - RepeatCheck.nameOf(Envelope.keyTagOf(key), 0);
        FakeClient.attached(venue, 0, key, apart).send(numbered(of(BOB, massCancel(1, BTC_USD)), 1000));
        venue.run();
        failOver();

        assertThat(answers(resentAs(2, buy(2, BTC_USD, 1, 1), group.micros))).containsExactly("locked 1");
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
        assertThat(answers(order(6, UNDATED))).containsExactly(NOT_RECEIVED);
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
        assertThat(answers(order(999_999, UNDATED), order(3, UNDATED))).containsOnly(NOT_RECEIVED);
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
        assertThat(answers(order(1, UNDATED), of(first, order(1, UNDATED)))).containsOnly(NOT_RECEIVED);

        for (long account = 1_000_000; account < 1_100_000; account++) {
            client.send(of(account, buy(HASH, BTC_USD, 1, 1).with(ONCE)));
        }
        venue.run();
        skipSeconds(Fate.MAX_WINDOW_SECONDS + 2);
        failOver();
        transfer("second", new Row(second, USD, 10), new Row(1_099_999, USD, 10));
        assertThat(answers(order(2, UNDATED), of(second, order(1, UNDATED)), of(1_099_999, order(1, UNDATED))))
                .containsExactly(NOT_RECEIVED, "too_old", "too_old");
    }

    @Test
    void theUpgradeOfARestoredVenueThatIsOpenMakesNoFreshCopyTooOld() {
        History restored = History.after(0, 0, 1, () -> 0);
        group.goBackTo(Rulebook.V0_4);
        group.leadership.configure(
                FakeVenue.venue(2, venue.listing.with(venue.listing.standing().with(restored, History.Cause.RESTORE))));
        venue.seal(0);
        long beforeTheStop = group.micros - 1;
        venue.advanceMillis(20_000);
        long meanwhile = group.micros - 10_000_000;
        failOver();
        assertThat(answers(order(1, beforeTheStop), order(2, meanwhile))).containsOnly(NOT_RECEIVED);
    }

    @Test
    void aCopyFromBeforeTheRestoredVenueWasStartedIsTooOld() {
        History restored = History.after(0, 0, group.micros / 1_000_000, () -> 0);
        group.leadership.configure(
                FakeVenue.venue(2, venue.listing.with(venue.listing.standing().with(restored, History.Cause.RESTORE))));
        venue.seal(0);
        venue.advanceMillis(30_000);
        long toTheOldCluster = group.micros - 1;
        failOver();
        skipSeconds(6);
        failOver();
        assertThat(answers(order(1, toTheOldCluster), order(2, group.micros))).containsExactly("too_old", NOT_RECEIVED);
    }

    @Test
    void aFixMessageFromBeforeAnUpgradeIsNotReceivedAsTheEarlierReleaseMayHavePassedIt() {
        long before = group.micros - 1;
        group.goBackTo(Rulebook.V0_5);
        answers(buy(1, BTC_USD, 1, 1).with(ONCE));
        failOver();
        skipSeconds(1);
        failOver();

        assertThat(answers(
                        resentAs(2, buy(2, BTC_USD, 1, 1), before),
                        resentAs(3, replace(4, BTC_USD, 1, 2, 1), before),
                        resentAs(4, buy(5, BTC_USD, 1, 1), group.micros)))
                .containsExactly(NOT_RECEIVED, NOT_RECEIVED, "locked 1");
    }

    @Test
    void aCopyThatAReleaseWithoutForgottenIdsMayHaveDroppedIsTooOld() {
        long firstSent = group.micros;
        skipSeconds(70);
        group.machine().state().receipts.earlier.date(170);
        group.follower().state().receipts.earlier.date(170);
        assertThat(answers(order(1, firstSent), order(1, UNDATED), order(2, group.micros)))
                .containsExactly("too_old", "too_old", NOT_RECEIVED);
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

    private static Request resentAs(long sequence, Request request, long firstSentMicros) {
        numbered(request.with(ONCE), sequence).firstSentMicros = firstSentMicros;
        return request;
    }

    private static Request numbered(Request request, long sequence) {
        request.withSequence(sequence);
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
