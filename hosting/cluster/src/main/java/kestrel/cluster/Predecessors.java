package kestrel.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import kestrel.bucket.BucketDisk;
import kestrel.log.EndNotices;
import kestrel.pipeline.spec.ConfigurationException;
import kestrel.platform.Disk;
import kestrel.protocol.History;
import kestrel.protocol.Sites;
import kestrel.protocol.Venue;
import kestrel.replication.site.PairNotes;
import kestrel.replication.watch.Fence;
import kestrel.replication.watch.OldArchives;
import kestrel.runtime.FolderDisk;

/**
 * The archives of the cluster that a restored venue takes the place of. A restore only notes them, since it may be a trial. Funds
 * posts a notice in each before the venue first trades or pays out, and the old cluster's {@link Fence} then stops it.
 */
public final class Predecessors implements OldArchives {
    private static final String BUCKET = ".toml";
    private static final String STORAGE = ".folder";
    private static final String UP_TO = "restored-up-to";
    private static final String OWN = "own" + STORAGE;
    private static final String NO_ARCHIVE = "no archive of it is known";
    private static final String NEEDS_NO_LEASE =
            "its standby was detached, so its live site needs no lease, and no archive here is known to be that site's";

    private final ClusterFolder cluster;
    private final Path notes;

    public Predecessors(ClusterFolder cluster) {
        this.cluster = cluster;
        // A bucket's key is among them.
        notes = cluster.path().resolve(ClusterFolder.CREDENTIALS).resolve("predecessors");
    }

    /**
     * Notes those that can be reached: where the backup says that the archive is, and the named ones. Returns whether there is any.
     *
     * @param named folders, or files that name a bucket
     * @param last the venue with which the restored log ended
     */
    public boolean note(ClusterFolder backup, List<Path> named, Venue last) {
        Predecessors earlier = new Predecessors(backup);
        // A restored venue that never opened never ended the cluster before it, so all that it owed is inherited.
        boolean inherits = last.owesFence() && earlier.namesAllBefore(last);
        List<Path> places = new ArrayList<>(named);
        ArchivePlace.folderNotedIn(backup).ifPresent(places::add);
        places.add(new ArchivePlace(backup).file());
        // Otherwise the archive of a cluster that the backup's venue once replaced would pass for its own.
        boolean lacksOwn = backup.file().history() != History.UNKNOWN
                && places.stream()
                        .noneMatch(place -> canPostIn(
                                HistoryFolders.storageOf(place.toAbsolutePath().normalize())));
        Set<Path> owed = new HashSet<>();
        for (Path note : earlier.archiveNotes()) {
            Path place = isBucket(note) ? note : storageIn(note);
            places.add(place);
            if (inherits && !note.endsWith(OWN)) {
                owed.add(place.toAbsolutePath().normalize());
            }
        }
        places.replaceAll(
                place -> HistoryFolders.storageOf(place.toAbsolutePath().normalize()));
        // A folder that is restored where the old one stood has only its own archive there.
        places.removeIf(place -> place.startsWith(cluster.path()) || !(owed.contains(place) || canPostIn(place)));

        DurableFiles.createEmpty(notes, DurableFiles.PRIVATE_FOLDER);
        try {
            for (int i = 0; i < places.size(); i++) {
                Path place = places.get(i);
                boolean isFolder = !Files.isRegularFile(place);
                DurableFiles.write(
                        notes.resolve(i + (isFolder ? STORAGE : BUCKET)),
                        isFolder ? place + "\n" : Files.readString(place),
                        DurableFiles.PRIVATE);
            }
            Optional<Sites> pair = inherits
                    ? OldWitness.notedIn(backup)
                    : Optional.of(last.sites()).filter(Sites::hasStandby);
            if (pair.isPresent()) {
                OldWitness.note(cluster, pair.get());
            }
            RestoredUpTo upTo = inherits
                    ? earlier.upTo()
                    : new RestoredUpTo(last.listing().history(), last.version(), doubt(backup, last));
            if (lacksOwn) {
                upTo = new RestoredUpTo(upTo.history(), upTo.venueVersion(), NO_ARCHIVE);
            }
            DurableFiles.write(notes.resolve(UP_TO), upTo.toml(), DurableFiles.PRIVATE);
            // The old storage may yet be mounted in the new folder. This note comes last, and shows that none is
            // missing.
            DurableFiles.write(notes.resolve(OWN), "archive\n", DurableFiles.PRIVATE);
        } catch (IOException e) {
            throw CommandException.cannot("write to", notes, e);
        }
        DurableFiles.syncTree(notes);
        return !places.isEmpty() && !lacksOwn;
    }

    @Override
    public Posting post() {
        if (!isWhole()) {
            return Posting.failed(notes + " is missing; copy it from the folder that restore made");
        }
        try {
            List<Disk> archives = new ArrayList<>();
            for (Path note : archiveNotes()) {
                archives.addAll(isBucket(note) ? List.of(bucket(note)) : archivesIn(note));
            }
            return post(archives);
        } catch (UncheckedIOException | CommandException | ConfigurationException e) {
            return Posting.failed(String.valueOf(e.getMessage()));
        }
    }

