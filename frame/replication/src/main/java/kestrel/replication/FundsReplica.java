package kestrel.replication;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import kestrel.log.Archive;
import kestrel.log.Log;
import kestrel.log.Restored;
import kestrel.log.SnapshotHeader;
import kestrel.pipeline.ArchiveScope;
import kestrel.pipeline.Host;
import kestrel.pipeline.health.Condition;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.health.Vitals;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Wiring;
import kestrel.platform.Agent;
import kestrel.protocol.Encoder;
import kestrel.protocol.History;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Sites;
import kestrel.protocol.Split;
import kestrel.protocol.Stamp;
import kestrel.protocol.Venue;
import kestrel.replication.MemberRole.Follower;
import kestrel.replication.MemberRole.Forming;
import kestrel.replication.MemberRole.Leader;
import kestrel.replication.MemberRole.Learner;
import kestrel.replication.MemberRole.Standby;
import kestrel.replication.consensus.Group;
import kestrel.replication.payout.WitnessCourier;
import kestrel.replication.payout.WitnessHandOver;
import kestrel.replication.site.PromotionNotice;
import kestrel.replication.site.SiteRequest;
import kestrel.replication.site.SiteSpec;
import kestrel.replication.site.SiteStatus;
import kestrel.replication.site.StandbyMember;
import kestrel.replication.watch.PinKeeper;
import kestrel.replication.watch.StopLeases;
import kestrel.replication.watch.SupersededGuard;
import kestrel.state.Memory;
import kestrel.state.ReplicatedMachine;
import org.jspecify.annotations.Nullable;

/** One member of a funds partition. Its leader decides requests, and the first partition's also changes the venue. */
public final class FundsReplica extends Replica<Sequencer> {
    private final VenueClock clock;
    private final OrderWatch orderWatch;
    private final SplitSteps splitSteps;
    private final PinKeeper pins;
    private final WitnessCourier courier;
    private final WitnessHandOver witnessHandOver;
    private final VenuePlanner planner;
    private final VenuePublisher publisher;
    private final FundsTakeover takeover;
    private final FeedbackPlan feedbackPlan;
    private final NewPartitionMember newcomer;
    private final @Nullable PromotionNotice promotionNotice;

    private @Nullable Wiring namingWiring;
    private @Nullable Venue consumersOf;
    private @Nullable List<String> consumers;
    private @Nullable ArchiveScope archiveScope;

    public FundsReplica(
            Host host,
            Leaders leaders,
            Condition condition,
            SupersededGuard guard,
            SiteSpec site,
            int partition,
            Function<Memory, ReplicatedMachine> machines,
            Archive archive) {
        super(host, leaders, condition, guard, site, partition, machines, archive);
        publisher = new VenuePublisher(leaders, site);
        afterUndo(publisher::forgetState);
        clock = new VenueClock(
                host.mesh(),
                group.peers.stream().map(Group.Peer::link).toList(),
                () -> log == null ? 0 : Stamp.micros(log.lastStamp()),
                group::skewMicros);
        orderWatch = new OrderWatch(group, leaders);
        feedbackPlan = new FeedbackPlan(group);
        splitSteps = new SplitSteps(group, leaders);
        pins = new PinKeeper(group, () -> consumersOf = null);
        courier = new WitnessCourier(host.mesh(), site);
        witnessHandOver = new WitnessHandOver(group, consensus, courier);
        planner = new VenuePlanner(group, healing.health, relocations, new StopLeases(group), splitSteps);
        newcomer = new NewPartitionMember(group, leaders, store, splitSteps);
        takeover = new FundsTakeover(group, leaders, site, clock, orderWatch, this::newSequencer);
        SiteSpec.Standby follower = partition == 0 ? site.standby() : null;
        promotionNotice = follower == null ? null : new PromotionNotice(group, follower);
        serveSites(host.mesh());
        host.mesh().on(MessageType.CLIENT_TRAFFIC, (from, message) -> {
            if (role() instanceof Leader(var _, Sequencer sequencer)) {
                sequencer.onMessage(from, message);
            }
        });
        host.mesh().onCall(MessageType.ASK_HANDOVER, (_, answer) -> answer.accept(describeHandover()));
        host.mesh().on(MessageType.DEMAND, (_, message) -> {
            if (role() instanceof Leader(var _, Sequencer sequencer)) {
                sequencer.passStamp(message.i64());
            }
        });
        host.mesh().onLinkChange(link -> {
            if (role() instanceof Leader(var _, Sequencer sequencer)) {
                sequencer.onLinkClosed(link);
            }
        });
    }

