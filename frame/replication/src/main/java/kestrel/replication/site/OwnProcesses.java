package kestrel.replication.site;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import kestrel.pipeline.health.ProcessStatus;
import kestrel.pipeline.health.ServiceStatus;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.protocol.Encoder;
import kestrel.protocol.Release;
import kestrel.protocol.Rulebook;

/** What the other processes of a standby say of themselves. */
final class OwnProcesses {
    private static final long GAP_NANOS = 1_000_000_000;

    private final Mesh mesh;
    /** Only those that answered when they were last asked. */
    private final Map<String, ProcessStatus> statuses = new HashMap<>();

    private long askAt;

    OwnProcesses(Mesh mesh) {
        this.mesh = mesh;
    }

    /**
     * The latest {@link Rulebook#version} that all know, or zero while one does not answer. The live site must activate no later one,
     * or the standby would stop.
     */
    int leastRules() {
        return statuses.size() < mesh.spec().processes().size() - 1
                ? 0
                : statuses.values().stream()
                        .mapToInt(status -> status.release().latestRules())
                        .reduce(Release.THIS.latestRules(), Math::min);
    }

    /** Why they could not take the venue over, or an empty text. */
    String shortfall() {
        List<ServiceStatus> ledgers = statuses.values().stream()
                .flatMap(status -> status.service(ServiceNames.SETTLEMENT).stream())
                .toList();
        if (!ledgers.isEmpty()
                && ledgers.stream().allMatch(ledger -> ledger.wholeness().isHole())) {
            return "it has no whole copy of the ledger; see kestrel status there";
        }
        boolean hasGateway = mesh.spec().processes().stream()
                .anyMatch(process -> process.role() == Role.GATEWAY && statuses.containsKey(process.name()));
        return hasGateway ? "" : SiteStatus.NO_GATEWAY;
    }

    void step(long nowNanos) {
        if (nowNanos < askAt) {
            return;
        }
        askAt = nowNanos + GAP_NANOS;
        for (ProcessSpec process : mesh.spec().processes()) {
            String name = process.name();
            if (!name.equals(mesh.self())) {
                mesh.link(name)
                        .call(
                                MessageType.STATUS,
                                new Encoder(0),
                                reply -> statuses.compute(
                                        name, (_, _) -> reply == null ? null : ProcessStatus.read(reply)));
            }
        }
    }
}
