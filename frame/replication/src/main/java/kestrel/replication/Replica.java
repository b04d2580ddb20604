package kestrel.replication;

import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import kestrel.log.Archive;
import kestrel.log.Cursor;
import kestrel.log.Log;
import kestrel.log.LogOptions;
import kestrel.log.Restored;
import kestrel.log.SnapshotHeader;
import kestrel.pipeline.Host;
import kestrel.pipeline.Store;
import kestrel.pipeline.health.Condition;
import kestrel.pipeline.health.Health;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.pipeline.stream.Source;
import kestrel.platform.Agent;
import kestrel.platform.OffloadThread;
import kestrel.platform.RarePath;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Origin;
import kestrel.protocol.Sites;
import kestrel.protocol.Venue;
import kestrel.replication.consensus.Consensus;
import kestrel.replication.consensus.Group;
import kestrel.replication.consensus.Leader;
import kestrel.replication.consensus.Membership;
import kestrel.replication.consensus.ReplicatedLog;
import kestrel.replication.site.SiteLease;
import kestrel.replication.site.SitePlanner;
import kestrel.replication.site.SiteSpec;
import kestrel.replication.site.SiteStatus;
import kestrel.replication.site.StandbyMember;
import kestrel.replication.watch.ClusterHealth;
import kestrel.replication.watch.DeathWatch;
import kestrel.replication.watch.FailureDetector;
import kestrel.replication.watch.MemberReplacement;
import kestrel.replication.watch.SupersededGuard;
import kestrel.state.Memory;
import kestrel.state.ReplicatedMachine;
import org.jspecify.annotations.Nullable;

/**
 * One of the three members of a replicated log: the frame's {@link Store} under consensus, with the hand-over, the fence and the
 * watch for degraded machines. A subclass says what the leader appends.
 */
public abstract class Replica implements Source, Store.Owner<ReplicatedMachine> {
    private static final int SPARE_SEGMENTS = 4;
    private static final long LIVE_WITHIN_BYTES = 256 * 1024;
    private static final long SERVES_WITHIN_BYTES = 4 << 20;
    private static final String MOVED =
            "the venue has moved to another site, so this one confirms nothing more. To make it the new"
                    + " standby, run kestrel standby init there, with this folder as --out. ";

    final Group group;
    final Leaders leaders;
    final Store<ReplicatedMachine> store;
    final Consensus consensus;
    private final Condition condition;
    private final SupersededGuard fence;
    final SiteSpec site;
    final SiteLease lease;
    final SitePlanner sitePlanner;
    private final Function<Memory, ReplicatedMachine> machines;
    final ClusterHealth census;
    final Announcer announcer;
    final FailureDetector triage;
    private final MemberReplacement replacement;
    private final DeathWatch deathWatch;
    final Relocations relocations;
    private final LogPlayer player;
    private final RecentDirectories directories = new RecentDirectories();

    @Nullable
    ReplicatedLog log;
    /** Null while it is being loaded. */
    @Nullable
    AppliedState state;

    /** Null unless its site is a standby that has not been promoted. */
    @Nullable
    StandbyMember standby;

    private long movesAsStandby;

    private boolean leaving;
    /** Whether the fence and the site's lease let the member take part in this turn. */
    boolean admitted;

