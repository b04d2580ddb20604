package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC_USD;
import static kestrel.funds.FakeVenue.USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import kestrel.protocol.Asset;
import kestrel.protocol.History;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.PairState;
import kestrel.protocol.Reason;
import kestrel.protocol.TransferId;
import kestrel.protocol.Venue;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.operate.ClaimWitness;
import kestrel.protocol.operate.IssueKey;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.RetireBatch.Digest;
import kestrel.protocol.operate.SetFrozen;
import kestrel.protocol.operate.SetHalted;
import kestrel.protocol.operate.SetPairState;
import kestrel.protocol.operate.SetWitness;
import kestrel.protocol.payout.Payout;
import kestrel.protocol.payout.PayoutRecord.Paid;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Venues that share a witness. Each begins with the same story, so a second one is what a backup of that time would restore. */
class PayoutTest {
    private static final long ANN = Story.ANN;
    private static final String PLACE = "/witness";
    private static final Row OUT = new Row(ANN, USD, -600);

    private final FakeWitness witness = new FakeWitness();
    private final List<Site> sites = new ArrayList<>();

    private final class Site extends Story {
        private long operations;

        Site() {
            super(Limits.DEFAULT);
            group.needsWitness = true;
            group.witness = witness;
            sites.add(this);
        }

        Site witnessed() {
            assertThat(operate(new SetWitness(PLACE, 0))).isEmpty();
            return this;
        }

        Site restoredAs(long history) {
            Venue last = current();
            Listing next =
                    last.listing().with(last.listing().standing().with(new History(history, 0), History.Cause.RESTORE));
            group.leadership.configure(new SetHalted(true)
                    .applyTo(last.withListing(next))
                    .owingFence(true)
                    .nextVersion());
            venue.seal(0);
            failOver();
            return this;
        }

        Venue current() {
            return Objects.requireNonNull(group.machine().venue());
        }

        /** Asks again while it is put off, as a client does. Returns why it was declined, or an empty text. */
        String operate(Operation operation) {
            Call call = new Call.Operate(1, ++operations, operation);
            return Stream.generate(() -> client.ask(call))
                    .limit(5)
                    .flatMap(reply ->
                            reply instanceof Reply.Decided decided ? Stream.of(decided.whyDeclined()) : Stream.empty())
                    .findFirst()
                    .orElseThrow();
        }

        /** The answer once every wait is over. */
        Reply pay(String reference, Row... rows) {
            client.replies.clear();
            client.call(new Call.Transfers(1, reference, "hash", 0, List.of(rows)));
            venue.run();
            venue.outlastWaits();
            assertThat(client.replies).hasSize(1);
            return client.replies.removeFirst();
        }

        Reply.Unbooked rebook() {
            return (Reply.Unbooked) client.ask(new Call.Rebook(1, true, 0));
        }

        long dollars() {
            return venue.balance(ANN, USD).available();
        }
    }

    @AfterEach
    void allEndConsistent() {
        sites.forEach(Story::endsConsistent);
    }

    @Test
    void aRealVenuePaysNothingUntilItHasAWitness() {
        Site site = new Site();
        assertThat(site.pay("w", OUT)).isEqualTo(refused(Reason.NO_WITNESS));

        assertThat(site.witnessed().pay("w", OUT)).isEqualTo(done(1, 0, 1));
        assertThat(witness.payouts(PLACE))
                .singleElement()
                .extracting(
                        payout -> payout.id().toString(),
                        Payout::account,
                        Payout::units,
                        payout -> payout.source().reference())
                .containsExactly("transfer-0-0-4", ANN, 600L, "w");
    }

    @Test
    void aWithdrawalIsConfirmedOnlyOnceItIsRecordedAlsoByTheNextLeader() {
        Site site = new Site().witnessed();
        Call call = new Call.Transfers(1, "w", "hash", 0, List.of(OUT));
        site.venue.run();
        witness.hangs = true;
        site.client.call(call);
        site.venue.outlastWaits();
        site.group.failOver();
        site.client.call(call);
        site.venue.outlastWaits();
        assertThat(site.dollars()).isEqualTo(400);
        assertThat(site.client.replies).isEmpty();
        assertThat(site.group.leadership.recordedCount()).isEqualTo(3);

        witness.hangs = false;
        site.venue.run();
        assertThat(site.client.replies).containsExactly(done(1, 1, 1));
        assertThat(witness.payouts(PLACE)).hasSize(1);
    }

