package kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import kestrel.protocol.PairState;
import kestrel.protocol.market.Auction;
import kestrel.protocol.market.Depth;
import kestrel.protocol.market.Level;
import kestrel.protocol.market.Update;
import org.junit.jupiter.api.Test;

class LocalBookTest {
    private final LocalBook book = new LocalBook(1);

    @Test
    void updatesChangeLevelsAndADepthReplacesThemAll() {
        book.apply(new Depth(
                1, 4, 0, List.of(level(9, 1), level(8, 1)), List.of(level(12, 1)), 0, PairState.OPEN, Auction.NONE));
        book.apply(bids(1, 4, level(10, 2), level(9, 0)));
        book.apply(bids(2, 70, level(11, 2)));
        assertThat(book.bids()).containsExactly(level(10, 2), level(8, 1));
        assertThat(book.bestAsk()).isEqualTo(level(12, 1));

        book.apply(new Depth(1, 3, 0, List.of(level(7, 1)), List.of(), 0, PairState.OPEN, Auction.NONE));
        assertThat(book.bids()).containsExactly(level(7, 1));
        assertThat(book.bestAsk()).isNull();
    }

    @Test
    void anUpdateThatWasLeftOutIsNoticed() {
        book.apply(new Depth(1, 4, 0, List.of(), List.of(), 0, PairState.OPEN, Auction.NONE));
        assertThatThrownBy(() -> book.apply(bids(1, 5, level(10, 2)))).isInstanceOf(IllegalStateException.class);
        assertThat(book.bids()).isEmpty();
    }

    private static Update bids(int pair, long previousSeq, Level... levels) {
        return new Update(
                pair, previousSeq, previousSeq + 1, 0, List.of(levels), List.of(), List.of(), null, null, false);
    }

    private static Level level(long price, long quantity) {
        return new Level(price, quantity, quantity == 0 ? 0 : 1);
    }
}
