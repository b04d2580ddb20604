package kestrel.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import kestrel.bucket.BucketDisk;
import kestrel.log.EndNotices;
import kestrel.platform.Disk;
import kestrel.replication.watch.SupersededGuard;
import kestrel.runtime.FolderDisk;

/**
 * The archives of a cluster that may still run with the rules of release 0.6.0, and so obeys no witness. A restore of its log lists
 * them, and the restored venue posts the notice that ends that cluster before it begins a payout log.
 */
public final class OldArchives {
    private static final String LIST = "old-archives";

    private OldArchives() {}

    /** Each of {@code named} is a folder, or a file that names a bucket. */
    public static void note(ClusterFolder restored, ClusterFolder backup, List<Path> named) {
        Stream<Path> bucket = Stream.of(new ArchivePlace(backup).file()).filter(Files::exists);
        List<Path> places = Stream.of(named.stream(), ArchivePlace.pathNotedIn(backup).stream(), bucket)
                .flatMap(paths -> paths)
                .map(path -> path.toAbsolutePath().normalize())
                .distinct()
                .toList();
        StringBuilder lines = new StringBuilder();
        try {
            for (Path place : places) {
                Path noted = place;
                // The file may be gone when the notice is due, as that of a backup which was fetched from the bucket
                // is.
                if (Files.isRegularFile(place)) {
                    noted = Path.of(listIn(restored).getFileName() + "-" + places.indexOf(place) + ".toml");
                    DurableFiles.write(
                            listIn(restored).resolveSibling(noted), Files.readString(place), DurableFiles.PRIVATE);
                }
                lines.append(noted).append('\n');
            }
            DurableFiles.write(listIn(restored), lines.toString(), DurableFiles.PRIVATE);
        } catch (IOException e) {
            throw CommandException.cannot("write", listIn(restored), e);
        }
    }

    /** Posts in each archive that is in reach, and waits until a cluster that looks there has stopped. */
    public static void end(ClusterFolder restored) {
        if (post(restored)) {
            Progress.say("the old cluster's archive now says that its history is over; waiting for it to notice");
            long untilNanos = System.nanoTime() + SupersededGuard.STOPS_WITHIN_NANOS;
            for (long left; (left = untilNanos - System.nanoTime()) > 0; ) {
                LockSupport.parkNanos(left);
            }
        }
    }

    /** Returns whether any notice was posted. */
    static boolean post(ClusterFolder restored) {
        List<String> places;
        try {
            places = Files.exists(listIn(restored)) ? Files.readAllLines(listIn(restored)) : List.of();
        } catch (IOException e) {
            throw CommandException.cannot("read", listIn(restored), e);
        }
        return places.stream()
                        .filter(place -> post(restored, listIn(restored).resolveSibling(place)))
                        .count()
                > 0;
    }

    private static boolean post(ClusterFolder restored, Path place) {
        long history = restored.file().history();
        try {
            List<Disk> archives = Files.isRegularFile(place)
                    ? List.of(new BucketDisk(
                            TomlFile.read(place, ArchivePlace::read),
                            new FolderDisk(restored.archiveDir().resolve(ArchivePlace.STAGING))))
                    : HistoryFolders.before(HistoryFolders.storageOf(place), history).stream()
                            .<Disk>map(FolderDisk::new)
                            .toList();
            archives.forEach(archive -> new EndNotices(archive).post(history));
            if (!archives.isEmpty()) {
                return true;
            }
        } catch (UncheckedIOException e) {
            Progress.say(String.valueOf(e.getMessage()));
        }
        Progress.say("no notice reaches " + place + ", so keep the old cluster stopped yourself");
        return false;
    }

    /** It names the history, since a later restore inherits the folder's other files. */
    private static Path listIn(ClusterFolder folder) {
        return folder.path()
                .resolve(ClusterFolder.CREDENTIALS)
                .resolve(LIST + "-" + folder.file().history());
    }
}
