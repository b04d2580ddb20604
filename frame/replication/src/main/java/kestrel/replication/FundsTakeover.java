package kestrel.replication;

import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import kestrel.log.Cursor;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Sites;
import kestrel.protocol.Split;
import kestrel.protocol.Stamp;
import kestrel.protocol.Venue;
import kestrel.replication.consensus.Group;
import kestrel.replication.consensus.ReplicatedLog;
import kestrel.replication.site.SiteSpec;

/**
 * What the elected member of a funds partition must log before it decides requests. Usually that is nothing. But the partition
 * may owe its handover to the order log, or the venue may be moving between sites.
 */
final class FundsTakeover {
    private final Group group;
    private final Leaders leaders;
    private final SiteSpec site;
    private final VenueClock clock;
    private final OrderWatch orderWatch;
    private final Function<Mandate, Sequencer> sequencers;
    private final VenueEcho drainEcho;

    FundsTakeover(
            Group group,
            Leaders leaders,
            SiteSpec site,
            VenueClock clock,
            OrderWatch orderWatch,
            Function<Mandate, Sequencer> sequencers) {
        this.group = group;
        this.leaders = leaders;
        this.site = site;
        this.clock = clock;
        this.orderWatch = orderWatch;
        this.sequencers = sequencers;
        drainEcho = new VenueEcho(group.partition, leaders);
    }

    static boolean owesHandover(AppliedState state) {
        Venue logged = state.venue();
        return state.handover() == null && logged != null && logged.ownership().partitions() > 1;
    }

    /** Whether the partition decides nothing under this venue, which is leaving its site. */
    static boolean isStoppedBy(Venue venue, int partition) {
        Sites.Stage stage = venue.sites().stage();
        return stage == Sites.Stage.HANDED_OVER || (stage == Sites.Stage.DRAINING && partition > 0);
    }

    /** Logs the next thing that is owed, if it can. Returns true if nothing was, so that the member may decide requests. */
    boolean step(Mandate mandate) {
        Venue logged = Objects.requireNonNull(mandate.state().venue());
        if (owesHandover(mandate.state())) {
            handOverToOrderLog(mandate, logged);
            return false;
        }
        if (decidesUnder(logged)) {
            return true;
        }
        followChangeOfSite(mandate, logged);
        return false;
    }

    private boolean decidesUnder(Venue venue) {
        return site.runs(venue) && !isStoppedBy(venue, group.partition);
    }

    private void handOverToOrderLog(Mandate mandate, Venue logged) {
        if (group.partition == 0 && !logged.rulebook().includes(Rulebook.V0_7)) {
            // An earlier release's venue. The shards need these rules before the order log feeds them.
            logAlone(mandate, logged.withRulebook(Rulebook.V0_7).nextVersion(), 0);
            group.note("activates the rules and formats of " + Rulebook.V0_7.release() + ", to move to the order log");
        } else if (leaders.leader(ClusterSpec.ORDER) != null) {
            appendHandover(mandate, logged);
        } else if (mandate.leader().needsEntry()) {
            // The order log's members wait for a committed venue.
            append(mandate, new BatchWriter(0));
        }
    }

    private void followChangeOfSite(Mandate mandate, Venue logged) {
        ReplicatedLog log = mandate.log();
        Venue heard = leaders.venue();
        Venue latest = heard != null && heard.version() > logged.version() ? heard : logged;
        Cursor handover = mandate.state().handover();
        if (handover != null) {
            orderWatch.ask(group.term(), handover, log.commit());
        }
        if (!site.runs(logged) && group.partition == 0) {
            takeVenueOver(
                    mandate,
                    logged,
                    handover == null ? new OrderReceipt(0, List.of(log.lastStamp()), List.of()) : orderWatch.receipt());
        } else if (decidesUnder(latest)) {
            logAlone(mandate, latest, leaders.venueStamp());
        } else if (site.runs(logged) && mandate.leader().needsEntry()) {
            // An earlier leader's last entry commits only with one of this term.
            append(mandate, new BatchWriter(0));
        } else if (site.runs(logged) && orderWatch.isOrdered(mandate.state(), log.lastStamp())) {
            drainEcho.step(logged.version(), log.log.end(), log.commit());
        }
    }

    /** No partition logs anything before this, so the receipt shows where the other site's entries end. */
    private void takeVenueOver(Mandate mandate, Venue logged, OrderReceipt cut) {
        if (!cut.batchStamps().isEmpty()) {
            long lastStamp = Math.max(mandate.log().lastStamp(), cut.stamp());
            Venue next = site.takeOver(
                    logged,
                    lastStamp,
                    cut.batchStamps(),
                    clock.micros(),
                    group.host.platform().random());
            logAlone(mandate, next, Stamp.at(Stamp.micros(lastStamp) + 1));
            group.note("takes the venue over from the other site");
        }
    }

    /** In a leadership of its own, which decides nothing else, and may be wired to another site's processes. */
    private void logAlone(Mandate mandate, Venue next, long afterStamp) {
        Sequencer once = sequencers.apply(mandate);
        once.passStamp(afterStamp);
        once.configure(next);
        once.close();
    }

    /** An entry of its own, which the member applies as a follower would before it decides anything. */
    private void appendHandover(Mandate mandate, Venue venue) {
        ReplicatedLog log = mandate.log();
        Split split = venue.placement().pendingSplit();
        // Only the two halves know that the lanes have met a fork.
        boolean knowsFork = split != null && (split.from() == group.partition || split.partition() == group.partition);
        BatchWriter entry = new BatchWriter(venue.listing().lanes())
                .handOver(
                        venue.listing().lanes(),
                        (knowsFork ? venue.ownership() : venue.listing()).partitions(),
                        new Cursor(log.log.end(), log.log.endChain()));
        append(mandate, entry);
    }

    private void append(Mandate mandate, BatchWriter batch) {
        ReplicatedLog log = mandate.log();
        Encoder entry = batch.finish(mandate.leader().epoch(), log.log.end() - log.commit());
        log.append(Stamp.next(log.lastStamp(), clock.micros(), group.partition), new Decoder().wrap(entry));
    }
}
