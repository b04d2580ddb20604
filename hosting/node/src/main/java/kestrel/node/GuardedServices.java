package kestrel.node;

import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import kestrel.pipeline.health.ProcessStatus;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.health.Vitals;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.stream.Source;
import kestrel.platform.Agent;
import org.jspecify.annotations.Nullable;

/** A process's {@link Services}, which start only once {@link Provenance} has admitted their data folder. */
final class GuardedServices implements Agent {
    private final Mesh mesh;
    private final Provenance provenance;
    private final Supplier<Services> start;
    private @Nullable Services services;

    GuardedServices(Mesh mesh, Leaders leaders, DataFolder data, Supplier<Services> start) {
        this.mesh = mesh;
        this.start = start;
        provenance = new Provenance(
                mesh, leaders, data, () -> services == null ? HistoryReport.PENDING : services.testimony());
        services = provenance.isAdmitted() ? start.get() : null;
    }

    @Override
    public long step(long nowNanos) {
        if (services == null) {
            long deadline = provenance.step(nowNanos);
            if (!provenance.isAdmitted()) {
                return deadline;
            }
            // What others have asked so far went unheard, and they ask again on a new connection.
            mesh.reconnect();
            services = start.get();
        }
        return services.step(nowNanos);
    }

    Collection<Source> sources() {
        return services == null ? List.of() : services.sources();
    }

    boolean leave() {
        return services == null || services.leave();
    }

    void sync() {
        if (services != null) {
            services.sync();
        }
    }

    boolean owesArchive() {
        return services != null && services.owesArchive();
    }

    ProcessStatus status() {
        return services == null ? new ProcessStatus(false, false, 0, 0, List.of(), null) : services.status();
    }

    void report(Vitals out) {
        if (services == null) {
            out.add(Vital.LIVE, false);
            out.add(Vital.READY, false);
        } else {
            services.report(out);
        }
    }
}
