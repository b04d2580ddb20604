package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC_USD;
import static org.assertj.core.api.Assertions.assertThat;

import kestrel.protocol.RequestOptions;
import org.junit.jupiter.api.Test;

/** There is room for 40,000 receipts that are filed, and not for as many that wait to be. */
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
}
