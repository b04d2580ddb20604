package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC_USD;
import static kestrel.funds.FakeVenue.ETH_USD;
import static kestrel.funds.FakeVenue.OPERATOR;
import static kestrel.funds.FakeVenue.USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import kestrel.protocol.Key;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.funds.Balance;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.funds.OpenOrder;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.funds.Reply.Attached.Status;
import kestrel.protocol.funds.RequestRun;
import org.junit.jupiter.api.Test;

class SessionTest extends Story {
    private static final Key ANNS_KEY = new Key("ann", "", Key.Access.TRADE, ANN, ANN);

    SessionTest() {
        super(Limits.DEFAULT);
    }

    @Test
    void aResendToTheNextLeaderGetsTheLoggedAnswersAndMakesNoSecondOrder() {
        client.deaf = true;
        group.deadShards.set(1);
        answers(buy(1, BTC_USD, 10, 10), buy(2, ETH_USD, 1, 1));
        client.send(buy(3, BTC_USD, 5, 1));
        group.failOver();
        group.deadShards.clear();
        client.deaf = false;
        client.reattach();
        venue.run();
        assertThat(LongStream.of(1, 2, 3).mapToObj(client::answer))
                .containsExactly("locked 100", "shard_recovering", "locked 5");
        assertThat(venue.balance(ANN, USD).locked()).isEqualTo(105);
    }

    @Test
    void aNewLeaderDropsRequestsUntilTheSessionAttaches() {
        group.failOver();
        assertThat(answers(buy(1, BTC_USD, 1, 1))).containsExactly(FakeClient.WAITING);
        assertThat(status(client.replies.getLast())).isEqualTo(Status.NOT_ATTACHED);
    }

    @Test
    void aLaterAttachFencesTheOldConnectionAndItsWaitingRequests() {
        client.send(buy(1, BTC_USD, 100, 10));
        client.send(cancel(2, BTC_USD, 1));
        client.send(buy(3, BTC_USD, 100, 10));
        FakeClient successor = new FakeClient(venue, 0, OPERATOR, client.session);
        assertThat(successor.ask(new Call.Attach(client.session, 2, true)))
                .isEqualTo(new Reply.Attached(client.session, 2, Status.ATTACHED, client.shortSession, 2));
        answers(buy(4, BTC_USD, 1, 1));
        assertThat(status(client.replies.getLast())).isEqualTo(Status.STALE_EPOCH);
        assertThat(status(client.ask(new Call.Attach(client.session, 2, true)))).isEqualTo(Status.STALE_EPOCH);
        assertThat(venue.balance(ANN, USD).locked()).isZero();
    }

    @Test
    void askingForARankDisplacesNobodyAndALaterRankWins() {
        passMillis(1000);
        answers(buy(9, BTC_USD, 1, 1));
        FakeClient earlier = new FakeClient(venue, 0, OPERATOR, client.session);
        FakeClient later = new FakeClient(venue, 0, OPERATOR, client.session);
        long earlierRank = ((Reply.Attached) earlier.ask(Call.Attach.askingForRank(client.session))).rank();
        assertThat(answers(buy(1, BTC_USD, 1, 1))).containsExactly("locked 1");
        group.failOver();
        long laterRank = ((Reply.Attached) later.ask(Call.Attach.askingForRank(client.session))).rank();

        assertThat(laterRank).isGreaterThan(earlierRank);
        assertThat(status(later.ask(new Call.Attach(client.session, laterRank + 1, false))))
                .isEqualTo(Status.ATTACHED);
        assertThat(status(earlier.ask(new Call.Attach(client.session, earlierRank + 1, false))))
                .isEqualTo(Status.STALE_EPOCH);
    }

    @Test
    void aRankIsAboveAnEpochFromAClockThatWasAhead() {
        long ahead = Long.MAX_VALUE / 2;
        client.ask(new Call.Attach(client.session, ahead, true));

        assertThat(((Reply.Attached) client.ask(Call.Attach.askingForRank(client.session))).rank())
                .isGreaterThan(ahead);
    }

    @Test
    void aKeyHasItsOwnSessionsAndActsOnlyOnItsOwnAccounts() {
        answers(buy(1, BTC_USD, 1, 1));
        FakeClient ann = FakeClient.attached(venue, 0, ANNS_KEY, client.session);
        FakeClient reader = FakeClient.attached(venue, 0, new Key("reader", "", Key.Access.READ, ANN, BOB), 1);
        ann.send(buy(2, BTC_USD, 2, 1));
        ann.send(sell(1, BTC_USD, 9, 1));
        reader.send(cancel(3, BTC_USD, 1));
        venue.run();
        assertThat(List.of(ann.answer(1), ann.answer(2), reader.answer(1)))
                .containsExactly("locked 2", "forbidden", "forbidden");
        Reply forbidden = new Reply.Failed(5, Reason.FORBIDDEN);
        assertThat(ann.ask(new Call.ReadBalances(5, BOB))).isEqualTo(forbidden);
        assertThat(ann.ask(new Call.Transfers(5, "gift", "h", 0, List.of(new Row(ANN, USD, 1)))))
                .isEqualTo(forbidden);
        answers(sell(1, BTC_USD, 9, 1));
        assertThat(ann.ask(new Call.ListBalances(5, 0)))
                .isEqualTo(new Reply.Balances(5, 0, List.of(new Balance(ANN, USD, 997, 3, 0))));
        assertThat(((Reply.Orders) ann.ask(new Call.ListOrders(5, 0))).rows())
                .extracting(OpenOrder::account)
                .containsExactly(ANN, ANN);
    }

    @Test
    void aNumberBelowTheWindowIsTooOld() {
        Request first = buy(1, BTC_USD, 1, 1);
        Request second = buy(2, BTC_USD, 2, 1);
        answers(first, second);
        client.nextNumber = RequestRun.WINDOW + 1;
        answers(buy(3, BTC_USD, 3, 1));
        assertThat(resend(first)).isEqualTo(FakeClient.TOO_OLD);
        assertThat(resend(second)).isEqualTo("locked 2");
    }

    @Test
    void answersUpToTheClientsMarkAreForgotten() {
        Request first = buy(1, BTC_USD, 1, 1);
        answers(first);
        client.nextNumber = 100;
        answers(buy(2, BTC_USD, 1, 1));
        client.answeredUpTo = 99;
        assertThat(resend(first)).isEqualTo(FakeClient.TOO_OLD);
    }

    @Test
    void aClosedSessionCannotBeStartedAgainByADelayedAttach() {
        Request order = buy(1, BTC_USD, 1, 1);
        answers(order);
        assertThat(status(client.ask(new Call.Close(client.session, 1)))).isEqualTo(Status.CLOSED);
        assertThat(status(client.ask(new Call.Attach(client.session, 1, false))))
                .isEqualTo(Status.STALE_EPOCH);
        client.reattach();
        assertThat(resend(order)).isEqualTo(FakeClient.TOO_OLD);
    }

    @Test
    void aRunOfRefusalsCostsAFewBytes() {
        group.pressure = Reason.DISK_FULL;
        long before = group.bodyBytes;
        for (int id = 1; id <= 1000; id++) {
            client.send(buy(id, BTC_USD, 1, 1));
        }
        venue.run();
        assertThat(client.answer(1000)).isEqualTo("disk_full");
        assertThat(group.bodyBytes - before).isLessThan(10);
    }

    private String resend(Request request) {
        client.forgetAnswer(request.number);
        client.sendRun(List.of(request));
        venue.run();
        return client.answer(request.number);
    }

    static Status status(Reply reply) {
        return ((Reply.Attached) reply).status();
    }
}
