package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import kestrel.bench.Target;
import kestrel.cli.Invocation;
import kestrel.cli.input.ListingFiles;
import kestrel.cli.warm.WarmUp;
import kestrel.cluster.Cluster;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.ClusterPlan;
import kestrel.cluster.Layout;
import kestrel.cluster.ProcessState;
import kestrel.cluster.ScratchCluster;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.runtime.Wait;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class WarmUpTest {
    @Test
    void aWarmUpRunsInTheRealProcessesAndLeavesNothingBehind() {
        ClusterPlan plan = new ClusterPlan(Layout.SMALL);
        plan.matching = 2;
        plan.gateways = 1;
        plan.spares = 0;
        try (ScratchCluster scratch = new ScratchCluster(plan, ListingFiles.small(2))) {
            Cluster cluster = scratch.cluster();
            ClusterFolder folder = cluster.folder();
            List<ProcessSpec> chosen = List.of(folder.member("funds-2"), folder.member("gateway-0"));

            WarmUp.together(cluster, chosen, Duration.ofMinutes(3));

            assertThat(cluster.status())
                    .filteredOn(state -> chosen.contains(state.spec()))
                    .hasSize(2)
                    .allMatch(state -> state.health() == ProcessState.Health.LIVE && !state.isWarming());
            Target target = new Target(cluster);
            for (ProcessSpec process : chosen) {
                assertThat(Wait.until(
                                Duration.ofMinutes(1),
                                () -> target.output(process.name()).contains("warm")))
                        .isTrue();
                assertThat(target.output(process.name())).contains("warmed up for");
            }

            cluster.processes().stop(List.of("gateway-0"));
            WarmUp.withWarmGateways(cluster, List.of("gateway-0"), Duration.ofMinutes(3));

            assertThat(target.output("gateway-0").lines().filter(note -> note.contains("warmed up for")))
                    .hasSize(2);
            assertThat(ProcessHandle.current()
                            .children()
                            .map(child -> child.info().commandLine().orElse("")))
                    .noneMatch(line -> line.contains("kestrel-warm-up"));
            Path dir = folder.path();
            assertThat(Invocation.ofLine("balances --dir " + dir).out().lines().skip(1))
                    .allMatch(row -> row.matches("0,[A-Z]+,0,0,0,0"));
            assertThat(Invocation.ofLine("orders --dir " + dir).out().lines()).hasSize(1);
        }
    }
}
