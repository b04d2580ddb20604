package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC_USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import kestrel.protocol.Ladder;
import kestrel.protocol.Outcome;
import kestrel.protocol.PairState;
import kestrel.protocol.Quotes;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.AccountReply;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.OpenOrder;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.RelistPair;
import kestrel.protocol.operate.SetHalted;
import kestrel.protocol.operate.SetPairState;
import org.junit.jupiter.api.Test;

/** What funds does around a relisting. The shard's rules have tests of their own. */
class RelistTest extends Story {
    private static final RelistPair RELIST = new RelistPair(BTC_USD, 2, 2);

    private long lastOperation;

    RelistTest() {
        super(Limits.DEFAULT);
    }

    @Test
    void anotherPartitionMayHearOfTheNewListingFromItsShardFirst() {
        FakeVenue two = new FakeVenue(2, Limits.DEFAULT);
        two.advanceMillis(10);
        two.run();
        FakeClient.attached(two, 0, FakeVenue.OPERATOR, 1).ask(new Call.Operate(1, 1, RELIST));
        two.advanceMillis(10);
        two.run();

        assertThat(two.groups
                        .getLast()
                        .machine()
                        .state()
                        .isListed(two.listing.pairs().size()))
                .isFalse();
        assertThat(two.groups
                        .getLast()
                        .machine()
                        .appliedStamp(two.listing.pairs().get(BTC_USD).shard()))
                .isPositive();
    }

    @Test
    void aListOfThePairHasTheOrdersThatItsShardHasYetToEnd() {
        answers(buy(1, BTC_USD, 10, 5));
        client.ask(new AccountCall.ReadOrders(1, ANN, BTC_USD));
        List<OpenOrder> listed = new ArrayList<>();
        client.onReply = reply -> {
            if (reply instanceof AccountReply.OrdersPart part) {
                listed.addAll(part.rows());
            }
        };
        int shard = venue.listing.pairs().get(BTC_USD).shard();

        client.send(sell(1, BTC_USD, 20, 1));
        client.call(new AccountCall.ReadOrders(2, ANN, BTC_USD));
        venue.turn(0);
        venue.match(shard);
        client.call(new Call.Operate(3, 1, RELIST));
        venue.turn(0);
        venue.feedResults(0, shard, Integer.MAX_VALUE);
        venue.turn(0);

        assertThat(listed).extracting(OpenOrder::clientOrderId).containsExactly(1L);
        venue.run();
        assertThat(openIds()).isEmpty();
    }

    @Test
    void aPullThatNamesTheOldListingHasAFateThere() {
        operate(RELIST);

        assertThat(answers(pull(), pull())).containsExactly("locked 0", "repeated");
        var fate = (AccountReply.FateOf) client.ask(new AccountCall.ReadFate(1, ANN, 7, true, 0, 0, BTC_USD));
        assertThat(fate.fate().outcome()).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void whatAnApiReadOnTheOldGridLeavesItsIdFreeForTheNew() {
        operate(RELIST);
        int next = venue.listing.pairs().size();
        Request offGrid = Quotes.fail(new Request().quote(ANN, 3, BTC_USD, Ladder.EMPTY), Reason.OFF_TICK);

        assertThat(answers(
                        buy(1, BTC_USD, 10, 0).withOnce().withReadByName(),
                        buy(2, BTC_USD, 10, 2).withOnce().withReadByName(),
                        offGrid.withOnce().withReadByName()))
                .containsOnly("not_ready");
        assertThat(answers(buy(1, next, 5, 1).withOnce(), buy(2, next, 5, 1).withOnce()))
                .containsOnly("locked 10");
        answers(new Request().massCancel(ANN, 9, Request.ALL_PAIRS));
    }

    @Test
    void aRejectionForTheOldIdHoldsForEveryCopy() {
        operate(RELIST);
        int next = venue.listing.pairs().size();
        assertThat(answers(buy(1, BTC_USD, 10, 2).withOnce())).containsExactly("pair_relisted");
        Request retry = buy(1, BTC_USD, 10, 2).withOnce();
        retry.resent = true;

        assertThat(answers(
                        retry,
                        buy(1, next, 10, 1).withOnce(),
                        buy(1, next, 10, 1).withOnce().withReadByName(),
                        buy(1, BTC_USD, 10, 2).withOnce().withReadByName()))
                .containsOnly("repeated");
        var fate = (AccountReply.FateOf) client.ask(new AccountCall.ReadFate(1, ANN, 1, true, 0, 0, Request.ALL_PAIRS));
        assertThat(fate.fate().reason()).isEqualTo(Reason.PAIR_RELISTED);
    }

    @Test
    void aPairThatWasOpenedInTheVenuesHaltStaysOpen() {
        operate(new SetHalted(true), new SetPairState(BTC_USD, PairState.POST_ONLY), RELIST);
        assertThat(latestState()).isEqualTo(PairState.POST_ONLY);

        operate(new SetHalted(false));
        assertThat(latestState()).isEqualTo(PairState.POST_ONLY);
    }

    @Test
    void aPairThatTheVenuesHaltHoldsGetsItsStateBackWithTheOthers() {
        operate(new SetPairState(BTC_USD, PairState.POST_ONLY), new SetHalted(true), RELIST);
        assertThat(latestState()).isEqualTo(PairState.HALTED);

        operate(new SetHalted(false));
        assertThat(latestState()).isEqualTo(PairState.POST_ONLY);
    }

    private static Request pull() {
        return new Request().quote(ANN, 7, BTC_USD, Ladder.EMPTY).with(RequestOptions.NONE.withOnce());
    }

    private void operate(Operation... operations) {
        for (Operation operation : operations) {
            client.ask(new Call.Operate(1, ++lastOperation, operation));
        }
    }

    private PairState latestState() {
        return Objects.requireNonNull(group.machine().venue())
                .listing()
                .pairs()
                .getLast()
                .state();
    }
}
