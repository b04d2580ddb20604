package kestrel.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import kestrel.bucket.BucketDisk;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.platform.Disk;
import kestrel.protocol.Key;
import kestrel.runtime.FolderDisk;

/**
 * An archive, with the mark which shows that a cluster's funds members look for notices in this very one. A copy has the mark too, so
 * the mark's name holds something that no copy keeps: a bucket's address, or the time at which the file system last changed the inode
 * of the {@link ArchiveOwner}'s mark. Calls block, and throw {@link UncheckedIOException} while the archive cannot be reached.
 */
final class WatchedArchive {
    private static final String FOLDER = "watched";
    private static final String LEFT = "left-for-a-bucket";

    final Disk disk;
    private final Supplier<String> identity;

    private WatchedArchive(Disk disk, Supplier<String> identity) {
        this.disk = disk;
        this.identity = identity;
    }

    static WatchedArchive in(Path folder) {
        Disk disk = new FolderDisk(folder);
        return new WatchedArchive(
                disk,
                () -> ArchiveOwner.marksIn(disk).stream()
                        .map(mark -> changedAtSecond(folder.resolve(ArchiveOwner.FOLDER, mark)))
                        .toList()
                        .toString());
    }

    static WatchedArchive in(BucketDisk bucket) {
        return new WatchedArchive(bucket, bucket.spec()::toString);
    }

    /** For a member of the first partition, once the archive has its owner's mark. */
    void markAsWatchedBy(ClusterFile cluster, String member) {
        touch(mark(cluster.id(), Watcher.of(cluster)) + member);
    }

    /** For a folder that its cluster has left, or will leave at its next start. */
    void markAsLeft() {
        if (disk.exists(FOLDER) || !ArchivePlace.logsIn(disk).isEmpty()) {
            touch(LEFT);
        }
    }

    static boolean wasLeft(Disk archive) {
        return archive.exists(FOLDER + "/" + LEFT);
    }

    /** By most of the members, so that two venues which each find this have an archive in common. */
    static boolean areWatchedBy(List<WatchedArchive> archives, long clusterId, Watcher watcher) {
        return archives.stream()
                        .flatMap(archive -> archive.members(clusterId, watcher))
                        .distinct()
                        .count()
                > ClusterSpec.MEMBERS / 2;
    }

    private Stream<String> members(long clusterId, Watcher watcher) {
        List<String> marks = disk.listAfresh(FOLDER);
        String start = mark(clusterId, watcher);
        return marks.contains(LEFT)
                ? Stream.empty()
                : marks.stream().filter(mark -> mark.startsWith(start)).map(mark -> mark.substring(start.length()));
    }

    /** The member's name follows. */
    private String mark(long clusterId, Watcher watcher) {
        return Key.hash(clusterId + " " + watcher.history() + " " + watcher.site() + " " + identity.get()) + "-";
    }

    private void touch(String name) {
        String mark = FOLDER + "/" + name;
        if (!disk.exists(mark)) {
            String draft = FOLDER + "/" + UUID.randomUUID() + ".partial";
            disk.create(draft).close();
            disk.rename(draft, mark);
            disk.syncFolder(FOLDER);
        }
    }

    /** Some mounts show no finer time. */
    private static long changedAtSecond(Path file) {
        try {
            return ((FileTime) Files.getAttribute(file, "unix:ctime")).to(TimeUnit.SECONDS);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + file, e);
        }
    }
}
