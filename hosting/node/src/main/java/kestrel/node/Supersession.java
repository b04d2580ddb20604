package kestrel.node;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import kestrel.pipeline.MaintenanceSchedule;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ConfigurationException;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.protocol.Encoder;

/**
 * Stops a process whose name now belongs to another machine, with a message that says so. What it has heard may be from
 * before its own enrolment, so it first waits for a leader to confirm that. The leader may be its own replacement,
 * which it does not watch, and so asks. A member of any partition but the first also waits for one of its own group,
 * since only those may know of a move that is not logged yet.
 */
final class Supersession {
    private final Mesh mesh;
    private final Leaders leaders;
    private final Set<String> asking = new HashSet<>();
    private boolean successorAgrees;
    private boolean groupAgrees;
    private long askAt;

    Supersession(Mesh mesh, Leaders leaders) {
        this.mesh = mesh;
        this.leaders = leaders;
    }

    void step(long nowNanos) {
        if (!mesh.isSuperseded()) {
            return;
        }
        ProcessSpec named = mesh.spec().process(mesh.self());
        boolean isMember = named.role() == Role.FUNDS;
        boolean inLaterGroup = isMember && named.partition() != 0;
        if ((successorAgrees || leaders.leader(0) != null) && (groupAgrees || !inLaterGroup)) {
            throw new ConfigurationException(
                    mesh.self() + " has been replaced by the process at " + named.address() + "; do not start it here");
        }
        if (nowNanos < askAt) {
            return;
        }
        askAt = MaintenanceSchedule.nextTick(nowNanos);
        if (inLaterGroup) {
            for (String member : mesh.spec().members(named.partition())) {
                if (!member.equals(mesh.self())) {
                    ask(member, _ -> groupAgrees = true);
                }
            }
        } else if (isMember) {
            ask(mesh.self(), upToDate -> successorAgrees |= upToDate);
        }
    }

    /** A member tells of every move that it knows before it answers. The listener hears only if this process is still replaced then. */
    private void ask(String member, Consumer<Boolean> agreed) {
        if (asking.add(member)) {
            mesh.link(member).call(MessageType.VOUCH, new Encoder(0), answer -> {
                asking.remove(member);
                if (answer != null && mesh.isSuperseded()) {
                    agreed.accept(answer.flag());
                }
            });
        }
    }
}
