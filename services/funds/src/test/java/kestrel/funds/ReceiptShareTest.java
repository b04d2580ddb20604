package kestrel.funds;

import static kestrel.funds.FakeVenue.ETH_USD;
import static org.assertj.core.api.Assertions.assertThat;

import kestrel.protocol.RequestOptions;
import org.junit.jupiter.api.Test;

/** Funds has room for about 4,000 receipts. */
class ReceiptShareTest extends Story {
    private long lastId = 1;

    ReceiptShareTest() {
        super(new Limits(1000, 10, 100, 10, 1024, 10, 1000, 1000, Limits.DEFAULT.waitNanos()));
    }

    @Test
    void aNewLeaderKnowsWhatAKeyHasUsedUntilTheWindowHasPassed() {
        int share = cancelUntilRefused();
        failOver();
        assertThat(cancelUntilRefused()).isLessThan(64);
        passMillis(70_000);
        assertThat(cancelUntilRefused()).isGreaterThan(share * 3 / 4);
    }

    private int cancelUntilRefused() {
        for (int accepted = 0; ; accepted++) {
            client.answeredUpTo = client.nextNumber - 1;
            venue.advanceMillis(10);
            venue.run();
            if (answers(cancel(++lastId, ETH_USD, 1).with(RequestOptions.NONE.withOnce()))
                    .contains("at_capacity")) {
                return accepted;
            }
        }
    }
}