    public void reportPayouts(Vitals out) {
        if (role() instanceof Leader(var _, Sequencer sequencer)) {
            Venue led = sequencer.venue();
            if (led.rulebook().includes(Rulebook.V0_7) && (led.witness().exists() || site.needsWitness())) {
                out.add(Vital.PAYOUT_LOG_REACHED, led.witness().exists() && !courier.isWitnessAway());
            }
        }
    }

    /** The history that its log is in, or {@link History#UNKNOWN} while its state may be from before a restore. */
    public long history() {
        Venue venue = state == null || state.position() < visible() || isRefilling() ? null : state.venue();
        return venue == null ? History.UNKNOWN : venue.listing().history();
    }

    @Override
    Formation form() {
        return newcomer.step(log, state);
    }

    @Override
    @Nullable
    Sequencer takeOver(Mandate mandate) {
        if (!clock.isSet() || !takeover.step(mandate)) {
            return null;
        }
        // Clients resend while the sequencer is set up. Nothing that they send is read before the next turn.
        announcer.update(group.term(), true, healing.health.isShortOfDisk());
        group.host.mesh().flush();
        return newSequencer(mandate);
    }

    @Override
    boolean lead(Sequencer sequencer, long nowNanos) {
        if (clock.isSet()) {
            // Gateways must have a venue before any reply that was decided under it.
            publisher.publish(state, visible());
            announcer.announceVenue();
            sequencer.step(nowNanos, lease.copied());
        }
        return false;
    }

    @Override
    public long work(long nowNanos) {
        long deadline = super.work(nowNanos);
        return role() instanceof Forming && newcomer.isAtFork(log, state) ? nowNanos : deadline;
    }

    @Override
    long workAsLeader(Sequencer sequencer, long nowNanos) {
        return clock.isSet() ? sequencer.work(nowNanos) : Agent.IDLE;
    }

    @Override
    void afterApplying(long nowNanos) {
        publisher.publish(state, visible());
        clock.step(nowNanos);
    }

    @Override
    void tick(long nowNanos) {
        if (promotionNotice != null && !(role() instanceof Standby)) {
            promotionNotice.step(nowNanos);
        }
        tendSplit(nowNanos);
        Venue venue = leaders.venue();
        if (venue != null && role() instanceof Follower) {
            feedbackPlan.prepare(venue);
        }
        if (role() instanceof Leader(Mandate mandate, Sequencer sequencer)) {
            reconfigure(mandate, sequencer, nowNanos);
            witnessHandOver.step(nowNanos);
        }
    }

    /** The name is that of the cursors' own venue, so that what was taken after a split is not pinned under the name from before it. */
    @Override
    void pinSources(FeedbackCursors.Sample committed) {
        Venue venue = leaders.venue();
        Venue then = committed.venue();
        if (venue == null || then == null || role() instanceof Forming) {
            return;
        }
        if (namingWiring == null || namingWiring.venue().version() != then.version()) {
            namingWiring = new Wiring(group.host.mesh().spec(), then);
        }
        String consumer = namingWiring.feedbackConsumer(group.partition);
        int shards = venue.listing().shards();
        for (int source = 0; source <= shards && source < committed.cursors().size(); source++) {
            int index = source < shards ? source : venue.placement().settlementIndex();
            sourcePins.pin(
                    ServiceNames.derived(index, shards),
                    venue.placement().twins().get(index),
                    consumer,
                    committed.cursors().get(source).position());
        }
    }

