package kestrel.cluster;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import kestrel.bucket.BucketDisk;
import kestrel.log.Folder;
import kestrel.log.RecordFile;
import kestrel.platform.Disk;
import kestrel.protocol.Decoder;
import kestrel.protocol.Key;
import kestrel.runtime.FolderDisk;

/**
 * Reads and writes the {@link WatchMark}s in an archive, which show that a cluster's funds members poll this very
 * storage for the notice that ends them. Calls block, and throw {@link UncheckedIOException} while the archive cannot
 * be reached.
 */
final class WatchedArchive {
    static final String FOLDER = "watched";
    private static final String LEFT = "left-for-a-bucket";

    final Disk disk;
    private final Supplier<ArchiveSpot> spot;

    private WatchedArchive(Disk disk, Supplier<ArchiveSpot> spot) {
        this.disk = disk;
        this.spot = spot;
    }

    static WatchedArchive in(Path folder) {
        return new WatchedArchive(new FolderDisk(folder), () -> ArchiveSpot.of(folder));
    }

    static WatchedArchive in(BucketDisk bucket) {
        return new WatchedArchive(bucket, () -> ArchiveSpot.of(bucket.spec()));
    }

    ArchiveSpot spot() {
        return spot.get();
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

    /** Takes back every mark that was made at a bucket's address, since nothing can be deleted there. */
    void giveUp(ArchiveSpot bucket) {
        touch(givenUp(bucket));
    }

    boolean isGivenUp() {
        return disk.listAfresh(FOLDER).contains(givenUp(spot()));
    }

    /** Takes back the marks of all of a cluster's members. */
    void takeBackAll(ClusterFile cluster) {
        List<WatchMark> marks = marks(cluster.id(), Watcher.of(cluster));
        if (disk.canChangeFiles()) {
            marks.forEach(mark -> remove(cluster, mark));
        } else if (!marks.isEmpty()) {
            giveUp(spot());
        }
    }

    /** Those that have not been taken back. */
    List<WatchMark> marks(long clusterId, Watcher cluster) {
        List<String> names = disk.listAfresh(FOLDER);
        return read(names.contains(LEFT) ? List.of() : names, clusterId, prefix(clusterId, cluster))
                .filter(mark -> !names.contains(givenUp(mark.spot())))
                .toList();
    }

    private Stream<WatchMark> read(List<String> names, long clusterId, String prefix) {
        return names.stream()
                .filter(name -> name.startsWith(prefix) && !name.contains("."))
                .flatMap(name -> {
                    Decoder stored = RecordFile.read(folder(clusterId), name);
                    return stored == null
                            ? Stream.empty()
                            : Stream.of(WatchMark.read(stored)).filter(mark -> name.equals(prefix + suffix(mark)));
                });
    }

    void add(ClusterFile cluster, WatchMark mark) {
        RecordFile.replace(folder(cluster.id()), name(cluster, mark), mark.encode());
    }

    void remove(ClusterFile cluster, WatchMark mark) {
        String file = FOLDER + "/" + name(cluster, mark);
        if (disk.exists(file)) {
            disk.delete(file);
            disk.syncFolder(FOLDER);
        }
    }

    private Folder folder(long clusterId) {
        return new Folder(disk, FOLDER, clusterId);
    }

    private static String name(ClusterFile cluster, WatchMark mark) {
        return prefix(cluster.id(), Watcher.of(cluster)) + suffix(mark);
    }

    private static String suffix(WatchMark mark) {
        return digest(HexFormat.of().formatHex(mark.encode().toArray())) + "-" + mark.member();
    }

    private static String prefix(long clusterId) {
        return HexFormat.of().toHexDigits(clusterId) + "-";
    }

    private static String prefix(long clusterId, Watcher cluster) {
        return prefix(clusterId) + digest(cluster.history() + " " + cluster.site()) + "-";
    }

    private static String givenUp(ArchiveSpot bucket) {
        return "given-up-" + digest(bucket.address());
    }

    private static String digest(String text) {
        return Key.hash(text).substring(0, 16);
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
}
