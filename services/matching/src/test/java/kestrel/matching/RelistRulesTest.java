package kestrel.matching;

import static kestrel.protocol.Side.BUY;
import static kestrel.protocol.Side.SELL;
import static org.assertj.core.api.Assertions.assertThat;

import kestrel.protocol.Breaker;
import kestrel.protocol.Ladder;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Protection;
import kestrel.protocol.Request;
import kestrel.protocol.TimeInForce;
import org.junit.jupiter.api.Test;

class RelistRulesTest {
    private static final Pair OLD =
            new Pair(Desk.PAIR, "A-B", 0, 1, 1, 1, 0, 0, 1000, 0).withProtection(new Protection(1000, 0, 0));
    private static final Pair NEXT = OLD.withGrid(1, 5).succeeding(OLD, Desk.PAIR + 1);

    private final Desk desk = new Desk(OLD);

    @Test
    void whatAPartitionAcceptedBeforeItHeardNeitherRestsNorTrades() {
        desk.limit(1, SELL, 1, 100);
        relist();
        assertThat(desk.limit(2, BUY, 1, 100)).containsExactly("#2 pair_relisted frees 100");
        assertThat(desk.quote(2, Ladder.builder().ask(100, 3), 0, 3))
                .containsExactly("quote 5 frees 0/3 ends [] leaves []", "#3 pair_relisted");
        assertThat(desk.cancel(1, 1)).containsExactly("#4 too_late");
        assertThat(desk.send(new Request().market(2, 9, Desk.PAIR, SELL, 1, 0).withStop(5), 1))
                .containsExactly("#9 pair_relisted frees 1");
    }

    @Test
    void theCollarHoldsAroundTheLastTradeOnTheNewGrid() {
        desk.limit(1, SELL, 1, 101);
        desk.limit(2, BUY, 1, 101);
        relist();
        assertThat(desk.send(bid(8, 23), 115)).containsExactly("#8 price_collar frees 115");
        assertThat(desk.send(bid(9, 22), 110)).containsExactly("#9 rests 1");
    }

    @Test
    void theBreakerRemembersTheTradesOnTheOldGrid() {
        Pair guarded = OLD.withProtection(Protection.NONE.with(new Breaker(1000, 60_000, 30)));
        desk.at(1000).list(guarded);
        for (long price : new long[] {100, 110}) {
            desk.limit(1, SELL, 1, price);
            desk.limit(2, BUY, 1, price);
        }
        desk.list(guarded.withState(PairState.RELISTED));
        desk.list(guarded.withGrid(1, 5).succeeding(guarded, NEXT.id()));
        desk.send(new Request().limit(1, 8, NEXT.id(), SELL, TimeInForce.GTC, 23, 1), 1);

        assertThat(desk.send(bid(9, 23), 115))
                .startsWith("#9 rests 1")
                .last()
                .asString()
                .startsWith("breaker");
    }

    private static Request bid(long id, long ticks) {
        return new Request().limit(2, id, NEXT.id(), BUY, TimeInForce.GTC, ticks, 1);
    }

    private void relist() {
        desk.list(OLD.withState(PairState.RELISTED));
        desk.list(NEXT);
    }
}