    @Test
    void aWitnessThatIsAwayStopsOnlyWithdrawals() {
        Site site = new Site().witnessed();
        witness.away = true;
        site.passMillis(1100);

        assertThat(site.pay("w", OUT)).isEqualTo(refused(Reason.WITNESS_AWAY));
        assertThat(site.pay("d", new Row(ANN, USD, 1))).isEqualTo(done(1, 0, 1));
        assertThat(site.answers(Story.buy(1, BTC_USD, 1, 1))).containsExactly("locked 1");
        witness.away = false;
        assertThat(site.pay("w", OUT)).isEqualTo(done(1, 0, 1));
    }

    @Test
    void onceARestoredVenueHasOpenedTheOldOneConfirmsNothingAndHalts() {
        Site old = new Site().witnessed();
        Site restored = new Site().witnessed().restoredAs(7);
        assertThat(restored.pay("w", OUT)).isEqualTo(refused(Reason.VENUE_HALTED));
        assertThat(restored.operate(new SetHalted(false))).isEmpty();

        assertThat(old.pay("old", OUT)).isEqualTo(refused(Reason.SUPERSEDED));
        assertThat(old.current().listing().isHalted()).isTrue();
        assertThat(old.current().witness().epoch()).isEqualTo(1);
        assertThat(old.operate(new SetPairState(BTC_USD, PairState.OPEN))).contains("--supersede 7");
        assertThat(restored.pay("w", OUT)).isEqualTo(done(1, 0, 2));
        assertThat(witness.payouts(PLACE))
                .map(payout -> payout.source().reference())
                .containsExactly("w");
    }

    @Test
    void aPayoutThatARestoreUndidIsBookedOnceInAnyOrderWithTheDepositThatFundedIt() {
        Site old = new Site().witnessed();
        Site restored = new Site().witnessed().restoredAs(7);
        Row[] batch = {new Row(ANN, USD, -100), new Row(ANN, USD, -5000)};
        old.pay("in", new Row(ANN, USD, 5000));
        assertThat(old.pay("out", batch)).isEqualTo(done(2, 0, 1));

        assertThat(restored.operate(new SetHalted(false))).isEmpty();
        assertThat(restored.pay("out", batch)).isEqualTo(refused(Reason.AWAITS_REBOOKING));
        Reply.Unbooked first = restored.rebook();
        assertThat(first.booked()).isEqualTo(1);
        assertThat(first.left()).containsExactly(witness.payouts(PLACE).getLast());
        assertThat(first.available()).containsExactly(900L);
        restored.failOver();
        assertThat(restored.answers(Story.buy(1, BTC_USD, 1, 1))).containsExactly("account_frozen");
        assertThat(restored.pay("out", batch)).isEqualTo(refused(Reason.AWAITS_REBOOKING));

        restored.pay("in", new Row(ANN, USD, 5000));
        assertThat(restored.rebook().left()).isEmpty();
        assertThat(restored.client.ask(new Call.Transfers(1, "out", "other", 0, List.of(OUT))))
                .isEqualTo(refused(Reason.BATCH_MISMATCH));
        assertThat(restored.pay("out", batch)).isEqualTo(done(2, 2, 2));
        assertThat(restored.dollars()).isEqualTo(old.dollars());
        assertThat(restored.answers(Story.buy(2, BTC_USD, 1, 1))).containsExactly("locked 1");
        assertThat(witness.payouts(PLACE)).hasSize(2);
    }

    @Test
    void aKeyThatMayNotOpenARestoredVenueClaimsNothing() {
        Site old = new Site().witnessed();
        Site restored = new Site().witnessed().restoredAs(7);
        Key key = new Key("trader", Key.hash("secret"), Key.Access.TRADE, ANN, ANN);
        assertThat(restored.operate(new IssueKey(key))).isEmpty();
        FakeClient trader = FakeClient.attached(restored.venue, 0, key, 2);

        for (Operation opening : List.of(new SetHalted(false), new ClaimWitness(History.UNKNOWN))) {
            assertThat(trader.ask(new Call.Operate(1, 1000, opening))).isEqualTo(new Reply.Failed(1, Reason.FORBIDDEN));
        }

        old.pay("w", OUT);
        assertThat(witness.payouts(PLACE)).hasSize(1);
    }

