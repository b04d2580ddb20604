package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC_USD;
import static kestrel.funds.FakeVenue.ETH_USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.funds.orders.Removals;
import kestrel.protocol.Encoder;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.AccountReply;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.funds.Envelope;
import kestrel.protocol.funds.Reply;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Mass cancels, deadlines and the timers that cancel on disconnect. */
class RemovalTest extends Story {
    private static final RequestOptions NO_OPTIONS = RequestOptions.NONE;

    RemovalTest() {
        super(Limits.DEFAULT);
    }

    @Test
    void aMassCancelTakesTheAccountsEarlierOrdersAndFreesTheirMoneyForTheNext() {
        answers(sell(9, BTC_USD, 500, 1), buy(1, BTC_USD, 100, 4));

        assertThat(answers(buy(2, ETH_USD, 100, 6), massCancel(3, Request.ALL_PAIRS), buy(4, BTC_USD, 100, 10)))
                .containsExactly("locked 600", "locked 2", "locked 1000");
        assertThat(openIds()).containsExactlyInAnyOrder(9L, 4L);
        assertThat(answers(massCancel(5, ETH_USD), massCancel(6, 77), massCancel(7, BTC_USD)))
                .containsExactly("locked 0", "unknown_pair", "locked 1");
        assertThat(openIds()).containsExactly(9L);
    }

    @Test
    void aMassCancelDoesNotOvertakeAnOrderThatWaitsForMoney() {
        answers(buy(1, BTC_USD, 100, 10));

        assertThat(answers(cancel(2, BTC_USD, 1), buy(3, ETH_USD, 100, 10), massCancel(4, ETH_USD)))
                .containsExactly("locked 0", "locked 1000", "locked 1");
        assertThat(openIds()).isEmpty();
    }

    @Test
    void underPressureAMassCancelGetsInOnlyWhileItHasWorkToDo() {
        answers(buy(1, BTC_USD, 1, 1), buy(2, BTC_USD, 1, 1), buy(3, BTC_USD, 1, 1));
        group.deadShards.set(0);
        assertThat(answers(massCancel(4, BTC_USD), massCancel(5, BTC_USD)))
                .as("the second sends one removal, to learn when the first is done")
                .containsExactly("locked 3", "locked 1");

        answers(buy(6, ETH_USD, 1, 1));
        group.pressure = Reason.DISK_FULL;
        assertThat(answers(massCancel(7, BTC_USD), massCancel(8, ETH_USD))).containsExactly("disk_full", "locked 1");
    }

    @Test
    void aSearchFindsEveryOrderWhileOthersComeAndGo() {
        transfer("more", new Row(ANN, FakeVenue.USD, 1_000_000));
        for (long id = 1; id <= 20_000; id++) {
            client.send(buy(id, BTC_USD, 1, 1));
        }
        venue.run();
        FakeClient other = FakeClient.attached(venue, 0, FakeVenue.OPERATOR, 5);
        other.call(new AccountCall.ReadOrders(1, ANN, Request.ALL_PAIRS));
        assertThat(group.leadership.work(0)).isTrue();
        assertThat(group.leadership.work(0)).as("the sweep takes several turns").isTrue();
        client.send(cancel(30_000, BTC_USD, 1));
        client.send(cancel(30_001, BTC_USD, 20_000));
        client.send(buy(30_002, ETH_USD, 1, 1));
        venue.seal(0);
        venue.match(0);
        venue.feedResults(0, 0, Integer.MAX_VALUE);

        assertThat(answers(massCancel(30_003, Request.ALL_PAIRS))).containsExactly("locked 19999");
        assertThat(openIds()).isEmpty();
        assertThat(other.replies)
                .filteredOn(AccountReply.OrdersPart.class::isInstance)
                .hasSize(20);
    }

    @Test
    void aPageOfLabelledOrdersFitsInAMessage() {
        transfer("more", new Row(ANN, FakeVenue.USD, 1_000_000));
        RequestOptions labelled = NO_OPTIONS.withLabel("x".repeat(RequestOptions.MAX_LABEL_CHARS));
        for (long id = 1; id <= 17_000; id++) {
            client.send(buy(Long.MAX_VALUE - id, BTC_USD, 1, 1).with(labelled));
        }
        Encoder page = new Encoder();
        client.ask(new Call.ListOrders(1, 0)).write(page);
        assertThat(page.size()).isBetween(100_000, Envelope.MAX_MESSAGE_BYTES - 100);
    }

    @Test
    void anAccountTooLargeForOneMassCancelIsStillClearedByATimer() {
        transfer("more", new Row(ANN, FakeVenue.USD, 1_000_000));
        for (long id = 1; id <= Removals.MAX_AT_ONCE + 1; id++) {
            client.send(buy(id, BTC_USD, 1, 1));
        }
        assertThat(answers(massCancel(999_999, BTC_USD))).containsExactly("too_many_orders");
        assertThat(client.ask(new AccountCall.ReadOrders(1, ANN, BTC_USD)))
                .isEqualTo(new Reply.Failed(1, Reason.TOO_MANY_ORDERS));

        client.ask(startTimer(ANN, 0, 100, 0));
        passMillis(150);
        assertThat(openIds()).isEmpty();
    }

