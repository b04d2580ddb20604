package kestrel.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import kestrel.pipeline.health.DiskUse;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Tuning;
import kestrel.pipeline.stream.PreferredReplicas;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlacerTest {
    private static final int LANES = 41;

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 7, 40, 82})
    void twinsAreApartAndTheLoadIsEven(int processes) {
        ClusterPlan plan = plan();
        plan.matching = processes;
        List<List<String>> lanes = lanes(plan);
        assertThat(lanes).allSatisfy(twins -> assertThat(twins).hasSize(2).doesNotHaveDuplicates());
        Map<String, Long> loads = lanes.stream()
                .flatMap(List::stream)
                .collect(Collectors.groupingBy(name -> name, Collectors.counting()));
        assertThat(loads).hasSize(processes);
        assertThat(Collections.max(loads.values()) - Collections.min(loads.values()))
                .isLessThanOrEqualTo(2);
    }

    /** A request leaves about 30 bytes in its shard's log. The 1.5 GiB are for snapshots and spare segments. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 40})
    void theDefaultBudgetHoldsTwentyMinutesOfThePeakWhileSettlementIsAway(int processes) {
        ClusterPlan plan = plan();
        plan.matching = processes;
        List<List<String>> shards = lanes(plan).subList(0, LANES - 1);
        long most = shards.stream()
                .flatMap(List::stream)
                .mapToLong(process ->
                        shards.stream().filter(twins -> twins.contains(process)).count())
                .max()
                .orElseThrow();
        long heldBytes = 360_000_000L * 30 * most / shards.size() + (3L << 29);

        assertThat(new DiskUse(heldBytes, 0, 0, 0, Long.MAX_VALUE, Long.MAX_VALUE, Tuning.DEFAULT).isShort())
                .isFalse();
    }

    @Test
    void inTheVenueLayoutTwoProcessesShareAtMostOneLane() {
        assertThat(lanes(plan()).stream().map(Set::copyOf)).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5, 6, 7, 10})
    void onSeparateMachinesEachConsumerNeedsHalfOfTheProcessesAndTogetherTheyUseAll(int processes) {
        ClusterPlan plan = plan();
        plan.matching = processes;
        plan.hosts = IntStream.range(0, 30).mapToObj(i -> "h" + i).toList();
        IntStream.range(0, 30).forEach(i -> plan.zoneOf.put("h" + i, "z" + i % 3));
        List<List<String>> lanes = lanes(plan);
        List<Set<String>> suppliers = IntStream.range(0, 6)
                .mapToObj(turn -> PreferredReplicas.few(lanes, turn).stream()
                        .map(List::getFirst)
                        .collect(Collectors.toSet()))
                .toList();

        assertThat(suppliers).allSatisfy(some -> assertThat(some).hasSize(Math.ceilDiv(processes, 2)));
        assertThat(suppliers.stream().flatMap(Set::stream).distinct()).hasSize(processes);
        assertThat(Placer.weakSpots(new ClusterSpec(1, "", plan.members(1), plan.tuning), LANES))
                .isEmpty();
    }

    @Test
    void twinsAreOnDifferentHosts() {
        ClusterPlan plan = plan();
        plan.hosts = List.of("a", "b", "c", "d", "e", "f", "g");
        Map<String, String> hosts = plan.members(1).stream()
                .collect(Collectors.toMap(
                        ProcessSpec::name, member -> member.address().host()));
        assertThat(lanes(plan))
                .allSatisfy(twins -> assertThat(twins.stream().map(hosts::get)).doesNotHaveDuplicates());
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 9, 17, 60})
    void noZoneHoldsTwoCopiesOfALog(int hosts) {
        ClusterPlan plan = plan();
        plan.hosts = IntStream.range(0, hosts).mapToObj(i -> "h" + i).toList();
        // Neighbours in the list share a zone, so that taking hosts in turn would not do.
        IntStream.range(0, hosts).forEach(i -> plan.zoneOf.put("h" + i, "z" + 3 * i / hosts));
        plan.hostOf.put("funds-2", "h0");
        assertThat(Placer.weakSpots(new ClusterSpec(1, "", plan.members(2), plan.tuning), LANES))
                .isEmpty();
    }

    private static ClusterPlan plan() {
        ClusterPlan plan = new ClusterPlan(Layout.VENUE);
        plan.basePort = 1000;
        return plan;
    }

    private static List<List<String>> lanes(ClusterPlan plan) {
        return Placer.place(plan.members(1), LANES).twins().subList(0, LANES);
    }
}
