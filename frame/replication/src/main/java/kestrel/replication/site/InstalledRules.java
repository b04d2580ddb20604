package kestrel.replication.site;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import kestrel.pipeline.health.ProcessStatus;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.protocol.Encoder;
import kestrel.protocol.Release;
import kestrel.protocol.Rulebook;

/** The latest rules that every process of a standby knows. The live site must activate no later ones, or the standby would stop. */
final class InstalledRules {
    private static final long GAP_NANOS = 1_000_000_000;

    private final Mesh mesh;
    private final Map<String, Integer> byProcess = new HashMap<>();
    private long askAt;
    private int least;

    InstalledRules(Mesh mesh) {
        this.mesh = mesh;
    }

    /** A {@link Rulebook#version}, or zero while some process does not answer. */
    int least() {
        return least;
    }

    void step(long nowNanos) {
        if (nowNanos < askAt) {
            return;
        }
        askAt = nowNanos + GAP_NANOS;
        for (ProcessSpec process : mesh.spec().processes()) {
            String name = process.name();
            if (!name.equals(mesh.self())) {
                byProcess.putIfAbsent(name, 0);
                mesh.link(name).call(MessageType.STATUS, new Encoder(0), reply -> {
                    byProcess.put(
                            name,
                            reply == null
                                    ? 0
                                    : ProcessStatus.read(reply).release().latestRules());
                    least = Math.min(Release.THIS.latestRules(), Collections.min(byProcess.values()));
                });
            }
        }
    }
}
