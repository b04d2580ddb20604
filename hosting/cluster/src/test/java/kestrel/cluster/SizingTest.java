package kestrel.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SizingTest {
    @ParameterizedTest
    @CsvSource({"3,4", "3,8", "4,4", "5,4", "4,8"})
    void theHostsThatARefusalAsksForKeepTheRateWithoutAnyZone(int zones, int cores) {
        for (int need = 1; need <= 10; need++) {
            Sizing sizing = new Sizing(need * 500_000L - 1, cores);
            int[] hosts = new int[zones];
            Arrays.fill(hosts, 1);
            String refusal = String.valueOf(catchThrowable(() -> sizing.fit(plan(hosts), sizing.partitions())));
            Arrays.fill(hosts, Integer.parseInt(refusal.replaceAll(".* give (\\d+) hosts .*", "$1")));

            ClusterPlan plan = plan(hosts);
            sizing.fit(plan, need);

            List<ProcessSpec> members = plan.members(need);
            for (int zone = 0; zone < zones; zone++) {
                String lost = "z" + zone;
                List<ProcessSpec> left = members.stream()
                        .filter(member -> !member.zone().equals(lost))
                        .toList();
                assertThat(left).filteredOn(ProcessSpec::role, Role.GATEWAY).hasSizeGreaterThanOrEqualTo(need);
                assertThat(left).filteredOn(ProcessSpec::role, Role.MATCHING).hasSizeGreaterThanOrEqualTo(need);
                assertThat(left).filteredOn(ProcessSpec::role, Role.FUNDS).hasSizeGreaterThanOrEqualTo(2 * need);
                List<String> names = left.stream().map(ProcessSpec::name).toList();
                assertThat(Placer.place(members, 41).twins())
                        .allMatch(twins -> twins.stream().anyMatch(names::contains));
            }
        }
    }

    @Test
    void hostsThatCrowdIntoOneZoneAreRefused() {
        assertThatThrownBy(() -> new Sizing(2_000_000, 4).fit(plan(40, 4, 4), 4))
                .hasMessageContaining("in each of the 3 zones");
        assertThatThrownBy(() -> new Sizing(1000, 4).fit(plan(20, 20), 1)).hasMessageContaining("three zones");
    }

    private static ClusterPlan plan(int... hostsByZone) {
        ClusterPlan plan = new ClusterPlan(Layout.SMALL);
        plan.basePort = 7400;
        for (int zone = 0; zone < hostsByZone.length; zone++) {
            for (int host = 0; host < hostsByZone[zone]; host++) {
                plan.zoneOf.put("z" + zone + "h" + host, "z" + zone);
            }
        }
        plan.hosts = new ArrayList<>(plan.zoneOf.keySet());
        return plan;
    }
}
