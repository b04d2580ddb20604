package kestrel.replication;

import java.util.List;
import kestrel.log.Cursor;
import kestrel.log.Restored;
import kestrel.protocol.Venue;
import kestrel.replication.consensus.Membership;
import kestrel.replication.consensus.ReplicatedLog;
import kestrel.replication.site.StandbyMember;
import kestrel.state.ReplicatedMachine;
import org.jspecify.annotations.Nullable;

/**
 * Gives a {@link StandbyMember} read access to the log and the applied state of the {@link Replica} that it runs in, so
 * that the package {@code site} needs none of the replica's internals.
 */
record StandbyFrame(Replica<?> replica) implements StandbyMember.Owner {
    @Override
    public @Nullable ReplicatedLog log() {
        return replica.log;
    }

    @Override
    public @Nullable Venue loggedVenue() {
        return replica.state == null ? null : replica.state.venue();
    }

    @Override
    public long appliedPosition() {
        return replica.state == null ? 0 : replica.state.position();
    }

    @Override
    public long stateBytes() {
        return replica.progress().stateBytes();
    }

    @Override
    public List<Cursor> takenResults() {
        return replica.state == null
                ? List.of()
                : replica.state.capture().header().inputs();
    }

    @Override
    public List<Long> orderedStamps(long leastTerm) {
        Restored<ReplicatedMachine> applied = replica.state == null ? null : replica.state.capture();
        return applied != null
                        && applied.header().output().position() <= replica.visible()
                        && Membership.term(applied.header().epoch()) >= leastTerm
                        && applied.machine() instanceof OrderMachine machine
                ? machine.lastStamps()
                : List.of();
    }

    @Override
    public boolean isSiteLive() {
        Venue venue = replica.leaders.venue();
        return venue != null && replica.site.runs(venue);
    }
}