    @Test
    void aSecondRestorePassesTheFirstOnlyIfItNamesIt() {
        Site first = new Site().witnessed();
        Site second = new Site().witnessed().restoredAs(8);
        assertThat(first.restoredAs(7).operate(new SetHalted(false))).isEmpty();
        first.pay("w", OUT);

        assertThat(second.operate(new SetHalted(false))).contains("--supersede 7");
        assertThat(second.operate(new ClaimWitness(6))).contains("--supersede 7");
        assertThat(second.operate(new ClaimWitness(7))).isEmpty();
        assertThat(second.current().witness().epoch()).isEqualTo(3);
        assertThat(second.rebook().booked()).isEqualTo(1);
        assertThat(first.pay("more", new Row(ANN, USD, -1))).isEqualTo(refused(Reason.SUPERSEDED));
    }

    @Test
    void aWithdrawalThatLostTheRaceIsNeverRecordedOnceItsRetryHasBeenPaidElsewhere() {
        Site old = new Site().witnessed();
        Site restored = new Site().witnessed().restoredAs(7);
        assertThat(restored.operate(new SetHalted(false))).isEmpty();
        assertThat(old.pay("w", OUT)).isEqualTo(refused(Reason.SUPERSEDED));
        assertThat(old.dollars()).isEqualTo(400);
        assertThat(restored.pay("w", OUT)).isEqualTo(done(1, 0, 2));

        assertThat(old.restoredAs(8).operate(new ClaimWitness(7))).contains("contradicts");
        old.passMillis(1100);
        assertThat(witness.payouts(PLACE)).hasSize(1);
    }

    @Test
    void ofTwoClonesOnlyOnePays() {
        Site one = new Site().witnessed();
        Site clone = new Site().witnessed();

        assertThat(one.pay("a", OUT)).isEqualTo(done(1, 0, 1));
        assertThat(clone.pay("b", OUT)).isEqualTo(refused(Reason.SUPERSEDED));
        assertThat(clone.operate(new SetHalted(false))).contains("contradicts");
        assertThat(witness.payouts(PLACE)).hasSize(1);
    }

    @Test
    void aBackupFromBeforeAMoveFollowsIt() {
        Site old = new Site().witnessed();
        Site restored = new Site().witnessed().restoredAs(7);
        assertThat(old.operate(new SetWitness("/other", 0))).isEmpty();
        old.pay("w", OUT);
        assertThat(witness.payouts("/other")).hasSize(1);

        assertThat(restored.operate(new ClaimWitness(History.UNKNOWN))).isEmpty();
        assertThat(restored.rebook().booked()).isEqualTo(1);
        assertThat(restored.current().witness().place()).isEqualTo("/other");
    }

    @Test
    void withNoWitnessInReachARestoredVenueOpensOnlyByForceAndWithAHigherEpoch() {
        Site restored = new Site().witnessed();
        witness.away = true;
        restored.restoredAs(7);
        assertThat(restored.operate(new SetHalted(false))).contains("no mount");
        witness.away = false;

        assertThat(restored.operate(new SetWitness("/new", 0))).contains("--force");
        assertThat(restored.operate(new SetWitness("/new", 1))).contains("must be above 1");
        assertThat(restored.operate(new SetWitness(PLACE, 5))).contains("name an empty place");
        assertThat(restored.operate(new SetWitness("/new", 5))).isEmpty();
        assertThat(restored.operate(new SetHalted(false))).isEmpty();
        assertThat(restored.pay("w", OUT)).isEqualTo(done(1, 0, 5));
    }

    @Test
    void aBackupFromBeforeTheWitnessIsToldOfItAndLearnsWhatWasPaid() {
        Site restored = new Site().restoredAs(7);
        assertThat(restored.operate(new SetHalted(false))).contains("knows of no witness");
        assertThat(restored.operate(new SetWitness(PLACE, 0))).contains("holds no payout log");
        new Site().witnessed().pay("w", OUT);

        assertThat(restored.witnessed().operate(new ClaimWitness(History.FIRST)))
                .isEmpty();
        assertThat(restored.rebook().booked()).isEqualTo(1);
    }

