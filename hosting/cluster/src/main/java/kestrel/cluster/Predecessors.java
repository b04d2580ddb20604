package kestrel.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import kestrel.bucket.BucketDisk;
import kestrel.log.EndNotices;
import kestrel.pipeline.spec.ConfigurationException;
import kestrel.protocol.History;
import kestrel.protocol.Sites;
import kestrel.protocol.Venue;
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
    private static final String FOLLOWED = "followed" + STORAGE;
    /** Begins the note of an archive that the restore did not reach. An opening does not wait for it. */
    private static final String AWAY = "away-";

    private static final String UNNAMED =
            "it was itself restored and never opened, and its backup does not name the cluster before it";
    private static final long SIGNING_PATIENCE_SECONDS = 10;

    private final ClusterFolder cluster;
    private final Path notes;
    private volatile boolean hasPosted;

    public Predecessors(ClusterFolder cluster) {
        this.cluster = cluster;
        // A bucket's key is among them.
        notes = cluster.path().resolve(ClusterFolder.CREDENTIALS).resolve("predecessors");
    }

    /**
     * Notes where the backup says that the archive is, and the named ones. Returns why notices there might not stop the old cluster.
     *
     * @param named folders, or files that name a bucket
     * @param last the venue with which the restored log ended
     */
    public Optional<String> note(ClusterFolder backup, List<Path> named, Venue last) {
        Predecessors earlier = new Predecessors(backup);
        // A restored venue that never opened never ended the cluster before it, so all that it owed is inherited.
        boolean inherits = last.owesFence() && earlier.namesAllBefore(last);
        List<Path> places = new ArrayList<>(named);
        ArchivePlace.pathNotedIn(backup).ifPresent(places::add);
        Optional.of(new ArchivePlace(backup).file()).filter(Files::exists).ifPresent(places::add);
        boolean isOfStandby = backup.file().site() > last.sites().live();
        Set<Path> owed = new HashSet<>();
        for (Path note : earlier.placeNotes()) {
            if (note.endsWith(FOLLOWED) && !isOfStandby) {
                continue;
            }
            Path place = isBucket(note) ? note : storageIn(note);
            places.add(place);
            if (inherits && !note.endsWith(OWN) && !isAway(note)) {
                owed.add(place.toAbsolutePath().normalize());
            }
        }
        places.replaceAll(
                place -> HistoryFolders.storageOf(place.toAbsolutePath().normalize()));
        // A folder that is restored where the old one stood has only its own archive there.
        places.removeIf(place -> place.startsWith(cluster.path()));
        List<Path> reached = places.stream().distinct().filter(this::canPostIn).toList();
        // A backup in a copy of the archive knows only that copy, whose marks name the original.
        Originals originals = new Originals(
                List.of(Watcher.of(backup.file()), Watcher.thatLogged(last, backup.file())),
                cluster.file().id());
        for (Path place : places.stream().distinct().toList()) {
            if (!Files.isRegularFile(place)) {
                originals.readFolder(place);
            } else {
                originals.readBucket(bucket(place), reached.contains(place));
            }
        }
        List<Path> distinct = Stream.concat(places.stream(), originals.folders())
                .filter(place -> !place.startsWith(cluster.path()))
                .distinct()
                .toList();

        DurableFiles.createEmpty(notes, DurableFiles.PRIVATE_FOLDER);
        try {
            for (int i = 0; i < distinct.size(); i++) {
                Path place = distinct.get(i);
                boolean isFolder = !Files.isRegularFile(place);
                DurableFiles.write(
                        notes.resolve((owed.contains(place) || reached.contains(place) ? "" : AWAY)
                                + i
                                + (isFolder ? STORAGE : BUCKET)),
                        isFolder ? place + "\n" : Files.readString(place),
                        DurableFiles.PRIVATE);
            }
            originals.noteBuckets(i -> notes.resolve(AWAY + (distinct.size() + i) + BUCKET));
            Optional<Sites> pair = inherits
                    ? OldWitness.notedIn(backup)
                    : Optional.of(last.sites()).filter(Sites::hasStandby);
            if (pair.isPresent()) {
                OldWitness.note(cluster, pair.get());
            }
            RestoredUpTo upTo = inherits
                    ? earlier.inheritedBy(last)
                    : new RestoredUpTo(
                            last.listing().history(),
                            last.version(),
                            Watcher.thatLogged(last, backup.file()),
                            doubt(backup, last));
            DurableFiles.write(notes.resolve(UP_TO), upTo.toml(), DurableFiles.PRIVATE);
            // The old storage may yet be mounted in the new folder. This note comes last, and shows that none is
            // missing.
            DurableFiles.write(notes.resolve(OWN), "archive\n", DurableFiles.PRIVATE);
        } catch (IOException e) {
            throw CommandException.cannot("write to", notes, e);
        }
        DurableFiles.syncTree(notes);
        try {
            return WatchedArchive.doubt(archives(), cluster.file().id(), upTo().cluster());
        } catch (UncheckedIOException | CommandException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    /** For a new standby. Its backups then name the live site's archive, which a venue that is restored from one must reach. */
    void noteFollowed(ClusterFolder live) throws IOException {
        DurableFiles.createEmpty(notes, DurableFiles.PRIVATE_FOLDER);
        DurableFiles.write(
                notes.resolve(FOLLOWED), HistoryFolders.storageOf(live.archiveDir()) + "\n", DurableFiles.PRIVATE);
        DurableFiles.syncTree(notes);
    }

    @Override
    public Posting post() {
        if (!isWhole()) {
            return Posting.failed(notes + " is missing; copy it from the folder that restore made");
        }
        try {
            Posting posting = new Succession(cluster, upTo(), archives()).post();
            if (posting.failure().isEmpty()) {
                hasPosted = true;
            }
            return posting;
        } catch (UncheckedIOException | CommandException | ConfigurationException e) {
            return Posting.failed(String.valueOf(e.getMessage()));
        }
    }

    @Override
    public List<Debt> debts() {
        // An earlier release noted archives that have no marks, and so cannot be told from another venue's.
        return Files.exists(notes.resolve(UP_TO))
                ? placeNotes().stream().map(this::debt).toList()
                : List.of();
    }

    private Debt debt(Path note) {
        // A bucket's connections are kept from one try to the next.
        Map<Path, List<WatchedArchive>> buckets = new ConcurrentHashMap<>();
        return () -> {
            if ((hasPosted && !isAway(note)) || Files.notExists(note)) {
                return Outcome.PAID;
            }
            try {
                List<WatchedArchive> found = ofThisVenue(
                        isBucket(note) ? buckets.computeIfAbsent(note, this::archivesOf) : archivesOf(note));
                return found.isEmpty() ? Outcome.OWED : new Succession(cluster, upTo(), found).postLate();
            } catch (CommandException | ConfigurationException _) {
                return Outcome.OWED;
            }
        };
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

    /** For a venue that opens on the operator's word: signs and posts the notice, as far as the old archives answer. */
    public void sign() {
        CompletableFuture.allOf(archiveNotes().stream()
                        .map(note -> CompletableFuture.runAsync(
                                () -> {
                                    Succession succession =
                                            new Succession(cluster, upTo(), ofThisVenue(archivesOf(note)));
                                    var _ = succession.sign();
                                    succession.postNotices();
                                },
                                Thread.ofPlatform().daemon()::start))
                        .toArray(CompletableFuture<?>[]::new))
                .orTimeout(SIGNING_PATIENCE_SECONDS, TimeUnit.SECONDS)
                .exceptionally(_ -> {
                    Progress.say(
                            "an old archive is out of reach; funds goes on trying it, and until then another restore from it would not learn of this venue");
                    return null;
                })
                .join();
    }

    List<Path> notes() {
        return FolderDisk.readOnly(notes).list("").stream().map(notes::resolve).toList();
    }

    /** None that an opening waits for if a bucket's key is among those, since a part would pass for the whole. */
    List<Path> notesWithoutKeys() {
        boolean needsKey = archiveNotes().stream().anyMatch(Predecessors::isBucket);
        return notes().stream()
                .filter(note -> !isBucket(note) && (!needsKey || isAway(note)))
                .toList();
    }

    void copyTo(Path backup, boolean withKeys) {
        for (Path note : withKeys ? notes() : notesWithoutKeys()) {
            DurableFiles.copy(note, backup.resolve(cluster.path().relativize(note)));
        }
    }

    /** For a backup whose log ends in a venue that never opened. */
    private RestoredUpTo inheritedBy(Venue last) {
        RestoredUpTo own = upTo();
        if (cluster.file().history() == last.listing().history()) {
            return own;
        }
        String doubt = cluster.file().site() == 0 ? own.doubt() : UNNAMED;
        return new RestoredUpTo(own.history(), own.venueVersion(), Watcher.of(cluster.file()), doubt);
    }

    private static String doubt(ClusterFolder backup, Venue last) {
        if (last.owesFence()) {
            return UNNAMED;
        }
        return backup.file().site() > last.sites().live() && !last.sites().hasStandby()
                ? Succession.NEEDS_NO_LEASE
                : "";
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

    boolean wereNoted() {
        return Files.isDirectory(notes);
    }

    private boolean isWhole() {
        return Files.exists(notes.resolve(OWN));
    }

    private RestoredUpTo upTo() {
        Path file = notes.resolve(UP_TO);
        return Files.notExists(file) ? RestoredUpTo.START : TomlFile.read(file, RestoredUpTo::read);
    }

    /** Those that must have the notice before the venue opens. */
    private List<Path> archiveNotes() {
        return placeNotes().stream().filter(note -> !isAway(note)).toList();
    }

    private static boolean isAway(Path note) {
        return String.valueOf(note.getFileName()).startsWith(AWAY);
    }

    private List<Path> placeNotes() {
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

    private List<WatchedArchive> archives() {
        return archiveNotes().stream()
                .flatMap(note -> archivesOf(note).stream())
                .toList();
    }

    private List<WatchedArchive> archivesOf(Path note) {
        if (isBucket(note)) {
            return List.of(WatchedArchive.in(bucket(note)));
        }
        Path storage = storageIn(note);
        List<Path> archives = HistoryFolders.before(storage, cluster.file().history());
        if (archives.isEmpty() && !note.endsWith(OWN)) {
            throw new CommandException("the old archive is not in " + storage + " on this host");
        }
        return archives.stream().map(WatchedArchive::in).toList();
    }

    /** Its own standby may have taken an old archive's place, and any notice ends a standby. */
    private List<WatchedArchive> ofThisVenue(List<WatchedArchive> archives) {
        return archives.stream()
                .filter(archive ->
                        archive.isOf(cluster.file().id()) && !StandbyFolder.isStandbysArchive(archive, cluster))
                .toList();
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

    private BucketDisk bucket(Path file) {
        return new BucketDisk(
                TomlFile.read(file, ArchivePlace::read),
                new FolderDisk(cluster.archiveDir().resolve(ArchivePlace.STAGING)));
    }
}
