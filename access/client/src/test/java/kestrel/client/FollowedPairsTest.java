package kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.protocol.PairState;
import kestrel.protocol.Side;
import kestrel.protocol.market.Auction;
import kestrel.protocol.market.Depth;
import kestrel.protocol.market.Item;
import kestrel.protocol.market.Level;
import org.junit.jupiter.api.Test;

/** A feed of two pairs loses its gateway. */
class FollowedPairsTest {
    private final FollowedPairs followed = new FollowedPairs(2, true);

    @Test
    void onlyTheBookOfAPairThatComesBackUnderAnotherIdIsEnded() {
        LocalBook book = new LocalBook(1);
        LocalOrders orders = new LocalOrders(1);
        book.apply(depth(1));
        assertThat(start(0, 1)).isEmpty();

        List<Item> ends = start(5, 0);
        ends.forEach(book::apply);
        ends.forEach(orders::apply);

        assertThat(ends).extracting(Item::pair).containsOnly(1);
        assertThat(book.state()).isEqualTo(PairState.RELISTED);
        assertThat(book.bids()).isEmpty();
        assertThat(orders.isComplete()).isTrue();
        assertThat(orders.orders(Side.BUY)).isEmpty();
        assertThat(followed.areStarted()).isTrue();
        assertThat(start(0, 5)).isEmpty();
    }

    @Test
    void aGatewayThatHasYetToHearOfARelistingEndsNothingAndIsNotCurrent() {
        start(0, 5);

        assertThat(start(0, 1)).isEmpty();
        assertThat(followed.areStarted()).isFalse();

        assertThat(start(0, 5)).extracting(Item::pair).containsOnly(1);
        assertThat(followed.areStarted()).isTrue();
    }

    private List<Item> start(int first, int second) {
        followed.onGatewayLost();
        assertThat(followed.onItem(depth(first))).isEmpty();
        assertThat(followed.areStarted()).isFalse();
        return followed.onItem(depth(second));
    }

    private static Depth depth(int pair) {
        return new Depth(pair, 4, 0, List.of(new Level(9, 1, 1)), List.of(), 1, PairState.OPEN, Auction.NONE);
    }
}
