package kestrel.cluster;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import kestrel.log.EndNotices;
import kestrel.protocol.Sites;
import kestrel.replication.site.PairNotes;
import kestrel.replication.watch.Fence;
import kestrel.replication.watch.OldArchives.Outcome;
import kestrel.replication.watch.OldArchives.Posting;

/**
 * One try of a restored venue to end all that could pay beside it: the old cluster, every other venue that was restored in its place,
 * and the standbys of both. It blocks, and throws if an archive or a witness cannot be reached.
 */
final class Succession {
    static final String NEEDS_NO_LEASE =
            "its standby was detached, so its live site needs no lease, and no archive here is known to be that site's";

    private final ClusterFolder restored;
    private final long clusterId;
    private final long history;
    private final RestoredUpTo upTo;
    private final List<WatchedArchive> archives;

    Succession(ClusterFolder restored, RestoredUpTo upTo, List<WatchedArchive> noted) {
        this.restored = restored;
        this.upTo = upTo;
        clusterId = restored.file().id();
        history = restored.file().history();
        archives = new ArrayList<>(noted);
    }

    Posting post() {
        NavigableSet<Long> rivals = sign();
        // A notice ends only earlier histories.
        if (rivals.higher(history) != null) {
            return Posting.failed(mayRun(rivals.last()));
        }
        String doubt = upTo.doubt();
        List<PairNotes.Note> standbys = archives.stream()
                .flatMap(archive -> PairNotes.in(archive.disk, clusterId).stream())
                .toList();
        Set<Sites> pairs = new LinkedHashSet<>();
        OldWitness.notedIn(restored).ifPresent(pairs::add);
        standbys.stream().filter(upTo::isBefore).forEach(later -> pairs.add(later.sites()));
        long leaseNanos = 0;
        for (Sites pair : pairs) {
            // Only the live site's archive has a note of the pair.
            if (!OldWitness.tell(restored, pair)
                    && standbys.stream().noneMatch(noted -> noted.sites().pairing() == pair.pairing())) {
                doubt = NEEDS_NO_LEASE;
            }
            leaseNanos = Math.max(leaseNanos, pair.leaseEndsWithinNanos());
        }
        postNotices();
        // Only now, since a member that takes its mark back looks for a notice one last time.
        doubt = doubt.isEmpty() ? doubtAbout(upTo.cluster()).orElse("") : doubt;
        doubt = doubt.isEmpty() ? missed(rivals).map(Succession::mayRun).orElse("") : doubt;
        // A standby that cannot read the witness grants leases until it has seen its own notice.
        return doubt.isEmpty() ? new Posting(Fence.STOPS_WITHIN_NANOS + leaseNanos, "") : Posting.failed(doubt);
    }

    /** Signs as an heir in each archive, and returns the other heirs' histories. Their archives join the list, if they are in reach. */
    NavigableSet<Long> sign() {
        NavigableSet<Long> rivals = new TreeSet<>();
        Set<Path> seen = new HashSet<>();
        for (int i = 0; i < archives.size(); i++) {
            HeirRoll heirs = new HeirRoll(archives.get(i).disk, clusterId);
            heirs.sign(restored);
            for (HeirRoll.Heir heir : heirs.read()) {
                rivals.add(heir.history());
                heir.archive()
                        .filter(folder -> heir.history() < history && seen.add(folder) && Files.isDirectory(folder))
                        .ifPresent(folder -> archives.add(WatchedArchive.in(folder)));
            }
        }
        rivals.remove(history);
        return rivals;
    }

    /** After {@link #sign}, so an archive with this venue's notice is known to have its signature. */
    void postNotices() {
        // Other heirs' come first, since a repeat goes only by the noted ones.
        archives.reversed().forEach(archive -> postIn(new EndNotices(archive.disk)));
    }

    /**
     * For a venue that is open already. A later heir that signed first has not learnt of it, and ends it by its notice here. An earlier
     * one looks only in its own archive, so the notice is owed until it is there too.
     */
    Outcome postLate() {
        OptionalLong successor = successorIn(untold());
        if (successor.isPresent()) {
            return new Outcome(false, successor);
        }
        NavigableSet<Long> rivals = sign();
        List<EndNotices> untold = untold();
        if (!untold.isEmpty() && rivals.higher(history) != null) {
            return new Outcome(false, successorIn(untold));
        }
        untold.reversed().forEach(this::postIn);
        return missed(rivals).isEmpty() ? Outcome.PAID : Outcome.OWED;
    }

    private void postIn(EndNotices notices) {
        notices.post(history, UUID.randomUUID().toString());
    }

    private List<EndNotices> untold() {
        return archives.stream()
                .map(archive -> new EndNotices(archive.disk))
                .filter(notices -> !notices.afresh().contains(history))
                .toList();
    }

    private OptionalLong successorIn(List<EndNotices> untold) {
        return untold.stream()
                .flatMapToLong(notices -> notices.afreshAfter(history).stream())
                .max();
    }

    /** An earlier heir that may look in none of the archives. */
    private Optional<Long> missed(NavigableSet<Long> rivals) {
        return rivals.stream()
                .filter(rival -> rival > upTo.history() && rival < history)
                .filter(rival -> doubtAbout(Watcher.restoredAs(rival)).isPresent())
                .findFirst();
    }

    private Optional<String> doubtAbout(Watcher cluster) {
        return WatchedArchive.doubt(archives, clusterId, cluster);
    }

    private static String mayRun(long rival) {
        return "it was also restored as history " + rival
                + ", which may have opened, and which no notice from here reaches";
    }
}
