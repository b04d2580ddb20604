package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC_USD;
import static kestrel.funds.FakeVenue.ETH_USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import kestrel.protocol.Action;
import kestrel.protocol.Key;
import kestrel.protocol.OrderState;
import kestrel.protocol.Outcome;
import kestrel.protocol.Pair;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.UnlistedPair;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.AccountReply;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.funds.Fate;
import kestrel.protocol.funds.FillsMark;
import kestrel.protocol.funds.OpenOrder;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.operate.ListPair;
import kestrel.protocol.operate.RelistPair;
import org.junit.jupiter.api.Test;

/** Requests marked once, and the calls that tell what became of things. Funds has 48 KiB for their receipts. */
class OnceTest extends Story {
    private static final RequestOptions ONCE = RequestOptions.NONE.withOnce();

    OnceTest() {
        super(new Limits(1000, 10, 100, 10, 256, 10, 1000, 1000, Limits.DEFAULT.waitNanos()));
    }

    @Test
    void aResentOrderIsRefusedOnAnyLeaderIfItsCancelHasMissedItAndIsTooOldAfterTheWindow() {
        answers(cancel(2, BTC_USD, 1).with(ONCE), cancel(3, BTC_USD, 1).with(ONCE));
        failOver();

        assertThat(answers(resent(1), resent(4))).containsOnly("not_received");
        assertThat(fate(1).reason()).isEqualTo(Reason.NOT_RECEIVED);
        assertThat(answers(buy(1, BTC_USD, 10, 5).with(ONCE), resent(1)))
                .as("the first copy comes late")
                .containsOnly("repeated");
        assertThat(openIds()).isEmpty();
    }

    private static Request resent(long id) {
        Request order = buy(id, BTC_USD, 10, 5).with(ONCE);
        order.resent = true;
        return order;
    }

    @Test
    void aRepeatHasNoEffectOnAnySessionOrLeaderEvenOnceTheFirstHasFinished() {
        assertThat(answers(
                        buy(1, BTC_USD, 10, 5).with(ONCE),
                        buy(1, BTC_USD, 10, 5).with(ONCE)))
                .containsExactly("locked 50", "repeated");
        assertThat(fate(1).state()).isEqualTo(Fate.State.OPEN);
        answers(sell(2, BTC_USD, 9, 5));
        failOver();

        FakeClient other = FakeClient.attached(venue, 0, FakeVenue.OPERATOR, 5);
        long number = other.send(buy(1, BTC_USD, 10, 5).with(ONCE));
        venue.run();
        assertThat(other.answer(number)).isEqualTo("repeated");
        assertThat(fate(1))
                .isEqualTo(new Fate(
                        Fate.State.DONE,
                        null,
                        Outcome.FILLED,
                        Action.NEW,
                        BTC_USD,
                        Side.BUY,
                        0,
                        new OrderState("", 10, 5, 5, 50)));
        assertThat(answers(
                        buy(1, BTC_USD, 10, 6).with(ONCE),
                        buy(1, BTC_USD, 10, 5).with(ONCE.withLabel("x"))))
                .containsOnly("duplicate_id");
    }

    @Test
    void aReplaceWithAnotherTimeInForceIsNoRepeat() {
        Request plain = replace(2, BTC_USD, 1, 11, 5).with(ONCE);
        Request postOnly = new Request().copyFrom(plain);
        postOnly.tif = TimeInForce.POST_ONLY;
        answers(buy(1, BTC_USD, 10, 5), plain);
        assertThat(answers(postOnly, plain)).containsExactly("duplicate_id", "repeated");

        plain.clientOrderId = 3;
        postOnly.clientOrderId = 3;
        answers(postOnly);
        assertThat(answers(plain, postOnly)).containsExactly("duplicate_id", "repeated");
    }

