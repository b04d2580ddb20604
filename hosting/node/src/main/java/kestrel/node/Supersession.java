package kestrel.node;

import kestrel.pipeline.Upkeep;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ConfigurationException;
import kestrel.protocol.Encoder;

/**
 * Stops a process that has been replaced. What it has heard may be from before its own enrolment, so it waits for the word of a
 * leader. That may be its own successor, which it does not watch, and so asks.
 */
final class Supersession {
    private final Mesh mesh;
    private final Leaders leaders;
    private boolean asking;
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
        if (!asking && nowNanos >= askAt && mesh.spec().members(0).contains(mesh.self())) {
            askAt = Upkeep.nextTick(nowNanos);
            askSuccessor();
        }
    }

    /** A member tells of every move that it knows before it answers. */
    private void askSuccessor() {
        asking = true;
        mesh.link(mesh.self()).call(MessageType.VOUCH, new Encoder(0), answer -> {
            asking = false;
            confirmed |= answer != null && answer.flag() && mesh.isSuperseded();
        });
    }
}
