package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC_USD;
import static kestrel.funds.FakeVenue.USD;
import static org.assertj.core.api.Assertions.assertThat;

import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.funds.Call.Transfers.Row;
import org.junit.jupiter.api.Test;

/** Nothing is refused for the length of an account's line, unless other sessions wait in it too. */
class LongLineTest extends Story {
    private long lastId;

    LongLineTest() {
        super(Limits.DEFAULT);
    }

    @Test
    void eachRequoteHasItsOwnTimeToWait() {
        for (int bid = 0; bid < 100; bid++) {
            client.send(buy(++lastId, BTC_USD, 1000, 1));
            client.send(cancel(lastId + 1, BTC_USD, lastId++));
        }
        for (int round = 0; round < 300; round++) {
            venue.advanceMillis(100);
            venue.turn(0);
            feedBack();
        }
        assertThat(client.sent.keySet()).map(client::answer).containsOnly("locked 1000", "locked 0");
    }

    @Test
    void aLineEmptiesThoughEachTurnBringsMoreThanTheUsualBudget() {
        transfer("more", new Row(ANN, USD, 1_000_000));
        client.send(buy(++lastId, BTC_USD, 1, 1));
        client.send(buy(++lastId, BTC_USD, 2_000_000, 1));
        for (int turn = 0; turn < 20; turn++) {
            for (int i = 0; i < 1700; i++) {
                client.send(buy(++lastId, BTC_USD, 1, 1));
            }
            group.leadership.work(0);
            venue.seal(0);
            feedBack();
        }
        assertThat(client.unanswered.size()).isZero();
    }

    @Test
    void aLineThatHoldsUpAnotherSessionStopsGrowing() {
        FakeClient other = FakeClient.attached(venue, 0, FakeVenue.OPERATOR, 78);
        int longestWait = 0;
        int sentIn = 0;
        for (int round = 0; round < 1000; round++) {
            for (int bid = 0; bid < 2; bid++) {
                client.send(buy(++lastId, BTC_USD, 1000, 1));
                client.send(cancel(lastId + 1, BTC_USD, lastId++));
            }
            if (other.unanswered.isEmpty()) {
                sentIn = round;
                other.send(buy(++lastId, BTC_USD, 1000, 1));
                other.send(cancel(lastId + 1, BTC_USD, lastId++));
            }
            longestWait = Math.max(longestWait, round - sentIn);
            venue.advanceMillis(100);
            venue.turn(0);
            feedBack();
        }

        assertThat(longestWait).as("rounds of 100 ms").isLessThan(100);
        assertThat(other.sent.keySet().stream().filter(number -> number % 2 == 0 && number < other.sent.size()))
                .as("cancels")
                .map(other::answer)
                .containsOnly("locked 0");
    }

    @Test
    void aRetryJoinsEvenSuchALine() {
        FakeClient other = FakeClient.attached(venue, 0, FakeVenue.OPERATOR, 78);
        for (int bid = 0; bid < 100; bid++) {
            client.send(buy(++lastId, BTC_USD, 1000, 1));
            client.send(cancel(lastId + 1, BTC_USD, lastId++));
        }
        other.send(buy(++lastId, BTC_USD, 1000, 1));
        for (int round = 0; round < 30; round++) {
            venue.advanceMillis(100);
            venue.turn(0);
            feedBack();
        }
        Request lost = buy(++lastId, BTC_USD, 1000, 1).with(RequestOptions.NONE.withOnce());
        lost.resent = true;

        long order = other.send(buy(++lastId, BTC_USD, 1000, 1));
        long retry = other.send(lost);
        venue.run();

        assertThat(other.answer(order)).isEqualTo("overloaded");
        assertThat(other.answer(retry)).isEqualTo("not_received");
    }

    private void feedBack() {
        venue.match(0);
        venue.feedResults(0, 0, Integer.MAX_VALUE);
    }
}
