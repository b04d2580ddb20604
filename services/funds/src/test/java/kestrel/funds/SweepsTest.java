package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC;
import static kestrel.funds.FakeVenue.BTC_USD;
import static kestrel.funds.FakeVenue.USD;
import static org.assertj.core.api.Assertions.assertThat;

import kestrel.protocol.Key;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.funds.Call.Transfers.Row;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** One key's takers against a deep book of one-lot bids. */
@Tag("slow")
class SweepsTest extends Story {
    private static final int BIDS = 135_000;
    private static final long PRICE = 10;
    private static final long CAT = 3;

    SweepsTest() {
        super(Limits.DEFAULT);
        transfer("more", new Row(ANN, USD, 100L * BIDS), new Row(BOB, BTC, 1L << 40), new Row(CAT, BTC, 1000));
        for (int id = 1; id <= BIDS; id++) {
            client.send(buy(id, BTC_USD, PRICE, 1));
            if (id % 50_000 == 0) {
                venue.run();
            }
        }
        passMillis(250);
    }

    @Test
    void giantTakersGoOneAtATimeWhileSmallOnesAndOtherKeysPass() {
        TimeInForce tif = TimeInForce.GTC;
        FakeClient other = FakeClient.attached(venue, 0, new Key("other", "", Key.Access.TRADE, CAT, CAT), 1);
        client.send(new Request().limit(BOB, 1, BTC_USD, Side.SELL, tif, PRICE, 100_000));
        long second = client.send(new Request().limit(BOB, 2, BTC_USD, Side.SELL, TimeInForce.IOC, PRICE, 20_000));
        client.send(new Request().limit(CAT, 1, BTC_USD, Side.SELL, tif, PRICE, 50));
        other.send(new Request().limit(CAT, 2, BTC_USD, Side.SELL, tif, PRICE, 50));

        venue.turn(0);

        assertThat(client.unanswered.keySet()).containsExactly(second);
        assertThat(other.unanswered).isEmpty();
        venue.run();
        assertThat(openIds()).hasSize(BIDS - 120_100);
    }

    @Test
    void manySmallTakersArePacedByWhatTheyMeetTogether() {
        for (int id = 1; id <= 2010; id++) {
            client.send(sell(id, BTC_USD, PRICE, 100));
        }

        venue.turn(0);

        assertThat(client.unanswered).hasSize(10);
        venue.run();
        assertThat(openIds()).as("the sells that found no bid").hasSize(2010 - BIDS / 100);
    }

    @Test
    void takersThatCanOnlyMeetTheSameFewOrdersAreNotPaced() {
        for (int id = 1; id <= 1000; id++) {
            client.send(buy(BIDS + id, BTC_USD, PRICE + 1, 1));
        }
        passMillis(250);
        for (int id = 1; id <= 3000; id++) {
            client.send(sell(id, BTC_USD, PRICE + 1, 100));
        }

        venue.turn(0);

        assertThat(client.unanswered).isEmpty();
        venue.run();
    }

    @Test
    void largeOrdersThatDoNotCrossAreNotPacedUntilTheyAreReplacedToCross() {
        client.send(sell(1, BTC_USD, PRICE + 1, 100_000));
        client.send(sell(2, BTC_USD, PRICE + 1, 100_000));
        venue.turn(0);
        assertThat(client.unanswered).isEmpty();

        client.send(new Request().replace(BOB, 3, BTC_USD, 1, PRICE, 100_000));
        long second = client.send(new Request().replace(BOB, 4, BTC_USD, 2, PRICE, 20_000));
        venue.turn(0);

        assertThat(client.unanswered.keySet()).containsExactly(second);
        venue.run();
    }

    @Test
    void aReplaceIsPacedByWhatItsOrderIsAndNotByItsStopPrice() {
        client.send(sell(1, BTC_USD, PRICE + 1, 100_000).orStopMarket(1, 0));
        client.send(sell(2, BTC_USD, PRICE + 1, 100_000).withStop(1));
        client.send(sell(3, BTC_USD, PRICE + 1, 100_000).orStopMarket(1, 0));
        venue.run();

        client.send(new Request().replace(BOB, 4, BTC_USD, 1, PRICE, 100_000).withStop(2));
        client.send(new Request().replace(BOB, 5, BTC_USD, 2, PRICE, 100_000));
        long last = client.send(
                new Request().replace(BOB, 6, BTC_USD, 3, PRICE, 20_000).withStop(2));
        venue.turn(0);

        assertThat(client.unanswered.keySet()).containsExactly(last);
        venue.run();
    }

    @Test
    void afterASweepThatTookLongTheNextWaitsAsLongAgain() {
        client.send(sell(1, BTC_USD, PRICE, 100_000));
        long second = client.send(new Request().limit(BOB, 2, BTC_USD, Side.SELL, TimeInForce.FOK, PRICE, 20_000));
        venue.turn(0);
        venue.advanceMillis(100);
        venue.run();

        passMillis(50);
        assertThat(client.unanswered.keySet()).containsExactly(second);
        passMillis(100);
        assertThat(client.unanswered).isEmpty();
    }
}
