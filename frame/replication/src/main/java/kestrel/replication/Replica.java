package kestrel.replication;

import java.util.ArrayList;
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
import kestrel.pipeline.StoreOwner;
import kestrel.pipeline.health.Condition;
import kestrel.pipeline.health.Health;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.health.Vitals;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Mesh;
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
import kestrel.replication.MemberRole.Follower;
import kestrel.replication.MemberRole.Forming;
import kestrel.replication.MemberRole.Leader;
import kestrel.replication.MemberRole.Learner;
import kestrel.replication.MemberRole.Standby;
import kestrel.replication.consensus.Consensus;
import kestrel.replication.consensus.Group;
import kestrel.replication.consensus.Membership;
import kestrel.replication.consensus.ReplicatedLog;
import kestrel.replication.site.SiteLease;
import kestrel.replication.site.SitePlanner;
import kestrel.replication.site.SiteSpec;
import kestrel.replication.site.SiteStatus;
import kestrel.replication.site.StandbyMember;
import kestrel.replication.watch.SupersededGuard;
import kestrel.state.Invariant;
import kestrel.state.Memory;
import kestrel.state.ReplicatedMachine;
import org.jspecify.annotations.Nullable;

/**
 * One of the three members of a replicated log: the frame's {@link Store} under {@link Consensus}, in one {@link MemberRole} at a
 * time. A subclass says how its group is formed, and what its leader appends.
 *
 * <p>Invariants, which {@link #checkInvariants} checks in every turn:
 *
 * <ul>
 *   <li>A learner has not been elected.
 *   <li>The state holds no entry that the log lacks.
 *   <li>A leader is the elected member of its term, and has the log and the state with which it took over.
 *   <li>A leader's state holds its whole log.
 * </ul>
 *
 * @param <A> what writes a leader's entries
 */
