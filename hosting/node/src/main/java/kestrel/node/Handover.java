package kestrel.node;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.protocol.Encoder;

/**
 * Decides when a twin that has been moved off this process may delete its files. It offers them to the twins that now
 * hold the service, until each reports its own replica as verified. The twin that stayed may have damage that nobody
 * had noticed when this one was replaced.
 */
final class Handover {
    private static final long ROUND_NANOS = 200_000_000;

    private final Mesh mesh;
    private final int index;
    private final List<String> successors;
    private final Set<String> asked = new HashSet<>();
    private final Set<String> whole = new HashSet<>();
    private long askAt;

    Handover(Mesh mesh, int index, List<String> successors) {
        this.mesh = mesh;
        this.index = index;
        this.successors = successors;
    }

    /** Call it every turn: it asks again when that is due. */
    boolean isComplete(long nowNanos) {
        if (whole.size() == successors.size()) {
            return true;
        }
        if (nowNanos >= askAt) {
            askAt = nowNanos + ROUND_NANOS;
            whole.clear();
            successors.forEach(this::offer);
        }
        return false;
    }

    private void offer(String successor) {
        if (asked.add(successor)) {
            mesh.link(successor)
                    .call(MessageType.OFFER_COPY, new Encoder().varint(index).text(mesh.self()), answer -> {
                        asked.remove(successor);
                        if (answer != null && answer.flag()) {
                            whole.add(successor);
                        }
                    });
        }
    }
}