    Replica(
            Host host,
            Leaders leaders,
            Condition condition,
            SupersededGuard fence,
            SiteSpec site,
            int partition,
            Function<Memory, ReplicatedMachine> machines,
            Archive archive) {
        this.leaders = leaders;
        this.condition = condition;
        this.fence = fence;
        this.site = site;
        this.machines = machines;
        group = new Group(host, partition);
        relocations = new Relocations(host, leaders);
        census = new ClusterHealth(host, leaders);
        announcer = new Announcer(host.mesh(), leaders);

        Tuning tuning = host.tuning();
        int segmentBytes = (int) tuning.get(Setting.FUNDS_SEGMENT_BYTES);
        // Spares count against the budget, and trimming does not free them.
        int spares = (int) Math.min(SPARE_SEGMENTS, tuning.get(Setting.DISK_BUDGET_BYTES) / 16 / segmentBytes);
        LogOptions options = new LogOptions(segmentBytes, (int) tuning.get(Setting.FUNDS_CACHE_BYTES), spares);
        store = new Store<>(host, ServiceNames.funds(partition), options, 0, archive, this);
        consensus = new Consensus(group, store, this::stopLeading, this::couldServe, this::venueMicros);
        consensus.skipToTerm(site.firstTerm());
        lease = new SiteLease(group, site);
        triage = new FailureDetector(group, leaders, consensus, condition);
        sitePlanner = new SitePlanner(group, lease, triage::lacksGroup);
        boolean isCopied =
                site.standby() != null && site.standby().followed().groups().contains(partition);
        standby = isCopied ? new StandbyMember(group, site, store, census, new StandbyFrame(this)) : null;
        host.mesh()
                .onCall(
                        MessageType.ASK_STANDBY_HAS,
                        (_, answer) -> answer.accept(
                                lease.standbyHas(stampBeforeStandby()).write()));
        host.mesh().onCall(MessageType.ASK_COMMIT, (_, answer) -> {
            if (!leads() || log == null) {
                answer.accept(new Encoder(0));
            } else {
                sitePlanner.onAskCommit(log.log.end(), answer);
                causeEntryAfter(log.lastStamp() + 1);
            }
        });
        replacement = new MemberReplacement(group, leaders, census);
        player = new LogPlayer(store, group.offloadThread, () -> state);
        deathWatch = new DeathWatch(group, member -> {
            announcer.tellOfEnding(member);
            host.mesh().hangUpOn(member);
        });
        host.add(store.service(), this);
        host.mesh()
                .onCall(
                        MessageType.HAND_OVER,
                        (question, answer) -> answer.accept(new Encoder().text(handOver(question.text()))));
        host.mesh().onCall(MessageType.QUORUM_VIEW, (_, answer) -> {
            Encoder out = new Encoder();
            consensus.quorumView(census.present()).write(out);
            answer.accept(out);
        });
        host.mesh().onCall(MessageType.ASK_LAST_STAMP, (_, answer) -> {
            // Only a member that has recovered still holds all that it has acknowledged.
            answer.accept(describeEnd(log != null && holdsAllItTold() ? Math.max(1, log.lastSlicesStamp()) : 0));
        });
    }

    boolean holdsAllItTold() {
        return standby != null ? standby.isLive() : hasJoined() && consensus.isCurrent();
    }

    /** The answer to {@link MessageType#ASK_LAST_STAMP}. */
    Encoder describeEnd(long lastSlicesStamp) {
        return new Encoder().i64(lastSlicesStamp);
    }

    /** Its partition's number, or {@link ClusterSpec#ORDER}. */
    public int partition() {
        return group.partition;
    }

    /** Runs the machine. */
    public OffloadThread offloadThread() {
        return group.offloadThread;
    }

    /** Whether it has been elected, and decides what the log holds. */
    public abstract boolean leads();

    /** For a member that has been elected, in each turn before the log is sent to the followers. Returns whether it could do more at once. */
    abstract boolean lead(Leader leader, ReplicatedLog led, long nowNanos);

    /** The part of a leader's turn that no request waits for. Returns when the next is due. */
    abstract long workAsLeader(long nowNanos);

    /** Runs while the member still leads, and may append its last entry. */
    abstract void stopLeading();

    /** Upkeep, some twenty times a second. */
    abstract void tick(long nowNanos);

    /** For a leader: has an entry with a later stamp logged soon. */
    abstract void causeEntryAfter(long stamp);

    /** For a leader whose venue has no attached standby, its commit: one that is attached later has all up to there. Otherwise zero. */
    abstract long stampBeforeStandby();

    /** False for a member of a group that is being formed. */
    abstract boolean isFormed();

    /** Whether it takes part in consensus. */
    final boolean hasJoined() {
        return standby == null && isFormed();
    }

    /** A turn of a member that is not formed. Returns whether it has now joined. */
    abstract boolean tryToJoin();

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

    /** Whether it has caught up with the log and its machine has too, so that it could take over at once. */
    @Override
    public boolean isReady() {
        return isLive() && state != null && visible() - state.position() < LIVE_WITHIN_BYTES;
    }

    /** Whether it has lost its log, and not recovered since, or has no snapshot to use it with. */
    public boolean isRefilling() {
        return group.isRefilling() || store.needsSnapshot();
    }

