package kestrel.replication;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import kestrel.log.Archive;
import kestrel.log.Cursor;
import kestrel.log.Log;
import kestrel.log.Restored;
import kestrel.log.SnapshotHeader;
import kestrel.pipeline.ArchiveScope;
import kestrel.pipeline.Host;
import kestrel.pipeline.health.Condition;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.health.Vitals;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.Wiring;
import kestrel.platform.Agent;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.History;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Sites;
import kestrel.protocol.Split;
import kestrel.protocol.Stamp;
import kestrel.protocol.Venue;
import kestrel.replication.consensus.Group;
import kestrel.replication.consensus.Leader;
import kestrel.replication.consensus.ReplicatedLog;
import kestrel.replication.payout.WitnessCourier;
import kestrel.replication.site.PromotionNotice;
import kestrel.replication.site.SitePlanner;
import kestrel.replication.site.SiteRequest;
import kestrel.replication.site.SiteSpec;
import kestrel.replication.site.SiteStatus;
import kestrel.replication.site.StandbyMember;
import kestrel.replication.watch.Fence;
import kestrel.replication.watch.PinKeeper;
import kestrel.replication.watch.StopLeases;
import kestrel.state.Memory;
import kestrel.state.ReplicatedMachine;
import org.jspecify.annotations.Nullable;

/** One member of a funds partition. Its leader decides requests, and the first partition's also changes the venue. */
public final class FundsReplica extends Replica {
    private final VenueClock clock;
    private final LaneReaders laneReaders;
    private final OrderWatch orderWatch;
    private final SplitSteps splitSteps;
    private final PinKeeper pins;
    private final WitnessCourier courier;
    private final VenuePlanner planner;
    private final VenuePublisher publisher;
    private final SitePlanner sitePlanner;
    private final @Nullable PromotionNotice promotionNotice;

    /** Null unless its site is a standby that has not been promoted. */
    private @Nullable StandbyMember standby;

    private long movesAsStandby;

    /** Null once the member takes part in its group. */
    private @Nullable Newcomer newcomer;

    private @Nullable Sequencer sequencer;
    private @Nullable Venue consumersOf;
    private @Nullable List<String> consumers;
    private @Nullable ArchiveScope archiveScope;

    public FundsReplica(
            Host host,
            Leaders leaders,
            Condition condition,
            Fence fence,
            SiteSpec site,
            int partition,
            Function<Memory, ReplicatedMachine> machines,
            Archive archive) {
        super(host, leaders, condition, fence, site, partition, machines, archive);
        publisher = new VenuePublisher(leaders, site);
        clock = new VenueClock(
                host.mesh(),
                group.peers.stream().map(Group.Peer::link).toList(),
                () -> log == null ? 0 : Stamp.micros(log.lastStamp()),
                group::skewMicros);
        laneReaders = new LaneReaders(host.mesh());
        orderWatch = new OrderWatch(group, leaders);
        splitSteps = new SplitSteps(group, leaders);
        pins = new PinKeeper(group, () -> consumersOf = null);
        courier = new WitnessCourier(host.mesh(), site);
        planner = new VenuePlanner(group, census, relocations, new StopLeases(group), splitSteps);
        newcomer = partition == 0 ? null : new Newcomer(group, leaders, store, splitSteps);
        sitePlanner = new SitePlanner(group, lease);
        standby = site.standby() == null || partition > 0
                ? null
                : new StandbyMember(group, site, store, census, new StandbyFrame(this));
        SiteSpec.Standby follower = standby == null ? null : site.standby();
        promotionNotice = follower == null ? null : new PromotionNotice(group, follower);
        serveSites(host.mesh());
        host.mesh().on(MessageType.CLIENT_TRAFFIC, (from, message) -> {
            if (sequencer != null) {
                sequencer.onMessage(from, message);
            }
        });
        host.mesh().onCall(MessageType.ASK_HANDOVER, (_, answer) -> answer.accept(describeHandover()));
        host.mesh().on(MessageType.DEMAND, (_, message) -> {
            if (sequencer != null) {
                sequencer.passStamp(message.i64());
            }
        });
        host.mesh().onLinkChange(link -> {
            if (sequencer != null) {
                sequencer.onLinkClosed(link);
            }
        });
    }

    @Override
    public boolean leads() {
        return sequencer != null;
    }

    public void reportPayouts(Vitals out) {
        Venue led = sequencer == null ? null : sequencer.venue();
        if (led != null
                && led.rulebook().includes(Rulebook.V0_7)
                && (led.witness().exists() || site.needsWitness())) {
            out.add(Vital.PAYOUT_LOG_REACHED, led.witness().exists() && !courier.isWitnessAway());
        }
    }