    @Test
    void aRejectionStandsThoughItsCauseHasGoneAndARefusalDoesNot() {
        assertThat(answers(buy(1, BTC_USD, 2000, 1).with(ONCE))).containsExactly("insufficient_funds");
        transfer("more", new Row(ANN, FakeVenue.USD, 5000));
        group.pressure = Reason.DISK_FULL;
        assertThat(answers(
                        buy(1, BTC_USD, 2000, 1).with(ONCE),
                        buy(2, BTC_USD, 1, 1).with(ONCE)))
                .containsExactly("repeated", "disk_full");
        assertThat(fate(1).reason()).isEqualTo(Reason.INSUFFICIENT_FUNDS);
        assertThat(fate(2)).isEqualTo(Fate.UNKNOWN);
        group.pressure = null;
        assertThat(answers(buy(2, BTC_USD, 1, 1).with(ONCE))).containsExactly("locked 1");
    }

    @Test
    void anExpiryTimeInMillisecondsIsRejectedAndOneThatHasJustPassedIsNot() {
        group.micros = 1_800_000_000_000_000L;

        assertThat(answers(
                        buy(1, BTC_USD, 1, 1).with(ONCE.withExpiry(group.micros / 1000 + 60_000)),
                        buy(2, BTC_USD, 1, 1).with(ONCE.withExpiry(group.micros - 60_000_000))))
                .containsExactly("bad_time", "locked 1");
        assertThat(fate(1).reason()).isEqualTo(Reason.BAD_TIME);
    }

    @Test
    void aRejectionForAnUnlistedPairStandsOnceThePairIsListed() {
        Request early = UnlistedPair.disguise(buy(1, BTC_USD, 10, 5).with(ONCE), "NEW");
        assertThat(answers(early)).containsExactly("unknown_pair");
        Pair pair = new Pair(0, "NEW", FakeVenue.BTC, FakeVenue.USD, 1, 1, 0, 0, 1000, 0);
        assertThat(client.ask(new Call.Operate(1, 1, new ListPair(pair)))).isEqualTo(new Reply.Decided(1, 2, ""));
        failOver();
        int listed = Objects.requireNonNull(group.machine().venue())
                        .listing()
                        .pairs()
                        .size()
                - 1;

        assertThat(answers(
                        buy(1, listed, 10, 5).with(ONCE), buy(1, BTC_USD, 10, 5).with(ONCE)))
                .containsExactly("repeated", "duplicate_id");
        assertThat(fate(1).reason()).isEqualTo(Reason.UNKNOWN_PAIR);
    }

    @Test
    void thatRejectionAlsoStandsForAProtectWhoseTermsAreBad() {
        Request protect = new Request()
                .protect(ANN, 1, venue.listing.pairs().size(), 5, 60_001)
                .with(ONCE);
        assertThat(answers(UnlistedPair.disguise(new Request().copyFrom(protect), "NEW")))
                .containsExactly("unknown_pair");
        client.ask(new Call.Operate(
                1, 1, new ListPair(new Pair(0, "NEW", FakeVenue.BTC, FakeVenue.USD, 1, 1, 0, 0, 1000, 0))));

        assertThat(answers(protect)).containsExactly("repeated");
    }

    @Test
    void thatRejectionAlsoStandsForAStop() {
        Request early = buy(1, UnlistedPair.code("NEW"), 0, 0).withStop(0).with(ONCE);
        assertThat(answers(early)).containsExactly("unknown_pair");
        int next = venue.listing.pairs().size();
        client.ask(new Call.Operate(
                1, 1, new ListPair(new Pair(0, "NEW", FakeVenue.BTC, FakeVenue.USD, 1, 1, 0, 0, 1000, 0))));

        assertThat(answers(buy(1, next, 10, 5).withStop(9).with(ONCE))).containsExactly("repeated");
    }

    @Test
    void aResendThatIsOffTheGridOfAnApiWhichHasMissedTheRelistingIsOnlyRefused() {
        int next = venue.listing.pairs().size();
        client.ask(new Call.Operate(1, 1, new RelistPair(BTC_USD, 2, 2)));
        assertThat(answers(buy(1, next, 1_000_000, 5).with(ONCE))).containsExactly("insufficient_funds");

        assertThat(answers(
                        buy(1, BTC_USD, 0, 0).with(ONCE), buy(2, BTC_USD, 0, 0).with(ONCE)))
                .containsExactly("not_ready", "bad_price");
    }