    /** False from being marked out until being marked in again. Meanwhile neither of the other two can be spared. */
    public boolean counts() {
        return !hasJoined() || (log != null && membership().counts(group.self));
    }

    private Membership membership() {
        return log == null ? Membership.ALL : Membership.of(log.tail().epoch());
    }

    /** Whether the disks of the processes that this member hears from, itself included, leave no room for orders. */
    public boolean isAnyDiskShort(Health own) {
        census.setOwn(own);
        return census.isShortOfDisk();
    }

    /** The part of a turn that requests wait for: committing, sealing and replicating. */
    public long replicate(long nowNanos) {
        if (!hasJoined()) {
            group.incarnations.step(nowNanos);
        }
        boolean leased = lease.admits(latestVenue(), visible(), watermark(), nowNanos);
        admitted = fence.admits(leaders.venue(), nowNanos) && leased;
        if (!admitted && !hasJoined() && wasPromoted()) {
            // It takes no part by this, but no longer takes itself for a standby's member.
            var _ = join(nowNanos);
        }
        boolean ended = fence.hasEnded() || lease.hasEnded();
        if (ended) {
            consensus.close("its history is over");
        }
        if (ended || fence.staysDown() || lease.hasLapsed()) {
            consensus.stepDown("its site has no lease");
            announcer.update(group.term(), false, false);
            announcer.vouch(false);
        }
        if (!admitted) {
            return Agent.IDLE;
        }
        long deadline = hasJoined() || join(nowNanos) ? consensus.step(nowNanos) : Agent.IDLE;
        Leader leader = consensus.leader();
        if (leader != null && log != null) {
            deadline = lead(leader, log, nowNanos) ? nowNanos : deadline;
            deadline = Math.min(deadline, leader.replicate(nowNanos));
            log.log.flush();
        }
        if (leads()) {
            sitePlanner.onCommit(visible());
        } else {
            sitePlanner.onLeadLost();
        }
        announcer.update(group.term(), leads(), census.isShortOfDisk());
        announcer.vouch(consensus.isCurrent() && (leads() || couldServe()));
        return deadline;
    }

    /** The rest of a turn: applying entries or feedback, and upkeep. */
    public long work(long nowNanos) {
        long deadline = !leads()
                ? player.step(log, consensus.leader() != null, nowNanos)
                : admitted ? workAsLeader(nowNanos) : Agent.IDLE;
        afterApplying(nowNanos);
        if (standby != null) {
            deadline = Math.min(deadline, standby.flush(nowNanos));
        }
        if (hasJoined()) {
            deadline = Math.min(deadline, triage.step(nowNanos, isLive() && couldServe(), isFlooded()));
        }
        census.setMatchingStalled(triage.isMatchingStalled());
        announcer.setStalled(triage.lacksPartition());
        long end = log == null ? 0 : log.log.end();
        if (census.step(nowNanos)) {
            boolean heals = leads() || (hasJoined() && admitted && !consensus.isCurrent());
            replacement.step(
                    heals ? membership() : Membership.ALL, leads(), progress().stateBytes(), nowNanos);
            lease.setHeaps(census.heaps());
            followStopLease();

            if (hasMoved()) {
                announcer.tellOfMove();
            }
            tick(nowNanos);
        }
        deadline = Math.min(deadline, Math.min(store.step(nowNanos), deathWatch.step(nowNanos, end)));
        // A change of venue or the start of a snapshot seals the open batch, which must then be sent.
        return log != null && log.log.end() != end ? nowNanos : deadline;
    }

    /** In each turn, once the machine has been given its work. */
    void afterApplying(long nowNanos) {}

    /** The time that an entry would get now, or zero if the log's stamps follow no clock of its members. */
    long venueMicros() {
        return 0;
    }

    /** Whether it leads, and has more requests than it can decide. */
    boolean isFlooded() {
        return false;
    }

