package kestrel.replication.watch;

import java.util.List;
import java.util.function.Consumer;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.platform.Agent;
import kestrel.protocol.Encoder;
import kestrel.replication.consensus.Group;

/**
 * Notices that another member on this host has been killed. The kernel frees a process's memory before it closes its
 * connections, which for a funds member takes longer than all the rest of a failover.
 */
public final class DeathWatch {
    private static final long LOOK_NANOS = 3_000_000;
    /** An idle cluster is left to sleep. */
    private static final long AFTER_WORK_NANOS = 50_000_000;

    private static final class Neighbour {
        final Link link;
        long processId;

        Neighbour(Link link) {
            this.link = link;
        }
    }

    private final Mesh mesh;
    private final Consumer<String> onEnding;
    private final List<Neighbour> neighbours;
    private long logEnd;
    private long watchUntil;
    private long lookAt;

    public DeathWatch(Group group, Consumer<String> onEnding) {
        this.onEnding = onEnding;
        mesh = group.host.mesh();
        neighbours = mesh.spec().isSpread()
                ? List.of()
                : group.peers.stream().map(peer -> new Neighbour(peer.link())).toList();
        mesh.onCall(
                MessageType.ASK_PROCESS_ID,
                (_, answer) ->
                        answer.accept(new Encoder().varint(mesh.platform().processId())));
        mesh.onLinkChange(link -> neighbours.stream()
                .filter(neighbour -> neighbour.link.equals(link))
                .forEach(DeathWatch::identify));
    }

    public long step(long nowNanos, long end) {
        if (end != logEnd) {
            logEnd = end;
            watchUntil = nowNanos + AFTER_WORK_NANOS;
        }
        if (neighbours.isEmpty() || nowNanos >= watchUntil) {
            return Agent.IDLE;
        }
        if (nowNanos >= lookAt) {
            lookAt = nowNanos + LOOK_NANOS;
            neighbours.forEach(this::look);
        }
        return lookAt;
    }

    private static void identify(Neighbour neighbour) {
        neighbour.processId = 0;
        neighbour.link.call(
                MessageType.ASK_PROCESS_ID,
                new Encoder(0),
                answer -> neighbour.processId = answer == null ? 0 : answer.varint());
    }

    private void look(Neighbour neighbour) {
        if (neighbour.processId != 0 && mesh.platform().isEnding(neighbour.processId)) {
            neighbour.processId = 0;
            onEnding.accept(neighbour.link.peer());
        }
    }
}