    @Test
    void thatRejectionAlsoStandsForAnOrderWhoseTermsOrOptionsAreBad() {
        int next = venue.listing.pairs().size();
        RequestOptions badTime = ONCE.withExpiry(-1);
        assertThat(answers(
                        buy(1, next, 0, 5).with(ONCE),
                        UnlistedPair.disguise(buy(2, next, 10, 5).with(badTime), "NEW")))
                .containsOnly("unknown_pair");
        client.ask(new Call.Operate(
                1, 1, new ListPair(new Pair(0, "NEW", FakeVenue.BTC, FakeVenue.USD, 1, 1, 0, 0, 1000, 0))));

        assertThat(answers(buy(1, next, 0, 5).with(ONCE), buy(2, next, 10, 5).with(badTime)))
                .containsOnly("repeated");
        assertThat(List.of(fate(1), fate(2))).extracting(Fate::reason).containsOnly(Reason.UNKNOWN_PAIR);
        assertThat(answers(
                        buy(1, next, 0, 5),
                        buy(1, next, 0, 6).with(ONCE),
                        buy(3, next, 0, 5).with(ONCE)))
                .as("these are no copies")
                .containsOnly("bad_price");
    }

    @Test
    void aPairThatOnlyTheApiLacksIsNotRejected() {
        String name = Objects.requireNonNull(group.machine().venue())
                .listing()
                .pairs()
                .get(BTC_USD)
                .name();

        assertThat(answers(
                        UnlistedPair.disguise(buy(1, BTC_USD, 10, 5).with(ONCE), name),
                        buy(1, BTC_USD, 10, 5).with(ONCE)))
                .containsExactly("not_ready", "locked 50");
    }

    @Test
    void aRejectionForAnOpenOrdersIdStandsOnceThatOrderHasEnded() {
        assertThat(answers(buy(1, BTC_USD, 10, 5), buy(1, BTC_USD, 9, 5).with(ONCE)))
                .endsWith("duplicate_id");
        assertThat(fate(1).state()).isEqualTo(Fate.State.OPEN);
        assertThat(answers(buy(1, BTC_USD, 9, 5).with(ONCE))).containsExactly("duplicate_id");
        answers(cancel(2, BTC_USD, 1));

        assertThat(answers(buy(1, BTC_USD, 9, 5).with(ONCE))).containsExactly("duplicate_id");
    }

    @Test
    void anotherKeyCanNeitherSpoilNorReadAnId() {
        FakeClient bob = FakeClient.attached(venue, 0, new Key("bob", "", Key.Access.TRADE, BOB, BOB), 5);
        bob.send(buy(1, BTC_USD, 1, 1).with(ONCE));
        venue.run();
        assertThat(answers(buy(1, BTC_USD, 1, 1).with(ONCE))).containsExactly("locked 1");
        for (Call call : List.of(
                new AccountCall.ReadFate(1, ANN, 1),
                new AccountCall.ReadOrders(1, ANN, BTC_USD),
                new AccountCall.ReadFills(1, ANN, 1, FillsMark.NEWEST),
                startTimer(ANN, 0, 100, 0))) {
            assertThat(bob.ask(call)).isEqualTo(new Reply.Failed(1, Reason.FORBIDDEN));
        }
    }

    @Test
    void cancelsAndReplacesHaveFatesToo() {
        answers(
                sell(9, BTC_USD, 12, 7),
                buy(1, BTC_USD, 10, 5).with(ONCE),
                replace(2, BTC_USD, 1, 12, 7).with(ONCE),
                cancel(3, BTC_USD, 1).with(ONCE));

        assertThat(List.of(fate(1).outcome(), fate(2).outcome(), fate(3).outcome()))
                .containsExactly(Outcome.FILLED, Outcome.APPLIED, Outcome.TOO_LATE);
        assertThat(fate(1).order()).isEqualTo(new OrderState("", 12, 7, 7, 84));
        assertThat(answers(
                        replace(2, BTC_USD, 1, 12, 7).with(ONCE),
                        cancel(3, BTC_USD, 1).with(ONCE)))
                .containsOnly("repeated");
    }

