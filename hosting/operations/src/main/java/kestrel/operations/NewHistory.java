package kestrel.operations;

import java.util.List;
import java.util.function.Consumer;
import kestrel.protocol.History;
import kestrel.protocol.Listing;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Venue;
import kestrel.protocol.operate.SetHalted;
import kestrel.replication.OfflineLog;
import kestrel.state.Invariant;
import kestrel.state.Leadership;

/**
 * The last step of a restore: appends to each funds log the entries that begin a new history. It touches no folder, so the
 * simulator's restores use it too.
 *
 * <p>Invariants, each checked before the restored folder can be started:
 *
 * <ul>
 *   <li>The new history's number is above the old one's, so no cursor or trade id of one passes for the other's.
 *   <li>Every partition has logged the new history. One that had not would go on as part of the old venue.
 *   <li>The venue is halted, so it takes no order and pays nothing until an operator opens it.
 *   <li>Every log ends after all that the restore has kept, so the shards see the new history after the old.
 * </ul>
 */
public final class NewHistory {
    private NewHistory() {}

    /**
     * The venue in its new history: halted, with no standby, and yet to claim its witness.
     *
     * @param needsWitness whether it must stay halted even if it knows of no witness, as a real venue must
     */
    public static Venue venue(Venue last, History begun, boolean needsWitness) {
        Listing listing = last.listing();
        Invariant.check(begun.number() > listing.history(), "a restore begins a later history");
        return new SetHalted(true)
                .applyTo(last.withListing(listing.with(listing.standing().with(begun, History.Cause.RESTORE))))
                .withSites(last.sites().alone())
                .withRulebook(Rulebook.LATEST)
                .owingFence(!last.witness().drill() && (last.witness().exists() || needsWitness))
                .nextVersion();
    }

    /** Logs the venue in every partition, and in the first also what {@code remark} does. Returns it as logged. */
    public static Venue begin(List<OfflineLog> partitions, long afterStamp, Venue venue, Consumer<Leadership> remark) {
        OfflineLog first = partitions.getFirst();
        first.beginHistory(afterStamp, 0, leadership -> {
            leadership.configure(venue);
            remark.accept(leadership);
        });
        Venue logged = first.venue();
        for (int partition = 1; partition < partitions.size(); partition++) {
            partitions
                    .get(partition)
                    .beginHistory(first.stamp(), partition, leadership -> leadership.configure(logged));
        }
        for (OfflineLog log : partitions) {
            Listing listing = log.venue().listing();
            Invariant.check(listing.history() == venue.listing().history(), "every partition has the new history");
            Invariant.check(listing.isHalted(), "a restored venue starts halted");
            Invariant.check(log.stamp() > afterStamp, "a new history begins after all that was kept");
        }
        return logged;
    }
}
