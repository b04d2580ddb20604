package kestrel.replication;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import kestrel.log.Archive;
import kestrel.log.ArchiveTail;
import kestrel.log.Cursor;
import kestrel.log.Log;
import kestrel.log.LogOptions;
import kestrel.log.Restored;
import kestrel.log.SnapshotHeader;
import kestrel.pipeline.Host;
import kestrel.pipeline.Store;
import kestrel.pipeline.health.Condition;
import kestrel.pipeline.health.Health;
import kestrel.pipeline.health.Vitals;
import kestrel.pipeline.health.Wholeness;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.pipeline.spec.Wiring;
import kestrel.pipeline.stream.QuorumView;
import kestrel.pipeline.stream.Source;
import kestrel.pipeline.stream.StreamSpec;
import kestrel.platform.Agent;
import kestrel.platform.Partner;
import kestrel.platform.RarePath;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.History;
import kestrel.protocol.Origin;
import kestrel.protocol.Placement;
import kestrel.protocol.Split;
import kestrel.protocol.Stamp;
import kestrel.protocol.Venue;
import kestrel.replication.consensus.Consensus;
import kestrel.replication.consensus.Group;
import kestrel.replication.consensus.Leader;
import kestrel.replication.consensus.Membership;
import kestrel.replication.consensus.ReplicatedLog;
import kestrel.replication.watch.Census;
import kestrel.replication.watch.DeathWatch;
import kestrel.replication.watch.Isolation;
import kestrel.replication.watch.Triage;
import kestrel.replication.watch.TwinReplacement;
import kestrel.state.Memory;
import kestrel.state.ReplicatedMachine;
import org.jspecify.annotations.Nullable;

/** One member of a funds partition: the frame's {@link Store} under a replicated log, around the funds machine. */
public final class Replica implements Source, Store.Owner<ReplicatedMachine> {
    private static final int SPARE_SEGMENTS = 4;
    private static final long APPLY_GAP_NANOS = 4_000_000;
    /** A real guest has no log. Here the group's own stands in for the standby, at leisure, and nothing waits for it. */
    private static final long GUEST_COPY_NANOS = 8_000_000;

    private static final long LIVE_WITHIN_BYTES = 256 * 1024;
    private static final long SERVES_WITHIN_BYTES = 4 << 20;

    private final Group group;
    private final Leaders leaders;
    private final Function<Memory, ReplicatedMachine> machines;
    private final Store<ReplicatedMachine> store;
    private final Consensus consensus;
    private final Census census;
    private final VenueClock clock;
    private final Announcer announcer;
    private final LaneReaders laneReaders;
    private final LogShipper shipper;
    private final Triage triage;
    private final DeathWatch deathWatch;
    private final SplitSteps splitSteps;
    private final Relocations relocations;
    private final RecentDirectories directories = new RecentDirectories();

    /** Null once the member takes part in its group. */
    private @Nullable Newcomer newcomer;

    private @Nullable ReplicatedLog log;
    /** Null while it is being loaded. */
    private @Nullable AppliedState state;

    private @Nullable Sequencer sequencer;
    private @Nullable Venue consumersOf;
    private @Nullable List<String> consumers;
    /** Where the machine's venue was first seen; it is announced once that has committed. */
    private long venuePosition;

    /** The commit when the log was opened. A venue from before it may be of a history that a restore has ended. */
    private long foundCommit;

    private long venueStamp;
    private long venueVersion = -1;

    private final boolean isGuest;
    private long copyAt;
    private long applyAt;
    private boolean leaving;