    @Test
    void aKeyThatHasUsedItsShareIsRefusedUntilTheWindowHasPassedWhateverTheWallClockDoes() {
        answers(buy(1, BTC_USD, 1, 1).with(ONCE));
        long refusedId = cancelUntilRefused(2);
        group.micros = Long.MAX_VALUE / 2;
        venue.run();
        passMillis(Fate.MIN_WINDOW_SECONDS * 1000 - 10 * refusedId - 100);
        assertThat(answers(
                        cancel(refusedId, ETH_USD, 1).with(ONCE),
                        cancel(2, ETH_USD, 1).with(ONCE),
                        buy(9001, BTC_USD, 1, 1)))
                .containsExactly("at_capacity", "repeated", "locked 1");

        passMillis(10 * refusedId + 2200);
        assertThat(answers(buy(9000, BTC_USD, 1, 1).with(ONCE))).containsExactly("locked 1");
        assertThat(List.of(fate(1).state(), fate(2).state())).containsExactly(Fate.State.OPEN, Fate.State.UNKNOWN);

        passMillis(Fate.MAX_WINDOW_SECONDS * 1000);
        assertThat(answers(buy(1, BTC_USD, 1, 1).with(ONCE))).containsExactly("repeated");
        assertThat(fate(1).state()).isEqualTo(Fate.State.OPEN);
    }

    @Test
    void aKeyThatHasUsedItsShareLeavesRoomForOthers() {
        answers(buy(1, BTC_USD, 1, 1).with(ONCE));
        assertThat(cancelUntilRefused(2)).as("one key can use most of the room").isGreaterThan(256 * 192 / 48 * 3 / 4);

        FakeClient bob = FakeClient.attached(venue, 0, new Key("bob", "", Key.Access.TRADE, BOB, BOB), 5);
        long number = bob.send(sell(1, BTC_USD, 9, 1).with(ONCE));
        venue.run();
        assertThat(bob.answer(number)).isEqualTo("locked 1");
    }

    @Test
    void itDoesSoAlthoughANewLeaderGivesItAShareOfWhatIsLeft() {
        answers(buy(1, BTC_USD, 1, 1).with(ONCE));
        long refusedId = cancelUntilRefused(2);
        failOver();
        cancelUntilRefused(refusedId);

        FakeClient bob = FakeClient.attached(venue, 0, new Key("bob", "", Key.Access.TRADE, BOB, BOB), 5);
        long number = bob.send(sell(1, BTC_USD, 9, 1).with(ONCE));
        venue.run();
        assertThat(bob.answer(number)).isEqualTo("locked 1");
    }

    @Test
    void theLongWindowHoldsWhileThereIsRoom() {
        answers(buy(1, BTC_USD, 2000, 1).with(ONCE));
        passMillis(1000);
        failOver();
        passMillis((Fate.MAX_WINDOW_SECONDS - 2) * 1000);
        assertThat(fate(1).state()).isEqualTo(Fate.State.REJECTED);
        passMillis(4000);
        assertThat(fate(1)).isEqualTo(Fate.UNKNOWN);
    }

    @Test
    void theWindowOfACancelBeginsOnlyOnceItsShardHasAnswered() {
        answers(buy(1, BTC_USD, 10, 5));
        group.deadShards.set(0);
        answers(cancel(2, BTC_USD, 1).with(ONCE));
        passMillis((Fate.MAX_WINDOW_SECONDS + 100) * 1000);
        assertThat(answers(cancel(2, BTC_USD, 1).with(ONCE))).containsExactly("repeated");

        group.deadShards.clear();
        passMillis((Fate.MAX_WINDOW_SECONDS - 1) * 1000);
        assertThat(fate(2).outcome()).isEqualTo(Outcome.APPLIED);
        passMillis(4000);
        assertThat(fate(2)).isEqualTo(Fate.UNKNOWN);
    }