    @Test
    void aRerunAfterARestoreFailsTheRowsThatFailedAndGoesOnWithTheRest() {
        Site old = new Site().witnessed();
        Site restored = new Site().witnessed().restoredAs(7);
        Row[] file = {OUT, new Row(ANN, USD, -1), OUT, new Row(ANN, USD, -2)};
        old.answers(Story.buy(1, BTC_USD, 500, 1));
        Reply.Transferred first = (Reply.Transferred) old.pay("file", Arrays.copyOf(file, 3));
        assertThat(first.failures()).map(Reply.Transferred.Failure::row).containsExactly(0L, 2L);
        assertThat(old.pay("single", OUT)).isEqualTo(failed(0, 1, Reason.INSUFFICIENT_FUNDS));

        assertThat(restored.operate(new SetHalted(false))).isEmpty();
        restored.rebook();
        restored.failOver();

        assertThat(restored.pay("file", file))
                .isEqualTo(new Reply.Transferred(1, 4, 3, first.failures(), 2, false, false));
        assertThat(restored.pay("single", OUT)).isEqualTo(failed(1, 2, Reason.INSUFFICIENT_FUNDS));
        assertThat(restored.dollars()).isEqualTo(997);
    }

    @Test
    void aDepositThatFailedFailsAgainAfterARestoreAndWaitsUntilThatIsKnown() {
        Site old = new Site().witnessed();
        Site restored = new Site().witnessed();
        Row huge = new Row(ANN, USD, Long.MAX_VALUE / 5 * 3);
        old.pay("fills the room", huge);
        assertThat(old.pay("d", huge)).isEqualTo(failed(0, 1, Reason.OVERFLOW));

        witness.away = true;
        assertThat(restored.restoredAs(7).pay("d", huge)).isEqualTo(refused(Reason.WITNESS_AWAY));
        witness.away = false;
        assertThat(restored.pay("d", huge)).isEqualTo(failed(1, 1, Reason.OVERFLOW));
    }

    @Test
    void nobodyIsToldOfAFailureBeforeTheWitnessHasIt() {
        Site site = new Site().witnessed();
        Call call = new Call.Transfers(1, "w", "hash", 0, List.of(new Row(ANN, USD, -5000)));
        site.venue.run();
        witness.hangs = true;
        site.client.call(call);
        site.venue.outlastWaits();
        site.group.failOver();
        site.client.call(call);
        site.venue.outlastWaits();
        assertThat(site.client.replies).isEmpty();

        witness.hangs = false;
        site.venue.run();
        assertThat(site.client.replies).containsExactly(failed(1, 1, Reason.INSUFFICIENT_FUNDS));
    }

    @Test
    void theRestOfABatchWhoseFailuresWereNotRecordedIsNotPaid() {
        Site restored = new Site().witnessed().restoredAs(7);
        Payout.Source source =
                new Payout.Source(restored.current().listing().assets().get(USD), "file", Digest.of("hash"), "bank");
        witness.append(PLACE, new Paid(0, List.of(new Payout(new TransferId(0, 0, 4), ANN, 600, 1, source))));
        assertThat(restored.operate(new SetHalted(false))).isEmpty();
        restored.rebook();

        Row small = new Row(ANN, USD, -1);
        assertThat(((Reply.Transferred) restored.pay("file", small, OUT, small)).failures())
                .containsExactly(
                        new Reply.Transferred.Failure(0, Reason.TOO_OLD),
                        new Reply.Transferred.Failure(2, Reason.TOO_OLD));
        assertThat(restored.dollars()).isEqualTo(400);
    }

    @Test
    void aWithdrawalThatLostTheRaceIsNeverRecordedOnceItsRetryHasFailedElsewhere() {
        Site old = new Site().witnessed();
        Site restored = new Site().witnessed().restoredAs(7);
        assertThat(restored.operate(new SetHalted(false))).isEmpty();
        assertThat(old.pay("w", OUT)).isEqualTo(refused(Reason.SUPERSEDED));
        restored.answers(Story.buy(1, BTC_USD, 500, 1));
        assertThat(restored.pay("w", OUT)).isEqualTo(failed(0, 2, Reason.INSUFFICIENT_FUNDS));

        assertThat(old.restoredAs(8).operate(new ClaimWitness(7))).contains("contradicts");
    }

