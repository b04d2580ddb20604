package kestrel.gateway;

import static kestrel.gateway.Rig.buy;
import static kestrel.gateway.Rig.sell;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import kestrel.client.Checkpoint;
import kestrel.client.Event;
import kestrel.protocol.OrderState;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.Stamp;
import kestrel.protocol.Transfer;
import kestrel.protocol.Venue;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.client.Notice;
import kestrel.protocol.operate.Operated;
import kestrel.protocol.operate.ReverseTrade;
import kestrel.protocol.operate.SetPairState;
import org.junit.jupiter.api.Test;

/** What a client needs to keep exact books from its stream alone. */
class OwnBooksTest {
    private static final int PAIR = 1;

    private final Rig rig = new Rig();

    @Test
    void aFillHasItsTradesTimeHoweverLateItIsTold() {
        Rig.User user = rig.connect(Rig.options());
        rig.backends[0].reportsHeld = true;
        long traded = trade();
        rig.venue.match(buy(500, 1, 0));
        rig.backends[0].reportsHeld = false;
        user.finish();

        assertThat(user.of(Event.FILL))
                .extracting("timeMicros")
                .containsExactly(Stamp.micros(traded), Stamp.micros(traded));
    }

    @Test
    void aReversalRepeatsTheFillToItsOwnAccountAlone() {
        Rig.User maker = rig.connect(Rig.options().accounts(Accounts.range(1, 1)));
        Rig.User stranger = rig.connect(Rig.options().accounts(Accounts.range(3, 3)));
        reverse(trade());
        maker.finish();
        stranger.finish();

        assertThat(maker.of(Event.REVERSAL)).singleElement().satisfies(reversal -> {
            assertThat(reversal)
                    .usingRecursiveComparison()
                    .ignoringFields("event", "timeMicros", "shard", "position", "makerTotal", "order", "orderAtTrade")
                    .isEqualTo(maker.of(Event.FILL).getFirst());
            assertThat(reversal.orderAtTrade).isEqualTo(new OrderState("", 100, 5, 5, 500));
            assertThat(reversal.timeMicros).isEqualTo(Stamp.micros(rig.venue.stamp()));
        });
        assertThat(stranger.reports).isEmpty();
    }

    @Test
    void aReversalWaitsForItsFillAndIsNotLostIfTheClientLeavesMeanwhile() {
        Rig.User first = rig.connect(Rig.optionsFor(0).accounts(Accounts.range(1, 1)));
        rig.backends[0].lostShards.add(PAIR);
        reverse(trade());
        rig.run(2000);
        assertThat(first.reports).isEmpty();

        Rig.User second =
                rig.connect(Rig.optionsFor(1).accounts(Accounts.range(1, 1)).resume(first.client.checkpoint()));
        second.finish();
        assertThat(second.story())
                .containsExactly("10 accepted", "10 resting", "10 fill", "10 done filled", "10 reversal");

        Rig.User third =
                rig.connect(Rig.optionsFor(1).accounts(Accounts.range(1, 1)).resume(second.client.checkpoint()));
        third.finish();
        assertThat(third.reports).isEmpty();
    }

    @Test
    void aPairsNewsReachesAllOnceTheyHaveTheListingAndATransferOnlyItsOwner() {
        Rig.User owner = rig.connect(Rig.options().accounts(Accounts.range(1, 1)));
        Rig.User other = rig.connect(Rig.options().accounts(Accounts.range(2, 2)));
        SetPairState halt = new SetPairState(PAIR, PairState.HALTED);
        Venue halted = halt.applyTo(rig.venue.venue).nextVersion();
        Pair terms = halted.listing().pairs().get(PAIR);
        rig.venue.announce(lane -> {
            lane.transfer(new Transfer().set(1, 0, -7));
            lane.pair(terms);
            lane.operation(new Operated("operator", halted.version(), halt));
        });
        rig.run(100);
        assertThat(other.notices).isEmpty();

        rig.venue.venue = halted;
        owner.finish();
        other.finish();
        long time = Stamp.micros(rig.venue.stamp());
        Notice news = new Notice.PairChanged(time, Notice.Change.STATE, terms);
        assertThat(owner.notices).containsExactly(new Notice.Transferred(time, 1, 0, -7, ""), news);
        assertThat(other.notices).containsExactly(news);
    }