    public Replica(
            Host host,
            Leaders leaders,
            Condition condition,
            int partition,
            Function<Memory, ReplicatedMachine> machines,
            @Nullable Archive archive,
            ArchiveTail archiveTail) {
        this.leaders = leaders;
        this.machines = machines;
        group = new Group(host, partition);
        relocations = new Relocations(host, leaders);
        census = new Census(host, leaders);
        clock = new VenueClock(
                host.mesh(),
                group.peers.stream().map(Group.Peer::link).toList(),
                () -> log == null ? 0 : Stamp.micros(log.lastStamp()));
        announcer = new Announcer(host.mesh(), leaders);
        laneReaders = new LaneReaders(host.mesh());
        shipper = new LogShipper(host, archiveTail, peers());
        Tuning tuning = host.tuning();
        int segmentBytes = (int) tuning.get(Setting.FUNDS_SEGMENT_BYTES);
        // Spares count against the budget, and trimming does not free them.
        int spares = (int) Math.min(SPARE_SEGMENTS, tuning.get(Setting.DISK_BUDGET_BYTES) / 16 / segmentBytes);
        LogOptions options = new LogOptions(segmentBytes, (int) tuning.get(Setting.FUNDS_CACHE_BYTES), spares);
        store = new Store<>(host, ServiceNames.funds(partition), options, 0, archive, this);
        consensus = new Consensus(group, store, this::stopSequencing, this::couldServe);
        triage = new Triage(group, leaders, consensus, condition);
        splitSteps = new SplitSteps(group, leaders);
        newcomer = partition == 0 ? null : new Newcomer(group, leaders, store, splitSteps);
        deathWatch = new DeathWatch(group, member -> {
            announcer.tellOfEnding(member);
            host.mesh().hangUpOn(member);
        });
        host.add(store.service(), this);
        isGuest = host.mesh().spec().hasGuests();
        host.addView(ServiceNames.submitted(partition), new Submitted());
        host.mesh().on(MessageType.CLIENT_TRAFFIC, (from, message) -> {
            if (sequencer != null) {
                sequencer.onMessage(from, message);
            }
        });
        host.mesh().on(MessageType.DEMAND, (_, message) -> {
            if (sequencer != null) {
                sequencer.passStamp(message.i64());
            }
        });
        host.mesh()
                .onCall(
                        MessageType.HAND_OVER,
                        (question, answer) -> answer.accept(new Encoder().text(handOver(question.text()))));
        host.mesh().onCall(MessageType.READ_SHIPPED, (question, answer) -> {
            if (log == null) {
                answer.accept(new Encoder());
            } else {
                shipper.serve(log.log, store.settled(), question.varint(), answer);
            }
        });
        host.mesh().onCall(MessageType.QUORUM_VIEW, (_, answer) -> {
            Encoder out = new Encoder();
            boolean allCount = log != null && Membership.of(log.tail().epoch()).phase() == Membership.Phase.ALL;
            new QuorumView(allCount, census.present()).write(out);
            answer.accept(out);
        });
        host.mesh().onCall(MessageType.ASK_LAST_STAMP, (_, answer) -> {
            // Only a member that has recovered still holds all that it has acknowledged.
            answer.accept(new Encoder()
                    .i64(log != null && newcomer == null && consensus.isCurrent() ? log.lastSlicesStamp() : 0));
        });
        host.mesh().onLinkChange(link -> {
            if (sequencer != null) {
                sequencer.onLinkClosed(link);
            }
        });
    }

    /** Runs the funds machine. */
    public Partner partner() {
        return group.partner;
    }

    public boolean leads() {
        return sequencer != null;
    }

    /** Passes the lead to the named member, or with no name to either. Returns why it cannot, or an empty text. */
    public String handOver(String successor) {
        if (consensus.leader() == null) {
            return group.name(group.self) + " does not lead";
        }
        if (consensus.handOver(
                name -> successor.isEmpty() || name.equals(successor),
                group.host.platform().nanos())) {
            return "";
        }
        return successor.isEmpty() ? "no other member is keeping up" : successor + " is not keeping up";
    }

    /**
     * For a process that is about to stop: it hands over if it leads, and stands for no election. Call it every turn.
     * Returns true once the group has no more use for it.
     */
    public boolean leave() {
        leaving = true;
        if (consensus.leader() != null) {
            return !handOver("").isEmpty();
        }
        // Its vote may be the one that its successor needs.
        return !consensus.awaitsSuccessor(group.host.platform().nanos());
    }

