package kestrel.bench.chaos;

import java.time.Duration;
import kestrel.bench.Target;
import kestrel.cluster.Cluster;
import kestrel.cluster.ClusterPlan;
import kestrel.cluster.CommandException;
import kestrel.cluster.Layout;
import kestrel.cluster.ProcessState;
import kestrel.cluster.Progress;
import kestrel.cluster.ScratchCluster;
import kestrel.operations.Standby;
import kestrel.platform.Address;
import kestrel.runtime.Wait;

/** A standby for a run's cluster, with its witness, in a temporary folder. */
final class SecondSite implements AutoCloseable {
    private static final Duration START = Duration.ofMinutes(3);

    private final ScratchCluster scratch;

    /** Returns once it could be promoted. With {@code onNextPorts} it takes those after the first site's, and otherwise free ones. */
    SecondSite(Target first, boolean onNextPorts) {
        ClusterPlan plan = new ClusterPlan(Layout.SMALL);
        int lastPort = first.folder().members().stream()
                .flatMap(member -> member.addresses().stream())
                .mapToInt(Address::port)
                .max()
                .orElseThrow();
        plan.basePort = onNextPorts ? lastPort + 1 : 0;
        scratch = new ScratchCluster(path ->
                new Standby(first.cluster(), START).init(path.resolve("standby"), path.resolve("witness"), plan));
        try {
            Progress.say("starting a standby site in " + cluster().folder().path());
            cluster().up(START, state -> state.health() == ProcessState.Health.LIVE && !state.isWarming());
            Standby standby = new Standby(cluster(), START);
            if (!Wait.until(START, () -> standby.view().whyNotReady().isEmpty())) {
                throw new CommandException(
                        "the standby is not ready: " + standby.view().whyNotReady());
            }
        } catch (RuntimeException e) {
            scratch.close();
            throw e;
        }
    }

    Cluster cluster() {
        return scratch.cluster();
    }

    @Override
    public void close() {
        scratch.close();
    }
}
