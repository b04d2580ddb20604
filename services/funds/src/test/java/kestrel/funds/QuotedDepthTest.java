package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC;
import static kestrel.funds.FakeVenue.BTC_USD;
import static kestrel.funds.FakeVenue.USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import kestrel.protocol.Ladder;
import kestrel.protocol.Request;
import kestrel.protocol.funds.Call.Transfers.Row;
import org.junit.jupiter.api.Test;

class QuotedDepthTest extends Story {
    private static final long FIRST_MAKER = 100;
    private static final int MAKERS = 4000;

    QuotedDepthTest() {
        super(Limits.DEFAULT);
    }

    @Test
    void giantTakersOfQuotesLevelsGoOneAtATime() {
        long[] makers = LongStream.range(FIRST_MAKER, FIRST_MAKER + MAKERS).toArray();
        transfer(
                "makers",
                LongStream.of(makers)
                        .mapToObj(maker -> new Row(maker, USD, 1L << 30))
                        .toArray(Row[]::new));
        transfer("taker", new Row(BOB, BTC, 1L << 40));
        Ladder.Builder bids = Ladder.builder();
        for (int level = 0; level < Ladder.MAX_LEVELS; level++) {
            bids.bid(100 - level, 1);
        }
        Ladder ladder = bids.build();
        for (long maker : makers) {
            client.send(new Request().quote(maker, 1, BTC_USD, ladder));
        }
        passMillis(250);

        client.send(sell(1, BTC_USD, 1, 100_000));
        long second = client.send(sell(2, BTC_USD, 1, 20_000));
        venue.turn(0);

        assertThat(client.unanswered.keySet()).containsExactly(second);
        venue.run();
        assertThat(client.unanswered).isEmpty();
    }
}