    /** For a process that is stopping, once its log is synced. It blocks. */
    public void finishArchiving() {
        if (log != null) {
            shipper.finish(log.log, log.commit(), store.hasWholeLog());
        }
    }

    /** True once there is a backup, until {@link #finishArchiving} has archived all. */
    public boolean owesArchive() {
        return log != null && shipper.isUnfinished();
    }

    public void reportArchive(Vitals out) {
        shipper.report(store.service(), out);
    }

    /** Whether it has caught up with the log and its machine has too, so that it could take over at once. */
    @Override
    public boolean isReady() {
        if (newcomer != null) {
            return newcomer.isLive();
        }
        return isLive() && state != null && visible() - state.position() < LIVE_WITHIN_BYTES;
    }

    /** Whether it has lost its log, and not recovered since, or has no snapshot to use it with. */
    public boolean isRefilling() {
        return group.isRefilling() || store.needsSnapshot();
    }

    /** The history that its log is in, or {@link History#UNKNOWN} while its state may be from before a restore. */
    public long history() {
        Venue venue = state == null || state.position() < visible() || isRefilling() ? null : state.venue();
        return venue == null ? History.UNKNOWN : venue.listing().history();
    }

    /** False from being marked out until being marked in again. Meanwhile neither of the other two can be spared. */
    public boolean counts() {
        return newcomer != null
                || (log != null && Membership.of(log.tail().epoch()).counts(group.self));
    }

    /** Whether the disks of the processes that this member hears from, itself included, leave no room for orders. */
    public boolean isAnyDiskShort(Health own) {
        census.setOwn(own);
        return census.isShortOfDisk();
    }

    /** The part of a turn that requests wait for: committing, sealing and replicating. */
    public long replicate(long nowNanos) {
        long deadline = newcomer != null && !join(newcomer) ? Agent.IDLE : consensus.step(nowNanos);
        Leader leader = consensus.leader();
        if (leader != null && log != null) {
            if (sequencer == null
                    && state != null
                    && state.position() == log.log.end()
                    && !consensus.isHandingOver()
                    && clock.isSet()) {
                sequencer = newSequencer();
            }
            if (sequencer != null && clock.isSet()) {
                // Gateways must have a venue before any reply that was decided under it.
                publishVenue();
                announcer.announceVenue();
                sequencer.step(nowNanos);
            }
            if (!isGuest || nowNanos >= copyAt) {
                copyAt = nowNanos + GUEST_COPY_NANOS;
                deadline = Math.min(deadline, leader.replicate(nowNanos));
                log.log.flush();
            }
            deadline = isGuest ? Math.min(deadline, copyAt) : deadline;
        }
        announcer.update(group.term(), leads(), census.isShortOfDisk());
        announcer.vouch(consensus.isCurrent() && (leads() || couldServe()));
        return deadline;
    }

    /** The rest of a turn: applying entries or feedback, and upkeep. */
    public long work(long nowNanos) {
        laneReaders.onShown(watermark());
        long deadline =
                sequencer == null ? applyEntries(nowNanos) : clock.isSet() ? sequencer.work(nowNanos) : Agent.IDLE;
        publishVenue();
        clock.step(nowNanos);
        boolean flooded = sequencer != null && sequencer.isFlooded();
        if (newcomer == null) {
            deadline = Math.min(deadline, triage.step(nowNanos, isLive() && couldServe(), flooded));
        }
        census.setMatchingStalled(triage.isMatchingStalled());
        announcer.setStalled(triage.isMatchingStalled());
        long end = log == null ? 0 : log.log.end();
        if (census.step(nowNanos)) {
            relocations.save();
            tendSplit(nowNanos);
            if (sequencer != null) {
                reconfigure(sequencer, nowNanos);
            }
        }
        if (log != null) {
            deadline = Math.min(deadline, shipper.step(nowNanos, log.log, store.settled(), store.hasWholeLog()));
        }
        deadline = Math.min(deadline, Math.min(store.step(nowNanos), deathWatch.step(nowNanos, end)));
        // A change of venue or the start of a snapshot seals the open batch, which must then be sent.
        return (log != null && log.log.end() != end) || (newcomer != null && newcomer.isAtFork(log, state))
                ? nowNanos
                : deadline;
    }

