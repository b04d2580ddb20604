package kestrel.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import kestrel.bucket.BucketDisk;
import kestrel.log.EndNotices;
import kestrel.platform.Disk;
import kestrel.replication.watch.Fence;
import kestrel.runtime.FolderDisk;

/**
 * The archives of the cluster that a restored venue takes the place of. A restore only notes them, since it may be a trial. The
 * first command that lets the venue trade or pay out posts a notice in each, and the old cluster's {@link Fence} then stops it.
 */
public final class Predecessors {
    private static final String BUCKET = ".toml";
    private static final String STORAGE = ".folder";

    private final ClusterFolder cluster;
    private final Path notes;

    public Predecessors(ClusterFolder cluster) {
        this.cluster = cluster;
        // A bucket's key is among them. Backups do not copy this folder.
        notes = cluster.path().resolve(ClusterFolder.CREDENTIALS).resolve("predecessors");
    }

    /**
     * Notes those that can be reached: where the backup says that the archive is, and the named ones. Returns whether there is any.
     *
     * @param named folders, or files that name a bucket
     */
    public boolean note(ClusterFolder backup, List<Path> named) {
        List<Path> places = new ArrayList<>(named);
        ArchivePlace.folderNotedIn(backup).ifPresent(places::add);
        places.add(new ArchivePlace(backup).file());
        // A folder that is restored where the old one stood has only its own archive there.
        places.removeIf(place -> place.toAbsolutePath().normalize().startsWith(cluster.path()) || !canPostIn(place));
        DurableFiles.createEmpty(notes, DurableFiles.PRIVATE_FOLDER);
        try {
            // The old storage may yet be mounted in the new folder.
            DurableFiles.write(notes.resolve("own" + STORAGE), "archive\n", DurableFiles.PRIVATE);
            for (int i = 0; i < places.size(); i++) {
                Path place = places.get(i).toAbsolutePath().normalize();
                boolean isFolder = Files.isDirectory(place);
                DurableFiles.write(
                        notes.resolve(i + (isFolder ? STORAGE : BUCKET)),
                        isFolder ? HistoryFolders.storageOf(place) + "\n" : Files.readString(place),
                        DurableFiles.PRIVATE);
            }
        } catch (IOException e) {
            throw CommandException.cannot("write to", notes, e);
        }
        DurableFiles.syncTree(notes);
        return !places.isEmpty();
    }

    /** Whether the notice is still to be posted. */
    public boolean remain() {
        return Files.exists(notes);
    }

    /** Returns once the old cluster confirms nothing more, if it reaches its archive. Does nothing after the first time. */
    public void end() {
        List<String> names = FolderDisk.readOnly(notes).list("");
        int posted = 0;
        for (String name : names) {
            posted += post(notes.resolve(name));
        }
        if (posted > 0) {
            Progress.say("the old cluster's archive now says that its history is over; waiting for it to notice");
            long untilNanos = System.nanoTime() + Fence.STOPS_WITHIN_NANOS;
            for (long left; (left = untilNanos - System.nanoTime()) > 0; ) {
                LockSupport.parkNanos(left);
            }
        }
        if (!names.isEmpty()) {
            ClusterFolder.deleteTree(notes);
        }
    }

    private int post(Path note) {
        try {
            List<Disk> archives = note.toString().endsWith(BUCKET) ? List.of(bucket(note)) : archivesIn(note);
            archives.forEach(
                    archive -> new EndNotices(archive).post(cluster.file().history()));
            return archives.size();
        } catch (UncheckedIOException e) {
            throw new CommandException(
                    "the venue stays halted, since the old cluster could not be told to stop: " + e.getMessage()
                            + ". Run this again. If that archive is gone for good, see that the old cluster is too, and delete "
                            + note,
                    e);
        }
    }

    private List<Disk> archivesIn(Path note) {
        Path storage;
        try {
            storage = cluster.path().resolve(Files.readString(note).stripTrailing());
        } catch (IOException e) {
            throw CommandException.cannot("read", note, e);
        }
        if (!Files.isDirectory(storage) && !storage.startsWith(cluster.path())) {
            Progress.say(storage + " is not there, so nothing tells the old cluster to stop; keep it stopped");
        }
        return HistoryFolders.before(storage, cluster.file().history()).stream()
                .<Disk>map(FolderDisk::new)
                .toList();
    }

    private boolean canPostIn(Path place) {
        if (!Files.isRegularFile(place)) {
            return Files.isWritable(place);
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
