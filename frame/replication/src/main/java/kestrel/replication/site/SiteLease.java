package kestrel.replication.site;

import java.util.Arrays;
import java.util.Objects;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.protocol.Encoder;
import kestrel.protocol.Sites;
import kestrel.protocol.Venue;
import kestrel.replication.consensus.Group;
import kestrel.state.Heaps;
import org.jspecify.annotations.Nullable;

/**
 * A funds member's right to take part while its site has a standby that could be promoted. It comes from two of three: this site, and
 * either the witness or the standby, for which any two of its members speak. A promotion has both refuse, and waits the lease out.
 * verify/model/lease.pml has the rules.
 *
 * <p>A lease runs from when it was asked for, and a member that has restarted has none.
 */
public final class SiteLease {
    private static final long NEVER = Long.MIN_VALUE / 2;
    private static final long ASK_GAP_NANOS = 100_000_000;
    private static final int WITNESS_READS_PER_LEASE = 10;
    /** A leap of the clock ends a lease for one round trip, which is no reason for an election. */
    private static final long BRIEF_LAPSE_NANOS = 500_000_000;

    /** What a standby's member answers. */
    enum Answer {
        GRANTED,
        /** It has restarted, and has not read the witness since. */
        UNSURE,
        PROMOTED
    }

    private final Group group;
    private final SiteSpec site;
    private final LeaseClock clock;
    private final StandbyProgress standby;
    private final CopiedMark copiedMark;
    private final SiteEnd end;
    private final long[] grantedAt = new long[ClusterSpec.MEMBERS];

    private Sites sites = Sites.FIRST;
    private @Nullable WitnessClient witness;
    private @Nullable ForcedDetach abandonment;
    private long renewedAt = NEVER;
    private long askAt;
    private long heldAt;
    private boolean held = true;
    private Heaps heaps = Heaps.UNKNOWN;

    public SiteLease(Group group, SiteSpec site) {
        this.group = group;
        this.site = site;
        clock = new LeaseClock(group.host.platform());
        standby = new StandbyProgress(group.host.mesh(), group.partition);
        copiedMark = new CopiedMark(group.host);
        end = new SiteEnd(group, site);
    }

    /**
     * Whether the member may count its syncs, and commit, in this turn. Every sync that it knows of has ended before this call.
     *
     * @param venue the latest that it knows, committed or not
     */
    public boolean admits(@Nullable Venue venue, long commit, long commitStamp, long nowNanos) {
        follow(venue != null && site.decided(venue) ? venue.sites() : Sites.FIRST);
        if (hasEnded()) {
            end.tellOthers(nowNanos);
            return false;
        }
        if (abandonment != null) {
            abandonment.retry(sites, nowNanos);
        }
        if (witness == null) {
            return true;
        }
        standby.observe(commit, commitStamp, nowNanos);
        copiedMark.step(standby.copiedStamp(), nowNanos);
        long now = clock.nanos();
        renew(witness, now, nowNanos);
        boolean holds = !sites.isBound() || now - renewedAt < sites.leaseNanos();
        if (holds != held) {
            group.note(holds ? "has its site's lease" : "has no lease for its site, and takes no part until it has");
        }
        held = holds;
        heldAt = held ? nowNanos : heldAt;
        return held;
    }

    /** Whether it has been without the lease for so long that clients should look elsewhere. */
    public boolean hasLapsed() {
        return !held && (renewedAt == NEVER || group.host.platform().nanos() - heldAt > BRIEF_LAPSE_NANOS);
    }

    /** Whether the standby has been promoted or is about to be, or a restore has ended both sites. */
    public boolean hasEnded() {
        return end.isKnown();
    }

    /** For a lease that {@link #hasLapsed}. */
    public String describeLapse() {
        return "it reaches neither the standby site nor the witness ("
                + Objects.requireNonNull(witness).trouble()
                + "), so the standby may have been promoted. Bring either back. If both are gone for good, run"
                + " kestrel standby detach --force";
    }

    /** A reply that must outlast this site may leave once its batch ends at or before this. */
    public long copied() {
        return standby.copied();
    }

