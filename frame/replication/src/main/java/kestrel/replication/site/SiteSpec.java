package kestrel.replication.site;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import kestrel.pipeline.health.Hole;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.platform.Disk;
import kestrel.protocol.History;
import kestrel.protocol.Listing;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Sites;
import kestrel.protocol.Stamp;
import kestrel.protocol.Venue;
import kestrel.protocol.operate.SetHalted;
import org.jspecify.annotations.Nullable;

/**
 * What a funds member must know of its site before it has read the log.
 *
 * @param witnesses opens a {@link Sites#witness}. It runs on a worker, and may throw {@code UncheckedIOException}
 * @param history the one that the cluster file names, or {@link History#UNKNOWN}
 * @param standby null unless the site was made as a standby
 * @param needsWitness see {@link kestrel.state.LeaderContext#needsWitness}
 */
public record SiteSpec(
        Function<String, Disk> witnesses,
        long history,
        @Nullable Standby standby,
        boolean needsWitness) {
    /** For a cluster that will never have a standby. */
    public static final SiteSpec SOLE = new SiteSpec(
            place -> {
                throw new UncheckedIOException(new IOException("this cluster cannot open " + place));
            },
            History.UNKNOWN,
            null);

    private static final int TERM_BITS = 24;

    /** Of a test cluster. */
    public SiteSpec(Function<String, Disk> witnesses, long history, @Nullable Standby standby) {
        this(witnesses, history, standby, false);
    }

    /**
     * A site that follows another until it is promoted.
     *
     * @param number what {@link Sites#live} will be once this site is promoted
     * @param followed the other site's processes and secret
     * @param twins this site's own placement
     * @param ledgerGaps what the other site had lost of the ledger for good when this one was made
     */
    public record Standby(
            int number,
            long pairing,
            ClusterSpec followed,
            List<List<String>> twins,
            List<Hole> ledgerGaps,
            Supplier<Disk> witness) {
        /** The logged placement names the other site's machines, and its archive's backups. */
        Venue place(Venue logged) {
            return logged.withPlacement(logged.placement()
                    .withTwins(twins)
                    .withEnrolled(List.of())
                    .withIsolated(List.of())
                    .withStopLeases(List.of())
                    .withoutBackups());
        }
    }

    /** Each site has terms of its own, so an entry's term says which site decided it. */
    public long firstTerm() {
        return standby == null ? 0 : (long) standby.number << TERM_BITS;
    }

    /** False for a venue that the site before this one logged. */
    public boolean runs(Venue logged) {
        return standby == null || logged.sites().live() >= standby.number;
    }

    /** False too for a venue from before this site's restore. A member replays those, and their standby was another site's. */
    boolean decided(Venue logged) {
        return runs(logged) && logged.listing().history() >= history;
    }

    /** Tells this site from the venue's others, and from those of its other histories. */
    String name() {
        return "site-" + (standby == null ? 0 : standby.number) + (history == History.UNKNOWN ? "" : "-of-" + history);
    }

    /** A logged venue as this site's processes are to see it. */
    public Venue view(Venue logged) {
        return standby == null || runs(logged)
                ? logged
                : standby.place(logged).withSites(logged.sites().at(Sites.Stage.FOLLOWING));
    }

    /**
     * The first venue that a promoted standby logs. Unless the other site handed over, it may have acknowledged more than this log
     * has. So a new history begins, and the venue is halted until an operator opens it.
     *
     * @param lastStamp at or after that of the other site's last entry, in any log
     * @param cut see {@link Sites#cut}
     */
    public Venue takeOver(Venue last, long lastStamp, List<Long> cut, long nowMicros, RandomGenerator random) {
        Standby own = Objects.requireNonNull(standby);
        Venue next = own.place(last)
                .withSites(Sites.promoted(own.number, Stamp.micros(lastStamp), cut))
                .nextVersion();
        if (last.sites().stage() == Sites.Stage.HANDED_OVER) {
            return next;
        }
        Listing listing = next.listing();
        History begun = History.after(listing.history(), Stamp.micros(lastStamp), nowMicros / 1_000_000, random);
        // Release 0.6.0 may yet read this log, and would take the cause for a halt.
        History.Cause cause =
                last.rulebook().includes(Rulebook.V0_7) ? History.Cause.FORCED_PROMOTION : History.Cause.UNKNOWN;
        return new SetHalted(true)
                .applyTo(next.withListing(listing.with(listing.standing().with(begun, cause))))
                .owingFence(last.owesFence() || last.witness().exists());
    }
}
