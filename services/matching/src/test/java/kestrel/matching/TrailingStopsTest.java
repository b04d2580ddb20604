package kestrel.matching;

import static kestrel.protocol.Side.BUY;
import static kestrel.protocol.Side.SELL;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import kestrel.protocol.Conditions;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.state.Memory;
import org.junit.jupiter.api.Test;

/** A story for each rule of trailing stops, and their tree beside a list. Account 9 has the stops, with ids from 101. */
class TrailingStopsTest {
    private static final class Plain {
        final int slot;
        final Conditions trail;
        long peak;

        Plain(int slot, Conditions trail, long peak) {
            this.slot = slot;
            this.trail = trail;
            this.peak = peak;
        }

        long stopPrice() {
            return peak * (10_000 - trail.trailBps()) / 10_000 - trail.trail();
        }
    }

    private final Desk desk = new Desk().at(1000);
    private long lastId = 100;

    @Test
    void itFollowsTheBestTradeAndNeverGoesBack() {
        tradeAt(100);
        assertThat(desk.send(order(SELL).withTrail(5), 1)).containsExactly("#101 waits 1");

        assertThat(entersAt(96, 110, 106, 108)).isFalse();
        assertThat(entersAt(105)).isTrue();
    }

    @Test
    void beforeThePairsFirstTradeItStartsFromThat() {
        desk.send(order(BUY).withTrail(5), 500);

        assertThat(entersAt(200, 204)).isFalse();
        assertThat(entersAt(205)).isTrue();
    }

    @Test
    void aShareIsRoundedAwayFromTheMarket() {
        tradeAt(101);
        desk.send(order(SELL).withTrailBps(100), 1);
        assertThat(entersAt(100)).isFalse();
        assertThat(entersAt(99)).isTrue();

        desk.send(order(BUY).withTrailBps(150), 500);
        assertThat(entersAt(100)).isFalse();
        assertThat(entersAt(101)).isTrue();
    }

    @Test
    void oneSweepCanMoveItAndTriggerIt() {
        tradeAt(100);
        desk.send(order(SELL).withTrail(5), 1);
        desk.limit(1, BUY, 1, 107);
        desk.limit(1, BUY, 1, 102);

        assertThat(desk.limit(2, SELL, 2, 102)).contains("#101 enters as 7");
    }

    @Test
    void onlyAReplaceThatLowersTheQuantityKeepsTheTrail() {
        tradeAt(110);
        desk.send(new Request().market(9, ++lastId, Desk.PAIR, SELL, 3, 0).withTrail(5), 3);
        desk.send(new Request().market(9, ++lastId, Desk.PAIR, SELL, 3, 0).withTrail(5), 3);
        tradeAt(106);

        assertThat(desk.send(replace(101, 2).withTrail(5), 0)).containsExactly("#101 waits 2 frees 1", "#103 applied");
        assertThat(desk.send(replace(102, 4).withTrail(5), 1)).containsExactly("#102 waits 4", "#104 applied");
        assertThat(desk.send(replace(102, 4).withStop(90), 0)).containsExactly("#105 wrong_type");
        assertThat(tradeAt(105))
                .anyMatch(event -> event.startsWith("#101 enters"))
                .noneMatch(event -> event.startsWith("#102"));
        assertThat(entersAt(101)).isTrue();
    }

    @Test
    void theTreeStaysShallowAndAgreesWithAList() {
        Random random = new Random(1);
        TrailingStops tree = new TrailingStops(new Memory());
        List<Plain> sells = new ArrayList<>();
        long price = 100_000;
        for (int step = 1; step <= 20_000; step++) {
            int dice = random.nextInt(10);
            if (dice < 4 || sells.isEmpty()) {
                Request terms = random.nextBoolean()
                        ? order(SELL).withTrail(1L + random.nextInt(900))
                        : order(SELL).withTrailBps(1L + random.nextInt(90));
                sells.add(new Plain(step, terms.conditions(), price));
                tree.add(step, 0, step, terms.conditions(), -price);
            } else if (dice < 6) {
                tree.remove(sells.remove(random.nextInt(sells.size())).slot, 0);
            } else if (dice < 7) {
                Plain first = sells.stream()
                        .max(Comparator.comparingLong(Plain::stopPrice))
                        .orElseThrow();
                assertThat(tree.lowestRank(0)).isEqualTo(-first.stopPrice());
                assertThat(tree.first(0)).isEqualTo(first.slot);
                tree.remove(first.slot, 0);
                sells.remove(first);
            } else {
                price += random.nextInt(-50, 50);
                for (Plain sell : sells) {
                    sell.peak = Math.max(sell.peak, price);
                }
                tree.follow(0, -price);
            }
        }
        assertThat(sells).hasSizeBetween(1024, 4096);
        assertThat(tree.depth(0)).isLessThanOrEqualTo(17);
    }

    private boolean entersAt(long... prices) {
        boolean entered = false;
        for (long price : prices) {
            entered |= tradeAt(price).stream().anyMatch(event -> event.contains("enters"));
        }
        return entered;
    }

    private List<String> tradeAt(long price) {
        desk.limit(7, BUY, 1, price);
        return desk.limit(8, SELL, 1, price);
    }

    private Request order(Side side) {
        return new Request().market(9, ++lastId, Desk.PAIR, side, 1, side == BUY ? 500 : 0);
    }

    private Request replace(long target, long lots) {
        Request replace = new Request().replace(9, ++lastId, Desk.PAIR, target, 0, lots);
        replace.side = SELL;
        return replace;
    }
}
