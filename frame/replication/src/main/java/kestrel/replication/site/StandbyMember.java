package kestrel.replication.site;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import kestrel.log.Cursor;
import kestrel.pipeline.MaintenanceSchedule;
import kestrel.pipeline.Store;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.platform.Agent;
import kestrel.protocol.Sites;
import kestrel.protocol.Venue;
import kestrel.replication.Learner;
import kestrel.replication.consensus.Group;
import kestrel.replication.consensus.ReplicatedLog;
import kestrel.replication.site.StandbyPeers.Stance;
import kestrel.replication.site.WitnessFiles.Verdict;
import kestrel.replication.watch.ClusterHealth;
import org.jspecify.annotations.Nullable;

/**
 * A funds member of a standby site, until that is promoted. It copies the live site's committed entries, and takes them as committed
 * here once two of the three have synced them. So the live site is like a leader of term zero, and a promotion is only the end of that
 * term: the members then elect one of themselves, whose log has all that any of them had passed on or confirmed.
 */
public final class StandbyMember {
    private static final long WITNESS_GAP_NANOS = 500_000_000;
    /** A member that starts while the live site is away is live after this long, with what it has. */
    private static final long START_PATIENCE_NANOS = 3_000_000_000L;

    /** What the member's frame knows. */
    public interface Owner {
        /** Null while there is none to use. */
        @Nullable
        ReplicatedLog log();

        /** As logged, and as far as the state has been applied. Null while the state is being loaded. */
        @Nullable
        Venue loggedVenue();

        long appliedPosition();

        long stateBytes();

        /** How far the state has taken each shard's log, and last the ledger. */
        List<Cursor> takenResults();

        /** For the order log: by partition, the stamp of the last batch in the state. Empty unless that state has committed. */
        List<Long> orderedStamps(long leastTerm);

        /** Whether it has heard of a venue that its own site runs. */
        boolean isSiteLive();
    }

    private final Group group;
    private final SiteSpec site;
    private final SiteSpec.Standby spec;
    private final Store<?> store;
    private final ClusterHealth health;
    private final Owner owner;
    private final FollowedSite followed;
    private final StandbyPeers peers;
    /** Null if the venue has one partition. */
    private final @Nullable StandbyCut cut;

    private final WitnessClient witness;
    private final Derivation derivation;
    private final OwnProcesses processes;
    private final BitSet liveServices = new BitSet();

    private @Nullable Learner learner;
    private Sites sites = Sites.FIRST;
    private long venueVersion;
    /** Its disk may be from before its own promotion, so it grants nothing until it has read the witness. */
    private boolean mayGrant;

    /** A member that its fence holds takes no turns, and so hears nothing from the witness. */
    private boolean hasStepped;

    private boolean refuses;
    private long fencedAt = Agent.IDLE;
    private boolean grants;
    private boolean caughtUp;
    private boolean live;
    private String shortfall = "it is starting";
    private long tickAt;

    public StandbyMember(Group group, SiteSpec site, Store<?> store, ClusterHealth health, Owner owner) {
        this.group = group;
        this.site = site;
        this.store = store;
        this.health = health;
        this.owner = owner;
        spec = Objects.requireNonNull(site.standby());
        followed = new FollowedSite(group, spec, this::answerForLease);
        peers = new StandbyPeers(group);
        List<Integer> groups = spec.followed().groups();
        cut = groups.size() == 1 ? null : new StandbyCut(group, groups, () -> owner.orderedStamps(site.firstTerm()));
        witness = new WitnessClient(
                group.host.platform(), spec.witness(), spec.pairing(), "standby-" + group.name(group.self));
        derivation = new Derivation(group, spec.twins());
        processes = new OwnProcesses(group.host.mesh(), spec.ledgerGaps());
    }

    /** One turn. Returns true, once, when the site has been promoted and the member must join its consensus. */
    public boolean step(long nowNanos) {
        ReplicatedLog log = owner.log();
        hasStepped = true;
        followVenue();
        if (speaksForSite()) {
            followWitness(nowNanos);
        }
        if (isPromoted(log, nowNanos)) {
            stopCopying();
            derivation.close();

            followed.close();
            peers.tell(StandbyPeers.Word.JOINED, nowNanos);
            return true;
        }
        long synced = log != null && counts() ? log.log.durable() : 0;
        if (log != null) {
            copy(log, nowNanos);
            commit(log, peers.commit(synced), nowNanos);
        }
        long commit = log == null ? 0 : log.commit();
        peers.tell(new StandbyPeers.Word(refuses ? Stance.REFUSES : Stance.FOLLOWS, synced, commit), nowNanos);
        if (speaksForSite() && nowNanos >= tickAt) {
            tickAt = MaintenanceSchedule.nextTick(nowNanos);
            shortfall = findShortfall();
            processes.step(health, nowNanos);
            if (owner.loggedVenue() != null) {
                derivation.step(nowNanos, owner::takenResults);
            }
        }
        followed.report(
                commit,
                nowNanos,
                () -> new StandbyProgress.Report(
                        spec.pairing(), group.self, commit, unfitness(), processes.leastRules(), group.partition));
        return false;
    }

