package kestrel.replication;

import java.util.List;
import java.util.Objects;
import kestrel.log.Cursor;
import kestrel.log.Log;
import kestrel.log.SnapshotHeader;
import kestrel.pipeline.Store;
import kestrel.pipeline.Upkeep;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.stream.StreamSpec;
import kestrel.pipeline.stream.Upstream;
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
 * the one that is {@link Split}, and copies that one's committed entries as far as the fork. Each member then appends the same
 * first entry, so the three logs agree with no word between them. Until then it takes no part in consensus.
 */
final class Newcomer {
    private static final long PACE_NANOS = 2_000_000;

    /** Well within {@link Split#HEAD_START_MICROS}, at any rate of trading. */
    private static final long READY_WITHIN_NANOS = 2 * Upkeep.TICK_NANOS;

    private static final long MOST_UNAPPLIED_BYTES = 8 << 20;

    enum Outcome {
        WAITS,
        /** It joins as any member does that has restarted. */
        RECOVERS,
        /** It has run since before its partition could vote or commit, so it has nothing to recover. */
        FOUNDS
    }

    private final Group group;
    private final Leaders leaders;
    private final Store<?> store;
    private final SplitSteps steps;
    private final Decoder view = new Decoder();
    private @Nullable Upstream source;
    private long sourceOf;
    private long tickAt;

    // The end of the other partition's log that the state has yet to reach, and when that was first seen.
    private long target;
    private long targetSeenAt;
    private boolean atFork;
    private boolean ready;
    private boolean unwanted;

    Newcomer(Group group, Leaders leaders, Store<?> store, SplitSteps steps) {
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
        return atFork && log != null && state != null && state.position() == log.log.end();
    }

    /** For a log that is being replaced. */
    void close() {
        if (source != null) {
            source.close();
        }
        source = null;
        atFork = false;
        ready = false;
        target = 0;
    }

    Outcome step(@Nullable ReplicatedLog log, @Nullable AppliedState state) {
        Outcome outcome = advance(log, state);
        if (outcome != Outcome.WAITS) {
            close();
        }
        return outcome;
    }

    private Outcome advance(@Nullable ReplicatedLog log, @Nullable AppliedState state) {
        Venue venue = leaders.venue();
        if (group.partition == 0
                || (log != null && Stamp.partition(log.lastStamp()) == group.partition)
                || (venue != null && venue.listing().partitions() > group.partition)) {
            return Outcome.RECOVERS;
        }
        Split split = venue == null ? null : venue.placement().split(group.partition);
        unwanted = venue != null && split == null;
        if (split == null || split.version() != sourceOf) {
            close();
        }
        if (split == null || (log == null && !store.needsSnapshot())) {
            return Outcome.WAITS;
        }
        if (log == null || log.log.end() == 0 || Stamp.partition(log.lastStamp()) != split.from()) {
            return startAfresh(split, 0);
        }
        forgetBeforeSnapshot(log.log);
        log.commitAll();
        if (state == null) {
            return Outcome.WAITS;
        }
        boolean applied = state.position() == log.log.end();
        if (source == null && applied) {
            // Only the state can tell whether a log that was found on disk ends with the fork.
            if (isDivided(state)) {
                return begin(split, log);
            }
            source = open(split, log);
        }
        if (source == null) {
            return Outcome.WAITS;
        }
        if (source.isTrimmed() || source.isDiverged()) {
            // Another member of the other partition may still have the entries, and nobody else may.
            boolean hopeless = split.stage() == Split.Stage.COPYING || steps.knowsStart();
            return hopeless ? startAfresh(split, source.isTrimmed() ? source.position() : 0) : Outcome.WAITS;
        }
        copy(source, log, state);
        Invariant.check(atFork || !isDivided(state), "the entry that divides a partition is marked for the lanes");
        long nowNanos = group.host.platform().nanos();
        if (nowNanos >= tickAt) {
            tickAt = nowNanos + Upkeep.TICK_NANOS / 2;
            ready = hasKeptUp(source, state, nowNanos) && store.wholeness().hasLog();
            source.pin(ServiceNames.twin(store.service(), group.name(group.self)), store.settled());
        }
        return isAtFork(log, state) ? begin(split, log) : Outcome.WAITS;
    }

    /** Once the accounts are divided, a snapshot of the other partition may be from after the fork. */
    private Outcome startAfresh(Split split, long afterPosition) {
        ready = false;
        if (split.stage() != Split.Stage.COPYING) {
            return Outcome.RECOVERS;
        }
        // A leader has enough to do, and every request waits for it.
        Link leader = leaders.leader(split.from());
        store.replaceFrom(
                donors(split).stream()
                        .filter(member -> leader == null || !leader.peer().equals(member))
                        .toList(),
                ServiceNames.funds(split.from()),
                header -> isOfDonor(header, split) && header.output().position() > afterPosition);
        return Outcome.WAITS;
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

    private Upstream open(Split split, ReplicatedLog log) {
        sourceOf = split.version();
        StreamSpec whole = new StreamSpec(ServiceNames.funds(split.from()), StreamSpec.WHOLE, PACE_NANOS, PACE_NANOS);
        return group.host.upstreams().open(whole, donors(split), new Cursor(log.log.end(), log.log.endChain()));
    }

    private List<String> donors(Split split) {
        return Upstreams.preferring(group.host.mesh().spec().members(split.from()), group.self);
    }

    /** Whether the last end of the log that was seen has been applied, and soon enough. */
    private boolean hasKeptUp(Upstream from, AppliedState state, long nowNanos) {
        boolean inTime = target > 0 && nowNanos - targetSeenAt <= READY_WITHIN_NANOS;
        if (state.position() < target) {
            return ready && inTime;
        }
        target = from.tip();
        targetSeenAt = nowNanos;
        return inTime && from.hasLiveCopy();
    }

    private void copy(Upstream from, ReplicatedLog log, AppliedState state) {
        while (!atFork && from.hasNext() && log.log.end() - state.position() < MOST_UNAPPLIED_BYTES) {
            Decoder entry = from.entry();
            view.wrap(entry.array(), entry.offset(), entry.remaining());
            // An earlier split of the same partition may lie between the snapshot and this one.
            atFork = BatchReader.narrow(view, 0) && SliceReader.forkedPartition(view) == group.partition;
            log.append(from.stamp(), entry);
            from.advance();
        }
        log.commitAll();
        log.log.flush();
    }

    /** The payload of a new partition's first entry. */
    static Decoder firstEntry(long forkEpoch) {
        return new Decoder().wrap(new BatchWriter(0).finish(Membership.ALL.epoch(Membership.term(forkEpoch) + 1), 0));
    }

    private Outcome begin(Split split, ReplicatedLog log) {
        steps.keepStart(new Origin(group.partition, log.log.end(), log.log.endChain()));
        log.append(
                Split.firstStamp(log.lastStamp(), group.partition),
                firstEntry(log.tail().epoch()));
        log.commitAll();
        log.log.flush();
        group.reached(RarePath.LOG_FORKED);
        group.note("has the fork of partition " + split.from() + ", and goes on by itself from " + log.log.end());
        return split.witnesses().contains(steps.life) ? Outcome.FOUNDS : Outcome.RECOVERS;
    }
}
