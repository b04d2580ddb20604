package kestrel.bench.api;

import static org.assertj.core.api.Assertions.assertThat;

import kestrel.protocol.OrderState;
import kestrel.protocol.Side;
import kestrel.protocol.TextIds;
import kestrel.protocol.funds.OpenOrder;
import kestrel.protocol.ledger.LedgerTrade;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClOrdIdsTest {
    private final PlacedOrders placed = new PlacedOrders();
    private final ClOrdIds ids = new ClOrdIds();

    @ParameterizedTest
    @CsvSource({"1, 1", "7200000000004096, 7200000000000000", "4611686018427387999, 1", "5, 9"})
    void aNameHasAtLeastTwentyCharactersAndGivesItsRequestAndItsOrder(long request, long order) {
        String name = ids.name(request, order).toString();

        assertThat(name).hasSizeBetween(20, 48);
        assertThat(ClOrdIds.requestOf(name)).isEqualTo(request);
        assertThat(ClOrdIds.orderOf(name)).isEqualTo(order);
    }

    @Test
    void aListedOrderGetsItsNumberBackOnlyIfItsIdIsTheHashOfItsFirstName() {
        String replaced = ids.name(12, 10).toString();

        assertThat(placed.asSent(listed(hashOf(10), replaced)).clientOrderId()).isEqualTo(10);
        assertThat(placed.asSent(listed(hashOf(11), replaced)).clientOrderId()).isEqualTo(hashOf(11));
    }

    @Test
    void aTradeGetsTheNumbersOfOnlyThoseOrdersWhoseFillsWereReported() {
        ids.onPlaced(10);
        ids.onPlaced(11);
        ids.onTraded(10);
        ids.forEachTraded(placed::addTraded);
        LedgerTrade trade = new LedgerTrade();
        trade.makerOrder = hashOf(10);
        trade.takerOrder = hashOf(11);
        long[] seen = new long[2];

        placed.asSent(trade, () -> {
            seen[0] = trade.makerOrder;
            seen[1] = trade.takerOrder;
        });

        assertThat(seen).containsExactly(10, hashOf(11));
        assertThat(trade.makerOrder).isEqualTo(hashOf(10));
    }

    private long hashOf(long order) {
        return TextIds.narrow(TextIds.hash(ids.name(order, order).toString()));
    }

    private static OpenOrder listed(long id, String label) {
        return new OpenOrder(7, id, 0, Side.BUY, new OrderState(label, 1, 1, 0, 0), 0);
    }
}