    @Override
    public Store<ReplicatedMachine> store() {
        return store;
    }

    @Override
    public long visible() {
        return log == null ? 0 : log.commit();
    }

    @Override
    public void onLaneReader(Link link) {
        laneReaders.add(link);
    }

    @Override
    public long watermark() {
        return log == null ? 0 : log.commitStamp();
    }

    @Override
    public boolean isLive() {
        return newcomer != null ? newcomer.isReady() : consensus.isCurrent();
    }

    @Override
    public String deadEnd() {
        String cause = consensus.deadEnd();
        return cause == null ? "" : store.service() + " stays down: " + cause;
    }

    @Override
    public boolean isBusy() {
        // A member that is still replaying has long turns, and feeding shards would slow both them and it.
        return !couldServe() || triage.shouldNotFeed();
    }

    @Override
    public boolean narrow(long stamp, Decoder payload, int lane) {
        if (lane == StreamSpec.SLICES) {
            BatchReader.keepSlices(payload);
            return true;
        }
        return directories.narrow(stamp, payload, lane);
    }

    @Override
    public void onConsumerAt(long position) {
        if (sequencer != null) {
            sequencer.onConsumerAt(position);
        }
    }

    @Override
    public ReplicatedMachine newMachine(Memory memory) {
        return machines.apply(memory);
    }

    @Override
    public int inputCount() {
        return 0;
    }

    @Override
    public boolean opensLogFirst() {
        return true;
    }

    @Override
    public boolean holdsChoices() {
        return true;
    }

    @Override
    public void onLogLost() {
        consensus.onLogLost();
    }

    @Override
    public void onOpened(Log opened, Restored<ReplicatedMachine> restored) {
        onLogOpened(opened, restored.header());
        onLoaded(restored);
    }

    @Override
    public void onLoaded(Restored<ReplicatedMachine> restored) {
        state = new AppliedState(restored, group.partner);
        venueVersion = -1;
    }

    @Override
    public void onLogOpened(Log opened, SnapshotHeader from) {
        log = new ReplicatedLog(opened, from, this::onTruncated);
        foundCommit = log.commit();
        if (newcomer == null) {
            consensus.open(log);
        }
    }

    @Override
    public void onClosing() {
        if (newcomer != null) {
            newcomer.close();
        }
        consensus.close();
        log = null;
        dropState();
    }

    @Override
    public boolean isAtRest() {
        return group.partner.isIdle();
    }

    @Override
    public @Nullable Restored<ReplicatedMachine> state() {
        if (sequencer != null) {
            sequencer.sealNow();
        }
        return state == null ? null : state.capture();
    }

    @Override
    public Store.Progress progress() {
        return state == null
                ? new Store.Progress(0, 0, 0)
                : new Store.Progress(state.position(), 0, state.memory.bytes());
    }

    @Override
    public long finalPosition() {
        return visible();
    }

    @Override
    public @Nullable Cursor origin() {
        Venue venue = leaders.venue();
        if (venue == null || !isReady() || group.partition >= venue.listing().partitions()) {
            return null;
        }
        for (Origin origin : venue.placement().origins()) {
            if (origin.partition() == group.partition) {
                return new Cursor(origin.position(), origin.chain());
            }
        }
        return Cursor.START;
    }

    @Override
    public void verifyShipped(Consumer<String> done) {
        shipper.verify(done);
    }

    @Override
    public Wholeness shippedWholeness(Log opened) {
        if (newcomer != null) {
            return Wholeness.WHOLE;
        }
        return consumers() == null ? Wholeness.ARCHIVE_UNCHECKED : shipper.wholeness(opened, store.settled());
    }

    @Override
    public long neededFrom() {
        return shipper.needed();
    }

