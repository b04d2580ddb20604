package kestrel.replication;

import java.util.List;
import kestrel.pipeline.spec.Wiring;
import kestrel.protocol.Venue;
import kestrel.replication.consensus.Group;
import org.jspecify.annotations.Nullable;

/**
 * Shortens a failover: while a member still follows, it works out which shard logs it would read as leader, and dials
 * their processes. That takes milliseconds, in which a new leader would decide nothing.
 */
final class FeedbackPlan {
    private final Group group;
    private @Nullable Venue planned;
    private List<Wiring.Input> inputs = List.of();

    FeedbackPlan(Group group) {
        this.group = group;
    }

    void prepare(Venue committed) {
        if (!isPlannedFor(committed)) {
            planned = committed;
            inputs = new Wiring(group.host.mesh().spec(), committed).feedback(group.partition, false);
            inputs.forEach(input -> input.copies().forEach(group.host.mesh()::link));
        }
    }

    /** See {@link Wiring#feedback}. */
    List<Wiring.Input> inputs(Wiring wiring, boolean whole) {
        return isPlannedFor(wiring.venue()) && !whole ? inputs : wiring.feedback(group.partition, whole);
    }

    /** Comparing the listings too would take longer than the plan saves. */
    private boolean isPlannedFor(Venue venue) {
        return planned != null
                && planned.version() == venue.version()
                && planned.placement().twins().equals(venue.placement().twins());
    }
}
