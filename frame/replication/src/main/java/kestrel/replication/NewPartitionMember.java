package kestrel.replication;

import java.util.List;
import java.util.Objects;
import kestrel.log.Cursor;
import kestrel.log.Log;
import kestrel.log.SnapshotHeader;
import kestrel.pipeline.MaintenanceSchedule;
import kestrel.pipeline.Store;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.stream.Upstreams;
import kestrel.platform.RarePath;
import kestrel.protocol.Decoder;
import kestrel.protocol.Origin;
import kestrel.protocol.SliceReader;
import kestrel.protocol.Split;
import kestrel.protocol.Stamp;
import kestrel.protocol.Venue;
import kestrel.replication.consensus.Group;
import kestrel.replication.consensus.Membership;
import kestrel.replication.consensus.ReplicatedLog;
import kestrel.state.Invariant;
import org.jspecify.annotations.Nullable;

/**
 * A member whose log has no entry of its own partition yet. While that partition is being added, it starts from a snapshot of
 * the one that is {@link Split}, and is its {@link Learner} as far as the fork. Each member then appends the same
 * first entry, so the three logs agree with no word between them. Until then it takes no part in consensus.
 */
final class NewPartitionMember {
    /** A snapshot is quicker than a copy of this much, as for the log of a split that was called off long ago. */
    private static final long FAR_BEHIND_BYTES = 1L << 30;

    private final Group group;
    private final Leaders leaders;
    private final Store<?> store;
    private final SplitSteps steps;
    private @Nullable Learner learner;
    private long learnerOf;
    private long tickAt;
    private boolean ready;
    private boolean unwanted;

    NewPartitionMember(Group group, Leaders leaders, Store<?> store, SplitSteps steps) {
        this.group = group;
        this.leaders = leaders;
        this.store = store;
        this.steps = steps;
    }

    /** Whether it has caught up with the partition that it copies. */
    boolean isReady() {
        return ready;
    }

    /** Whether it has done all that the venue asks of it so far. */
    boolean isLive() {
        return ready || unwanted;
    }

    boolean isAtFork(@Nullable ReplicatedLog log, @Nullable AppliedState state) {
        return learner != null
                && learner.hasLast()
                && log != null
                && state != null
                && state.position() == log.log.end();
    }

    /** For a log that is being replaced. */
    void close() {
        if (learner != null) {
            learner.close();
        }
        learner = null;
        ready = false;
    }

    Formation step(@Nullable ReplicatedLog log, @Nullable AppliedState state) {
        Formation outcome = advance(log, state);
        if (outcome != Formation.WAITS) {
            close();
        }
        return outcome;
    }

    private Formation advance(@Nullable ReplicatedLog log, @Nullable AppliedState state) {
        Venue venue = leaders.venue();
        if (log != null && Stamp.partition(log.lastStamp()) == group.partition) {
            return Formation.RECOVERS;
        }
        if (venue != null && venue.listing().partitions() > group.partition) {
            return recover(log);
        }
        Split split = venue == null ? null : venue.placement().split(group.partition);
        unwanted = venue != null && split == null;
        if (split == null || split.version() != learnerOf) {
            close();
        }
        if (split == null || (log == null && !store.needsSnapshot())) {
            return Formation.WAITS;
        }
        if (log == null || log.log.end() == 0 || Stamp.partition(log.lastStamp()) != split.from()) {
            return startAfresh(split, log, 0);
        }
        forgetBeforeSnapshot(log.log);
        log.commitAll();
        if (state == null) {
            return Formation.WAITS;
        }
        boolean applied = state.position() == log.log.end();
        if (learner == null && applied) {
            // Only the state can tell whether a log that was found on disk ends with the fork.
            if (isDivided(state)) {
                return begin(split, log, state);
            }
            learnerOf = split.version();
            learner = new Learner(group.host.upstreams(), ServiceNames.funds(split.from()), donors(split), log);
        }
        return learner == null ? Formation.WAITS : learn(learner, split, log, state);
    }

    /** A try that was called off may have left a copy of another donor here, whose terms and length would pass for this partition's. */
    private Formation recover(@Nullable ReplicatedLog log) {
        close();
        unwanted = false;
        if (log == null) {
            return store.needsSnapshot() ? Formation.RECOVERS : Formation.WAITS;
        }
        if (log.log.end() == 0 || belongsTo(group.partition, leaders.venue(), log.lastStamp(), log.log.end())) {
            return Formation.RECOVERS;
        }
        store.replaceWith(_ -> true);
        return Formation.WAITS;
    }

