package kestrel.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GatewayOrderTest {
    private static final List<Integer> SIX = List.of(0, 1, 2, 3, 4, 5);

    @Test
    void aPartitionsClientsSpreadOverItsOwnGatewaysAlsoWhenOneIsLost() {
        var firstTwo = IntStream.range(0, 6)
                .mapToObj(i -> GatewayOrder.of(SIX, 2, 1 + 2 * i).subList(0, 2));

        assertThat(firstTwo)
                .containsExactlyInAnyOrder(
                        List.of(3, 4), List.of(3, 5), List.of(4, 3), List.of(4, 5), List.of(5, 3), List.of(5, 4));
        assertThat(GatewayOrder.of(SIX, 2, 1)).containsExactly(3, 4, 5, 1, 2, 0);
    }

    @Test
    void gatewaysThatAreTooFewToDedicateAreTakenInTurn() {
        assertThat(GatewayOrder.of(SIX, 4, 8)).containsExactly(2, 3, 4, 5, 0, 1);
    }
}
