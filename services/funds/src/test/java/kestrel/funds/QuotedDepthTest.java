package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC;
import static kestrel.funds.FakeVenue.BTC_USD;
import static kestrel.funds.FakeVenue.USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import kestrel.protocol.Ladder;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.funds.Call.Transfers.Row;
import org.junit.jupiter.api.Test;

/** One key's takers against a book whose asks are all levels of quotes, of one lot each. */
class QuotedDepthTest extends Story {
    private static final int MAKERS = 2100;
    private static final int FIRST_MAKER = 10;
    private static final int LEVELS = MAKERS * Ladder.MAX_LEVELS;

    QuotedDepthTest() {
        super(Limits.DEFAULT);
        transfer("taker", new Row(ANN, USD, 1L << 40));
        Ladder.Builder asks = Ladder.builder();
        IntStream.rangeClosed(1, Ladder.MAX_LEVELS).forEach(price -> asks.ask(price, 1));
        Ladder ladder = asks.build();
        for (int maker = FIRST_MAKER; maker < FIRST_MAKER + MAKERS; maker++) {
            transfer("maker" + maker, new Row(maker, BTC, Ladder.MAX_LEVELS));
            client.send(new Request().quote(maker, 1, BTC_USD, ladder));
        }
        passMillis(250);
    }

    @Test
    void foksThatLookAtEveryLevelGoTwoAtATime() {
        for (int id = 1; id <= 5; id++) {
            client.send(
                    new Request().limit(ANN, id, BTC_USD, Side.BUY, TimeInForce.FOK, Ladder.MAX_LEVELS, LEVELS + 1));
        }

        venue.turn(0);

        assertThat(client.unanswered).hasSize(3);
        venue.run();
        assertThat(openIds()).hasSize(LEVELS);
    }

    @Test
    void anOrdinarySweepOfLevelsCountsToo() {
        client.send(new Request().limit(ANN, 1, BTC_USD, Side.BUY, TimeInForce.FOK, Ladder.MAX_LEVELS, LEVELS + 1));
        client.send(buy(2, BTC_USD, Ladder.MAX_LEVELS, 40_000));
        long third = client.send(buy(3, BTC_USD, Ladder.MAX_LEVELS, 20_000));

        venue.turn(0);

        assertThat(client.unanswered.keySet()).containsExactly(third);
        venue.run();
    }
}
