package kestrel.funds;

import static kestrel.funds.FakeVenue.ETH;
import static kestrel.funds.FakeVenue.ETH_USD;
import static kestrel.funds.FakeVenue.USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import kestrel.protocol.Enrolment;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.funds.Balance;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.operate.AddPartition;
import kestrel.protocol.operate.ReversalVote;
import kestrel.protocol.operate.ReverseTrade;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The buyer, the seller and the fee account are each in a partition of their own. */
class ReversalAcrossPartitionsTest {
    private static final long BUYER = 1;
    private static final long SELLER = 2;
    private static final ReverseTrade REVERSAL = new ReverseTrade(
            ETH_USD,
            1,
            new ReverseTrade.Leg(ETH, SELLER, BUYER, 100, 1),
            new ReverseTrade.Leg(USD, BUYER, SELLER, 500, 1),
            new ReverseTrade.Match(1, 2, Side.BUY, 50, 10, 1, 1));

    private final FakeVenue venue = new FakeVenue(3, Limits.DEFAULT);
    private final FakeClient operator = new FakeClient(venue, 0, FakeVenue.OPERATOR, 9);
    private final FakeClient buyer = FakeClient.attached(venue, 1, FakeVenue.OPERATOR, 1);
    private final FakeClient seller = FakeClient.attached(venue, 2, FakeVenue.OPERATOR, 2);

    @BeforeEach
    void trade() {
        buyer.ask(new Call.Transfers(1, "a", "", 0, List.of(new Call.Transfers.Row(BUYER, USD, 1000))));
        seller.ask(new Call.Transfers(1, "a", "", 0, List.of(new Call.Transfers.Row(SELLER, ETH, 1000))));
        send(seller, new Request().limit(SELLER, 1, ETH_USD, Side.SELL, TimeInForce.GTC, 50, 10));
        send(buyer, new Request().limit(BUYER, 1, ETH_USD, Side.BUY, TimeInForce.GTC, 50, 10));
    }

    @AfterEach
    void fundsAgreesWithItsCopiesAndSettlement() {
        venue.assertConsistent();
    }

    @Test
    void itTakesEffectOnceThoughEveryLeaderChangesAtEveryStep() {
        venue.settlementStopped = true;
        assertThat(reverse(7)).isEqualTo(new Reply.Failed(1, Reason.RESULTS_PENDING));
        for (int step = 0; step < 5; step++) {
            venue.groups.forEach(FakeGroup::failOver);
            venue.settle();
            venue.run();
        }
        assertThat(reverse(7)).isEqualTo(new Reply.Decided(1, 2, ""));
        assertThat(reverse(8))
                .isEqualTo(new Reply.Decided(1, Reply.Decided.DECLINED, "the trade has already been reversed"));
        assertThat(venue.balances().stream().filter(row -> row.total() != 0))
                .containsExactly(new Balance(BUYER, USD, 1000, 0, 0), new Balance(SELLER, ETH, 1000, 0, 0));
    }

    @Test
    void moneyThatIsLockedForItCannotBeSpentAndIsNotReadUntilItsFateIsKnown() {
        venue.settlementStopped = true;
        reverse(7);
        venue.settle();
        venue.run();

        assertThat(venue.balance(BUYER, ETH)).isEqualTo(new Balance(BUYER, ETH, 0, 99, 0));
        assertThat(buyer.ask(new Call.ReadBalances(3, BUYER))).isEqualTo(new Reply.Failed(3, Reason.RESULTS_PENDING));
        assertThat(operator.ask(new Call.ReadBalances(3, 0))).isEqualTo(new Reply.Failed(3, Reason.RESULTS_PENDING));
        send(buyer, new Request().limit(BUYER, 2, ETH_USD, Side.SELL, TimeInForce.GTC, 50, 1));
        assertThat(buyer.answer(2)).isEqualTo("results_pending");
        List<Enrolment> members = Stream.of("a", "b", "c")
                .map(name -> new Enrolment(name, "funds", name, 1, 0, name))
                .toList();
        assertThat(operator.ask(new Call.Operate(1, 20, new AddPartition(0, venue.listing.partitions(), members))))
                .extracting("whyDeclined")
                .asString()
                .contains("being reversed");
    }

    @Test
    void allReleaseIfTheLastPartitionLacksTheMoneyAndItWorksOnceThatIsBack() {
        send(seller, new Request().limit(SELLER, 2, ETH_USD, Side.BUY, TimeInForce.GTC, 1, 1));
        List<Balance> before = venue.balances();
        reverse(7);
        assertThat(reverse(7))
                .isEqualTo(new Reply.Decided(1, Reply.Decided.DECLINED, "account 2 does not have 4.99 USD available"));
        assertThat(venue.balances()).isEqualTo(before);

        send(seller, new Request().cancel(SELLER, 3, ETH_USD, 2));
        reverse(8);
        assertThat(reverse(8)).isEqualTo(new Reply.Decided(1, 2, ""));
    }

    @Test
    void noClientCanVote() {
        assertThat(operator.ask(new Call.Operate(1, 1, new ReversalVote(REVERSAL, 1, ""))))
                .isEqualTo(new Reply.Failed(1, Reason.FORBIDDEN));
    }

    private Reply reverse(long id) {
        return operator.ask(new Call.Operate(1, id, REVERSAL));
    }

    private void send(FakeClient client, Request request) {
        client.send(request);
        venue.run();
    }
}