    /** The end of a turn. Returns when the next is due. */
    public long flush(long nowNanos) {
        grants = hasStepped && mayGrant;
        hasStepped = false;
        return followed.step(nowNanos);
    }

    /** Whether it has all that it ever confirmed, and has never voted. It then has nothing to recover when it joins. */
    public boolean hasCaughtUp() {
        return caughtUp;
    }

    public boolean isLive() {
        return live;
    }

    /** For a log that is being replaced. */
    public void onClosing() {
        stopCopying();
        followed.forgetProof();
        caughtUp = false;
        live = false;
    }

    /** Why it does not follow, or an empty text. */
    public String waitsFor() {
        if (learner != null && learner.isDiverged()) {
            return "the live site has another history; make a new standby";
        }
        if (learner != null && learner.lacksNext()) {
            return "the live site no longer has the next entries, in its log or its archive; make a new standby";
        }
        if (health.isShortOfDisk()) {
            return "a disk of the standby is short, so it copies nothing";
        }
        if (!isOnlyHolder()) {
            return "its disk is new or old, so it waits until both other members know of it";
        }
        return counts() ? "" : "it has heard neither the live site nor both other members";
    }

    public SiteStatus status() {
        long nowNanos = group.host.platform().nanos();
        return new SiteStatus(
                sites,
                refuses ? SiteStatus.Part.TAKES_OVER : caughtUp ? SiteStatus.Part.FOLLOWS : SiteStatus.Part.CATCHES_UP,
                followed.lagNanos(nowNanos),
                followed.isHeard(nowNanos),
                witness.trouble(),
                obstacle(),
                shortfall,
                derivation.compared(),
                processes.leastRules());
    }

    public void onRequest(SiteRequest request, Consumer<String> answer) {
        boolean forced = request.kind() == SiteRequest.Kind.SEIZE;
        if (!forced && request.kind() != SiteRequest.Kind.HAND_OVER) {
            answer.accept("this is a standby's folder; name the live site's");
        } else if (refuses || !obstacle().isEmpty()) {
            answer.accept(refuses ? "" : obstacle());
        } else if (forced) {
            witness.settle(
                    sites.attachment(),
                    Verdict.PROMOTED,
                    done -> answer.accept(
                            done || !obstacle().isEmpty()
                                    ? obstacle()
                                    : "it cannot write to the witness: " + witness.trouble()));
        } else {
            followed.passOn(new SiteRequest(request.kind(), sites), answer);
        }
    }

    private SiteLease.Answer answerForLease() {
        return refuses
                ? SiteLease.Answer.PROMOTED
                : grants && !witness.saysRestored() ? SiteLease.Answer.GRANTED : SiteLease.Answer.UNSURE;
    }

    private void followVenue() {
        Venue logged = owner.loggedVenue();
        if (logged != null && logged.version() != venueVersion) {
            venueVersion = logged.version();
            sites = logged.sites();
            followed.presume(logged.placement());
        }
    }

    /** No lease begins once the witness and two members refuse. */
    private void followWitness(long nowNanos) {
        if (witness.isDue(nowNanos)) {
            witness.read(WITNESS_GAP_NANOS, () -> mayGrant = true);
        }
        if (!refuses && (witness.saysPromoted() || peers.any(Stance.REFUSES))) {
            refuses = true;
            group.note("its site is being promoted by force; waiting for the other site's lease to run out");
        }
        if (refuses && peers.any(Stance.REFUSES)) {
            fencedAt = Math.min(fencedAt, group.host.platform().nanos());
        }
    }

    private boolean speaksForSite() {
        return group.partition == 0;
    }

    private void commit(ReplicatedLog log, long onTwo, long nowNanos) {
        if (cut == null) {
            log.commitTo(onTwo);
        } else if (cut.isOrderLog()) {
            log.commitTo(onTwo);
            cut.tell(new StandbyCut.Word(owner.orderedStamps(0), caughtUp, 0, false), nowNanos);
        } else {
            log.commitTo(log.endAt(cut.orderedStamp()));
            long attachment = sites.isBound() ? sites.attachment() : 0;
            cut.tell(
                    new StandbyCut.Word(
                            List.of(log.stampAt(onTwo)), caughtUp, attachment, hasOtherSiteStopped(nowNanos)),
                    nowNanos);
        }
    }

