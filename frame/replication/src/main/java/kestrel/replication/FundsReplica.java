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
import kestrel.replication.site.SiteRequest;
import kestrel.replication.site.SiteSpec;
import kestrel.replication.site.SiteStatus;
import kestrel.replication.watch.PinKeeper;
import kestrel.replication.watch.StopLeases;
import kestrel.replication.watch.SupersededGuard;
import kestrel.state.Memory;
import kestrel.state.ReplicatedMachine;
import org.jspecify.annotations.Nullable;

/** One member of a funds partition. Its leader decides requests, and the first partition's also changes the venue. */
public final class FundsReplica extends Replica {
    private final VenueClock clock;
    private final OrderWatch orderWatch;
    private final SplitSteps splitSteps;
    private final PinKeeper pins;
    private final WitnessCourier courier;
    private final VenuePlanner planner;
    private final VenuePublisher publisher;
    private final VenueEcho drainEcho;
    private final @Nullable PromotionNotice promotionNotice;

    /** Null once the member takes part in its group. */
    private @Nullable NewPartitionMember newcomer;

    private @Nullable Sequencer sequencer;
    private @Nullable Venue consumersOf;
    private @Nullable List<String> consumers;
    private @Nullable ArchiveScope archiveScope;

    public FundsReplica(
            Host host,
            Leaders leaders,
            Condition condition,
            SupersededGuard fence,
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
        orderWatch = new OrderWatch(group, leaders);
        splitSteps = new SplitSteps(group, leaders);
        pins = new PinKeeper(group, () -> consumersOf = null);
        courier = new WitnessCourier(host.mesh(), site);
        planner = new VenuePlanner(group, census, relocations, new StopLeases(group), splitSteps);
        newcomer = partition == 0 ? null : new NewPartitionMember(group, leaders, store, splitSteps);
        drainEcho = new VenueEcho(partition, leaders);
        SiteSpec.Standby follower = partition == 0 ? site.standby() : null;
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
            Venue logged = Objects.requireNonNull(applied.venue());
            if (group.partition == 0 && !logged.rulebook().includes(Rulebook.V0_7)) {
                // An earlier release's venue. The shards need these rules before the order log feeds them.
                logAlone(logged.withRulebook(Rulebook.V0_7).nextVersion(), 0);
                group.note(
                        "activates the rules and formats of " + Rulebook.V0_7.release() + ", to move to the order log");
            } else if (leaders.leader(ClusterSpec.ORDER) != null) {
                appendHandover(leader, led, logged);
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
        }
        return false;
    }

    @Override
    public long work(long nowNanos) {
        long deadline = super.work(nowNanos);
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
        if (promotionNotice != null && standby == null) {
            promotionNotice.step(nowNanos);
        }
        tendSplit(nowNanos);
        if (sequencer != null) {
            reconfigure(sequencer, nowNanos);
        }
    }

    @Override
    void stopLeading() {
        if (sequencer != null) {
            sequencer.close();
            sequencer = null;
        }
    }

