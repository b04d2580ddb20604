package kestrel.operations;

import java.util.List;
import java.util.function.Consumer;
import kestrel.protocol.History;
import kestrel.protocol.Listing;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Venue;
import kestrel.protocol.operate.SetHalted;
import kestrel.replication.OfflineLog;
import kestrel.state.Leadership;

/** What a restore adds to the funds logs that it has kept. It touches no folder, so the simulator's restores use it too. */
public final class NewHistory {
    private NewHistory() {}

    /**
     * The venue in its new history: halted, with no standby, and yet to claim its witness.
     *
     * @param needsWitness whether it must stay halted even if it knows of no witness, as a real venue must
     */
    public static Venue venue(Venue last, History begun, boolean needsWitness) {
        Listing listing = last.listing();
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
        return logged;
    }
}