    /** Whether an entry with that stamp and end may be in a partition's log: it is its own, or its donor's from up to the fork. */
    static boolean belongsTo(int partition, @Nullable Venue venue, long stamp, long end) {
        if (Stamp.partition(stamp) == partition) {
            return true;
        }
        if (venue == null) {
            return false;
        }
        Split split = venue.placement().split(partition);
        return split == null
                || (Stamp.partition(stamp) == split.from()
                        && (split.stage() != Split.Stage.DONE
                                || end <= split.start().position()));
    }

    private Formation learn(Learner from, Split split, ReplicatedLog log, AppliedState state) {
        boolean copying = split.stage() == Split.Stage.COPYING;
        if (from.lacksNext() || from.isDiverged() || (copying && from.bytesBehind() > FAR_BEHIND_BYTES)) {
            // Another member of the other partition may still have the entries, and nobody else may.
            boolean hopeless = copying || steps.knowsStart();
            return hopeless ? startAfresh(split, log, from.isDiverged() ? 0 : log.log.end()) : Formation.WAITS;
        }
        from.copy(state.position(), this::isFork);
        Invariant.check(
                from.hasLast() || !isDivided(state), "the entry that divides a partition is marked for the lanes");
        long nowNanos = group.host.platform().nanos();
        if (nowNanos >= tickAt) {
            tickAt = nowNanos + MaintenanceSchedule.TICK_NANOS / 2;
            ready = from.hasKeptUp(state.position(), nowNanos)
                    && store.integrity().hasLog();
            // From the fork on no snapshot can stand in for the entries, and the archive may be switched off.
            from.pin(ServiceNames.twin(store.service(), group.name(group.self)), store.settled());
        }
        return isAtFork(log, state) ? begin(split, log, state) : Formation.WAITS;
    }

    /** An earlier split of the same partition may lie between the snapshot and this one. */
    private boolean isFork(Decoder entry) {
        return BatchReader.narrow(entry, 0) && SliceReader.forkedPartition(entry) == group.partition;
    }

    /** Once the accounts are divided, a snapshot of the other partition may be from after the fork. */
    private Formation startAfresh(Split split, @Nullable ReplicatedLog log, long afterPosition) {
        ready = false;
        if (split.stage() != Split.Stage.COPYING) {
            return recover(log);
        }
        // A leader has enough to do, and every request waits for it.
        Link leader = leaders.leader(split.from());
        store.replaceFrom(
                donors(split).stream()
                        .filter(member -> leader == null || !leader.peer().equals(member))
                        .toList(),
                ServiceNames.funds(split.from()),
                header -> isOfDonor(header, split) && header.output().position() > afterPosition);
        return Formation.WAITS;
    }

    /** A member announces the fork on a link before it can offer a later snapshot there. */
    private boolean isOfDonor(SnapshotHeader header, Split split) {
        return Stamp.partition(header.stamp()) == split.from()
                && split.equals(
                        Objects.requireNonNull(leaders.venue()).placement().pendingSplit());
    }

    /** A log that starts afresh begins with a hole for other copies to fill, and these three have only the same hole. */
    private static void forgetBeforeSnapshot(Log log) {
        Long afterHole = log.start() == 0 ? log.segments().starts().higher(0L) : null;
        if (afterHole != null) {
            log.skipTo(new Cursor(afterHole, 0), () -> {});
        }
    }

    private boolean isDivided(AppliedState state) {
        return Objects.requireNonNull(state.venue()).ownership().partitions() > group.partition;
    }

    private List<String> donors(Split split) {
        return Upstreams.preferring(group.host.mesh().spec().members(split.from()), group.self);
    }

    /** The payload of a new partition's first entry. */
    static Decoder firstEntry(long forkEpoch) {
        return new Decoder().wrap(new BatchWriter(0).finish(Membership.ALL.epoch(Membership.term(forkEpoch) + 1), 0));
    }

    private Formation begin(Split split, ReplicatedLog log, AppliedState state) {
        steps.keepStart(new Origin(group.partition, log.log.end(), log.log.endChain()));
        log.append(
                Split.firstStamp(log.lastStamp(), group.partition, state.handover() == null),
                firstEntry(log.tail().epoch()));
        log.commitAll();
        log.log.flush();
        group.reached(RarePath.LOG_FORKED);
        group.note("has the fork of partition " + split.from() + ", and goes on by itself from " + log.log.end());
        return split.witnesses().contains(steps.life()) ? Formation.FOUNDS : Formation.RECOVERS;
    }
}
