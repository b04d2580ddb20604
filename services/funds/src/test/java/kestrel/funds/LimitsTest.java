package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC_USD;
import static kestrel.funds.FakeVenue.ETH_USD;
import static kestrel.funds.FakeVenue.OPERATOR;
import static kestrel.funds.FakeVenue.USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.protocol.Reason;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.funds.Reply.Attached.Status;
import org.junit.jupiter.api.Test;

class LimitsTest extends Story {
    LimitsTest() {
        super(new Limits(4, 4, 7, 2, 256, 2, 3, 4, Limits.DEFAULT.waitNanos()));
    }

    @Test
    void aShardThatFallsBehindGetsNoMoreOrdersAndThenOneCancelForEach() {
        assertThat(answers(
                        buy(1, BTC_USD, 1, 1),
                        buy(2, BTC_USD, 1, 1),
                        buy(3, BTC_USD, 1, 1),
                        buy(4, BTC_USD, 1, 1),
                        cancel(5, BTC_USD, 9),
                        cancel(6, BTC_USD, 9),
                        cancel(7, BTC_USD, 9),
                        cancel(8, BTC_USD, 9),
                        cancel(9, BTC_USD, 1)))
                .map(answer -> answer.equals("overloaded"))
                .containsExactly(false, false, false, true, false, false, false, true, false);
    }

    @Test
    void anAccountsQueueIsBounded() {
        assertThat(answers(buy(1, BTC_USD, 2000, 1), buy(2, BTC_USD, 1, 1), buy(3, BTC_USD, 1, 1)))
                .containsExactly("insufficient_funds", "locked 1", "overloaded");
    }

    @Test
    void fullTablesRefuse() {
        answers(buy(1, BTC_USD, 1, 1), buy(2, BTC_USD, 1, 1), buy(3, ETH_USD, 1, 1), buy(4, ETH_USD, 1, 1));
        assertThat(answers(buy(5, BTC_USD, 1, 1))).containsExactly("at_capacity");
        Reply full = new Reply.Failed(1, Reason.AT_CAPACITY);
        assertThat(transfer("more", new Row(3, USD, 1), new Row(4, USD, 1))).isEqualTo(full);
        assertThat(transfer("third", new Row(ANN, USD, 1))).isInstanceOf(Reply.Transferred.class);
    }

    @Test
    void withNoRoomForBalancesAnOrderWhoseFillWouldOpenOneIsRefused() {
        transfer("more", new Row(ANN, FakeVenue.ETH, 1));
        assertThat(answers(buy(1, BTC_USD, 1, 1), buy(2, ETH_USD, 1, 1))).containsExactly("at_capacity", "locked 1");
    }

    @Test
    void theLongestIdleSessionIsEvictedAndCannotResume() {
        FakeClient idle = FakeClient.attached(venue, 0, OPERATOR, 1);
        answers(buy(1, BTC_USD, 1, 1));
        FakeClient newcomer = FakeClient.attached(venue, 0, OPERATOR, 2);
        assertThat(newcomer.shortSession).isNotIn(idle.shortSession, client.shortSession);
        assertThat(SessionTest.status(idle.ask(new Call.Attach(1, 2, true)))).isEqualTo(Status.UNKNOWN_SESSION);
        assertThat(answers(buy(2, BTC_USD, 1, 1))).containsExactly("locked 1");
    }

    @Test
    void aSessionThatNeverLetsItsAnswersGoLosesThemAndLivesOn() {
        for (int id = 1; id <= 6; id++) {
            client.nextNumber = id * 100L;
            client.reattach();
            answers(cancel(id, BTC_USD, 9));
        }
        client.forgetAnswer(100);
        client.reattach();
        client.sendRun(List.of(client.sent.firstEntry().getValue()));

        assertThat(answers(buy(7, BTC_USD, 1, 1))).containsExactly("locked 1");
        assertThat(client.answer(100)).isEqualTo(FakeClient.TOO_OLD);
    }
}
