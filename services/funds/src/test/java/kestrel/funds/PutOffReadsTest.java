package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC_USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import kestrel.protocol.Allowance;
import kestrel.protocol.Key;
import kestrel.protocol.Reason;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.AccountReply;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.FillsMark;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.operate.IssueKey;
import org.junit.jupiter.api.Test;

/** A read that its client must send again counts once towards the key's rate. */
class PutOffReadsTest extends Story {
    private static final int RATE = 10;

    PutOffReadsTest() {
        super(Limits.DEFAULT);
    }

    @Test
    void copiesOfASearchLeaveTheKeyItsRateAndHaveABoundOfTheirOwn() {
        Key key = new Key("firm", Key.hash("secret"), Key.Access.TRADE, ANN, ANN, new Allowance(RATE, 0), false);
        client.ask(new Call.Operate(1, 1, new IssueKey(key)));
        FakeClient firm = new FakeClient(venue, 0, key, 1);

        List<Reply> replies = Stream.generate(
                        () -> firm.ask(new AccountCall.ReadClosedOrders(7, ANN, BTC_USD, 64, FillsMark.NEWEST)))
                .limit(4 * RATE)
                .toList();

        assertThat(replies.get(1)).isInstanceOf(AccountReply.FillsAllowed.class);
        assertThat(replies)
                .contains(new Reply.Failed(7, Reason.RESULTS_PENDING))
                .doesNotContain(new Reply.Failed(7, Reason.RATE_LIMITED));
        assertThat(firm.ask(new Call.ReadBalances(8, ANN))).isInstanceOf(Reply.Balances.class);
    }
}
