package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC_USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongFunction;
import kestrel.protocol.Key;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import org.junit.jupiter.api.Test;

/** Room for 640 orders, 256 of them with notes, and a backlog of 1,000 requests for a shard. */
class SharesTest extends Story {
    private static final RequestOptions LABELLED = RequestOptions.NONE.withLabel("mine");

    private final FakeClient hog;
    private long lastId;

    SharesTest() {
        super(new Limits(640, 100, 100, 4, 1024, 100, 1000, 100, Limits.DEFAULT.waitNanos()));
        hog = FakeClient.attached(venue, 0, new Key("hog", "", Key.Access.TRADE, ANN, ANN), 1);
    }

    @Test
    void aKeyCannotFillTheOrdersEvenAcrossAFailoverAndGetsItsShareBack() {
        assertThat(restUntilRefused(id -> buy(id, BTC_USD, 1, 1))).isEqualTo(560);
        failOver();
        hog.reattach();
        assertThat(restUntilRefused(id -> buy(id, BTC_USD, 1, 1))).isZero();
        assertThat(answers(sell(1, BTC_USD, 9, 1), new Request().cancel(BOB, 2, BTC_USD, 1)))
                .containsExactly("locked 1", "locked 0");

        hog.send(new Request().massCancel(ANN, ++lastId, BTC_USD));
        venue.run();
        assertThat(restUntilRefused(id -> buy(id, BTC_USD, 1, 1))).isEqualTo(560);
    }

    @Test
    void manyKeysTogetherLeaveRoomForOneThatHoldsNothing() {
        for (int key = 0; key < 20; key++) {
            FakeClient firm = FakeClient.attached(venue, 0, new Key("firm-" + key, "", Key.Access.TRADE, ANN, ANN), 1);
            int rested = -1;
            do {
                firm.answeredUpTo = firm.send(buy(++lastId, BTC_USD, 1, 1));
                venue.run();
                rested++;
            } while (firm.answer(firm.answeredUpTo).equals("locked 1"));
            assertThat(rested).as("orders of key %d", key).isPositive();
        }
    }

    @Test
    void aKeyCannotFillTheNotes() {
        assertThat(restUntilRefused(id -> buy(id, BTC_USD, 1, 1).with(LABELLED)))
                .isEqualTo(224);

        assertThat(answers(sell(1, BTC_USD, 9, 1).with(LABELLED))).containsExactly("locked 1");
    }

    @Test
    void theKeyThatSwampsAShardIsRefusedFirst() {
        for (int i = 0; i < 1000; i++) {
            hog.answeredUpTo = hog.send(cancel(++lastId, BTC_USD, 9999));
        }
        long refused = hog.send(buy(++lastId, BTC_USD, 1, 1));

        assertThat(answers(sell(1, BTC_USD, 9, 1))).containsExactly("locked 1");
        assertThat(hog.answer(refused)).isEqualTo("overloaded");
    }

    private int restUntilRefused(LongFunction<Request> orders) {
        for (int rested = 0; ; rested++) {
            hog.answeredUpTo = hog.send(orders.apply(++lastId));
            venue.run();
            if (hog.answer(hog.answeredUpTo).equals("at_capacity")) {
                return rested;
            }
            assertThat(hog.answer(hog.answeredUpTo)).isEqualTo("locked 1");
        }
    }
}
