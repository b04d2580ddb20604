package kestrel.pipeline.mesh;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.platform.Address;
import kestrel.protocol.Words;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RelayChoiceTest {
    private static final int MATCHING = 120;

    @Test
    void aZonesLossTakesNoRelayFromTheMatchingProcessesOfOthers() {
        ClusterSpec spec = spec(3, 11);

        for (int i = 0; i < MATCHING; i++) {
            assertThat(relaysOf(spec, i))
                    .extracting(relay -> spec.process(relay).zone())
                    .containsOnly(spec.process("matching-" + i).zone());
        }
    }

    /** With eight zones some have two relays and others one, and with more most have none. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 8, MATCHING})
    void everyProcessHasTwoRelaysAndTheyShareTheWork(int zones) {
        ClusterSpec spec = spec(zones, 11);
        List<List<String>> chosen =
                IntStream.range(0, MATCHING).mapToObj(i -> relaysOf(spec, i)).toList();

        assertThat(chosen).allSatisfy(two -> assertThat(two).hasSize(2).doesNotHaveDuplicates());
        assertThat(chosen.stream().collect(groupingBy(List::getFirst, counting())))
                .hasSize(11)
                .allSatisfy((_, group) -> assertThat(group).isBetween(10L, 14L));
        for (int i = 1; i < MATCHING; i++) {
            assertThat(chosen.get(i).getFirst()).isNotEqualTo(chosen.get(i - 1).getFirst());
        }
    }

    private static List<String> relaysOf(ClusterSpec spec, int matching) {
        return Relays.between(spec, "funds-0", "matching-" + matching);
    }

    private static ClusterSpec spec(int zones, int relays) {
        List<ProcessSpec> processes = new ArrayList<>();
        add(processes, Role.FUNDS, ClusterSpec.MEMBERS, zones);
        add(processes, Role.MATCHING, MATCHING, zones);
        add(processes, Role.SPARE, relays + 1, zones);
        return new ClusterSpec(1, "secret", processes, Tuning.DEFAULT.with(Setting.RELAYS, relays));
    }

    private static void add(List<ProcessSpec> processes, Role role, int count, int zones) {
        for (int i = 0; i < count; i++) {
            String name = Words.of(role) + "-" + i;
            processes.add(new ProcessSpec(name, role, new Address(name, 1), 0, null, "zone-" + i % zones));
        }
    }
}
