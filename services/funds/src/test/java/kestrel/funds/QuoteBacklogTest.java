package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC_USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import kestrel.funds.shares.BookRoom;
import kestrel.protocol.Key;
import kestrel.protocol.Ladder;
import kestrel.protocol.Request;
import kestrel.state.BookHolder;
import kestrel.state.BookPlaces;
import kestrel.state.BookUse;
import kestrel.state.Heaps;
import org.junit.jupiter.api.Test;

/** A shard's backlog is 80 requests, or ten quotes. */
class QuoteBacklogTest extends Story {
    private final FakeClient other;

    QuoteBacklogTest() {
        super(new Limits(10_000, 100, 100, 8, 1 << 16, 100, 80, 1000, Limits.DEFAULT.waitNanos()));
        other = FakeClient.attached(venue, 0, new Key("other", "", Key.Access.TRADE, BOB, BOB), 1);
    }

    @Test
    void theKeyThatHasFilledTheBacklogOfQuotesIsRefusedFirst() {
        assertThat(acceptedOf(100, id -> bid(id, 1))).isEqualTo(10);

        long quote = other.send(
                new Request().quote(BOB, 1, BTC_USD, Ladder.builder().ask(9, 1).build()));
        venue.run();
        assertThat(other.answer(quote)).startsWith("locked");
    }

    @Test
    void quotesThatFailOrAreOutdatedTakeAQuotesRoomUnlessTheyPullALadder() {
        answers(bid(500, 1));
        assertThat(acceptedOf(100, id -> bid(id, 1))).isEqualTo(10);
        assertThat(acceptedOf(100, id -> bid(500 + id, 0))).isEqualTo(1);
        venue.run();
        assertThat(openIds()).isEmpty();
    }

    @Test
    void theBacklogFitsASmallHeap() {
        long large = 25L << 30;
        assertThat(Limits.DEFAULT.fitting(new Heaps(large, 256 << 20, large, 1)).shardBacklog())
                .isEqualTo(Limits.DEFAULT.shardBacklog() / 16);
    }

    @Test
    void theBacklogFitsWhatTheBooksHaveLeft() {
        long large = 25L << 30;
        long heap = BookRoom.bytes(8_000_000, 1_000_000) + (512 << 20);
        BookUse half = new BookUse(new BookPlaces(4_000_000, 500_000), BookPlaces.NONE);
        List<BookHolder> holders =
                List.of(new BookHolder(heap, Map.of(0, half, 1, half)), new BookHolder(heap, Map.of(2, BookUse.NONE)));

        assertThat(Limits.DEFAULT
                        .fitting(new Heaps(large, heap, large, 1, holders))
                        .shardBacklog())
                .isEqualTo(Limits.DEFAULT.shardBacklog() / 8);
    }

    @Test
    void theBacklogsOfOneProcessAreBoundedTogetherAndShutNoShardOut() {
        int shards = 40;
        long most = 1000;
        long heap = 1L << 30;
        Map<Integer, BookUse> crowd = new TreeMap<>();
        IntStream.range(0, shards).forEach(shard -> crowd.put(shard, BookUse.NONE));
        BookRoom room = new BookRoom(new Heaps(
                heap,
                heap,
                heap,
                1,
                List.of(new BookHolder(heap, crowd), new BookHolder(heap, Map.of(shards, BookUse.NONE)))));
        long[] backlogs = new long[shards + 1];

        for (int shard = 0; shard <= shards; shard++) {
            while (backlogs[shard] < room.allowedBacklog(shard, most, each -> backlogs[each])) {
                backlogs[shard]++;
            }
        }

        assertThat(LongStream.of(backlogs).limit(shards).sum()).isLessThan(8 * most);
        assertThat(backlogs).startsWith(most, most, most, most).endsWith(most / 10, most);
    }

    @Test
    void oneKeysLimitsByValueLeaveOthersRoomWhileAShardIsDown() {
        group.deadShards.set(1);
        for (int id = 1; id <= 400; id++) {
            answers(new Request().protectByValue(ANN, id, BTC_USD, 1, 1000));
        }
        assertThat(client.answer(client.nextNumber - 1)).isEqualTo("overloaded");

        long protect = other.send(new Request().protectByValue(BOB, 1, BTC_USD, 100, 1000));
        answers(bid(401, 1), sell(2, BTC_USD, 1, 1));
        assertThat(other.answer(protect)).isEqualTo("locked 0");
        assertThat(answers(bid(402, 1), new Request().protectByValue(ANN, 403, BTC_USD, 5, 1000), bid(404, 1)))
                .containsExactly("protection_tripped", "locked 0", "locked 1");
        group.deadShards.clear();
    }

    /** No shard answers meanwhile. */
    private long acceptedOf(int count, LongFunction<Request> request) {
        List<Long> numbers = LongStream.rangeClosed(1, count)
                .mapToObj(id -> client.send(request.apply(id)))
                .toList();
        venue.turn(0);
        return numbers.stream()
                .filter(number -> !client.answer(number).equals("overloaded"))
                .count();
    }

    private static Request bid(long id, long lots) {
        return new Request()
                .quote(ANN, id, BTC_USD, Ladder.builder().bid(1, lots).build());
    }
}
