package kestrel.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import kestrel.bucket.BucketDisk;
import kestrel.log.EndNotices;
import kestrel.platform.Disk;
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
    /** Says that the cluster before the backup's was never ended, and that no archive of it is known. */
    private static final String UNREACHED = "unreached";

    private static final String OWN = "own" + STORAGE;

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
     * @param neverOpened whether the backup is of a restored venue that has not ended the cluster before it
     */
    public boolean note(ClusterFolder backup, List<Path> named, boolean neverOpened) {
        List<Path> places = new ArrayList<>(named);
        ArchivePlace.folderNotedIn(backup).ifPresent(places::add);
        places.add(new ArchivePlace(backup).file());
        List<Path> inherited = new Predecessors(backup).archiveNotes();
        for (Path note : inherited) {
            places.add(isBucket(note) ? note : storageIn(note));
        }
        places.replaceAll(
                place -> HistoryFolders.storageOf(place.toAbsolutePath().normalize()));
        // A folder that is restored where the old one stood has only its own archive there.
        places.removeIf(place -> place.startsWith(cluster.path()) || !canPostIn(place));
        boolean missesFirst = neverOpened
                && places.stream()
                        .noneMatch(place -> Files.isDirectory(place)
                                ? !HistoryFolders.before(place, backup.file().history())
                                        .isEmpty()
                                : inherited.stream()
                                        .anyMatch(note -> note.toAbsolutePath()
                                                .normalize()
                                                .equals(place)));

        DurableFiles.createEmpty(notes, DurableFiles.PRIVATE_FOLDER);
        try {
            for (int i = 0; i < places.size(); i++) {
                Path place = places.get(i);
                boolean isFolder = Files.isDirectory(place);
                DurableFiles.write(
                        notes.resolve(i + (isFolder ? STORAGE : BUCKET)),
                        isFolder ? place + "\n" : Files.readString(place),
                        DurableFiles.PRIVATE);
            }
            if (missesFirst) {
                DurableFiles.write(notes.resolve(UNREACHED), "", DurableFiles.PRIVATE);
            }
            // The old storage may yet be mounted in the new folder. This note comes last, and shows that none is
            // missing.
            DurableFiles.write(notes.resolve(OWN), "archive\n", DurableFiles.PRIVATE);
        } catch (IOException e) {
            throw CommandException.cannot("write to", notes, e);
        }
        DurableFiles.syncTree(notes);
        return !places.isEmpty() && !missesFirst;
    }

    @Override
    public Posting post() {
        if (Files.notExists(notes.resolve(OWN))) {
            return Posting.failed(notes + " is missing; copy it from the folder that restore made");
        }
        if (Files.exists(notes.resolve(UNREACHED))) {
            return Posting.failed("the backup's venue never opened, and no archive of the one before it is known");
        }
        try {
            OldWitness.tell(cluster);
            List<Disk> archives = new ArrayList<>();
            for (Path note : archiveNotes()) {
                archives.addAll(isBucket(note) ? List.of(bucket(note)) : archivesIn(note));
            }
            archives.forEach(archive -> new EndNotices(archive)
                    .post(cluster.file().history(), UUID.randomUUID().toString()));
            return new Posting(archives.size(), archives.isEmpty() ? "no archive of it is known" : "");
        } catch (UncheckedIOException | CommandException e) {
            return Posting.failed(String.valueOf(e.getMessage()));
        }
    }

    /** For a command: returns once the old cluster confirms nothing more, if it reaches its archive. */
    public void end() {
        Posting posting = post();
        if (posting.archives() == 0) {
            throw new CommandException("the old cluster could not be told to stop: "
                    + posting.failure()
                    + ". If it is stopped for good, add --without-notice");
        }
        Progress.say("the old cluster's archive now says that its history is over; waiting for it to notice");
        long untilNanos = System.nanoTime() + Fence.STOPS_WITHIN_NANOS;
        for (long left; (left = untilNanos - System.nanoTime()) > 0; ) {
            LockSupport.parkNanos(left);
        }
    }

    List<Path> notes() {
        return FolderDisk.readOnly(notes).list("").stream().map(notes::resolve).toList();
    }

    /** All but those of buckets, which hold their keys. */
    List<Path> keylessNotes() {
        return notes().stream().filter(note -> !isBucket(note)).toList();
    }

    private List<Path> archiveNotes() {
        return notes().stream().filter(note -> !note.endsWith(UNREACHED)).toList();
    }

    void copyTo(Path backup, boolean withKeys) {
        (withKeys ? notes() : keylessNotes())
                .forEach(note ->
                        DurableFiles.copy(note, backup.resolve(cluster.path().relativize(note))));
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