    @Test
    void aBulkDepositDoesNotOverflowTheNoticesThatMayWait() {
        Rig.User user = rig.connect(Rig.options());
        for (int entry = 0; entry < 20; entry++) {
            rig.venue.announce(lane ->
                    IntStream.range(0, 4096).forEach(_ -> lane.transfer(new Transfer().set(1, 0, 1))));
        }
        user.finish();
        assertThat(user.notices).hasSize(20 * 4096);
        assertThat(user.client.reconnects()).isZero();
    }

    @Test
    void eachCheckpointOfferedResumesWithExactlyTheReportsAfterIt() {
        Rig.User user = rig.connect(Rig.options());
        Map<Integer, Checkpoint> byReportsTold = new TreeMap<>();
        user.onCheckpoint = now -> byReportsTold.put(user.reports.size(), now.get());
        user.send(buy(1, 10, PAIR), buy(FakeVenue.POOR_ACCOUNT, 11, PAIR), sell(2, 20, PAIR));
        user.finish();
        reverse(rig.venue.stamp());
        user.finish();

        assertThat(byReportsTold).hasSizeGreaterThan(3);
        byReportsTold.forEach((told, checkpoint) -> {
            Rig.User resumed = rig.connect(Rig.options().resume(checkpoint));
            resumed.finish();
            assertThat(resumed.story())
                    .containsExactlyInAnyOrderElementsOf(user.story().subList(told, user.reports.size()));
        });
    }

    @Test
    void aRequestKeepsItsTagAfterFundsHasForgottenItsAnswer() {
        Rig.User first = rig.connect(Rig.options());
        first.send(buy(1, 77, PAIR), buy(FakeVenue.POOR_ACCOUNT, 78, PAIR));
        Checkpoint checkpoint = first.client.checkpoint();
        first.finish();
        rig.venue.forgetAnswers();

        rig.backends[0].reportsHeld = true;
        Rig.User second = rig.connect(Rig.optionsFor(0).resume(checkpoint));
        rig.run(100);
        rig.backends[0].reportsHeld = false;
        second.finish();

        assertThat(second.story()).containsExactly("77 accepted", "77 resting", "78 unknown");
        assertThat(second.reports).extracting("tag").containsExactly(77L, 77L, 78L);
    }

    @Test
    void aCheckpointHoldsARequestThatTheClientIsAboutToRefuse() {
        Rig.User first = rig.connect(Rig.optionsFor(0));
        Request limitWithMaxSpend = buy(1, 5, PAIR);
        limitWithMaxSpend.maxSpend = 1;
        first.send(limitWithMaxSpend);

        Rig.User second = rig.connect(Rig.optionsFor(1).resume(first.client.checkpoint()));
        second.finish();
        assertThat(second.story()).containsExactly("5 rejected bad_amount");
        assertThat(second.reports.getFirst().tag).isEqualTo(5);
    }

    @Test
    void aReplaceThatWaitsForItsEventIsAnsweredWithItsLockWhenTheClientStops() {
        Rig.User first = rig.connect(Rig.optionsFor(0));
        rig.backends[0].reportsHeld = true;
        first.send(new Request().replace(1, 5, PAIR, 4, 100, 7));
        rig.run(20);
        Rig.User second = rig.connect(Rig.optionsFor(0).resume(first.client.checkpoint()));
        first.client.close();
        rig.venue.venue = FakeVenue.venue(2, List.of(FakeVenue.OPERATOR));

        assertThat(second.failure()).isEqualTo("bad_key");
        assertThat(second.story()).containsExactly("5 accepted");
        assertThat(second.reports.getFirst().locked).isEqualTo(7);
    }

    /** Returns its stamp. */
    private long trade() {
        rig.venue.match(buy(1, 10, PAIR));
        rig.venue.match(sell(2, 20, PAIR));
        return rig.venue.stamp();
    }

    private void reverse(long stamp) {
        ReverseTrade reversal = new ReverseTrade(
                PAIR,
                1,
                new ReverseTrade.Leg(0, 2, 1, 5, 1),
                new ReverseTrade.Leg(1, 1, 2, 500, 2),
                new ReverseTrade.Match(
                        stamp,
                        2,
                        Side.SELL,
                        100,
                        5,
                        10,
                        20,
                        new ReverseTrade.Orders(new OrderState("", 100, 5, 5, 500), new OrderState("", 100, 5, 5, 500)),
                        Stamp.micros(stamp),
                        false));
        rig.venue.announce(lane -> lane.operation(new Operated("operator", 1, reversal)));
    }
}
