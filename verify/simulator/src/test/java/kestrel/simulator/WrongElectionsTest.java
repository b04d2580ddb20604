package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.platform.RarePath;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Healthy leaders are deposed many times a second, under every kind of traffic. No other fault leaves an undo unchecked. */
@Tag("slow")
class WrongElectionsTest {
    private static final int SEEDS = 8;

    @ParameterizedTest
    @EnumSource
    void everyPromiseHoldsAndEachUndoLeavesTheBytesOfAReload(WrongElections.Break linksBreak) {
        List<String> compared = new ArrayList<>();
        List<String> zonesSuspected = new ArrayList<>();
        Run.Trace trace = new Run.Trace(
                line -> {
                    if (line.endsWith(UndoCheck.PASSED)) {
                        compared.add(line);
                    } else if (line.endsWith("as have its neighbours in the zone")) {
                        zonesSuspected.add(line);
                    }
                },
                false);
        long undos = 0;
        for (long seed = 1; seed <= SEEDS; seed++) {
            Result result = Run.ofWrongElections(seed, linksBreak, trace);

            assertThat(result.failure()).as("seed " + seed).isEmpty();
            undos += result.rarePaths().getOrDefault(RarePath.ENTRIES_UNDONE, 0L);
        }

        assertThat(undos).isGreaterThan(5L * SEEDS).isEqualTo(compared.size());
        assertThat(zonesSuspected.isEmpty()).isEqualTo(linksBreak != WrongElections.Break.ZONE);
        for (int group : List.of(0, 1, ClusterSpec.ORDER)) {
            assertThat(compared).anyMatch(line -> line.endsWith(ServiceNames.funds(group) + UndoCheck.PASSED));
        }
    }
}
