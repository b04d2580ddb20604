package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC_USD;
import static kestrel.funds.FakeVenue.USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import kestrel.protocol.Key;
import kestrel.protocol.Request;
import kestrel.protocol.funds.Call.Transfers.Row;
import org.junit.jupiter.api.Test;

/** The venue has room for 64 accounts and pairs that have ever quoted. */
class QuoterShareTest extends Story {
    QuoterShareTest() {
        super(new Limits(512, 1000, 1000, 16, 1 << 20, 1000, 1000, 1000, Limits.DEFAULT.waitNanos()));
    }

    @Test
    void oneKeyLeavesRoomForOthersUnderAnyLeader() {
        openAccounts();

        assertThat(answers(LongStream.range(10, 100)
                        .mapToObj(QuoterShareTest::protect)
                        .toArray(Request[]::new)))
                .filteredOn("locked 0"::equals)
                .hasSize(56);
        group.failOver();
        client.reattach();
        assertThat(answers(protect(100))).containsExactly("at_capacity");

        FakeClient other = FakeClient.attached(venue, 0, new Key("other", "", Key.Access.TRADE, ANN, ANN), 1);
        long first = other.send(protect(ANN));
        venue.run();
        assertThat(other.answer(first)).isEqualTo("locked 0");
    }

    @Test
    void oneKeyLeavesRoomForOthersValueLimitsAndGetsItsShareBack() {
        openAccounts();
        List<String> answers = answers(LongStream.range(10, 100)
                .mapToObj(account -> limitValue(account, 3))
                .toArray(Request[]::new));
        long lastTaken = 10L + answers.lastIndexOf("locked 0");
        failOver();
        assertThat(answers(limitValue(100, 3))).containsExactly("at_capacity");
        assertThat(answers(limitValue(lastTaken, 0), limitValue(100, 3))).containsOnly("locked 0");

        FakeClient other = FakeClient.attached(venue, 0, new Key("other", "", Key.Access.TRADE, ANN, ANN), 1);
        long first = other.send(limitValue(ANN, 3));
        venue.run();
        assertThat(other.answer(first)).isEqualTo("locked 0");
    }

    private void openAccounts() {
        transfer(
                "more",
                LongStream.range(10, 110)
                        .mapToObj(account -> new Row(account, USD, 1))
                        .toArray(Row[]::new));
    }

    private static Request limitValue(long account, long units) {
        return new Request().protectByValue(account, 1, BTC_USD, units, 1000);
    }

    private static Request protect(long account) {
        return new Request().protect(account, 1, BTC_USD, 3, 1000);
    }
}
