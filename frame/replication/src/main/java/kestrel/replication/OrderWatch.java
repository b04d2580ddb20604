package kestrel.replication;

import kestrel.log.Cursor;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.replication.consensus.Group;

/**
 * A funds partition's subscription to the order log's leader, which sends it {@link OrderReceipt}s. It subscribes again
 * whenever either side has a new leader. A receipt states only what has committed, so it stays true whoever leads next.
 */
final class OrderWatch {
    private final int partition;
    private final Leaders leaders;
    private OrderReceipt receipt = OrderReceipt.NONE;
    private Absence absence = Absence.NONE;
    private long orderedEnd;
    private long askedInTenure = -1;

    OrderWatch(Group group, Leaders leaders) {
        partition = group.partition;
        this.leaders = leaders;
        group.host.mesh().on(MessageType.ORDERED, (_, message) -> {
            OrderReceipt heard = OrderReceipt.read(message);
            orderedEnd = Math.max(orderedEnd, message.varint());
            if (heard.stamp() > receipt.stamp()) {
                receipt = heard;
                absence = Absence.read(heard.awayMillisOf(partition), message);
            }
        });
    }

    OrderReceipt receipt() {
        return receipt;
    }

    /** As of the {@link #receipt}. */
    Absence absence() {
        return absence;
    }

    /** The position in this partition's log up to which the order log has committed its batches. */
    long orderedEnd() {
        return orderedEnd;
    }

    /** For a new leader. Receipts go to the member that asked in the latest term. */
    void askAfresh() {
        // An old one may tell of an absence that another leader has answered.
        receipt = OrderReceipt.NONE;
        absence = Absence.NONE;
        askedInTenure = -1;
    }

    /** For a leader, in each turn. A handover that has not committed may yet come to lie elsewhere. */
    void ask(long term, Cursor handover, long commit) {
        Link leader = leaders.leader(ClusterSpec.ORDER);
        if (leader != null && commit > handover.position() && askedInTenure != leaders.tenure(ClusterSpec.ORDER)) {
            askedInTenure = leaders.tenure(ClusterSpec.ORDER);
            handover.write(
                    leader.begin(MessageType.ORDER_SOURCE).varint(partition).varint(term));
            leader.send();
        }
    }

    /** Whether a batch of this partition with at least this stamp has been ordered. */
    boolean hasOrderedOwn(long stamp) {
        return receipt.hasOrdered(partition, stamp);
    }

    /** Whether the lanes are sure to get the batch with this stamp, of any partition, whichever partitions fail. */
    boolean isOrdered(AppliedState state, long batchStamp) {
        return state.handover() == null || receipt().covers(batchStamp);
    }
}
