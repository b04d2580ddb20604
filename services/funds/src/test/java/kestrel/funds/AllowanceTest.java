package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC_USD;
import static kestrel.funds.FakeVenue.ETH_USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import kestrel.protocol.Allowance;
import kestrel.protocol.Key;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.AccountReply;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.operate.SetFrozen;
import org.junit.jupiter.api.Test;

class AllowanceTest extends Story {
    private long lastId;

    AllowanceTest() {
        super(Limits.DEFAULT);
    }

    @Test
    void aKeysSessionsShareItsRateAndOtherKeysDoNot() {
        Allowance allowance = new Allowance(10, 0);
        FakeClient one = attached(allowance, 1);
        FakeClient two = attached(allowance, 2);

        assertThat(accepted(one, 6) + accepted(two, 6)).isEqualTo(10);
        assertThat(send(one, buy(++lastId, BTC_USD, 1, 1))).isEqualTo("rate_limited");
        assertThat(accepted(client, 30)).isEqualTo(30);
        passMillis(350);
        assertThat(accepted(two, 6)).isEqualTo(3);
        passMillis(5000);
        assertThat(accepted(one, 20))
                .as("idle time is saved up for a second at most")
                .isEqualTo(10);
    }

    @Test
    void cancelsAndCallsAreCountedApartAndAnOpenOrderCanAlwaysBeCancelled() {
        FakeClient limited = attached(new Allowance(1, 0), 1);
        assertThat(send(limited, buy(1, BTC_USD, 1, 1).with(RequestOptions.NONE.withOnce())))
                .isEqualTo("locked 1");
        assertThat(send(limited, buy(1, BTC_USD, 1, 1).with(RequestOptions.NONE.withOnce())))
                .isEqualTo("repeated");

        assertThat(Stream.of(99, 99, 99, 1).map(target -> send(limited, cancel(2, BTC_USD, target))))
                .containsExactly("locked 0", "locked 0", "rate_limited", "locked 0");
        assertThat(limited.ask(new Call.ReadBalances(1, ANN))).isInstanceOf(Reply.Balances.class);
        assertThat(limited.ask(new AccountCall.ReadFate(1, ANN, 1)))
                .isEqualTo(new Reply.Failed(1, Reason.RATE_LIMITED));
    }

    @Test
    void aCopyOfARequestMarkedOnceIsFree() {
        FakeClient limited = attached(new Allowance(2, 0), 1);
        RequestOptions once = RequestOptions.NONE.withOnce();
        assertThat(Stream.of(1, 1, 1, 2, 3)
                        .map(id -> send(limited, buy(id, BTC_USD, 1, 1).with(once))))
                .containsExactly("locked 1", "repeated", "repeated", "locked 1", "rate_limited");
    }

    @Test
    void soIsTheQuestionWhatBecameOfItsFirst() {
        FakeClient limited = attached(new Allowance(1, 0), 1);
        for (int i = 0; i < 5; i++) {
            assertThat(limited.ask(new AccountCall.ReadFate(1, ANN, 1, true))).isInstanceOf(AccountReply.FateOf.class);
        }
        assertThat(limited.ask(new AccountCall.ReadFate(1, ANN, 1))).isInstanceOf(AccountReply.FateOf.class);
        assertThat(limited.ask(new AccountCall.ReadFate(1, ANN, 1)))
                .isEqualTo(new Reply.Failed(1, Reason.RATE_LIMITED));
    }

    @Test
    void soIsARetryOfARequestThatWasLost() {
        FakeClient limited = attached(new Allowance(2, 0), 1);
        for (int i = 0; i < 60; i++) {
            Request retry = buy(++lastId, BTC_USD, 1, 1).with(RequestOptions.NONE.withOnce());
            retry.resent = true;
            assertThat(send(limited, retry)).isEqualTo("not_received");
        }
        assertThat(accepted(limited, 3)).isEqualTo(2);
    }

    @Test
    void anOperatorsCallsCountToo() {
        Key desk = new Key("desk", "", Key.Access.OPERATE, ANN, BOB, new Allowance(2, 0), false);
        FakeClient limited = FakeClient.attached(venue, 0, desk, 1);
        assertThat(limited.ask(new Call.ReadVenue(1, 0))).isInstanceOf(Reply.Configured.class);
        for (Call call : List.of(
                new Call.ReadVenue(1, 0),
                new Call.Operate(1, 1, new SetFrozen(ANN, true)),
                new Call.CancelKeyOrders(1, "other"))) {
            assertThat(limited.ask(call)).isEqualTo(new Reply.Failed(1, Reason.RATE_LIMITED));
        }
    }

