package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC_USD;
import static kestrel.funds.FakeVenue.ETH_USD;
import static kestrel.funds.FakeVenue.USD;
import static org.assertj.core.api.Assertions.assertThat;

import kestrel.protocol.History;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.funds.Fate;
import org.junit.jupiter.api.Test;

/** Resent copies whose first left no receipt. */
class ResentTest extends Story {
    private static final RequestOptions ONCE = RequestOptions.NONE.withOnce();
    private static final long UNDATED = 0;
    private static final long HASH = 0x7ABC_1234_5678_9DEFL;

    ResentTest() {
        super(Limits.DEFAULT);
        skipSeconds(100);
    }

    @Test
    void anOrderFromBeforeAMassCancelThatCoversItIsTooOld() {
        long before = group.micros - 1;
        answers(new Request().massCancel(ANN, 10, BTC_USD).with(ONCE));
        failOver();
        assertThat(answers(order(9, UNDATED), order(8, before), order(11, before), order(HASH, UNDATED)))
                .containsOnly("too_old");
        assertThat(answers(order(HASH + 1, before + Fate.SKEW_MICROS)))
                .as("the client's clock may be ahead")
                .containsExactly("too_old");
        assertThat(answers(resent(buy(7, ETH_USD, 1, 1), before))).containsExactly("locked 1");

        answers(new Request().massCancel(ANN, 12, Request.ALL_PAIRS).with(ONCE));
        assertThat(answers(resent(buy(6, ETH_USD, 1, 1), before))).containsExactly("too_old");
    }

    @Test
    void anOrderFromAfterItIsTaken() {
        answers(new Request().massCancel(ANN, 10, BTC_USD).with(ONCE));
        assertThat(answers(order(11, UNDATED), order(12, group.micros))).containsOnly("locked 1");
        skipSeconds(6);
        assertThat(answers(order(HASH, group.micros))).containsExactly("locked 1");

        long clientsTime = group.micros - 3_000_000;
        answers(resent(new Request().massCancel(ANN, 13, ETH_USD), clientsTime));
        assertThat(answers(resent(buy(2, ETH_USD, 1, 1), clientsTime), resent(buy(3, ETH_USD, 1, 1), clientsTime + 1)))
                .as("a dated mass cancel is on the client's own clock")
                .containsExactly("too_old", "locked 1");
    }

    @Test
    void anOrderThatWasRefusedBeforeItIsTooOldThoughItsIdIsHigher() {
        group.pressure = Reason.DISK_FULL;
        assertThat(answers(buy(500, BTC_USD, 1, 1).with(ONCE))).containsExactly("disk_full");
        group.pressure = null;
        answers(new Request().massCancel(ANN, 1, BTC_USD).with(ONCE));
        assertThat(answers(order(500, UNDATED), order(501, UNDATED))).containsExactly("too_old", "locked 1");
        skipSeconds(Fate.MAX_WINDOW_SECONDS + 2);
        assertThat(answers(order(500, UNDATED))).containsExactly("too_old");
        assertThat(group.machine().state().receipts.successors.followsMassCancels(order(1, UNDATED), UNDATED))
                .as("the mass cancel takes no room any more")
                .isTrue();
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
        answers(new Request().massCancel(ANN, 1, Request.ALL_PAIRS).with(ONCE));
        group.pressure = Reason.DISK_FULL;
        answers(buy(2, BTC_USD, 1, 1).with(ONCE), buy(3, BTC_USD, 1, 1).with(ONCE));
        group.pressure = null;
        assertThat(answers(order(2, onTheWay))).containsExactly("locked 1");

        answers(new Request().massCancel(ANN, 4, BTC_USD).with(ONCE));
        assertThat(answers(order(3, onTheWay))).containsExactly("too_old");
    }

    @Test
    void aReplaceFromBeforeTheOrdersLatestIsTooOld() {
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
                .containsExactly("too_old", "too_old", "locked 1", "locked 1");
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
    void anOrderThatWasRejectedBeforeItsAccountExistedIsTooOldOnceThatIsForgotten() {
        long firstSent = group.micros;
        assertThat(answers(ofNewAccount(buy(1, BTC_USD, 1, 1).with(ONCE)))).containsExactly("unknown_account");
        skipSeconds(Fate.MAX_WINDOW_SECONDS + 2);
        transfer("first", new Row(3, USD, 10));
        assertThat(answers(ofNewAccount(order(1, UNDATED)), ofNewAccount(order(1, firstSent))))
                .containsOnly("too_old");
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
        request.account = 3;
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