    private boolean isPromoted(@Nullable ReplicatedLog log, long nowNanos) {
        boolean isEmpty = log == null ? store.needsSnapshot() : log.log.end() == 0;
        if ((log != null && log.tail().epoch() > 0) || (isEmpty && owner.isSiteLive())) {
            return true;
        }
        boolean hasBegun = peers.any(Stance.HAS_JOINED) || group.term() > site.firstTerm();
        if (cut == null || cut.isOrderLog()) {
            return hasBegun || (cut == null ? hasOtherSiteStopped(nowNanos) : cut.isReleased());
        }
        if (log != null && cut.finalStamp() >= 0) {
            log.dropAfter(cut.finalStamp());
            return true;
        }
        return isEmpty && hasBegun;
    }

    private boolean hasOtherSiteStopped(long nowNanos) {
        long waitNanos = sites.leaseEndsWithinNanos();
        return speaksForSite()
                && sites.pairing() == spec.pairing()
                && (sites.stage() == Sites.Stage.HANDED_OVER || nowNanos - waitNanos >= fencedAt);
    }

    /** It may have voted before a restart, and forgotten. Its syncs count once it knows that no election has been held here. */
    private boolean counts() {
        return isOnlyHolder() && (followed.provedCommit() >= 0 || peers.haveBothSpoken());
    }

    /** A new machine may have an old one's address. A member that had not heard of it could be promoted together with the old one. */
    private boolean isOnlyHolder() {
        return group.incarnations.isConfirmedByBoth() || (!group.isRefilling() && group.incarnations.ownChanges() == 0);
    }

    private void copy(ReplicatedLog log, long nowNanos) {
        if (log.log.end() == 0) {
            group.setRefilling(true);
        }
        if (log.log.end() == 0 || (learner != null && learner.lacksNext())) {
            store.replaceWith(header -> header.output().position() > log.log.end());
        }
        learner = learner == null ? followed.learn(log) : learner;
        if (!health.isShortOfDisk()) {
            learner.append(
                    Math.max(owner.appliedPosition(), log.log.start()), entry -> cut == null || cut.admits(entry));
        }
        if (!caughtUp
                && isOnlyHolder()
                && followed.provedCommit() >= 0
                && log.log.durable() >= followed.provedCommit()) {
            caughtUp = true;
            group.setRefilling(false);
            group.note("follows the live site, and has caught up at " + log.log.end());
        }
        // With a short disk it cannot catch up until logs are trimmed, and twins let go of none until they are live.
        live |= counts()
                && (caughtUp || health.isShortOfDisk() || followed.silentNanos(nowNanos) > START_PATIENCE_NANOS);
    }

    private void stopCopying() {
        if (learner != null) {
            learner.close();
            learner = null;
        }
    }

    private String obstacle() {
        if (owner.loggedVenue() == null) {
            return group.name(group.self) + " is loading its state";
        }
        if (witness.saysRestored()) {
            return "the venue was restored, and has opened elsewhere";
        }
        if (sites.pairing() != spec.pairing()) {
            return "its log does not name it as the venue's standby";
        }
        long nowNanos = group.host.platform().nanos();
        if (cut != null && !cut.shortfall(nowNanos).isEmpty()) {
            return cut.shortfall(nowNanos);
        }
        return !sites.isBound()
                        || witness.saysDetached(sites.attachment())
                        || (cut != null && !cut.haveAllReached(sites.attachment(), nowNanos))
                ? SiteStatus.DETACHED
                : derivation.describe();
    }

    private String findShortfall() {
        health.copyLive(liveServices);
        Venue logged = owner.loggedVenue();
        for (int index = 0; logged != null && index < spec.twins().size(); index++) {
            if (!liveServices.get(index) && logged.placement().asideFrom(index) == 0) {
                return "it has no live twin of "
                        + ServiceNames.derived(index, logged.listing().shards());
            }
        }
        if (!waitsFor().isEmpty()) {
            return waitsFor();
        }
        String ofGroups = cut == null ? "" : cut.shortfall(group.host.platform().nanos());
        return !ofGroups.isEmpty()
                ? ofGroups
                : health.clusterMemory()
                        .outgrown(
                                health.heaps(),
                                partitionsMembers(),
                                followed.heaps(),
                                owner.stateBytes(),
                                spec.twins().size() - 1)
                        .orElseGet(processes::shortfall);
    }

    private List<String> partitionsMembers() {
        ClusterSpec own = group.host.mesh().spec();
        return IntStream.range(0, own.partitions())
                .boxed()
                .flatMap(partition -> own.members(partition).stream())
                .toList();
    }

    /** Why the live site should neither attach this standby nor hand over to it. */
    private String unfitness() {
        if (!derivation.describe().isEmpty()) {
            return derivation.describe();
        }
        if (!shortfall.isEmpty() || !caughtUp) {
            return shortfall.isEmpty() ? "it is catching up" : shortfall;
        }
        return mayGrant || sites.isBound() ? "" : "it cannot read the witness: " + witness.trouble();
    }
}