    /** The history that its log is in, or {@link History#UNKNOWN} while its state may be from before a restore. */
    public long history() {
        Venue venue = state == null || state.position() < visible() || isRefilling() ? null : state.venue();
        return venue == null ? History.UNKNOWN : venue.listing().history();
    }

    @Override
    boolean lead(Leader leader, ReplicatedLog led, long nowNanos) {
        AppliedState applied = sequencer == null && clock.isSet() ? stateToLeadFrom(led) : null;
        if (applied != null && owesHandover(applied)) {
            if (leaders.leader(ClusterSpec.ORDER) != null) {
                appendHandover(leader, led, Objects.requireNonNull(applied.venue()));
            } else if (leader.needsEntry()) {
                // The order log's members wait for a committed venue.
                append(new BatchWriter(0), leader, led);
            }
        } else if (applied != null) {
            beginToLead(leader, led);
        }
        if (sequencer != null && clock.isSet()) {
            // Gateways must have a venue before any reply that was decided under it.
            publisher.publish(state, visible());
            announcer.announceVenue();
            sequencer.step(nowNanos, lease.copied());
            sitePlanner.onCommit(led.commit());
        }
        return false;
    }

    @Override
    public long work(long nowNanos) {
        laneReaders.onShown(watermark());
        long deadline = Math.min(super.work(nowNanos), standby == null ? Agent.IDLE : standby.flush(nowNanos));
        return newcomer != null && newcomer.isAtFork(log, state) ? nowNanos : deadline;
    }

    @Override
    long workAsLeader(long nowNanos) {
        return clock.isSet() ? Objects.requireNonNull(sequencer).work(nowNanos) : Agent.IDLE;
    }

    @Override
    void afterApplying(long nowNanos) {
        publisher.publish(state, visible());
        clock.step(nowNanos);
    }

    @Override
    void tick(long nowNanos) {

        lease.setHeaps(census.heaps());
        if (promotionNotice != null && standby == null) {
            promotionNotice.step(nowNanos);
        }
        tendSplit(nowNanos);
        if (sequencer != null && owesHandover(Objects.requireNonNull(state))) {
            stopLeading();
            announcer.update(group.term(), false, census.isShortOfDisk());
        } else if (sequencer != null) {
            reconfigure(sequencer, nowNanos);
        }
    }

    @Override
    void stopLeading() {
        if (sequencer != null) {
            sequencer.close();
            sequencer = null;
            sitePlanner.onLeadLost();
        }
    }

    @Override
    boolean isFlooded() {
        return sequencer != null && sequencer.isFlooded();
    }

    @Override
    public boolean mayTake(SnapshotHeader offered) {
        return super.mayTake(offered)
                && Newcomer.belongsTo(
                        group.partition,
                        leaders.venue(),
                        offered.stamp(),
                        offered.output().position());
    }

    @Override
    long venueMicros() {
        return clock.bestMicros();
    }

    /** Without its own first entry, a new partition has only a part of the log that it was split from. */
    @Override
    boolean couldServe() {
        return super.couldServe() && log != null && Stamp.partition(log.lastStamp()) == group.partition;
    }

    @Override
    boolean holdsAllItTold() {
        return standby != null ? standby.isLive() : super.holdsAllItTold();
    }

    @Override
    boolean hasJoined() {
        return newcomer == null && standby == null;
    }

    @Override
    public boolean isReady() {
        return newcomer != null ? newcomer.isLive() : super.isReady();
    }

    @Override
    public String waitsFor() {
        if (standby != null) {
            return standby.waitsFor();
        }
        return consensus.leader() != null && state != null && state.venue() != null && owesHandover(state)
                ? "the order log has no leader; start "
                        + String.join(", ", group.host.mesh().spec().members(ClusterSpec.ORDER))
                : super.waitsFor();
    }

    @Override
    public boolean isLive() {
        return standby != null ? standby.isLive() : newcomer != null ? newcomer.isReady() : super.isLive();
    }

    @Override
    public void onLoaded(Restored<ReplicatedMachine> restored) {
        super.onLoaded(restored);
        publisher.onStateLoaded();
    }

    @Override
    public void onLogOpened(Log opened, SnapshotHeader from) {
        super.onLogOpened(opened, from);
        publisher.onLogOpened(visible());
    }

    @Override
    public void onClosing() {
        if (newcomer != null) {
            newcomer.close();
        }
        if (standby != null) {
            standby.onClosing();
        }
        super.onClosing();
    }

