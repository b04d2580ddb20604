package kestrel.replication.watch;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.mesh.StopRequest;
import kestrel.protocol.Encoder;
import kestrel.protocol.StopLease;
import kestrel.protocol.Venue;
import kestrel.replication.consensus.Group;
import org.jspecify.annotations.Nullable;

/**
 * Grants the leases that let a process stop for maintenance, by logging them through the leader of partition 0. Two
 * processes that cover for each other are thus never both allowed to stop. The asker sees the result in the committed
 * venue, and retries if it lacks the lease.
 */
public final class StopLeases {
    private record Asked(StopRequest request, long term) {}

    private final Group group;
    /** By process, in the order of asking. */
    private final Map<String, Asked> waiting = new LinkedHashMap<>();

    public StopLeases(Group group) {
        this.group = group;
        group.host.mesh().onCall(MessageType.ASK_STOP_LEASE, (question, answer) -> {
            StopRequest request = StopRequest.read(question);
            waiting.put(request.lease().process(), new Asked(request, group.term()));
            answer.accept(new Encoder(0));
        });
    }

    /** For the leader of partition 0: the venue with all the leases that it can grant, or null if there is none. */
    public @Nullable Venue plan(Venue current) {
        List<StopLease> leases = current.placement().stopLeases();
        for (Asked asked : waiting.values()) {
            // One from before this member led could take the place of a later lease.
            if (asked.term == group.term() && asked.request.rivalAmong(leases).isEmpty()) {
                leases = asked.request.addTo(leases);
            }
        }
        waiting.clear();
        return leases.equals(current.placement().stopLeases())
                ? null
                : current.withPlacement(current.placement().withStopLeases(leases))
                        .nextVersion();
    }
}
