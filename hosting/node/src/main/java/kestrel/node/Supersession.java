package kestrel.node;

import java.util.HashSet;
import java.util.Set;
import kestrel.pipeline.Upkeep;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ConfigurationException;
import kestrel.protocol.Encoder;

/**
 * Stops a process that has been replaced. What it has heard may be from before its own enrolment, so it waits for the word of a
 * leader, or of a member that is in touch with one. That may be its own successor, which it does not watch.
 */
final class Supersession {
    private final Mesh mesh;
    private final Leaders leaders;
    private final Set<String> asked = new HashSet<>();
    private boolean confirmed;
    private long askAt;

    Supersession(Mesh mesh, Leaders leaders) {
        this.mesh = mesh;
        this.leaders = leaders;
    }

    void step(long nowNanos) {
        if (!mesh.isSuperseded()) {
            return;
        }
        if (confirmed || leaders.leader(0) != null) {
            throw new ConfigurationException(mesh.self() + " has been replaced by the process at "
                    + mesh.spec().process(mesh.self()).address() + "; do not start it here");
        }
        if (nowNanos >= askAt) {
            askAt = Upkeep.nextTick(nowNanos);
            mesh.spec().members(0).stream().filter(asked::add).forEach(this::ask);
        }
    }

    /** A member tells of every move that it knows before it answers. */
    private void ask(String member) {
        mesh.link(member).call(MessageType.VOUCH, new Encoder(0), answer -> {
            asked.remove(member);
            confirmed |= answer != null && answer.flag() && mesh.isSuperseded();
        });
    }
}