    @Test
    void whatIsBookedByHandStaysMarkedThroughTheOpeningAndAnotherRestore() {
        Site restored = new Site().witnessed().restoredAs(7);
        Site again = new Site().witnessed().restoredAs(7);
        for (Site site : List.of(restored, again)) {
            assertThat(site.operate(new SetWitness("/new", 5))).isEmpty();
        }
        Row small = new Row(ANN, USD, -1);

        assertThat(restored.pay("w", OUT)).isEqualTo(booked(1, 0, 5));
        assertThat(restored.operate(new SetHalted(false))).isEmpty();
        assertThat(restored.pay("w", OUT, small)).isEqualTo(booked(2, 1, 5));
        assertThat(restored.pay("later", small)).isEqualTo(done(1, 0, 5));
        assertThat(witness.payouts("/new"))
                .map(payout -> payout.source().isOnlyBooked())
                .containsExactly(true, true, false);

        assertThat(again.restoredAs(8).operate(new SetHalted(false))).isEmpty();
        assertThat(again.rebook().booked()).isEqualTo(3);
        assertThat(again.pay("w", OUT, small)).isEqualTo(booked(2, 2, 6));
    }

    @Test
    void withItsWitnessWholeARestoredVenueTakesNoBookingByHand() {
        Site restored = new Site().witnessed().restoredAs(7);
        assertThat(restored.operate(new ClaimWitness(History.UNKNOWN))).isEmpty();

        assertThat(restored.pay("w", OUT)).isEqualTo(refused(Reason.VENUE_HALTED));
    }

    @Test
    void aLogIsTakenUpAtItsNewAddressByTheVenueAndByARestoreFromBeforeAMove() {
        Site old = new Site().witnessed();
        Site restored = new Site().witnessed().restoredAs(7);
        assertThat(old.operate(new SetWitness("/other", 0))).isEmpty();
        old.pay("before", new Row(ANN, USD, -1));
        witness.rename("/other", "/renamed");
        old.passMillis(1100);

        assertThat(old.operate(new SetWitness("/empty", 0))).contains("Nor does /empty have its log");
        assertThat(old.operate(new SetWitness("/renamed", 0))).isEmpty();
        old.failOver();
        assertThat(old.pay("after", OUT)).isEqualTo(done(1, 0, 1));
        assertThat(old.current().witness().place()).isEqualTo("/renamed");

        restored.passMillis(1100);
        assertThat(restored.operate(new SetWitness("/renamed", 0))).isEmpty();
        restored.passMillis(1100);
        assertThat(restored.operate(new SetHalted(false))).isEmpty();
        assertThat(restored.rebook().booked()).isEqualTo(2);
    }

    @Test
    void aBackupFromBeforeAWitnessWasGivenUpTakesUpTheNewLog() {
        Site old = new Site().witnessed();
        Site restored = new Site().witnessed().restoredAs(7);
        witness.rename(PLACE, "/gone");
        assertThat(old.operate(new SetWitness("/new", 5))).isEmpty();
        old.pay("w", OUT);

        assertThat(restored.operate(new SetWitness("/new", 0))).isEmpty();
        assertThat(restored.operate(new ClaimWitness(History.FIRST))).isEmpty();
        assertThat(restored.rebook().booked()).isEqualTo(1);
        assertThat(old.pay("more", new Row(ANN, USD, -1))).isEqualTo(refused(Reason.SUPERSEDED));
    }

    @Test
    void aVenueThatIsBroughtBackKnowsWhichLaterHistoryIsOver() {
        Site old = new Site().witnessed();
        assertThat(new Site().witnessed().restoredAs(7).operate(new SetHalted(false)))
                .isEmpty();
        old.passMillis(1100);

        assertThat(old.operate(new ClaimWitness(7))).isEmpty();
        old.failOver();
        assertThat(old.current().witness().laterClaimant()).isEqualTo(7);
    }