    @Test
    void aResendThatComesAfterTheWindowIsTooOldToJudge() {
        answers(
                buy(5, BTC_USD, 10, 5).with(ONCE),
                cancel(6, BTC_USD, 5),
                new Request().massCancel(ANN, 4, BTC_USD).with(ONCE));
        passMillis((Fate.MAX_WINDOW_SECONDS + 2) * 1000);
        failOver();
        Request datedAsOld = resent(5);
        datedAsOld.firstSentMicros = 1;
        Request massCancel = new Request().massCancel(ANN, 4, BTC_USD).with(ONCE);
        massCancel.resent = true;
        assertThat(answers(resent(5), datedAsOld, massCancel)).containsOnly("too_old");
        assertThat(openIds()).isEmpty();

        Request datedAsRecent = resent(3);
        datedAsRecent.firstSentMicros = group.micros - 50_000_000;
        assertThat(answers(resent(7), datedAsRecent))
                .as("neither can have been forgotten")
                .containsOnly("not_received");
    }

    private long cancelUntilRefused(long firstId) {
        for (long id = firstId; ; id++) {
            client.answeredUpTo = client.nextNumber - 1;
            // Each receipt is filed, and so takes its lasting size, before the next comes.
            venue.advanceMillis(10);
            venue.run();
            if (answers(cancel(id, ETH_USD, 1).with(ONCE)).contains("at_capacity")) {
                return id;
            }
        }
    }

    @Test
    void openOrdersComeWithTheirLabelsFillsAndCursor() {
        answers(
                buy(1, BTC_USD, 10, 5).with(ONCE.withLabel("first").withExpiry(777)),
                buy(2, ETH_USD, 3, 1),
                sell(3, BTC_USD, 10, 2),
                replace(4, BTC_USD, 1, 11, 6).with(ONCE.withLabel("second")));
        failOver();

        AccountReply.OrdersPart all =
                (AccountReply.OrdersPart) client.ask(new AccountCall.ReadOrders(1, ANN, Request.ALL_PAIRS));
        OpenOrder first = new OpenOrder(ANN, 1, BTC_USD, Side.BUY, new OrderState("second", 11, 6, 2, 20), 777, 1);
        assertThat(all.rows())
                .containsExactlyInAnyOrder(
                        first, new OpenOrder(ANN, 2, ETH_USD, Side.BUY, new OrderState("", 3, 1, 0, 0), 0));
        assertThat(all.cursor().position(0))
                .isEqualTo(venue.shardLogs.getFirst().size());
        assertThat(((AccountReply.OrdersPart) client.ask(new AccountCall.ReadOrders(1, ANN, BTC_USD))).rows())
                .containsExactly(first);
    }

    @Test
    void anOrderThatHasEndedKeepsItsLastLabelBeforeAndAfterItsReceiptIsFiled() {
        String longest = "x".repeat(RequestOptions.MAX_LABEL_CHARS);
        answers(
                buy(1, BTC_USD, 10, 5).with(ONCE.withLabel("first")),
                replace(2, BTC_USD, 1, 11, 5).with(ONCE.withLabel(longest)),
                sell(3, BTC_USD, 11, 5));
        OrderState ended = new OrderState(longest, 11, 5, 5, 55);
        assertThat(fate(1).order()).isEqualTo(ended);

        passMillis(3000);
        failOver();

        assertThat(fate(1).outcome()).isEqualTo(Outcome.FILLED);
        assertThat(fate(1).order()).isEqualTo(ended);
    }

    @Test
    void anOrderThatCameThroughFixKeepsItsLabelOnceItHasEnded() {
        Request order = buy(1, BTC_USD, 10, 5).with(ONCE.withLabel("ORD-20270109-10000001"));
        answers(order.withOrigin(-7), sell(2, BTC_USD, 10, 5));
        OrderState ended = new OrderState("ORD-20270109-10000001", 10, 5, 5, 50);
        assertThat(fate(1).order()).isEqualTo(ended);

        passMillis(3000);
        failOver();

        assertThat(fate(1).order()).isEqualTo(ended);
        assertThat(client.ask(new AccountCall.ReadFate(1, ANN, 1, true, -7, 0)))
                .isEqualTo(new AccountReply.FateOf(1, fate(1)));
    }

    private Fate fate(long id) {
        return ((AccountReply.FateOf) client.ask(new AccountCall.ReadFate(1, ANN, id))).fate();
    }
}
