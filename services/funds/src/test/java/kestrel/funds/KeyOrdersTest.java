package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC_USD;
import static kestrel.funds.FakeVenue.ETH_USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.funds.orders.KeyOrders;
import kestrel.protocol.Key;
import kestrel.protocol.Reason;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Reply;
import org.junit.jupiter.api.Test;

/** Orders that must not outlive their key, or their session's timer. */
class KeyOrdersTest extends Story {
    private static final Key CLIENT_TRAFFIC = new Key("desk", "", Key.Access.TRADE, ANN, BOB);

    private final FakeClient desk = FakeClient.attached(venue, 0, CLIENT_TRAFFIC, 5);

    KeyOrdersTest() {
        super(Limits.DEFAULT);
    }

    @Test
    void aCallThatIsSentAgainAfterAFailoverCountsWhatItsFirstCopyCancelled() {
        long id = Call.FIRST_UNIQUE_ID + 5;
        desk.send(buy(1, BTC_USD, 1, 1));
        desk.send(buy(2, BTC_USD, 1, 1));
        venue.run();
        client.ask(new Call.CancelKeyOrders(id, "desk"));
        failOver();
        FakeClient.attached(venue, 0, CLIENT_TRAFFIC, 6).send(buy(3, BTC_USD, 1, 1));
        venue.run();
        assertThat(openIds()).containsExactly(3L);

        assertThat(client.ask(new Call.CancelKeyOrders(id, "desk"))).isEqualTo(new Reply.Cancelled(id, 3));
        assertThat(client.ask(new Call.CancelKeyOrders(id + 1, "desk"))).isEqualTo(new Reply.Cancelled(id + 1, 0));
    }

    @Test
    void onlyTheKeysOrdersGoWhateverTheirAccountPairAndLeader() {
        answers(buy(1, BTC_USD, 1, 1));
        desk.send(buy(2, BTC_USD, 1, 1));
        desk.send(sell(3, ETH_USD, 9, 1));
        venue.run();
        failOver();
        failOver();

        assertThat(desk.ask(new Call.CancelKeyOrders(1, "operator"))).isEqualTo(new Reply.Failed(1, Reason.FORBIDDEN));
        assertThat(client.ask(new Call.CancelKeyOrders(1, "desk"))).isEqualTo(new Reply.Cancelled(1, 2));
        assertThat(openIds()).containsExactly(1L);
    }

    @Test
    void anOrderThatWaitsInFundsIsNotPlacedAfterwards() {
        answers(buy(1, BTC_USD, 1000, 1));
        group.deadShards.set(0);
        answers(cancel(2, BTC_USD, 1));
        desk.send(buy(3, ETH_USD, 1, 1));
        venue.run();

        client.ask(new Call.CancelKeyOrders(1, "desk"));
        group.deadShards.clear();
        venue.run();
        assertThat(openIds()).isEmpty();
    }

    @Test
    void theNumbersOfKeysThatHaveGoneComeFreeUnlessAnOrderHasOne() {
        desk.send(buy(1, BTC_USD, 1, 1));
        for (int key = 0; key < 3 * KeyOrders.MANY_NUMBERS; key++) {
            FakeClient.attached(venue, 0, new Key("key-" + key, "", Key.Access.TRADE, ANN, ANN), 1);
            venue.advanceMillis(1);
        }
        FakeClient.attached(venue, 0, new Key("late", "", Key.Access.TRADE, ANN, ANN), 1)
                .send(buy(2, BTC_USD, 1, 1));
        venue.run();

        assertThat(client.ask(new Call.CancelKeyOrders(1, "late"))).isEqualTo(new Reply.Cancelled(1, 1));
        assertThat(client.ask(new Call.CancelKeyOrders(1, "desk"))).isEqualTo(new Reply.Cancelled(1, 1));
    }

    @Test
    void anOrderInFlightWhenItsTimerFiresIsRefusedOnAnyLeaderUntilItsClientHasHeard() {
        client.ask(startTimer(ANN, 0, 100, client.session));
        passMillis(150);
        assertThat(client.replies).containsExactly(new Reply.Fenced(client.epoch, 1));
        assertThat(answers(buy(1, BTC_USD, 1, 1), sell(2, BTC_USD, 9, 1), cancel(3, BTC_USD, 9)))
                .containsExactly("timer_fired", "locked 1", "locked 0");
        long number = desk.send(buy(4, BTC_USD, 1, 1));
        venue.run();
        assertThat(desk.answer(number)).as("another session").isEqualTo("locked 1");

        failOver();
        assertThat(client.replies).contains(new Reply.Fenced(client.epoch, 1));
        assertThat(answers(buy(5, BTC_USD, 1, 1))).containsExactly("timer_fired");
        client.call(new Call.LiftFence(client.session, client.epoch, 1));
        assertThat(answers(buy(6, BTC_USD, 1, 1))).containsExactly("locked 1");
    }

    @Test
    void hearingOfOneFiringDoesNotLiftTheFenceOfTheNext() {
        client.ask(startTimer(ANN, 0, 100, client.session));
        client.ask(startTimer(BOB, 0, 200, client.session));
        passMillis(300);
        client.call(new Call.LiftFence(client.session, client.epoch, 1));

        assertThat(answers(sell(1, BTC_USD, 9, 1), buy(2, BTC_USD, 1, 1)))
                .isEqualTo(List.of("timer_fired", "timer_fired"));
    }
}
