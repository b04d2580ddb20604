package kestrel.cluster;

import kestrel.protocol.History;
import kestrel.replication.site.PairNotes;

/**
 * The last venue of the old cluster that a restore saw. It knows nothing of a standby that was made later.
 *
 * @param cluster the one that must be shown to watch an archive that gets the notice
 * @param doubt why no notice can be known to end the old cluster, or an empty text. It needs no escaping
 */
record RestoredUpTo(long history, long venueVersion, Watcher cluster, String doubt) {
    /** For a restore that left no such note. */
    static final RestoredUpTo START = new RestoredUpTo(History.FIRST, 0, Watcher.FIRST, "");

    static RestoredUpTo read(TomlFile toml) {
        return new RestoredUpTo(
                toml.number("history"),
                toml.number("venue"),
                new Watcher(
                        toml.number("cluster_history"), toml.count("cluster_site"), toml.number("cluster_promoted_us")),
                toml.text("doubt"));
    }

    boolean isBefore(PairNotes.Note standby) {
        return standby.history() == history ? standby.version() > venueVersion : standby.history() > history;
    }

    String toml() {
        return """
                version = %s
                history = %s
                venue = %s
                cluster_history = %s
                cluster_site = %s
                cluster_promoted_us = %s
                doubt = "%s"
                """.formatted(
                        TomlFile.VERSION,
                        history,
                        venueVersion,
                        cluster.history(),
                        cluster.site(),
                        cluster.promotedMicros(),
                        doubt);
    }
}
