package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC;
import static kestrel.funds.FakeVenue.BTC_USD;
import static kestrel.funds.FakeVenue.USD;
import static kestrel.funds.Story.ANN;
import static kestrel.funds.Story.buy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import kestrel.funds.shares.BookRoom;
import kestrel.protocol.PairState;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.operate.SetAccounts;
import kestrel.protocol.operate.SetPairState;
import kestrel.state.BookPlaces;
import org.junit.jupiter.api.Test;

/** Holds what funds counts for a book against what a real shard takes. */
class BookBytesTest {
    private static final int FEW = 32_000;
    private static final int MANY = 96_000;
    private static final int AT_ONCE = 500;
    private static final long FIRST_SELLER = 10;
    private static final long TICKS_APART = 2000;
    /** A shard's pages of levels, and the unused end of each table's last chunk, are little and come out of the heap's spare part. */
    private static final long FIXED_BYTES = 4 << 20;

    // No Story, whose check of so many balances would take minutes.
    @Test
    void anAuctionOfPartlyFilledOrdersWithTheirOwnAccountsAndPricesTakesNoMoreThanIsCounted() {
        long ofMany = bytesTakenBy(MANY);
        long countedMore = BookRoom.bytes(MANY - FEW, 0);

        assertThat(ofMany).isLessThan(BookRoom.bytes(MANY, 0) + FIXED_BYTES);
        assertThat(ofMany - bytesTakenBy(FEW)).isBetween(countedMore * 3 / 4, countedMore);
    }

    private static long bytesTakenBy(int orders) {
        FakeVenue venue = new FakeVenue(1, Limits.DEFAULT);
        FakeClient client = FakeClient.attached(venue, 0, FakeVenue.OPERATOR, 1);
        long empty = venue.shardMemories.getFirst().bytes();
        transfer(client, "buyer", new Row(ANN, USD, 1L << 50));
        client.ask(new Call.Operate(1, 2, new SetAccounts(FIRST_SELLER, FIRST_SELLER + orders, "", "sellers")));
        placeAndCancelStops(venue, client, orders);
        for (long first = FIRST_SELLER; first < FIRST_SELLER + orders; first += AT_ONCE) {
            transfer(
                    client,
                    "sellers" + first,
                    LongStream.range(first, first + AT_ONCE)
                            .mapToObj(seller -> new Row(seller, BTC, 2))
                            .toArray(Row[]::new));
            for (long seller = first; seller < first + AT_ONCE; seller++) {
                long price = (FIRST_SELLER + orders - seller) * TICKS_APART;
                client.send(new Request().limit(seller, 1, BTC_USD, Side.SELL, TimeInForce.GTC, price, 2));
                client.send(buy(seller, BTC_USD, price, 1));
            }
            venue.run();
        }
        client.ask(new Call.Operate(1, 1, new SetPairState(BTC_USD, PairState.AUCTION)));
        client.send(buy(1, BTC_USD, orders * TICKS_APART, 1));
        venue.run();

        assertThat(venue.groups.getFirst().machine().state().orderCounts.places())
                .isEqualTo(orders + 1);
        return venue.shardMemories.getFirst().bytes() - empty;
    }

    /** As many as count for the same room as the orders. Their memory stays. */
    private static void placeAndCancelStops(FakeVenue venue, FakeClient client, int orders) {
        RequestOptions longest = RequestOptions.NONE.withLabel("x".repeat(RequestOptions.MAX_LABEL_CHARS));
        for (long id = 1; id <= orders / BookPlaces.OF_STOP; id++) {
            client.send(buy(id, BTC_USD, 1, 1).withStop(1).with(longest));
        }
        venue.run();
        assertThat(venue.groups.getFirst().machine().state().orderCounts.places())
                .isEqualTo(orders);
        client.send(new Request().massCancel(ANN, orders, Request.ALL_PAIRS));
        venue.run();
    }

    private static void transfer(FakeClient client, String batchId, Row... rows) {
        client.ask(new Call.Transfers(1, batchId, "hash", 0, List.of(rows)));
    }
}
