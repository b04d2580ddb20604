package kestrel.client;

import java.util.ArrayList;
import java.util.List;
import kestrel.platform.Agent;
import kestrel.protocol.Request;

/**
 * Tells which funds partitions are away while others answer. The client then serves the other accounts, and does not let
 * the absent partition's orders fill its window.
 */
final class PartitionOutages {
    /** Longer than any failover. */
    static final long AWAY_NANOS = 500_000_000;

    private static final class Partition {
        boolean heard = true;
        long heardNanos;
        boolean away;
    }

    private final List<Attachment> attachments;
    private final List<Partition> partitions = new ArrayList<>();
    private int away;

    PartitionOutages(List<Attachment> attachments) {
        this.attachments = attachments;
    }

    void onHeard(int partition) {
        if (partition < partitions.size()) {
            partitions.get(partition).heard = true;
        }
    }

    /** A cancel that can be numbered waits instead, since its order may be waiting too. */
    boolean refuses(Attachment attachment, Request request) {
        return isAway(attachment) && (!attachment.isStarted() || !request.cancels());
    }

    boolean isAway(Attachment attachment) {
        int partition = away > 0 && away < partitions.size() ? attachments.indexOf(attachment) : -1;
        return partition >= 0 && partition < partitions.size() && partitions.get(partition).away;
    }

    /** Silence counts only while the gateway says that it lacks something. Returns when to call it next. */
    long step(long nowNanos, boolean gatewayImpaired, Timers timers) {
        if (!gatewayImpaired) {
            partitions.clear();
            away = 0;
            return Agent.IDLE;
        }
        while (partitions.size() < attachments.size()) {
            partitions.add(new Partition());
        }
        long due = Agent.IDLE;
        away = 0;
        for (int i = 0; i < partitions.size(); i++) {
            Partition partition = partitions.get(i);
            Attachment attachment = attachments.get(i);
            boolean awaited = !attachment.isRankedAndHeld()
                    && (!attachment.isStarted() || attachment.window.hasUnanswered() || timers.isArmingIn(i));
            if (partition.heard || !awaited) {
                // The wait starts at the first step in which there is something to wait for.
                partition.heard = !awaited;
                partition.heardNanos = nowNanos;
            }
            partition.away = nowNanos - partition.heardNanos >= AWAY_NANOS;
            away += partition.away ? 1 : 0;
            due = awaited && !partition.away ? Math.min(due, partition.heardNanos + AWAY_NANOS) : due;
        }
        return due;
    }
}