    /** The state of a leader that may begin to decide, since it has applied its whole log. Otherwise null. */
    final @Nullable AppliedState stateToLeadFrom(ReplicatedLog led) {
        return state != null && state.position() == led.log.end() && !consensus.isHandingOver() ? state : null;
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
    public long watermark() {
        return log == null ? 0 : log.commitStamp();
    }

    @Override
    public boolean isLive() {
        return standby != null ? standby.isLive() : consensus.isCurrent() && !lease.hasLapsed() && !hasMoved();
    }

    @Override
    public String deadEnd() {
        String cause = fence.staysDown() ? fence.describe() : hasMoved() ? MOVED : consensus.deadEnd();
        return cause == null ? "" : store.service() + " stays down: " + cause;
    }

    @Override
    public String waitsFor() {
        if (standby != null) {
            return standby.waitsFor();
        }
        if (!hasJoined() || hasMoved()) {
            return "";
        }
        return lease.hasLapsed() ? lease.describeLapse() : Objects.requireNonNullElse(consensus.waitsFor(), "");
    }

    @Override
    public boolean isBusy() {
        // A member that is still replaying has long turns, and feeding shards would slow both them and it.
        return !couldServe() || triage.shouldNotFeed();
    }

    @Override
    public boolean narrow(long stamp, Decoder payload, int lane) {
        return directories.narrow(stamp, payload, lane);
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

    /** Stamps rise along a log, so a snapshot that is further on than the commit, and no later, is of another one. */
    @Override
    public boolean mayTake(SnapshotHeader offered) {
        return offered.output().position() <= visible() || offered.stamp() > watermark();
    }

    @Override
    public boolean holdsAllFinalEntries() {
        return consensus.leader() != null;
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
        state = new AppliedState(restored, group.offloadThread);
    }

    @Override
    public void onLogOpened(Log opened, SnapshotHeader from) {
        log = new ReplicatedLog(opened, from, site.firstTerm(), this::onTruncated);
        if (hasJoined()) {
            consensus.open(log);
        }
    }

    @Override
    public void onClosing() {
        if (standby != null) {
            standby.onClosing();
        }
        consensus.close("its log is being replaced");
        log = null;
        dropState();
    }

    @Override
    public boolean isAtRest() {
        return group.offloadThread.isIdle();
    }

    @Override
    public @Nullable Restored<ReplicatedMachine> state() {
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
        if (venue == null
                || !isReady()
                || (group.partition >= venue.listing().partitions() && group.partition != ClusterSpec.ORDER)) {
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
    public List<String> peers() {
        return group.peers.stream().map(peer -> peer.link().peer()).toList();
    }

    public SiteStatus siteStatus() {
        return lease.status(SiteStatus.Part.VOTES);
    }

    /** Whether the venue has left this site for its standby. */
    final boolean hasMoved() {
        Venue venue = leaders.venue();
        return lease.hasEnded() || (venue != null && venue.sites().stage() == Sites.Stage.HANDED_OVER);
    }

    private boolean wasPromoted() {
        Venue venue = latestVenue();
        return standby != null && venue != null && site.runs(venue);
    }

    /** Committed or not. */
    private @Nullable Venue latestVenue() {
        Venue own = state == null ? null : state.venue();
        Venue heard = leaders.venue();
        return own == null || (heard != null && heard.version() > own.version()) ? heard : own;
    }

    private boolean join(long nowNanos) {
        if (standby != null && movesAsStandby != group.ownMoves()) {
            // Only a live site that still commits shows that nobody has voted under its name.
            movesAsStandby = group.ownMoves();
            standby.onClosing();
        }
        if (standby != null && !standby.step(nowNanos)) {
            return false;
        }
        boolean hasNothingToRecover = standby != null && standby.hasCaughtUp();
        standby = null;
        if (!isFormed()) {
            if (!tryToJoin()) {
                return false;
            }
        } else if (log != null) {
            consensus.open(log);
        }
        if (hasNothingToRecover) {
            consensus.found();
        }
        return true;
    }

    private void followStopLease() {
        Venue venue = leaders.venue();
        group.mayStop = venue != null
                && venue.placement().stopLeases().stream()
                        .anyMatch(lease ->
                                lease.process().equals(group.name(group.self)) && lease.holdsAt(condition.uptime()));
        if (group.mayStop && consensus.leader() != null) {
            var _ = handOver("");
        }
    }

    /** A member that is still replaying would hold the lead for seconds without answering anyone. */
    boolean couldServe() {
        return !leaving && !group.mayStop && state != null && visible() - state.position() < SERVES_WITHIN_BYTES;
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
        group.offloadThread.drain();
        state = null;
    }
}