    @Override
    boolean isFlooded() {
        return sequencer != null && sequencer.isFlooded();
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
    void causeEntryAfter(long stamp) {
        Objects.requireNonNull(sequencer).passStamp(stamp);
    }

    @Override
    long stampBeforeStandby() {
        return sequencer != null && !sequencer.venue().sites().isBound() ? watermark() : 0;
    }

    @Override
    boolean isFormed() {
        return newcomer == null;
    }

    @Override
    public boolean isReady() {
        return isNewcomer() ? Objects.requireNonNull(newcomer).isLive() : super.isReady();
    }

    @Override
    public String waitsFor() {

        return consensus.leader() != null && state != null && state.venue() != null && owesHandover(state)
                ? "the order log has no leader; start "
                        + String.join(", ", group.host.mesh().spec().members(ClusterSpec.ORDER))
                : super.waitsFor();
    }

    @Override
    public boolean isLive() {
        return isNewcomer() ? Objects.requireNonNull(newcomer).isReady() : super.isLive();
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
        if (isNewcomer()) {
            return ArchiveScope.NOTHING;
        }
        return consumers() == null ? null : archiveScope;
    }

    @Override
    public @Nullable List<String> consumers() {
        if (isNewcomer()) {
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
        if (sequencer != null) {
            sequencer.onConsumerAt(position);
        }
    }

    @Override
    boolean tryToJoin() {
        NewPartitionMember.Outcome outcome = Objects.requireNonNull(newcomer).step(log, state);
        if (outcome == NewPartitionMember.Outcome.WAITS) {
            return false;
        }
        newcomer = null;

        if (log != null) {
            consensus.open(log);
        }
        if (outcome == NewPartitionMember.Outcome.FOUNDS) {
            consensus.found();
        }
        return true;
    }

    private boolean isNewcomer() {
        return newcomer != null && standby == null;
    }

    private void serveSites(Mesh mesh) {
        mesh.onCall(
                MessageType.ASK_SITES, (_, answer) -> answer.accept(siteStatus().write()));
        mesh.onCall(MessageType.CHANGE_SITES, (question, answer) -> {
            Consumer<String> tell = why -> answer.accept(new Encoder().text(why));
            if (standby != null) {
                standby.onRequest(SiteRequest.read(question), tell);
            } else {
                sitePlanner.onRequest(SiteRequest.read(question), sequencer == null ? null : sequencer.venue(), tell);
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
        AppliedState applied = Objects.requireNonNull(state);
        Venue logged = Objects.requireNonNull(applied.venue());
        Venue heard = leaders.venue();
        Venue latest = heard != null && heard.version() > logged.version() ? heard : logged;
        if (site.runs(logged) && !isStoppedBy(logged)) {
            sequencer = newSequencer();
            return;
        }
        Cursor handover = applied.handover();
        if (handover != null) {
            orderWatch.ask(group.term(), handover, led.commit());
        }
        if (!site.runs(logged) && group.partition == 0) {
            takeOver(
                    logged,
                    led,
                    handover == null ? new OrderReceipt(0, List.of(led.lastStamp()), List.of()) : orderWatch.receipt());
        } else if (site.runs(latest) && !isStoppedBy(latest)) {
            logAlone(latest, leaders.venueStamp());
        } else if (site.runs(logged) && leader.needsEntry()) {
            // An earlier leader's last entry commits only with one of this term.
            append(new BatchWriter(0), leader, led);
        } else if (site.runs(logged) && isOrdered(led.lastStamp())) {
            drainEcho.step(logged.version(), led.log.end(), led.commit());
        }
    }

    /** No partition logs anything before this, so the receipt shows where the other site's entries end. */
    private void takeOver(Venue logged, ReplicatedLog led, OrderReceipt cut) {
        if (!cut.batchStamps().isEmpty()) {
            long lastStamp = Math.max(led.lastStamp(), cut.stamp());
            logAlone(
                    site.takeOver(
                            logged,
                            lastStamp,
                            cut.batchStamps(),
                            clock.micros(),
                            group.host.platform().random()),
                    Stamp.at(Stamp.micros(lastStamp) + 1));
            group.note("takes the venue over from the other site");
        }
    }

    /** In a leadership of its own, which decides nothing else, and may be wired to another site's processes. */
    private void logAlone(Venue next, long afterStamp) {
        Sequencer once = newSequencer();
        once.passStamp(afterStamp);
        once.configure(next);
        once.close();
    }

    private boolean isStoppedBy(Venue venue) {
        Sites.Stage stage = venue.sites().stage();
        return stage == Sites.Stage.HANDED_OVER || (stage == Sites.Stage.DRAINING && group.partition > 0);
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
            boolean canDivide =
                    sequencer != null && sequencer.isPastSplit() && leaders.leader(ClusterSpec.ORDER) != null;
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
            next = sitePlanner.plan(current, leaders.takenVersions(), nowNanos);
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
            if (isStoppedBy(next)) {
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
        if (Objects.requireNonNull(state).handover() == null) {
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
                && Objects.requireNonNull(applied.venue()).ownership().partitions() > 1;
    }

    /** An entry of its own, which the member applies as a follower would before it decides anything. */
    private void appendHandover(Leader leader, ReplicatedLog led, Venue venue) {
        Split split = venue.placement().pendingSplit();
        // Only the two halves know that the lanes have met a fork.
        boolean knowsFork = split != null && (split.from() == group.partition || split.partition() == group.partition);
        BatchWriter entry = new BatchWriter(venue.listing().lanes())
                .handOver(
                        venue.listing().lanes(),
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
                orderWatch,
                leaders,
                clock);
    }
}
