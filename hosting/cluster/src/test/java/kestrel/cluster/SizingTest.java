package kestrel.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import kestrel.cluster.Sizing.TextApi;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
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

    @Test
    void twoMillionASecondGetTheLayoutThatWasMeasured() {
        Sizing sizing = new Sizing(2_000_000, 4);
        ClusterPlan plan = plan(11, 11, 10);

        sizing.fit(plan, sizing.partitions());

        assertThat(List.of(sizing.partitions(), plan.gateways, plan.matching)).containsExactly(4, 8, 6);
        assertThat(sizing.tune(Tuning.DEFAULT, 40).overrides()).isEqualTo(Map.of(Setting.CACHE_BYTES, 32L << 20));
    }

    @ParameterizedTest
    @CsvSource({
        "300000, 0, 0, 0, 1, 2",
        "300000, 58000, 58000, 12000, 1, 3",
        "300000, 300000, 0, 0, 1, 5",
        "300000, 0, 300000, 0, 1, 3",
        "600000, 600000, 0, 0, 2, 10"
    })
    void textApisTakeMoreGatewaysAndPartitionsButNoMoreMatching(
            long rate, long fix, long webSocket, long http, int partitions, int gateways) {
        Sizing sizing = new Sizing(rate, Map.of(TextApi.FIX, fix, TextApi.WEBSOCKET, webSocket, TextApi.HTTP, http), 4);
        ClusterPlan plan = plan(10, 10, 10);

        sizing.fit(plan, sizing.partitions());

        assertThat(List.of(sizing.partitions(), plan.gateways, plan.matching)).containsExactly(partitions, gateways, 3);
    }

    @Test
    void elevenHostsAreRefusedForThePeakThroughFix() {
        assertThatThrownBy(() -> new Sizing(300_000, Map.of(TextApi.FIX, 300_000L), 4).fit(plan(4, 4, 3), 1))
                .hasMessageContaining("take 14 processes");
        assertThatThrownBy(() -> new Sizing(300_000, Map.of(TextApi.FIX, 200_000L, TextApi.HTTP, 100_001L), 4))
                .hasMessageContaining("parts of the whole rate");
    }

    @ParameterizedTest
    @CsvSource({"1000000,40,2", "2000000,4,32", "2000000,160,8", "2000000,1024,2"})
    void theShardsCachesFollowTheRateWithinOneSum(long rate, int shards, long mebibytes) {
        assertThat(new Sizing(rate, 4).tune(Tuning.DEFAULT, shards).get(Setting.CACHE_BYTES))
                .isEqualTo(mebibytes << 20);
    }

    @Test
    void aCacheSizeThatWasGivenStays() {
        Tuning given = Tuning.DEFAULT.with(Setting.CACHE_BYTES, 4096);

        assertThat(new Sizing(2_000_000, 4).tune(given, 40)).isEqualTo(given);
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
