package kestrel.matching;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import kestrel.protocol.Conditions;
import kestrel.protocol.Side;
import kestrel.protocol.market.Indication;
import kestrel.state.Memory;
import org.junit.jupiter.api.Test;

class PriceSearchTest {
    private final PriceLevels levels = new PriceLevels(new Memory());

    /** Few prices and small quantities make every kind of tie common. */
    @Test
    void findsWhatTryingEveryTickFinds() {
        Random random = new Random(1);
        for (int pair = 0; pair < 20_000; pair++) {
            List<OpenOrder> bids = fill(pair, Side.BUY, random);
            List<OpenOrder> asks = fill(pair, Side.SELL, random);
            long reference = random.nextBoolean() ? 0 : 1L + random.nextInt(12);
            assertThat(levels.searchPrice(pair, reference).indication())
                    .as("%s %s near %s", bids, asks, reference)
                    .isEqualTo(PlainAuction.indicate(bids, asks, reference));
        }
    }

    @Test
    void theWidestRangeOfTicksHasAMiddle() {
        levels.add(0, Side.BUY, Long.MAX_VALUE, 1, 0, 1);
        levels.add(0, Side.SELL, 1, 1, 0, 1);
        assertThat(levels.searchPrice(0, 0).indication()).isEqualTo(new Indication(1L << 62, 1, 0));
    }

    private List<OpenOrder> fill(int pair, Side side, Random random) {
        List<OpenOrder> orders = new ArrayList<>();
        for (int left = random.nextInt(6); left > 0; left--) {
            long lots = 1L + random.nextInt(3);
            orders.add(new OpenOrder(1, 1, pair, side, 1L + random.nextInt(10), lots, lots, false, Conditions.NONE, 0));
            levels.add(pair, side, orders.getLast().price(), lots, 0, 1);
        }
        return orders;
    }
}