    @Test
    void beyondTheRateAnOpenOrderGetsOnlyOneCancel() {
        FakeClient limited = attached(new Allowance(1, 0), 1);
        answers(buy(1, BTC_USD, 1, 1));
        group.deadShards.set(0);
        assertThat(Stream.of(2, 3, 4, 5, 6).map(id -> send(limited, cancel(id, BTC_USD, 1))))
                .containsExactly("locked 0", "locked 0", "locked 0", "rate_limited", "rate_limited");
    }

    @Test
    void aMassCancelThatTakesAnOrderGetsInBeyondTheRate() {
        FakeClient limited = attached(new Allowance(1, 0), 1);
        answers(buy(1, BTC_USD, 1, 1), buy(2, ETH_USD, 1, 1));
        assertThat(Stream.of(3, 4, 5).map(id -> send(limited, cancel(id, BTC_USD, 99))))
                .endsWith("rate_limited");

        assertThat(send(limited, new Request().massCancel(BOB, 6, BTC_USD)))
                .as("it has no order")
                .isEqualTo("rate_limited");
        assertThat(send(limited, new Request().massCancel(ANN, 7, BTC_USD))).isEqualTo("locked 1");
        assertThat(send(limited, new Request().massCancel(ANN, 8, BTC_USD)))
                .as("it takes none")
                .isEqualTo("rate_limited");
        assertThat(send(limited, new Request().massCancel(ANN, 9, Request.ALL_PAIRS)))
                .isEqualTo("locked 1");
        assertThat(openIds()).isEmpty();
    }

    @Test
    void whatQueuedUpWhileTheLeaderStalledIsWithinTheRate() {
        FakeClient limited = attached(new Allowance(100, 0), 1);
        passMillis(100);

        venue.advanceMillis(1800);

        assertThat(accepted(limited, 400)).isBetween(278, 282);
        passMillis(10_000);
        assertThat(accepted(limited, 400)).isEqualTo(100);
    }

    @Test
    void soIsWhatQueuedUpWhileThereWasNoLeader() {
        FakeClient limited = attached(new Allowance(100, 0), 1);
        passMillis(100);
        assertThat(accepted(limited, 1)).isOne();

        venue.advanceMillis(1800);
        failOver();
        limited.reattach();

        assertThat(accepted(limited, 400)).isBetween(278, 282);
    }

    @Test
    void theLeaderOfAVenueThatHasLongBeenQuietAllowsOnlyASecond() {
        passMillis(40_000);
        failOver();

        assertThat(accepted(attached(new Allowance(100, 0), 1), 400)).isEqualTo(100);
    }

    @Test
    void anAllowanceForAStallCannotBeSavedUp() {
        FakeClient limited = attached(new Allowance(100, 0), 1);
        passMillis(100);

        venue.advanceMillis(1800);
        passMillis(5000);

        assertThat(accepted(limited, 400)).isEqualTo(100);
    }

    @Test
    void openOrdersAreCountedOverAllShardsAndACancelMakesRoomAtOnce() {
        FakeClient limited = attached(new Allowance(0, 2), 1);
        answers(buy(1, BTC_USD, 1, 1), buy(2, ETH_USD, 1, 1));

        assertThat(send(limited, buy(3, BTC_USD, 1, 1))).isEqualTo("too_many_orders");
        assertThat(send(limited, sell(4, BTC_USD, 9, 1))).as("another account").isEqualTo("locked 1");
        assertThat(send(limited, new Request().limit(ANN, 5, BTC_USD, Side.BUY, TimeInForce.IOC, 1, 1)))
                .isEqualTo("locked 1");
        assertThat(send(limited, replace(6, BTC_USD, 1, 2, 1))).isEqualTo("locked 1");
        limited.send(cancel(7, ETH_USD, 2));
        assertThat(send(limited, buy(8, BTC_USD, 1, 1))).isEqualTo("locked 1");
    }

    private FakeClient attached(Allowance allowance, long session) {
        return FakeClient.attached(
                venue, 0, new Key("limited", "", Key.Access.TRADE, ANN, BOB, allowance, false), session);
    }

    private String send(FakeClient from, Request request) {
        long number = from.send(request);
        venue.run();
        return from.answer(number);
    }

    private int accepted(FakeClient from, int orders) {
        int accepted = 0;
        for (int i = 0; i < orders; i++) {
            accepted += send(from, buy(++lastId, BTC_USD, 1, 1)).equals("locked 1") ? 1 : 0;
        }
        return accepted;
    }
}