    @Override
    public List<String> peers() {
        return group.peers.stream().map(peer -> peer.link().peer()).toList();
    }

    @Override
    public @Nullable List<String> consumers() {
        if (newcomer != null) {
            return List.of();
        }
        Venue venue = leaders.venue();
        if (venue != null && (consumersOf == null || consumersOf.version() != venue.version())) {
            consumersOf = venue;
            shipper.onBackups(splitSteps.backupEnds(venue.placement()));
            consumers = new Wiring(group.host.mesh().spec(), venue).fundsConsumers(group.partition);
        }
        return consumers;
    }

    private long applyEntries(long nowNanos) {
        if (log == null || state == null) {
            return Agent.IDLE;
        }
        // A new leader's entries will all commit, unless it is replaced first.
        boolean leading = consensus.leader() != null;
        long limit = leading ? log.log.end() : log.commit();
        if (!state.hasRoom() || state.givenUpTo() >= limit) {
            // The partner's end brings a turn, and a new leader needs one more to start sequencing.
            return leading && state.position() == limit ? nowNanos : Agent.IDLE;
        }
        long behind = limit - state.givenUpTo();
        int bytes = Backlog.applyBytes(behind);
        if (group.partner.hasThread()) {
            // Nothing waits behind the partner, and large pieces cost less.
            if (!leading && behind < Backlog.LARGE_BYTES && nowNanos < applyAt) {
                return applyAt;
            }
            applyAt = nowNanos + APPLY_GAP_NANOS;
            bytes = Math.max(bytes, 2 * Backlog.LARGE_BYTES);
        }
        if (!state.apply(log.log, limit, bytes)) {
            long stuckAt = store.repairableFrom();
            if (state.position() < stuckAt) {
                store.replaceWith(header -> state != null
                        && state.position() < stuckAt
                        && header.output().position() >= stuckAt);
            } else if (state.position() < log.commit()) {
                store.suspectDamage();
            } else {
                throw new IllegalStateException("the end of the funds log has been damaged; start the process again");
            }
            return Agent.IDLE;
        }
        return state.givenUpTo() < limit || leading ? nowNanos : Agent.IDLE;
    }

    private void publishVenue() {
        Venue venue = state == null ? null : state.venue();
        if (state == null || venue == null) {
            return;
        }
        if (venue.version() != venueVersion) {
            venueVersion = venue.version();
            venuePosition = state.position();
            venueStamp = state.stamp();
        }
        if (visible() >= venuePosition && state.position() >= foundCommit) {
            leaders.offer(venueStamp, venue);
        }
    }

    /** Returns whether the member now takes part in its group. */
    private boolean join(Newcomer joining) {
        Newcomer.Outcome outcome = joining.step(log, state);
        if (outcome == Newcomer.Outcome.WAITS) {
            return false;
        }
        newcomer = null;
        if (log != null) {
            consensus.open(log);
        }
        if (outcome == Newcomer.Outcome.FOUNDS) {
            consensus.found();
        }
        return true;
    }

    private void tendSplit(long nowNanos) {
        Venue venue = leaders.venue();
        Split split = venue == null ? null : venue.placement().pendingSplit();
        if (split == null) {
            return;
        }
        if (split.stage() == Split.Stage.COPYING) {
            if (split.from() == group.partition && isReady() && !leads()) {
                store.ensureSnapshot(header -> Stamp.partition(header.stamp()) == group.partition);
            }
            // A partition that cannot divide yet would hold up every later venue.
            boolean canDivide = leads() && sequencer != null && sequencer.isPastSplit();
            splitSteps.report(split, isLive() && (newcomer != null || canDivide));
        } else {
            boolean divided = sequencer != null
                    && isLive()
                    && sequencer.venue().ownership().partitions() > split.partition()
                    && sequencer.venue().version() == venueVersion
                    && visible() >= venuePosition;
            splitSteps.report(
                    split,
                    divided && splitSteps.isPastHeadStart(split, Stamp.micros(watermark()) - clock.micros(), nowNanos));
        }
    }

