package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC;
import static kestrel.funds.FakeVenue.BTC_USD;
import static kestrel.funds.FakeVenue.USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import kestrel.protocol.Breaker;
import kestrel.protocol.Decoder;
import kestrel.protocol.PairState;
import kestrel.protocol.Protection;
import kestrel.protocol.Request;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.client.LaneEntry;
import kestrel.protocol.client.Notice;
import kestrel.protocol.funds.Balance;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.SetHalted;
import kestrel.protocol.operate.SetPairState;
import kestrel.protocol.operate.SetProtection;
import kestrel.protocol.operate.WithReference;
import org.junit.jupiter.api.Test;

/** Funds' part in auctions: whom it turns away, what it gives back, and when it prompts a shard. */
class AuctionTest extends Story {
    private static final int PAUSE_MILLIS = 500;

    private long lastOperation;

    AuctionTest() {
        super(Limits.DEFAULT);
    }

    @Test
    void aBuyerGetsBackWhatTheUncrossSavedWhicheverOrderCameFirst() {
        operate(new SetPairState(BTC_USD, PairState.AUCTION));
        answers(buy(1, BTC_USD, 30, 5), sell(1, BTC_USD, 10, 12), buy(2, BTC_USD, 25, 10));
        assertThat(answers(immediate(3))).containsExactly("pair_auction");

        operate(new WithReference(new SetPairState(BTC_USD, PairState.OPEN), 20));

        assertThat(venue.balance(ANN, USD)).isEqualTo(new Balance(ANN, USD, 1000 - 12 * 20 - 3 * 25, 3 * 25, 0));
        assertThat(venue.balance(ANN, BTC).available()).isEqualTo(12);
        assertThat(openIds()).containsExactly(2L);
    }

    @Test
    void aReadWaitsForAnUncrossThatOnlyTheShardKnowsEvenAfterAFailover() {
        operate(new SetPairState(BTC_USD, PairState.AUCTION));
        answers(buy(1, BTC_USD, 10, 4), sell(1, BTC_USD, 10, 4));
        client.call(new Call.Operate(1, ++lastOperation, new SetPairState(BTC_USD, PairState.OPEN)));
        venue.turn(0);
        venue.match(0);
        group.failOver();
        client.replies.clear();

        client.call(new Call.ReadBalances(5, ANN));
        venue.turn(0);
        assertThat(client.replies).isEmpty();
        venue.run();
        assertThat(client.replies)
                .singleElement()
                .isInstanceOfSatisfying(
                        Reply.Balances.class,
                        read -> assertThat(read.toString()).contains("available=4"));
    }

    @Test
    void aPauseEndsOnAnIdleVenueUnderAnotherLeader() {
        trip();
        assertThat(answers(immediate(3))).containsExactly("pair_auction");
        passMillis(PAUSE_MILLIS / 2);
        failOver();
        assertThat(answers(immediate(4))).containsExactly("pair_auction");
        assertThat(openIds()).hasSize(2);

        passMillis(PAUSE_MILLIS);
        assertThat(openIds()).isEmpty();
        int batches = venue.batches.size();
        passMillis(PAUSE_MILLIS);
        assertThat(venue.batches).as("an idle venue writes nothing").hasSize(batches);
    }

    @Test
    void aHaltOfTheVenueOutlastsAPause() {
        trip();
        operate(new SetHalted(true));
        passMillis(2 * PAUSE_MILLIS);
        assertThat(openIds()).hasSize(2);
        operate(new SetHalted(false));
        assertThat(openIds()).isEmpty();
    }

    @Test
    void anOrderStraightAfterAnOperatorHasEndedThePauseIsNotTurnedAway() {
        trip();
        client.call(new Call.Operate(1, ++lastOperation, new SetPairState(BTC_USD, PairState.OPEN)));
        assertThat(answers(immediate(3))).containsExactly("locked 1");
        assertThat(openIds()).isEmpty();
    }

    @Test
    void aBadReferencePriceLeavesTheStateAlone() {
        Reply reply = operate(new WithReference(new SetPairState(BTC_USD, PairState.AUCTION), -1));
        assertThat(((Reply.Decided) reply).whyDeclined()).contains("reference price");
        assertThat(answers(immediate(1))).containsExactly("locked 1");
    }

    @Test
    void newsOfThePairHasItsPauseUntilThatRunsOutInAHalt() {
        trip();
        assertThat(lastNewsHasPause()).isFalse();
        operate(new SetHalted(true));
        failOver();
        operate(new SetHalted(false));
        assertThat(lastNewsHasPause()).isTrue();

        operate(new SetHalted(true));
        passMillis(2 * PAUSE_MILLIS);
        operate(new SetHalted(false));
        assertThat(lastNewsHasPause()).isFalse();
    }

    @Test
    void newsThatEndsThePauseDoesNotHaveIt() {
        trip();
        operate(new SetPairState(BTC_USD, PairState.POST_ONLY));
        assertThat(lastNewsHasPause()).isFalse();
    }

    @Test
    void norDoesAReopeningAfterThePauseWasEndedInTheHalt() {
        trip();
        operate(new SetHalted(true));
        operate(new SetProtection(BTC_USD, Protection.NONE));
        operate(new SetHalted(false));
        assertThat(lastNewsHasPause()).isFalse();
        assertThat(openIds()).isEmpty();
    }

    private boolean lastNewsHasPause() {
        return venue.batches.stream()
                .flatMap(batch ->
                        LaneEntry.ofLane(
                                batch.stamp(), Decoder.of(batch.slices().getLast()))
                                .events()
                                .stream())
                .flatMap(event -> event instanceof Notice.PairChanged news ? Stream.of(news.pair()) : Stream.empty())
                .filter(pair -> pair.id() == BTC_USD)
                .toList()
                .getLast()
                .inPause();
    }

    /** Leaves a bid and an ask at 50, after a trade at 100. */
    private void trip() {
        operate(new SetProtection(BTC_USD, Protection.NONE.with(new Breaker(1000, 60_000, PAUSE_MILLIS))));
        answers(buy(1, BTC_USD, 100, 1), buy(2, BTC_USD, 50, 1), sell(1, BTC_USD, 50, 2));
    }

    private static Request immediate(long id) {
        Request order = buy(id, BTC_USD, 1, 1);
        order.tif = TimeInForce.IOC;
        return order;
    }

    private Reply operate(Operation operation) {
        Reply reply = client.ask(new Call.Operate(1, ++lastOperation, operation));
        venue.run();
        return reply;
    }
}
