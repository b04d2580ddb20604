package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC_USD;
import static org.assertj.core.api.Assertions.assertThat;

import kestrel.protocol.Outcome;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.funds.Fate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** There is room for 40,000 receipts that are packed, and not for as many at their largest. */
class ReceiptFilingTest extends Story {
    ReceiptFilingTest() {
        super(new Limits(100, 10, 100, 10, 1 << 14, 10, 1 << 20, 1000, Limits.DEFAULT.waitNanos()));
    }

    @Test
    void filingKeepsUpWhenEveryTurnIsLong() {
        RequestOptions once = RequestOptions.NONE.withOnce();
        answers(buy(1, BTC_USD, 1, 1).with(once));
        for (long id = 2; id <= 40_000; id++) {
            client.send(cancel(id, BTC_USD, 1).with(once));
            if (id % 4000 == 0) {
                venue.advanceMillis(20);
                group.leadership.work(group.micros * 1000);
                venue.seal(0);
                venue.match(0);
                venue.feedResults(0, 0, Integer.MAX_VALUE);
                client.answeredUpTo = id;
            }
        }

        assertThat(client.answer(40_000)).isEqualTo("locked 0");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 5, 2 * Fate.MAX_WINDOW_SECONDS + 5})
    void aReceiptLastsWhileItsShardIsSilentAndThenForAWholeWindow(long silentSeconds) {
        answers(buy(1, BTC_USD, 1, 1));
        client.send(cancel(2, BTC_USD, 1).with(RequestOptions.NONE.withOnce()));
        skipSeconds(silentSeconds);
        venue.run();
        failOver();

        skipSeconds(Fate.MAX_WINDOW_SECONDS - 1);
        assertThat(group.follower().state().receipts.lookUp(ANN, 2))
                .extracting(receipt -> receipt.fate().outcome())
                .isEqualTo(Outcome.APPLIED);
        skipSeconds(3);
        assertThat(group.follower().state().receipts.bytes()).isZero();
    }

    private void skipSeconds(long seconds) {
        for (long step = 0; step < seconds * 10; step++) {
            venue.advanceMillis(100);
            venue.turn(0);
        }
    }
}
