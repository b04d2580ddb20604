package kestrel.replication;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import kestrel.pipeline.MaintenanceSchedule;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.stream.PinSender;
import org.jspecify.annotations.Nullable;

/**
 * Pins the logs that a replicated log reads, at the cursors that it has committed. No later leader can need what lies before those, so
 * every member sends them, whatever its role. A standby has no leader, and its logs would otherwise never be trimmed.
 */
final class CommittedPins {
    /** Three members send them, and a log is trimmed only by whole segments. */
    private static final long GAP_NANOS = 3 * MaintenanceSchedule.TICK_NANOS;

    private record Copy(String service, String process) {}

    private final Mesh mesh;
    private final Map<Copy, PinSender> senders = new HashMap<>();
    private long dueAt;

    CommittedPins(Mesh mesh) {
        this.mesh = mesh;
    }

    /** For every tick. Returns the cursors if it is time to send them. */
    FeedbackCursors.@Nullable Sample due(@Nullable AppliedState state, long commitStamp, long nowNanos) {
        FeedbackCursors.Sample sample = state == null || nowNanos < dueAt ? null : state.committedCursors(commitStamp);
        dueAt = sample == null ? dueAt : nowNanos + GAP_NANOS;
        return sample;
    }

    void pin(String service, List<String> copies, String consumer, long position) {
        for (String process : copies) {
            senders.computeIfAbsent(new Copy(service, process), _ -> new PinSender())
                    .send(mesh.link(process), service, consumer, position);
        }
    }
}
