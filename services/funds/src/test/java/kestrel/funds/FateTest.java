package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC_USD;
import static org.assertj.core.api.Assertions.assertThat;

import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.AccountReply;
import kestrel.protocol.funds.Fate;
import kestrel.protocol.funds.Reply;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Ann's order is resting, and Bob's sale to it has been accepted. Its shard may have told her of the fill. */
class FateTest extends Story {
    private static final RequestOptions ONCE = RequestOptions.NONE.withOnce();
    private static final Reply PENDING = new Reply.Failed(1, Reason.RESULTS_PENDING);

    FateTest() {
        super(Limits.DEFAULT);
    }

    @BeforeEach
    void trade() {
        answers(buy(1, BTC_USD, 10, 5).with(ONCE));
        client.send(sell(1, BTC_USD, 10, 2));
        venue.turn(0);
        venue.match(0);
    }

    @Test
    void aDeadShardsOrderHasNoFateUntilItsResultsHaveCome() {
        group.deadShards.set(0);
        assertThat(client.ask(new AccountCall.ReadFate(1, ANN, 1))).isEqualTo(PENDING);
        group.deadShards.clear();
        assertThat(fate(1, false).order().filled()).isEqualTo(2);

        group.deadShards.set(0);
        assertThat(fate(1, false).state()).as("funds has all its results").isEqualTo(Fate.State.OPEN);
    }

    @Test
    void anOpenOrderIsNotHiddenByAnEarlierRequestWithItsIdButFromThatOnesCopy() {
        answers(buy(7, BTC_USD, 1, Long.MAX_VALUE >> 8).with(ONCE));
        answers(buy(7, BTC_USD, 1, 1));
        venue.match(0);

        assertThat(fate(7, false).state()).isEqualTo(Fate.State.OPEN);
        assertThat(fate(7, true).state()).isEqualTo(Fate.State.REJECTED);
    }

    @Test
    void aRepeatStillLearnsThatItWasAccepted() {
        group.deadShards.set(0);
        assertThat(fate(1, true).state()).isEqualTo(Fate.State.ACCEPTED);
        group.deadShards.clear();
        assertThat(fate(1, true).order().filled()).isEqualTo(2);
    }

    @Test
    void aMassCancelIsDoneOnlyOnceItsOrdersAreOffTheBooks() {
        group.deadShards.set(0);
        answers(
                new Request().massCancel(ANN, 2, Request.ALL_PAIRS).with(ONCE),
                new Request().massCancel(ANN, 3, BTC_USD).with(ONCE));
        failOver();
        assertThat(client.ask(new AccountCall.ReadFate(1, ANN, 2))).isEqualTo(PENDING);
        assertThat(client.ask(new AccountCall.ReadFate(1, ANN, 3))).isEqualTo(PENDING);
        assertThat(fate(2, true).state()).isEqualTo(Fate.State.ACCEPTED);

        group.deadShards.clear();
        assertThat(fate(2, false).state()).isEqualTo(Fate.State.DONE);
        assertThat(openIds()).isEmpty();
    }

    private Fate fate(long id, boolean ofRepeat) {
        return ((AccountReply.FateOf) client.ask(new AccountCall.ReadFate(1, ANN, id, ofRepeat))).fate();
    }
}
