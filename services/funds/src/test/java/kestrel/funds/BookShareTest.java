package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC_USD;
import static kestrel.funds.FakeVenue.ETH_USD;
import static kestrel.funds.FakeVenue.USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import kestrel.funds.shares.BookRoom;
import kestrel.protocol.Key;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.state.BookHolder;
import kestrel.state.BookPlaces;
import kestrel.state.BookUse;
import kestrel.state.Heaps;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A matching process has room for 512 orders with notes, most of which its books have kept since they were emptied. */
class BookShareTest extends Story {
    private static final long HEAP_BYTES = 2 * BookRoom.bytes(512, 512);

    BookShareTest() {
        super(Limits.DEFAULT);
    }

    /** Each time, the first shard can have 64 such orders. */
    @ParameterizedTest
    @CsvSource({
        "64, 64, 448, 448, false",
        "64, 64, 448, 448, true",
        "0, 0, 448, 448, true",
        "256, 64, 256, 448, true",
        "64, 256, 448, 256, false"
    })
    void aKeyHasAShareOfWhatItsShardCanStillHold(
            long orders, long notes, long othersOrders, long othersNotes, boolean noted) {
        Map<Integer, BookUse> places = Map.of(0, emptied(orders, notes), 1, emptied(othersOrders, othersNotes));
        group.heaps =
                new Heaps(Long.MAX_VALUE, HEAP_BYTES, Long.MAX_VALUE, 1, List.of(new BookHolder(HEAP_BYTES, places)));
        venue.run();
        RequestOptions options = noted ? RequestOptions.NONE.withLabel("q") : RequestOptions.NONE;
        answers(LongStream.rangeClosed(1, 80)
                .mapToObj(id -> buy(id, BTC_USD, 1, 1).with(options))
                .toArray(Request[]::new));
        assertThat(openIds()).hasSize(56);
        // The second successor has loaded a snapshot.
        failOver();
        failOver();
        assertThat(answers(buy(81, BTC_USD, 1, 1).with(options))).containsExactly("at_capacity");

        answers(cancel(82, BTC_USD, 56));
        assertThat(answers(buy(83, BTC_USD, 1, 1).with(options))).containsExactly("locked 1");
        FakeClient other = FakeClient.attached(venue, 0, new Key("other", "", Key.Access.TRADE, ANN, ANN), 1);
        long first = other.send(buy(100, BTC_USD, 1, 1).with(options));
        venue.run();
        assertThat(other.answer(first)).isEqualTo("locked 1");
    }

    @Test
    void aKeyThatHasItsShareOfOneShardCannotShrinkItByFillingAnother() {
        Map<Integer, BookUse> places = Map.of(0, emptied(0, 0), 1, emptied(0, 400));
        group.heaps =
                new Heaps(Long.MAX_VALUE, HEAP_BYTES, Long.MAX_VALUE, 1, List.of(new BookHolder(HEAP_BYTES, places)));
        transfer("more", new Row(ANN, USD, 10_000));
        for (int pair : new int[] {BTC_USD, ETH_USD}) {
            answers(LongStream.rangeClosed(1, 2000)
                    .mapToObj(id -> buy(2000L * pair + id, pair, 1, 1))
                    .toArray(Request[]::new));
        }

        FakeClient other = FakeClient.attached(venue, 0, new Key("other", "", Key.Access.TRADE, ANN, ANN), 1);
        List<Long> sent = LongStream.rangeClosed(9001, 9020)
                .mapToObj(id -> other.send(buy(id, BTC_USD, 1, 1)))
                .toList();
        venue.run();
        assertThat(sent).map(other::answer).containsOnly("locked 1");
    }

    private static BookUse emptied(long orders, long notes) {
        return new BookUse(new BookPlaces(orders, notes), BookPlaces.NONE);
    }
}
