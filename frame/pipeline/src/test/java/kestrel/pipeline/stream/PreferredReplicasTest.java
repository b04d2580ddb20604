package kestrel.pipeline.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PreferredReplicasTest {
    private static final List<List<String>> RING = IntStream.range(0, 40)
            .mapToObj(log -> List.of("p" + log, "p" + (log + 13) % 40))
            .toList();

    @Test
    void halfOfARingSuppliesEveryLogAndTheNextConsumerUsesTheOtherHalf() {
        List<List<String>> chosen = PreferredReplicas.few(RING, 0);
        for (int log = 0; log < RING.size(); log++) {
            assertThat(chosen.get(log)).containsExactlyInAnyOrderElementsOf(RING.get(log));
        }
        assertThat(suppliers(0)).hasSize(20).doesNotContainAnyElementsOf(suppliers(1));
    }

    private static List<String> suppliers(int turn) {
        return PreferredReplicas.few(RING, turn).stream()
                .map(List::getFirst)
                .distinct()
                .toList();
    }
}
