package kestrel.replication.site;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import kestrel.pipeline.health.Hole;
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
import kestrel.replication.watch.ClusterHealth;

/**
 * Polls the other processes of a standby site for their status, to learn whether the site could take the venue over,
 * and which release's rules all of them know.
 */
final class OwnProcesses {
    private static final long GAP_NANOS = 1_000_000_000;

    /** More than a process that has just started needs to be dialled again. */
    private static final int MOST_MISSED = 5;

    private final Mesh mesh;
    private final List<Hole> ledgerGaps;
    /** Only those that answered when they were last asked. */
    private final Map<String, ProcessStatus> statuses = new HashMap<>();

    /** For each that reports to this member, the questions in a row that have not reached it. */
    private final Map<String, Integer> missed = new TreeMap<>();

    private long askAt;

    OwnProcesses(Mesh mesh, List<Hole> ledgerGaps) {
        this.ledgerGaps = ledgerGaps;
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
        for (Map.Entry<String, Integer> process : missed.entrySet()) {
            if (process.getValue() > MOST_MISSED) {
                return process.getKey() + " runs, but cannot be dialled at "
                        + mesh.spec().process(process.getKey()).address()
                        + "; if it has moved, run kestrel up on its host";
            }
        }
        List<ServiceStatus> ledgers = statuses.values().stream()
                .flatMap(status -> status.service(ServiceNames.SETTLEMENT).stream())
                .toList();
        if (!ledgers.isEmpty() && ledgers.stream().allMatch(ledger -> hasHoleOfItsOwn(ledger, ledgerGaps))) {
            return "it has no whole copy of the ledger; see kestrel status there";
        }
        boolean hasGateway = mesh.spec().processes().stream()
                .anyMatch(process -> process.role() == Role.GATEWAY && statuses.containsKey(process.name()));
        return hasGateway ? "" : SiteStatus.NO_GATEWAY;
    }

    static boolean hasHoleOfItsOwn(ServiceStatus ledger, List<Hole> gaps) {
        boolean areInherited = !ledger.lost().isEmpty()
                && ledger.lost().stream().allMatch(hole -> gaps.stream().anyMatch(gap -> gap.covers(hole)));
        return ledger.integrity().isHole() && !(ledger.whole() && areInherited);
    }

    void step(ClusterHealth health, long nowNanos) {
        if (nowNanos < askAt) {
            return;
        }
        askAt = nowNanos + GAP_NANOS;
        Set<String> reporting = health.present().keySet();
        for (ProcessSpec process : mesh.spec().processes()) {
            String name = process.name();
            if (!name.equals(mesh.self())) {
                boolean isMissed = reporting.contains(name) && !mesh.link(name).isOpen();
                missed.put(name, isMissed ? missed.getOrDefault(name, 0) + 1 : 0);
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
