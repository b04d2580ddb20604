package kestrel.cluster;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import kestrel.bucket.BucketDisk;
import kestrel.log.Folder;
import kestrel.log.RecordFile;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.platform.Disk;
import kestrel.protocol.Key;
import kestrel.runtime.FolderDisk;

/**
 * An archive, with the {@link WatchMark}s which show that a cluster's funds members look for notices in this very one. Calls block, and
 * throw {@link UncheckedIOException} while the archive cannot be reached.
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

    /**
     * Why notices in all of the archives might not stop a cluster. Most of its members must look in them, since the rest commit nothing.
     * And every member must have used one, so that two venues which each find this have an archive in common, even if a machine was
     * exchanged without the others' knowing.
     */
    static Optional<String> doubt(List<WatchedArchive> archives, long clusterId, Watcher cluster) {
        List<WatchMark> all = new ArrayList<>();
        List<WatchMark> holding = new ArrayList<>();
        for (WatchedArchive archive : archives) {
            List<WatchMark> marks = archive.marks(clusterId, cluster).stream()
                    .filter(mark -> mark.partition() == 0)
                    .toList();
            // Every standby of one site has the same number, but only one is promoted.
            if (marks.stream().anyMatch(mark -> mark.promotedMicros() == cluster.promotedMicros())) {
                ArchiveSpot here = archive.spot();
                marks.stream()
                        .filter(mark -> mark.spot().birth().equals(here.birth()))
                        .forEach(all::add);
                marks.stream()
                        .filter(mark -> mark.holdsIn(here, clusterId, cluster))
                        .forEach(holding::add);
            }
        }
        holding.removeIf(mark -> mark.isReplacedIn(all));
        if (holding.isEmpty()) {
            return Optional.of(
                    "no archive of it is known that its funds members watch, as they would not a copy, an image, or storage"
                            + " that was taken from them; a drill's never counts, nor that of a restored folder with no credentials/predecessors/");
        }
        return members(all).size() == ClusterSpec.MEMBERS && members(holding).size() > ClusterSpec.MEMBERS / 2
                ? Optional.empty()
                : Optional.of("no archive of it is known for its funds members other than "
                        + String.join(" and ", members(holding)));
    }

    /** Whether any of a venue's clusters has used it. Another venue may have taken its path since. */
    boolean isOf(long clusterId) {
        return disk.listAfresh(FOLDER).stream().anyMatch(name -> name.startsWith(prefix(clusterId)));
    }

    /** Those that have not been taken back. */
    List<WatchMark> marks(long clusterId, Watcher cluster) {
        List<String> names = disk.listAfresh(FOLDER);
        return read(names.contains(LEFT) ? List.of() : names, clusterId, prefix(clusterId, cluster))
                .filter(mark -> !names.contains(givenUp(mark.spot())))
                .toList();
    }

    /** The folders of a venue's members that have marked it, each as its own machine names it. */
    Stream<Path> homes(long clusterId) {
        return read(disk.listAfresh(FOLDER), clusterId, prefix(clusterId))
                .map(mark -> Path.of(mark.home()))
                .distinct();
    }

    private Stream<WatchMark> read(List<String> names, long clusterId, String prefix) {
        return names.stream()
                .filter(name -> name.startsWith(prefix) && !name.contains("."))
                .map(name -> RecordFile.read(folder(clusterId), name))
                .filter(Objects::nonNull)
                .map(WatchMark::read);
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

    private static List<String> members(List<WatchMark> marks) {
        return marks.stream().map(WatchMark::member).distinct().sorted().toList();
    }

    private static String name(ClusterFile cluster, WatchMark mark) {
        return prefix(cluster.id(), Watcher.of(cluster))
                + digest(HexFormat.of().formatHex(mark.encode().toArray())) + "-" + mark.member();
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