    /** The caller knows that no standby can be promoted without all up to {@code lastingStamp}. */
    public StandbyHas standbyHas(long lastingStamp) {
        long copiedStamp = Math.max(standby.copiedStamp(), copiedMark.stamp());
        return new StandbyHas(Math.max(lastingStamp, copiedStamp), standby.withNewestSecret());
    }

    /** Those by which this site admits requests. The standby is told. */
    public void setHeaps(Heaps smallest) {
        heaps = smallest;
    }

    public SiteStatus status(SiteStatus.Part part) {
        long nowNanos = group.host.platform().nanos();
        return new SiteStatus(
                hasEnded() ? sites.at(Sites.Stage.HANDED_OVER) : sites,
                part,
                witness == null ? 0 : standby.lagNanos(nowNanos),
                standby.isHeard(nowNanos),
                witness == null ? "" : witness.trouble(),
                "",
                standby.shortfall(nowNanos),
                0,
                standby.rules(nowNanos));
    }

    StandbyProgress standby() {
        return standby;
    }

    @Nullable
    WitnessClient witness() {
        return witness;
    }

    WitnessClient open(Sites pair) {
        return new WitnessClient(
                group.host.platform(),
                () -> site.witnesses().apply(pair.witness()),
                pair.pairing(),
                group.name(group.self),
                end::record);
    }

    /** Whether it would hold a lease if it needed one. */
    boolean isRenewed() {
        return clock.nanos() - renewedAt < sites.leaseNanos() / 2;
    }

    /**
     * Takes an operator's word that this standby will never be promoted, and returns whether the witness has had its chance to hear
     * of it. The word then renews the lease as the witness would, so a command that fails leaves nothing that a promotion does not
     * wait out.
     */
    boolean abandon(long pairing) {
        if (witness == null || pairing != sites.pairing() || !sites.isBound()) {
            return true;
        }
        long nowNanos = group.host.platform().nanos();
        if (abandonment == null || !abandonment.isFreshFor(sites, nowNanos)) {
            abandonment = new ForcedDetach(witness, sites, nowNanos);
        }
        if (!abandonment.hasTried(nowNanos)) {
            return false;
        }
        onRenewed(pairing, clock.nanos());
        return true;
    }

    private void follow(Sites now) {
        if (now.pairing() != sites.pairing()) {
            witness = now.hasStandby() ? open(now) : null;
            standby.expect(now.pairing());
            Arrays.fill(grantedAt, NEVER);
            renewedAt = NEVER;
            held = true;
        }
        sites = now;
    }

    private void renew(WitnessClient from, long askedAt, long nowNanos) {
        long pairing = sites.pairing();
        if (from.isDue(nowNanos) || (!held && askedAt >= askAt && from.isIdle())) {
            from.read(sites.leaseNanos() / WITNESS_READS_PER_LEASE, () -> onRenewed(pairing, askedAt));
        }
        if (askedAt < askAt) {
            return;
        }
        askAt = askedAt + ASK_GAP_NANOS;
        // Only the leader is told of each step, so only its figure for the lag is right.
        Encoder question = new Encoder().i64(pairing).varint(standby.lagNanos(nowNanos));
        question.i64(heaps.funds()).i64(heaps.matching()).i64(heaps.settlement());
        standby.forEachLink((link, member) -> link.call(MessageType.ASK_SITE_LEASE, question, reply -> {
            if (reply != null && pairing == sites.pairing()) {
                onAnswer(member, reply.code(Answer.values()), askedAt);
            }
        }));
    }

    private void onAnswer(int member, Answer answer, long askedAt) {
        if (answer == Answer.PROMOTED) {
            end.record();
        } else if (answer == Answer.GRANTED) {
            grantedAt[member] = askedAt;
            long[] sorted = grantedAt.clone();
            Arrays.sort(sorted);
            onRenewed(sites.pairing(), sorted[1]);
        }
    }

    private void onRenewed(long pairing, long askedAt) {
        if (pairing == sites.pairing()) {
            renewedAt = Math.max(renewedAt, askedAt);
        }
    }
}