    @Override
    public @Nullable Restored<ReplicatedMachine> state() {
        if (sequencer != null) {
            sequencer.sealNow();
        }
        return super.state();
    }

    @Override
    public @Nullable ArchiveScope archiveScope() {
        if (newcomer != null) {
            return ArchiveScope.NOTHING;
        }
        return consumers() == null ? null : archiveScope;
    }

    @Override
    public @Nullable List<String> consumers() {
        if (newcomer != null) {
            return List.of();
        }
        Venue venue = leaders.venue();
        if (venue != null && (consumersOf == null || consumersOf.version() != venue.version())) {
            consumersOf = venue;
            archiveScope = pins.addTo(splitSteps.archiveScope(venue.placement()), venue.placement());
            consumers = new Wiring(group.host.mesh().spec(), venue).fundsConsumers(group.partition);
        }
        return consumers;
    }

    @Override
    public void onLaneReader(Link link) {
        laneReaders.add(link);
    }

    @Override
    public void onConsumerAt(long position) {
        if (sequencer != null) {
            sequencer.onConsumerAt(position);
        }
    }

    @Override
    boolean tryToJoin() {
        Newcomer.Outcome outcome = standby != null
                ? follow(standby)
                : Objects.requireNonNull(newcomer).step(log, state);
        if (outcome == Newcomer.Outcome.WAITS) {
            return false;
        }
        newcomer = null;
        standby = null;
        if (log != null) {
            consensus.open(log);
        }
        if (outcome == Newcomer.Outcome.FOUNDS) {
            consensus.found();
        }
        return true;
    }

    private Newcomer.Outcome follow(StandbyMember member) {
        if (movesAsStandby != group.ownMoves()) {
            // Only a live site that still commits shows that nobody has voted under its name.
            movesAsStandby = group.ownMoves();
            member.onClosing();
        }
        if (!member.step(group.host.platform().nanos())) {
            return Newcomer.Outcome.WAITS;
        }
        return member.hasCaughtUp() ? Newcomer.Outcome.FOUNDS : Newcomer.Outcome.RECOVERS;
    }

    private void serveSites(Mesh mesh) {
        mesh.onCall(
                MessageType.ASK_SITES, (_, answer) -> answer.accept(siteStatus().write()));
        mesh.onCall(MessageType.ASK_STANDBY_HAS, (_, answer) -> {
            // A standby that is attached later has all that came before.
            boolean isUnbound = sequencer != null && !sequencer.venue().sites().isBound();
            answer.accept(lease.standbyHas(isUnbound ? watermark() : 0).write());
        });
        mesh.onCall(MessageType.CHANGE_SITES, (question, answer) -> {
            Consumer<String> tell = why -> answer.accept(new Encoder().text(why));
            if (standby != null) {
                standby.onRequest(SiteRequest.read(question), tell);
            } else {
                sitePlanner.onRequest(SiteRequest.read(question), sequencer == null ? null : sequencer.venue(), tell);
            }
        });
        mesh.onCall(MessageType.ASK_COMMIT, (_, answer) -> {
            if (sequencer == null || log == null) {
                answer.accept(new Encoder(0));
            } else {
                sitePlanner.onAskCommit(log.log.end(), answer);
                sequencer.passStamp(log.lastStamp() + 1);
            }
        });
    }

    @Override
    public SiteStatus siteStatus() {
        if (standby != null) {
            return standby.status();
        }
        // A leader speaks for its site only once what it has decided of the two has committed.
        Venue venue = leaders.venue();
        if (venue != null && venue.sites().stage() == Sites.Stage.FOLLOWING) {
            return lease.status(SiteStatus.Part.TAKES_OVER);
        }
        boolean speaks = sequencer != null
                && venue != null
                && venue.sites().equals(sequencer.venue().sites());
        return lease.status(speaks ? SiteStatus.Part.LEADS : SiteStatus.Part.VOTES);
    }