    private void reconfigure(Sequencer leading, long nowNanos) {
        Venue current = leading.venue();
        Venue next = group.partition == 0 ? decideVenue(current, nowNanos) : leaders.venue();
        if (next == null || next.version() <= current.version()) {
            return;
        }
        if (next.ownership().partitions() == current.ownership().partitions()) {
            leading.passStamp(leaders.venueStamp());
            leading.configure(next);
        } else if (leading.isPastSplit()) {
            divide(next);
        }
    }

    private @Nullable Venue decideVenue(Venue current, long nowNanos) {
        Venue next = relocations.plan(current);
        if (next != null) {
            group.note("logs the new address of a member that was replaced while its partition had no leader");
            return next;
        }
        next = splitSteps.plan(current, census.isShortOfDisk(), nowNanos);
        if (next != null) {
            return next;
        }
        next = TwinReplacement.plan(group.host.mesh().spec(), current, census, nowNanos);
        if (next != null) {
            boolean moving = current.placement().twins().stream().anyMatch(holders -> holders.size() > Placement.TWINS);
            group.reached(moving ? RarePath.TWIN_MOVED : RarePath.TWIN_REPLACED);
            group.note("ends a move, or replaces twins that have stayed away or sick: "
                    + TwinReplacement.describe(new Wiring(group.host.mesh().spec(), current), next.placement()));
            return next;
        }
        next = Isolation.plan(group.host.mesh().spec(), current, census);
        if (next != null) {
            group.reached(RarePath.SHARD_ISOLATED);
            group.note("makes room for an isolated shard: "
                    + TwinReplacement.describe(new Wiring(group.host.mesh().spec(), current), next.placement()));
        }
        return next;
    }

    /**
     * Logs a venue with one more partition, in a batch and a leadership of its own. As after an election, clients resend what was
     * waiting, so nothing that was begun for an account is finished after it has moved.
     */
    private void divide(Venue next) {
        stopSequencing();
        Sequencer once = newSequencer();
        once.passStamp(leaders.venueStamp());
        once.configure(next);
        once.close();
        announcer.update(group.term(), false, census.isShortOfDisk());
    }

    private Sequencer newSequencer() {
        return new Sequencer(
                group,
                Objects.requireNonNull(consensus.leader()),
                Objects.requireNonNull(log),
                Objects.requireNonNull(state),
                census,
                laneReaders,
                leaders,
                clock);
    }

    /** A member that is still replaying would hold the lead for seconds without answering anyone. */
    private boolean couldServe() {
        // A machine that has been replaced would be a second candidate under one name.
        return !leaving
                && !group.host.mesh().isSuperseded()
                // Without its own first entry, a new partition has only a part of the log that it was split from.
                && log != null
                && Stamp.partition(log.lastStamp()) == group.partition
                && state != null
                && visible() - state.position() < SERVES_WITHIN_BYTES;
    }

    private void onTruncated(long position) {
        group.reached(RarePath.LOG_TRUNCATED);
        if (state != null && state.givenUpTo() > position) {
            group.reached(RarePath.STATE_RELOADED);
            group.note("entries that it had applied did not commit; loading its state again");
            dropState();
            store.reloadState(this::onLoaded);
        }
    }

    /** The store then cancels its snapshot, which changes the machine's memory. */
    private void dropState() {
        group.partner.drain();
        state = null;
    }

    private final class Submitted implements Source {
        @Override
        public Store<?> store() {
            return store;
        }

        @Override
        public long visible() {
            return log != null && leads() ? log.log.end() : Replica.this.visible();
        }

        @Override
        public long watermark() {
            return log != null && leads() ? log.lastStamp() : Replica.this.watermark();
        }

        @Override
        public boolean isLive() {
            return Replica.this.isLive();
        }

        @Override
        public boolean isBusy() {
            return !leads();
        }
    }

    private void stopSequencing() {
        if (sequencer != null) {
            sequencer.close();
            sequencer = null;
        }
    }
}