    @Test
    void anOrderExpiresOnAQuietShardAndAcrossAFailover() {
        answers(buy(1, BTC_USD, 1, 1).with(NO_OPTIONS.withExpiry(500_000)), buy(2, BTC_USD, 1, 1));
        passMillis(450);
        failOver();
        assertThat(openIds()).containsExactly(1L, 2L);
        passMillis(50);
        assertThat(openIds()).containsExactly(2L);
    }

    @Test
    void whileItMayBeLaterThanTheClockSaysNothingTradesThatADeadlineInBetweenWouldStop() {
        answers(buy(1, BTC_USD, 1, 1).with(NO_OPTIONS.withExpiry(5_000_000)));
        group.doubtMicros = 20_000_000;

        assertThat(answers(sell(2, BTC_USD, 1, 1), cancel(3, BTC_USD, 1))).containsExactly("not_ready", "locked 0");
        assertThat(answers(
                        buy(4, BTC_USD, 1, 1).with(NO_OPTIONS.withValidUntil(5_000_000)),
                        buy(5, BTC_USD, 1, 1).with(NO_OPTIONS.withExpiry(5_000_000)),
                        buy(6, BTC_USD, 1, 1)
                                .with(NO_OPTIONS.withExpiry(30_000_000).withValidUntil(30_000_000)),
                        buy(7, BTC_USD, 1, 1)))
                .containsExactly("not_ready", "not_ready", "locked 1", "locked 1");
    }

    @Test
    void aClockThatWasOnceAheadDoesNotEndOrdersEarly() {
        passMillis(5000);
        venue.advanceMillis(-4000);

        assertThat(answers(
                        buy(1, BTC_USD, 1, 1)
                                .with(NO_OPTIONS.withExpiry(1_200_000).withValidUntil(1_100_000)),
                        buy(2, BTC_USD, 1, 1).with(NO_OPTIONS.withExpiry(900_000))))
                .containsOnly("locked 1");
        assertThat(openIds()).containsExactly(1L);
        passMillis(200);
        assertThat(openIds()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aClockThatWasOnceAheadLetsNoOrderTradePastItsExpiry(boolean underANewLeader) {
        passMillis(5000);
        answers(cancel(9, BTC_USD, 8));
        venue.advanceMillis(-4000);
        answers(buy(1, BTC_USD, 1, 1).with(NO_OPTIONS.withExpiry(1_200_000)));
        if (underANewLeader) {
            failOver();
        }

        venue.advanceMillis(200);
        client.send(sell(2, BTC_USD, 1, 1));
        venue.seal(0);
        venue.run();

        assertThat(openIds()).containsExactly(2L);
    }

    @Test
    void withSeveralPartitionsAnExpiryTimeThatTheStampsHavePassedIsRejected() {
        FakeVenue split = new FakeVenue(2, Limits.DEFAULT);
        FakeClient bob = FakeClient.attached(split, split.listing.partitionOf(BOB), FakeVenue.OPERATOR, 5);
        split.advanceMillis(5000);
        bob.ask(new Call.Transfers(1, "opening", "hash", 0, List.of(new Call.Transfers.Row(BOB, FakeVenue.BTC, 9))));
        split.advanceMillis(-4000);

        long passed = bob.send(sell(1, BTC_USD, 1, 1).with(NO_OPTIONS.withExpiry(1_200_000)));
        long ahead = bob.send(sell(2, BTC_USD, 1, 1).with(NO_OPTIONS.withExpiry(6_000_000)));
        split.run();

        assertThat(List.of(bob.answer(passed), bob.answer(ahead))).containsExactly("bad_time", "locked 1");
    }

    @Test
    void aRequestThatAFailoverDelaysIsRejectedButACancelIsNot() {
        answers(buy(1, BTC_USD, 1, 1));
        RequestOptions brief = NO_OPTIONS.withValidUntil(100_000);
        long order = client.send(buy(2, BTC_USD, 1, 1).with(brief));
        long cancel = client.send(cancel(3, BTC_USD, 1).with(brief));
        venue.advanceMillis(101);
        failOver();

        assertThat(List.of(client.answer(order), client.answer(cancel))).containsExactly("stale", "locked 0");
    }

    @Test
    void optionsThatCannotApplyAreRejected() {
        Request ioc = new Request().limit(ANN, 2, BTC_USD, Side.BUY, TimeInForce.IOC, 1, 1);
        answers(buy(9, BTC_USD, 1, 1));
        Request makesIoc = replace(4, BTC_USD, 9, 1, 1);
        makesIoc.tif = TimeInForce.IOC;
        assertThat(answers(
                        buy(1, BTC_USD, 1, 1).with(NO_OPTIONS.withExpiry(-1)),
                        ioc.with(NO_OPTIONS.withExpiry(5)),
                        replace(3, BTC_USD, 9, 1, 1).with(NO_OPTIONS.withExpiry(5)),
                        makesIoc))
                .containsExactly("bad_time", "bad_time", "bad_time", "bad_tif");
    }

    private static Request massCancel(long id, int pair) {
        return new Request().massCancel(ANN, id, pair);
    }
}