    @Override
    public boolean mayTake(SnapshotHeader offered) {
        return super.mayTake(offered)
                && NewPartitionMember.belongsTo(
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
    void causeEntryAfter(Sequencer sequencer, long stamp) {
        sequencer.passStamp(stamp);
    }

    @Override
    long stampBeforeStandby() {
        return role() instanceof Leader(var _, Sequencer sequencer)
                        && !sequencer.venue().sites().isBound()
                ? watermark()
                : 0;
    }

    @Override
    public boolean isReady() {
        return role() instanceof Forming ? newcomer.isLive() : super.isReady();
    }

    @Override
    public String waitsFor() {
        return consensus.leader() != null && state != null && FundsTakeover.owesHandover(state)
                ? "the order log has no leader; start "
                        + String.join(", ", group.host.mesh().spec().members(ClusterSpec.ORDER))
                : super.waitsFor();
    }

    @Override
    public boolean isLive() {
        return role() instanceof Forming ? newcomer.isReady() : super.isLive();
    }

    @Override
    public void onLoaded(Restored<ReplicatedMachine> restored) {
        super.onLoaded(restored);
        publisher.forgetState();
    }

    @Override
    public void onLogOpened(Log opened, SnapshotHeader from) {
        super.onLogOpened(opened, from);
        publisher.onLogOpened(visible());
    }

    @Override
    public void onClosing() {
        newcomer.close();
        super.onClosing();
    }

    @Override
    public @Nullable ArchiveScope archiveScope() {
        if (role() instanceof Forming) {
            return ArchiveScope.NOTHING;
        }
        return consumers() == null ? null : archiveScope;
    }

    @Override
    public @Nullable List<String> consumers() {
        if (role() instanceof Forming) {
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
    public void onConsumerAt(long position) {
        if (role() instanceof Leader(var _, Sequencer sequencer)) {
            sequencer.onConsumerAt(position);
        }
    }

    private void serveSites(Mesh mesh) {
        mesh.onCall(
                MessageType.ASK_SITES, (_, answer) -> answer.accept(siteStatus().write()));
        mesh.onCall(MessageType.CHANGE_SITES, (question, answer) -> {
            Consumer<String> tell = why -> answer.accept(new Encoder().text(why));
            SiteRequest request = SiteRequest.read(question);
            switch (role()) {
                case Standby(StandbyMember standby) -> standby.onRequest(request, tell);
                case Forming<?> _, Follower<?> _ -> sitePlanner.onRequest(request, null, tell);
                case Leader(var _, Sequencer sequencer) -> sitePlanner.onRequest(request, sequencer.venue(), tell);
            }
        });
    }

    @Override
    public SiteStatus siteStatus() {
        if (role() instanceof Standby(StandbyMember standby)) {
            return standby.status();
        }
        // A leader speaks for its site only once what it has decided of the two has committed.
        Venue venue = leaders.venue();
        if (venue != null && venue.sites().stage() == Sites.Stage.FOLLOWING) {
            return lease.status(SiteStatus.Part.TAKES_OVER);
        }
        boolean speaks = role() instanceof Leader(var _, Sequencer sequencer)
                && venue != null
                && venue.sites().equals(sequencer.venue().sites());
        return lease.status(speaks ? SiteStatus.Part.LEADS : SiteStatus.Part.VOTES);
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
            boolean canDivide = role() instanceof Leader(var _, Sequencer sequencer)
                    && sequencer.isPastSplit()
                    && leaders.leader(ClusterSpec.ORDER) != null;
            splitSteps.report(split, isLive() && ((role() instanceof Learner && group.partition > 0) || canDivide));
        } else {
            boolean divided = role() instanceof Leader(Mandate mandate, Sequencer sequencer)
                    && isLive()
                    && sequencer.venue().ownership().partitions() > split.partition()
                    && publisher.hasCommitted(sequencer.venue(), visible())
                    && orderWatch.isOrdered(mandate.state(), publisher.stamp());
            splitSteps.report(
                    split,
                    divided && splitSteps.isPastHeadStart(split, Stamp.micros(watermark()) - clock.micros(), nowNanos));
        }
    }

    private void reconfigure(Mandate mandate, Sequencer leading, long nowNanos) {
        Venue current = leading.venue();
        Venue next = group.partition == 0 ? planner.plan(current, nowNanos) : leaders.venue();
        if (next == null && group.partition == 0 && admitted) {
            next = sitePlanner.plan(current, leaders.takenVersions(), nowNanos);
        }
        if (next == null || next.version() <= current.version()) {
            return;
        }
        // Otherwise the death of that batch's partition would hold up this one's.
        if (group.partition > 0 && !orderWatch.isOrdered(mandate.state(), leaders.venueStamp())) {
            if (healing.health.isMatchingStalled()) {
                leading.stopAsIn(next);
            }
            return;
        }
        if (next.ownership().partitions() == current.ownership().partitions()) {
            leading.passStamp(leaders.venueStamp());
            leading.configure(next);
            if (FundsTakeover.isStoppedBy(next, group.partition)) {
                stopLeading();
            }
        } else if (leading.isPastSplit()) {
            divide(mandate, next);
        }
    }

    /**
     * Logs a venue with one more partition, in a batch and a leadership of its own. As after an election, clients resend what was
     * waiting, so nothing that was begun for an account is finished after it has moved.
     */
    private void divide(Mandate mandate, Venue next) {
        stopLeading();
        Sequencer once = newSequencer(mandate);
        once.passStamp(leaders.venueStamp());
        if (mandate.state().handover() == null) {
            once.handOver();
        }
        once.configure(next);
        once.close();
        announcer.update(group.term(), false, healing.health.isShortOfDisk());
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

    private Sequencer newSequencer(Mandate mandate) {
        return new Sequencer(group, mandate, healing.health, courier, orderWatch, leaders, clock, feedbackPlan);
    }
}