    private void beginToLead(Leader leader, ReplicatedLog led) {
        Venue logged = Objects.requireNonNull(Objects.requireNonNull(state).venue());
        if (!site.runs(logged)) {
            // In a leadership of its own, since that one is wired to the other site's processes.
            Sequencer once = newSequencer();
            once.configure(site.takeOver(
                    logged,
                    led.lastStamp(),
                    clock.micros(),
                    group.host.platform().random()));
            once.close();
            group.note("takes the venue over from the other site");
        } else if (logged.sites().stage() != Sites.Stage.HANDED_OVER) {
            sequencer = newSequencer();
        } else if (leader.needsEntry()) {
            // An earlier leader's hand-over commits only with an entry of this term.
            append(new BatchWriter(0), leader, led);
        }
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
            boolean canDivide = sequencer != null
                    && sequencer.isPastSplit()
                    && (!group.host.mesh().spec().hasOrderLog() || leaders.leader(ClusterSpec.ORDER) != null);
            splitSteps.report(split, isLive() && (newcomer != null || canDivide));
        } else {
            boolean divided = sequencer != null
                    && isLive()
                    && sequencer.venue().ownership().partitions() > split.partition()
                    && publisher.hasCommitted(sequencer.venue(), visible())
                    && isOrdered(publisher.stamp());
            splitSteps.report(
                    split,
                    divided && splitSteps.isPastHeadStart(split, Stamp.micros(watermark()) - clock.micros(), nowNanos));
        }
    }

    private void reconfigure(Sequencer leading, long nowNanos) {
        Venue current = leading.venue();
        Venue next = group.partition == 0 ? planner.plan(current, nowNanos) : leaders.venue();
        if (next == null && group.partition == 0 && admitted) {
            next = sitePlanner.plan(current, nowNanos);
        }
        if (next == null || next.version() <= current.version()) {
            return;
        }
        // Otherwise the death of that batch's partition would hold up this one's. The order log's own repair may need a
        // venue.
        if (group.partition > 0 && !isOrdered(leaders.venueStamp()) && !census.isMatchingStalled()) {
            return;
        }
        if (next.ownership().partitions() == current.ownership().partitions()) {
            leading.passStamp(leaders.venueStamp());
            leading.configure(next);
            if (next.sites().stage() == Sites.Stage.HANDED_OVER) {
                stopLeading();
            }
        } else if (leading.isPastSplit()) {
            divide(next);
        }
    }

    /**
     * Logs a venue with one more partition, in a batch and a leadership of its own. As after an election, clients resend what was
     * waiting, so nothing that was begun for an account is finished after it has moved.
     */
    private void divide(Venue next) {
        stopLeading();
        Sequencer once = newSequencer();
        once.passStamp(leaders.venueStamp());
        if (Objects.requireNonNull(state).handover() == null
                && group.host.mesh().spec().hasOrderLog()) {
            once.handOver();
        }
        once.configure(next);
        once.close();
        announcer.update(group.term(), false, census.isShortOfDisk());
    }

    /** Whether the lanes are sure to get the batch with this stamp, of any partition, whichever partitions fail. */
    private boolean isOrdered(long batchStamp) {
        return Objects.requireNonNull(state).handover() == null
                || orderWatch.receipt().covers(batchStamp);
    }

    /** See {@link OrderFounding}. */
    private Encoder describeHandover() {
        Encoder out = new Encoder(1);
        if (log == null || state == null || state.venue() == null) {
            return out;
        }
        boolean isFinal = state.handover() != null && state.position() <= visible();
        boolean speaksForVenue = group.partition == 0
                && consensus.leader() != null
                && state.position() == log.log.end()
                && group.host.mesh().spec().hasOrderLog();
        return isFinal || speaksForVenue ? out.flag(state.handover() != null) : out;
    }

    private boolean owesHandover(AppliedState applied) {
        return applied.handover() == null
                && Objects.requireNonNull(applied.venue()).ownership().partitions() > 1
                && group.host.mesh().spec().hasOrderLog();
    }

    /** An entry of its own, which the member applies as a follower would before it decides anything. */
    private void appendHandover(Leader leader, ReplicatedLog led, Venue venue) {
        Split split = venue.placement().pendingSplit();
        // Only the two halves know that the lanes have met a fork.
        boolean knowsFork = split != null && (split.from() == group.partition || split.partition() == group.partition);
        BatchWriter entry = new BatchWriter(venue.listing().lanes())
                .handOver(
                        (knowsFork ? venue.ownership() : venue.listing()).partitions(),
                        new Cursor(led.log.end(), led.log.endChain()));
        append(entry, leader, led);
    }

    private void append(BatchWriter batch, Leader leader, ReplicatedLog led) {
        Encoder entry = batch.finish(leader.epoch(), led.log.end() - led.commit());
        led.append(Stamp.next(led.lastStamp(), clock.micros(), group.partition), new Decoder().wrap(entry));
    }

    private Sequencer newSequencer() {
        return new Sequencer(
                group,
                Objects.requireNonNull(consensus.leader()),
                Objects.requireNonNull(log),
                Objects.requireNonNull(state),
                census,
                courier,
                laneReaders,
                orderWatch,
                leaders,
                clock);
    }
}
