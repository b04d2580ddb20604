package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC;
import static kestrel.funds.FakeVenue.BTC_USD;
import static kestrel.funds.FakeVenue.USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.protocol.Ladder;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Protection;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.Venue;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.operate.ListAsset;
import kestrel.protocol.operate.ListPair;
import kestrel.protocol.operate.SetPairState;
import kestrel.protocol.operate.SetProtection;
import org.junit.jupiter.api.Test;

class VenueLagTest extends Story {
    private static final int NEW = 3;

    VenueLagTest() {
        super(Limits.DEFAULT);
    }

    @Test
    void whatAGatewayAlreadyListsIsRefusedUntilThePartitionHasIt() {
        Venue next = FakeVenue.venue(2, venue.listing);
        next = new ListAsset("TIN", 0).applyTo(next);
        next = new ListPair(new Pair(NEW, "NEW", BTC, USD, 1, 1, 0, 0, 1000, 0)).applyTo(next);
        client.venueVersion = next.version();
        Reply notReady = new Reply.Failed(1, Reason.NOT_READY);
        assertThat(order(1, NEW)).containsExactly("not_ready");
        assertThat(transfer("wire", new Row(ANN, NEW, 1))).isEqualTo(notReady);
        assertThat(client.ask(new AccountCall.ReadOrders(1, ANN, NEW))).isEqualTo(notReady);

        group.leadership.configure(next);
        assertThat(order(2, NEW + 1)).containsExactly("unknown_pair");
        assertThat(order(1, NEW)).containsExactly("locked 1");
        assertThat(transfer("wire", new Row(ANN, NEW, 1), new Row(ANN, NEW, -1)))
                .isEqualTo(new Reply.Transferred(1, 2, 0, List.of()));
        answers(cancel(3, NEW, 1));
    }

    @Test
    void anAuctionOrAQuotesGuardThatMayHaveEndedGivesNoFinalAnswer() {
        answers(bid(1, 1));
        Venue guarded = new SetPairState(BTC_USD, PairState.AUCTION).applyTo(guarded());
        group.leadership.configure(guarded);
        client.venueVersion = guarded.version() + 1;
        Request passing = buy(3, BTC_USD, 1, 1);
        passing.tif = TimeInForce.IOC;

        assertThat(answers(bid(2, 6), passing)).containsOnly("not_ready");
        assertThat(openIds()).containsExactly(1L);
    }

    @Test
    void aQuoteThatWaitsMeetsAGuardThatIsSetMeanwhile() {
        answers(buy(1, BTC_USD, 1000, 1));
        client.send(cancel(2, BTC_USD, 1));
        client.send(bid(3, 6));
        venue.turn(0);
        assertThat(client.unanswered).hasSize(1);

        group.leadership.configure(guarded());
        venue.run();

        assertThat(openIds()).isEmpty();
    }

    /** No more than five lots. */
    private Venue guarded() {
        return new SetProtection(BTC_USD, new Protection(0, 0, 5)).applyTo(FakeVenue.venue(2, venue.listing));
    }

    private static Request bid(long id, long lots) {
        return new Request()
                .quote(ANN, id, BTC_USD, Ladder.builder().bid(1, lots).build());
    }

    private List<String> order(long id, int pair) {
        return answers(buy(id, pair, 1, 1).with(RequestOptions.NONE.withOnce()));
    }
}