    @Test
    void aFrozenAccountsPayoutCanBeBookedByHand() {
        Site restored = new Site().witnessed().restoredAs(7);
        assertThat(restored.operate(new SetFrozen(ANN, true))).isEmpty();
        assertThat(restored.operate(new SetWitness("/new", 5))).isEmpty();

        assertThat(restored.pay("w", OUT)).isEqualTo(booked(1, 0, 5));
    }

    @Test
    void theRetryOfAPayoutIsRepeatedAlthoughItsAssetHasAnotherId() {
        Site restored = new Site().witnessed().restoredAs(7);
        Asset here = restored.current().listing().assets().get(USD);
        Payout.Source source =
                new Payout.Source(new Asset(9, here.name(), here.decimals()), "w", Digest.of("hash with id 9"), "bank");
        witness.append(
                PLACE, new Paid(0, List.of(new Payout(new TransferId(0, 0, 4), ANN, 600, 0, source)), List.of()));
        assertThat(restored.operate(new SetHalted(false))).isEmpty();
        restored.rebook();

        assertThat(restored.pay("w", new Row(ANN, USD, -1))).isEqualTo(refused(Reason.BATCH_MISMATCH));
        assertThat(restored.pay("w", OUT)).isEqualTo(done(1, 1, 2));
    }

    @Test
    void aBatchOfWhichNothingWasPaidHereKeepsItsContentsThroughARestore() {
        Site old = new Site().witnessed();
        Site restored = new Site().witnessed().restoredAs(7);
        Row tooMuch = new Row(ANN, USD, -5000);
        old.pay("w", tooMuch);
        assertThat(restored.operate(new SetHalted(false))).isEmpty();

        assertThat(restored.client.ask(new Call.Transfers(1, "w", "other", 0, List.of(tooMuch, OUT))))
                .isEqualTo(refused(Reason.BATCH_MISMATCH));
        assertThat(restored.pay("w", tooMuch)).isEqualTo(failed(1, 2, Reason.INSUFFICIENT_FUNDS));
    }

    @Test
    void aSecondRestoreDoesNotInheritTheRightToBookByHand() {
        Site site = new Site().witnessed().restoredAs(7);
        assertThat(site.operate(new SetWitness("/new", 5))).isEmpty();
        assertThat(site.restoredAs(8).operate(new ClaimWitness(History.UNKNOWN)))
                .isEmpty();

        assertThat(site.pay("w", OUT)).isEqualTo(refused(Reason.VENUE_HALTED));
    }

    @Test
    void aBookingThatItsAccountCannotCoverIsOwedAndNeverFails() {
        Site restored = new Site().witnessed().restoredAs(7);
        assertThat(restored.operate(new SetWitness("/new", 5))).isEmpty();
        Row[] file = {new Row(ANN, USD, -5000), OUT};

        assertThat(restored.pay("w", file)).isEqualTo(booked(2, 0, 5));
        restored.failOver();
        assertThat(restored.operate(new SetHalted(false))).isEmpty();
        assertThat(restored.pay("w", file)).isEqualTo(booked(2, 2, 5));
        assertThat(restored.answers(Story.buy(1, BTC_USD, 1, 1))).containsExactly("account_frozen");
        assertThat(restored.rebook().left()).map(Payout::units).containsExactly(5000L);

        restored.pay("in", new Row(ANN, USD, 5000));
        assertThat(restored.rebook().booked()).isEqualTo(1);
        assertThat(restored.dollars()).isEqualTo(400);
        assertThat(witness.payouts("/new"))
                .hasSize(2)
                .allMatch(payout -> payout.source().isOnlyBooked());
    }

    private static Reply failed(int repeated, long epoch, Reason reason) {
        return new Reply.Transferred(
                1, 1, repeated, List.of(new Reply.Transferred.Failure(0, reason)), epoch, false, false);
    }

    private static Reply booked(int rows, int repeated, long epoch) {
        return new Reply.Transferred(1, rows, repeated, List.of(), epoch, false, true);
    }

    private static Reply refused(Reason reason) {
        return new Reply.Failed(1, reason);
    }

    private static Reply done(int rows, int repeated, long epoch) {
        return new Reply.Transferred(1, rows, repeated, List.of(), epoch, false, false);
    }
}