    /** For a command: returns once the old cluster confirms nothing more, if it reaches its archive. */
    public void end() {
        Posting posting = post();
        if (!posting.failure().isEmpty()) {
            throw new CommandException("the old cluster could not be told to stop: "
                    + posting.failure()
                    + ". If it is stopped for good, add --without-notice");
        }
        Progress.say("the old cluster's archive now says that its history is over; waiting for it to notice");
        long untilNanos = System.nanoTime() + posting.stopsWithinNanos();
        for (long left; (left = untilNanos - System.nanoTime()) > 0; ) {
            LockSupport.parkNanos(left);
        }
    }

    List<Path> notes() {
        return FolderDisk.readOnly(notes).list("").stream().map(notes::resolve).toList();
    }

    /** None if a bucket's key is among them, since a part would pass for the whole. */
    List<Path> notesWithoutKeys() {
        return notes().stream().anyMatch(Predecessors::isBucket) ? List.of() : notes();
    }

    void copyTo(Path backup, boolean withKeys) {
        for (Path note : withKeys ? notes() : notesWithoutKeys()) {
            DurableFiles.copy(note, backup.resolve(cluster.path().relativize(note)));
        }
    }

    private Posting post(List<Disk> archives) {
        RestoredUpTo upTo = upTo();
        List<PairNotes.Note> standbys = archives.stream()
                .flatMap(archive -> PairNotes.in(archive, cluster.file().id()).stream())
                .toList();
        Set<Sites> pairs = new LinkedHashSet<>();
        OldWitness.notedIn(cluster).ifPresent(pairs::add);
        standbys.stream().filter(upTo::isBefore).forEach(later -> pairs.add(later.sites()));

        String doubt = archives.isEmpty() ? NO_ARCHIVE : upTo.doubt();
        long leaseNanos = 0;
        for (Sites pair : pairs) {
            // Only the live site's archive has a note of the pair.
            if (!OldWitness.tell(cluster, pair)
                    && standbys.stream().noneMatch(noted -> noted.sites().pairing() == pair.pairing())) {
                doubt = NEEDS_NO_LEASE;
            }
            leaseNanos = Math.max(leaseNanos, pair.leaseEndsWithinNanos());
        }
        archives.forEach(archive -> new EndNotices(archive)
                .post(cluster.file().history(), UUID.randomUUID().toString()));
        // A standby that cannot read the witness grants leases until it has seen its own notice.
        return doubt.isEmpty() ? new Posting(Fence.STOPS_WITHIN_NANOS + leaseNanos, "") : Posting.failed(doubt);
    }

    private static String doubt(ClusterFolder backup, Venue last) {
        if (last.owesFence()) {
            return "it was itself restored and never opened, and its backup does not name the cluster before it";
        }
        return backup.file().site() > last.sites().live() && !last.sites().hasStandby() ? NEEDS_NO_LEASE : "";
    }

    /** For a backup. A log that went on into a later history owes the notice to the backup's own cluster too. */
    private boolean namesAllBefore(Venue last) {
        long history = cluster.file().history();
        return (history == last.listing().history()
                        || !ArchivePlace.notedIn(cluster).isEmpty())
                && (history == History.UNKNOWN || namesOldArchive());
    }

    private boolean namesOldArchive() {
        boolean isOnOwnStorage = ArchivePlace.folderNotedIn(cluster)
                .map(archive -> HistoryFolders.before(
                        HistoryFolders.storageOf(archive), cluster.file().history()))
                .filter(earlier -> !earlier.isEmpty())
                .isPresent();
        return isWhole() && (archiveNotes().size() > 1 || isOnOwnStorage);
    }

    private boolean isWhole() {
        return Files.exists(notes.resolve(OWN));
    }

    private RestoredUpTo upTo() {
        Path file = notes.resolve(UP_TO);
        return Files.notExists(file) ? RestoredUpTo.START : TomlFile.read(file, RestoredUpTo::read);
    }

    private List<Path> archiveNotes() {
        return notes().stream().filter(note -> !note.endsWith(UP_TO)).toList();
    }

    private static boolean isBucket(Path note) {
        return note.toString().endsWith(BUCKET);
    }

    private Path storageIn(Path note) {
        try {
            return cluster.path().resolve(Files.readString(note).stripTrailing());
        } catch (IOException e) {
            throw CommandException.cannot("read", note, e);
        }
    }

    private List<Disk> archivesIn(Path note) {
        Path storage = storageIn(note);
        List<Path> archives = HistoryFolders.before(storage, cluster.file().history());
        if (archives.isEmpty() && !note.endsWith(OWN)) {
            throw new CommandException("the old archive is not in " + storage + " on this host");
        }
        return archives.stream().<Disk>map(FolderDisk::new).toList();
    }

    private boolean canPostIn(Path place) {
        if (!Files.isRegularFile(place)) {
            return Files.isWritable(place)
                    && !HistoryFolders.before(place, cluster.file().history()).isEmpty();
        }
        try {
            var _ = bucket(place).list(EndNotices.FOLDER);
            return true;
        } catch (UncheckedIOException _) {
            return false;
        }
    }

    private Disk bucket(Path file) {
        return new BucketDisk(
                TomlFile.read(file, ArchivePlace::read),
                new FolderDisk(cluster.archiveDir().resolve(ArchivePlace.STAGING)));
    }
}