public abstract sealed class Replica<A extends LogAuthor> implements Source, StoreOwner<ReplicatedMachine>
        permits FundsReplica, OrderReplica {
    /** A log that FIX keeps busy is trimmed by a gigabyte at a time, and each segment that is not kept has to be written as zeros again. */
    private static final int SPARE_SEGMENTS = 16;

    private static final long LIVE_WITHIN_BYTES = 256 * 1024;
    private static final long SERVES_WITHIN_BYTES = 4 << 20;
    private static final String MOVED =
            "the venue has moved to another site, so this one confirms nothing more. To make it the new"
                    + " standby, run kestrel standby init there, with this folder as --out. ";

    final Group group;
    final Leaders leaders;
    final Store<ReplicatedMachine> store;
    final Consensus consensus;
    final SiteSpec site;
    final SiteLease lease;
    final SitePlanner sitePlanner;
    final Announcer announcer;
    final Healing healing;
    final Relocations relocations;
    final CommittedPins sourcePins;
    private final SupersededGuard guard;
    private final Function<Memory, ReplicatedMachine> machines;
    private final LogPlayer player;
    private final RecentDirectories directories = new RecentDirectories();

    /** Null until the store has opened it, and while it is being replaced. */
    @Nullable
    ReplicatedLog log;
    /** Null while it is being loaded. */
    @Nullable
    AppliedState state;

    /** Whether the guard and the site's lease let the member take part in this turn. */
    boolean admitted;

    private final List<Runnable> undoListeners = new ArrayList<>();
    private MemberRole<A> role;
    private long movesAsStandby;
    private boolean leaving;

    Replica(
            Host host,
            Leaders leaders,
            Condition condition,
            SupersededGuard guard,
            SiteSpec site,
            int partition,
            Function<Memory, ReplicatedMachine> machines,
            Archive archive) {
        this.leaders = leaders;
        this.guard = guard;
        this.site = site;
        this.machines = machines;
        group = new Group(host, partition);
        relocations = new Relocations(host, leaders);
        announcer = new Announcer(host.mesh(), leaders);
        sourcePins = new CommittedPins(host.mesh());

        Tuning tuning = host.tuning();
        int segmentBytes = (int) tuning.get(Setting.FUNDS_SEGMENT_BYTES);
        // Spares count against the budget, and trimming does not free them.
        int spares = (int) Math.min(SPARE_SEGMENTS, tuning.get(Setting.DISK_BUDGET_BYTES) / 16 / segmentBytes);
        LogOptions options = new LogOptions(segmentBytes, (int) tuning.get(Setting.FUNDS_CACHE_BYTES), spares);
        store = new Store<>(host, ServiceNames.funds(partition), options, 0, archive, this);
        consensus = new Consensus(group, store, this::stopLeading, this::couldServe, this::venueMicros);
        consensus.skipToTerm(site.firstTerm());
        lease = new SiteLease(group, site);
        healing = new Healing(group, leaders, consensus, condition, announcer);
        sitePlanner = new SitePlanner(group, lease, healing.detector::lacksGroup);
        boolean isCopied =
                site.standby() != null && site.standby().followed().groups().contains(partition);
        role = isCopied
                ? new Standby<>(new StandbyMember(group, site, store, healing.health, new StandbyFrame(this)))
                : firstLiveRole();
        player = new LogPlayer(store, group.offloadThread, group.spareThread, () -> state);
        host.add(store.service(), this);
        serve(host.mesh());
    }

    private void serve(Mesh mesh) {
        mesh.onCall(
                MessageType.ASK_STANDBY_HAS,
                (_, answer) ->
                        answer.accept(lease.standbyHas(stampBeforeStandby()).write()));
        mesh.onCall(MessageType.ASK_COMMIT, (_, answer) -> {
            if (role instanceof Leader<A>(Mandate mandate, A author)) {
                sitePlanner.onAskCommit(mandate.log().log.end(), answer);
                causeEntryAfter(author, mandate.log().lastStamp() + 1);
            } else {
                answer.accept(new Encoder(0));
            }
        });
        mesh.onCall(
                MessageType.HAND_OVER,
                (question, answer) -> answer.accept(new Encoder().text(handOver(question.text()))));
        mesh.onCall(MessageType.QUORUM_VIEW, (_, answer) -> {
            Encoder out = new Encoder();
            consensus.quorumView(healing.health.present()).write(out);
            answer.accept(out);
        });
        mesh.onCall(MessageType.ASK_LAST_STAMP, (_, answer) -> {
            answer.accept(
                    describeEnd(log != null && holdsAllItAcknowledged() ? Math.max(1, log.lastSlicesStamp()) : 0));
        });
    }

    private boolean holdsAllItAcknowledged() {
        return switch (role) {
            case Standby<A>(StandbyMember standby) -> standby.isLive();
            case Forming<A> _ -> false;
            case Follower<A> _, Leader<A> _ -> consensus.isCurrent();
        };
    }

    /** The answer to {@link MessageType#ASK_LAST_STAMP}. */
    Encoder describeEnd(long lastSlicesStamp) {
        return new Encoder().i64(lastSlicesStamp);
    }

    /** Its partition's number, or {@link ClusterSpec#ORDER}. */
    public int partition() {
        return group.partition;
    }

    public void reportElections(Vitals out) {
        out.add(Vital.FUNDS_ELECTIONS_TOTAL, store.service(), group.term() - site.firstTerm());
        if (consensus.suspicionNanos() > 0) {
            out.add(Vital.FUNDS_SUSPICION_SECONDS, store.service(), consensus.suspicionNanos() / 1000);
        }
    }

    /** Runs the machine. */
    public OffloadThread offloadThread() {
        return group.offloadThread;
    }

    /** Whether it has been elected, and decides what the log holds. */
    public final boolean leads() {
        return role instanceof Leader;
    }

    /** Has this run whenever entries have been undone, while the state is at the end of the log. */
    public final void afterUndo(Runnable listener) {
        undoListeners.add(listener);
    }

    final MemberRole<A> role() {
        return role;
    }

    /** A turn of a {@link Forming} member. */
    abstract Formation form();

    /** For an elected member that has applied its whole log. Returns null until it can decide, and may append meanwhile. */
    abstract @Nullable A takeOver(Mandate mandate);

    /** The part of a leader's turn before the log is sent to the followers. Returns whether it could do more at once. */
    abstract boolean lead(A author, long nowNanos);

    /** The part of a leader's turn that no request waits for. Returns when the next is due. */
    abstract long workAsLeader(A author, long nowNanos);

    /** Upkeep, some twenty times a second. */
    abstract void tick(long nowNanos);

    /** Lets go of what the logs that this one reads hold before those cursors, which have committed. */
    abstract void pinSources(FeedbackCursors.Sample committed);

    /** Has an entry with a later stamp logged soon. */
    abstract void causeEntryAfter(A author, long stamp);

    /** For a leader whose venue has no attached standby, its commit: one that is attached later has all up to there. Otherwise zero. */
    abstract long stampBeforeStandby();

    /** Runs while consensus still has the member as its leader, so the author may append its last entry. */
    final void stopLeading() {
        if (role instanceof Leader<A> leader) {
            leader.author().close();
            become(new Follower<>());
        }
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
        return role instanceof Learner || (log != null && membership().counts(group.self));
    }

    private Membership membership() {
        return log == null ? Membership.ALL : Membership.of(log.tail().epoch());
    }

    /** Whether the disks of the processes that this member hears from, itself included, leave no room for orders. */
    public boolean isAnyDiskShort(Health own) {
        healing.health.setOwn(own);
        return healing.health.isShortOfDisk();
    }

    /** The part of a turn that requests wait for: committing, sealing and replicating. */
    public long replicate(long nowNanos) {
        checkInvariants();
        if (role instanceof Learner) {
            group.incarnations.step(nowNanos);
        }
        boolean leased = lease.admits(latestVenue(), visible(), watermark(), nowNanos);
        admitted = guard.admits(leaders.venue(), nowNanos) && leased;
        if (!admitted && wasPromoted()) {
            // It takes no part by this, but no longer takes itself for a standby's member.
            learn(nowNanos);
        }
        boolean ended = guard.hasEnded() || lease.hasEnded();
        if (ended) {
            consensus.close("its history is over");
        }
        if (ended || guard.staysDown() || lease.hasLapsed()) {
            consensus.stepDown("its site has no lease");
            announcer.update(group.term(), false, false);
            announcer.vouch(false);
        }
        if (!admitted) {
            return Agent.IDLE;
        }
        learn(nowNanos);
        long deadline = role instanceof Learner ? Agent.IDLE : consensus.step(nowNanos);
        var elected = consensus.leader();
        if (elected != null && log != null) {
            takeOverIfApplied(elected, log);
            if (role instanceof Leader<A> leader && lead(leader.author(), nowNanos)) {
                deadline = nowNanos;
            }
            deadline = Math.min(deadline, elected.replicate(nowNanos));
            log.log.flush();
        }
        if (leads()) {
            sitePlanner.onCommit(visible());
        } else {
            sitePlanner.onLeadLost();
        }
        announcer.update(group.term(), leads(), healing.health.isShortOfDisk());
        announcer.vouch(consensus.isCurrent() && (leads() || couldServe()));
        return deadline;
    }

    /** The rest of a turn: applying entries or feedback, and upkeep. */
    public long work(long nowNanos) {
        long deadline = switch (role) {
            case Learner<A> _, Follower<A> _ -> player.step(log, consensus.leader() != null, nowNanos);
            case Leader<A> leader -> admitted ? workAsLeader(leader.author(), nowNanos) : Agent.IDLE;
        };
        afterApplying(nowNanos);
        if (role instanceof Standby<A>(StandbyMember standby)) {
            deadline = Math.min(deadline, standby.flush(nowNanos));
        }
        deadline = Math.min(deadline, healing.watch(role, isLive() && couldServe(), nowNanos));
        long end = log == null ? 0 : log.log.end();
        if (healing.health.step(nowNanos)) {
            healing.tick(role, admitted, membership(), progress().stateBytes(), nowNanos);
            lease.setHeaps(healing.health.heaps());
            if (hasMoved()) {
                announcer.tellOfMove();
            }
            tick(nowNanos);
            // Until a member is live, its log may be of a history that has been given up.
            FeedbackCursors.Sample committed =
                    admitted && isLive() ? sourcePins.due(state, watermark(), nowNanos) : null;
            if (committed != null) {
                pinSources(committed);
            }
        }
        deadline = Math.min(deadline, Math.min(store.step(nowNanos), healing.watchForDeaths(end, nowNanos)));
        // A change of venue or the start of a snapshot seals the open batch, which must then be sent.
        return log != null && log.log.end() != end ? nowNanos : deadline;
    }

    /** In each turn, once the machine has been given its work. */
    void afterApplying(long nowNanos) {}

    /** The time that an entry would get now, or zero if the log's stamps follow no clock of its members. */
    long venueMicros() {
        return 0;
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
        return role instanceof Standby<A>(StandbyMember standby)
                ? standby.isLive()
                : consensus.isCurrent() && !lease.hasLapsed() && !hasMoved();
    }

    @Override
    public String deadEnd() {
        String cause = guard.staysDown() ? guard.describe() : hasMoved() ? MOVED : consensus.deadEnd();
        return cause == null ? "" : store.service() + " stays down: " + cause;
    }

    @Override
    public String waitsFor() {
        return switch (role) {
            case Standby<A>(StandbyMember standby) -> standby.waitsFor();
            case Forming<A> _ -> "";
            case Follower<A> _, Leader<A> _ ->
                hasMoved()
                        ? ""
                        : lease.hasLapsed()
                                ? lease.describeLapse()
                                : Objects.requireNonNullElse(consensus.waitsFor(), "");
        };
    }

    @Override
    public boolean isBusy() {
        // A member that is still replaying has long turns, and feeding shards would slow both them and it.
        return !couldServe() || healing.detector.shouldNotFeed();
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
        if (!(role instanceof Learner)) {
            consensus.open(log);
        }
    }

    @Override
    public void onClosing() {
        if (role instanceof Standby<A>(StandbyMember standby)) {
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
        if (role instanceof Leader<A> leader) {
            leader.author().sealNow();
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
    public boolean isAtStandby() {
        return role instanceof Standby;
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
        return role instanceof Standby && venue != null && site.runs(venue);
    }

    /** Committed or not. */
    private @Nullable Venue latestVenue() {
        Venue own = state == null ? null : state.venue();
        Venue heard = leaders.venue();
        return own == null || (heard != null && heard.version() > own.version()) ? heard : own;
    }

    /** A learner's turn, in which it may become a follower. */
    private void learn(long nowNanos) {
        boolean hasNothingToRecover = false;
        if (role instanceof Standby<A>(StandbyMember standby)) {
            if (movesAsStandby != group.ownMoves()) {
                // Only a live site that still commits shows that nobody has voted under its name.
                movesAsStandby = group.ownMoves();
                standby.onClosing();
            }
            if (!standby.step(nowNanos)) {
                return;
            }
            hasNothingToRecover = standby.hasCaughtUp();
            become(firstLiveRole());
            if (role instanceof Follower) {
                joinConsensus(hasNothingToRecover);
            }
        }
        Formation formation = role instanceof Forming ? form() : Formation.WAITS;
        if (formation != Formation.WAITS) {
            become(new Follower<>());
            joinConsensus(hasNothingToRecover || formation == Formation.FOUNDS);
        }
    }

    private MemberRole<A> firstLiveRole() {
        return group.partition == 0 ? new Follower<>() : new Forming<>();
    }

    private void joinConsensus(boolean hasNothingToRecover) {
        if (log != null) {
            consensus.open(log);
        }
        if (hasNothingToRecover) {
            consensus.found();
        }
    }

    private void takeOverIfApplied(kestrel.replication.consensus.Leader elected, ReplicatedLog led) {
        if (role instanceof Follower
                && state != null
                && state.position() == led.log.end()
                && !consensus.isHandingOver()) {
            Mandate mandate = new Mandate(elected, led, state);
            A author = takeOver(mandate);
            if (author != null) {
                become(new Leader<>(mandate, author));
            }
        }
    }

    private void become(MemberRole<A> next) {
        Invariant.check(role.mayBecome(next), "a member changes its role only as MemberRole allows");
        role = next;
    }

    private void checkInvariants() {
        Invariant.check(
                state == null || (log != null && state.givenUpTo() <= log.log.end()),
                "the state holds no entry that the log lacks");
        switch (role) {
            case Learner<A> _ -> Invariant.check(consensus.leader() == null, "a learner has not been elected");
            case Follower<A> _ -> {}
            case Leader<A>(Mandate mandate, var _) -> {
                Invariant.check(
                        mandate.leader().equals(consensus.leader())
                                && mandate.log().equals(log)
                                && mandate.state().equals(state),
                        "a leader has the term, the log and the state with which it took over");
                Invariant.check(
                        mandate.state().position() == mandate.log().log.end(), "a leader's state holds its whole log");
            }
        }
    }

    /** A member that is still replaying would hold the lead for seconds without answering anyone. */
    boolean couldServe() {
        return !leaving && !group.mayStop && state != null && visible() - state.position() < SERVES_WITHIN_BYTES;
    }

    /** Only a new leader's entries cut the log. Until then a deposed leader keeps its state, since its entries may yet commit. */
    private void onTruncated(long position) {
        group.reached(RarePath.LOG_TRUNCATED);
        if (state == null || state.givenUpTo() <= position) {
            return;
        }
        long startNanos = group.host.platform().nanos();
        long bytes = state.givenUpTo() - position;
        group.offloadThread.drain();
        store.forgetStateAfter(position);
        state.undoToEndOf(Objects.requireNonNull(log));
        group.reached(RarePath.ENTRIES_UNDONE);
        group.note("undid " + bytes + " bytes of entries that did not commit, in "
                + (group.host.platform().nanos() - startNanos) / 1000 + " microseconds");
        undoListeners.forEach(Runnable::run);
    }

    /** The store then cancels its snapshot, which changes the machine's memory. */
    private void dropState() {
        group.offloadThread.drain();
        state = null;
    }
}
