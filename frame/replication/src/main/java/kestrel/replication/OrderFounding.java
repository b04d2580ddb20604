package kestrel.replication;

import java.util.HashSet;
import java.util.Set;
import kestrel.pipeline.MaintenanceSchedule;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.replication.consensus.Group;
import kestrel.replication.consensus.ReplicatedLog;

/**
 * Decides whether a member of the order log that has an empty disk may write the log's first entry, or has lost its
 * data and must recover from the others. Starting afresh by mistake would order batches twice.
 *
 * <p>No partition hands its lanes over until the order log has a leader, and the order log holds no decision until
 * partition 0 has handed over. So an empty log may be begun only while partition 0 says that it has not.
 */
final class OrderFounding {
    private final Group group;
    private final Leaders leaders;
    private final Set<Link> asked = new HashSet<>();
    private boolean isNew;
    private boolean hasBegun;
    private long askAt;

    OrderFounding(Group group, Leaders leaders) {
        this.group = group;
        this.leaders = leaders;
    }

    /** Returns true once the member may take part, with the first entry or as one that must be refilled. */
    boolean step(ReplicatedLog log, long nowNanos) {
        if (log.log.end() > 0 || hasBegun || group.isRefilling() || leaders.leader(ClusterSpec.ORDER) != null) {
            return true;
        }
        if (isNew) {
            log.append(OrderMachine.FIRST_STAMP, new Decoder().wrap(OrderMachine.firstEntry()));
            log.log.flush();
            return true;
        }
        if (nowNanos >= askAt) {
            askAt = MaintenanceSchedule.nextTick(nowNanos);
            leaders.links().stream()
                    .filter(link -> leaders.partitionOf(link) != ClusterSpec.ORDER)
                    .filter(asked::add)
                    .toList()
                    .forEach(this::ask);
        }
        return false;
    }

    private void ask(Link member) {
        member.call(MessageType.ASK_HANDOVER, new Encoder(0), answer -> {
            asked.remove(member);
            if (answer != null && answer.hasRemaining()) {
                hasBegun |= answer.flag();
                isNew = !hasBegun;
            }
        });
    }
}
