package kestrel.cluster;

import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import kestrel.bucket.BucketDisk;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.DiskCopy;
import kestrel.log.Folder;
import kestrel.log.SegmentCopies;
import kestrel.log.Segments;
import kestrel.log.SnapshotFile;
import kestrel.platform.Disk;
import kestrel.platform.DiskFile;

/**
 * A read-only view of the old archives' files that a restored venue shares with the history before it: in each folder,
 * those numbered below a limit. A segment is cut at that limit, since the restore may have undone what follows. An
 * archive that cannot be reached counts as empty, since the new venue must outlive it. Calls block, and may come from
 * any thread.
 */
public final class InheritedFiles {
    private static final Pattern NUMBERED =
            Pattern.compile("00[0-9]{18}\\.(segment|snapshot|index|market[0-9]|merged[0-9]+)");
    private static final int DIGITS = 20;
    private static final int READ_BYTES = 1 << 20;

    private static final long RELIST_NANOS = 60_000_000_000L;

    private static final String SEGMENT = ".segment";

    /**
     * An old archive.
     *
     * @param name a folder's path, or a bucket's name
     * @param leftOut its folders that may be of another history
     * @param owners the marks by which it is known, where its place is only a guess
     */
    public record Source(String name, Disk disk, Set<String> leftOut, List<String> owners) {}

    private record Listed(NavigableSet<String> names, SegmentCopies log, long atNanos) {}

    final List<Source> archives;
    final Map<String, Long> limits;
    private final long clusterId;
    private final boolean mayBeAway;
    private final Map<String, Listed> listings = new ConcurrentHashMap<>();

    /**
     * @param archives of the same history up to the limits, such as those of several hosts
     * @param limits by folder
     * @param mayBeAway false for a restore, which must fail and not take a folder for empty, and so for copied
     */
    public InheritedFiles(List<Source> archives, Map<String, Long> limits, long clusterId, boolean mayBeAway) {
        this.mayBeAway = mayBeAway;
        this.archives = archives;
        this.limits = limits;
        this.clusterId = clusterId;
    }

    NavigableSet<String> names(String folder) {
        return listed(folder).names;
    }

    /** The old archives' whole log, also beyond its limit. */
    public SegmentCopies log(String folder) {
        return listed(folder).log;
    }

    private Listed listed(String folder) {
        Listed listed = listings.get(folder);
        if (listed == null || System.nanoTime() - listed.atNanos > RELIST_NANOS) {
            NavigableSet<String> names = disks(folder)
                    .flatMap(archive -> orElse(() -> archive.list(folder), List.<String>of()).stream())
                    .filter(name -> NUMBERED.matcher(name).matches() && number(name) < limit(folder))
                    .collect(Collectors.toCollection(TreeSet::new));
            List<Segments> logs = disks(folder)
                    .flatMap(archive -> orElse(
                            () -> Stream.of(new Segments(new Folder(archive, folder, clusterId))),
                            Stream.<Segments>empty()))
                    .toList();
            listed = new Listed(names, new SegmentCopies(logs), System.nanoTime());
            listings.put(folder, listed);
        }
        return listed;
    }

    /** In each old archive that counts for it. */
    public List<Folder> folders(String folder) {
        return disks(folder)
                .map(archive -> new Folder(archive, folder, clusterId))
                .toList();
    }

    private Stream<Disk> disks(String folder) {
        return archives.stream()
                .filter(archive -> !archive.leftOut.contains(folder))
                .filter(archive -> archive.owners.isEmpty()
                        || orElse(() -> ArchiveOwner.marksIn(archive.disk).equals(archive.owners), false))
                .map(Source::disk);
    }

    /** The archive that has the most of a file, since a host that was lost before the others has only its start. */
    Optional<Disk> holder(String folder, String name) {
        return holders(folder, name).max(Comparator.comparingLong(archive -> size(archive, folder + "/" + name)));
    }

    private Stream<Disk> holders(String folder, String name) {
        return disks(folder)
                .filter(archive ->
                        names(folder).contains(name) && orElse(() -> archive.exists(folder + "/" + name), false));
    }

    DiskFile open(String folder, String name) {
        String path = folder + "/" + name;
        return holder(folder, name)
                .orElseThrow(() -> new UncheckedIOException(
                        "the old archive no longer has " + path, new NoSuchFileException(path)))
                .open(path);
    }

    long mostBytes(String folder, String name) {
        return name.endsWith(SEGMENT) ? Segments.HEADER_BYTES + limit(folder) - number(name) : Long.MAX_VALUE;
    }

    /**
     * Writes a file from the copies that verify, and returns false for a segment of which some part is in none. What follows such
     * damage is copied as it is, since it can be read again once that is repaired.
     */
    boolean write(String name, Folder successor, DiskFile copy) {
        String folder = successor.path();
        try (DiskFile from = holders(folder, name)
                .filter(archive -> name.endsWith(".snapshot")
                        && SnapshotFile.isIntact(new Folder(archive, folder, clusterId), successor.file(name)))
                .findFirst()
                .map(archive -> archive.open(successor.file(name)))
                .orElseGet(() -> open(folder, name))) {
            if (!name.endsWith(SEGMENT)) {
                DiskCopy.extend(from, from.size(), copy);
                return true;
            }
            long start = number(name);
            long end = end(folder, log(folder).starts(), start);
            long verified = log(folder).write(start, end, successor, copy);
            DiskCopy.extend(from, Math.min(from.size(), Segments.HEADER_BYTES + end - start), copy);
            copy.sync();
            // What lies between its end and the next file is a gap in the log, and no damage to this one.
            return copy.size() == Segments.HEADER_BYTES + verified - start;
        }
    }

    /** Whether the successor's copy of a segment can be read to its end. */
    boolean isSound(String name, Folder successor) {
        Segments log = new Segments(successor);
        Cursor first = log.startCursor(number(name));
        long end = Math.min(log.fileEnd(number(name)), end(successor.path(), log.starts(), number(name)));
        return first != null && log.scan(first, end, new Block(READ_BYTES)).position() == end;
    }

    private long end(String folder, NavigableSet<Long> starts, long start) {
        return Math.min(limit(folder), Objects.requireNonNullElse(starts.higher(start), Long.MAX_VALUE));
    }

    /** What the archives in reach have of a log before its limit, judged by the files' sizes. */
    public PositionRanges stretches(String folder) {
        PositionRanges all = new PositionRanges();
        disks(folder)
                .map(archive -> orElse(() -> segmentSizes(archive, folder), new TreeMap<Long, Long>()))
                .forEach(sizes -> sizes.forEach((start, size) -> all.add(
                        start,
                        Math.min(start + size - Segments.HEADER_BYTES, end(folder, sizes.navigableKeySet(), start)))));
        return all;
    }

    private NavigableMap<Long, Long> segmentSizes(Disk archive, String folder) {
        Segments log = new Segments(new Folder(archive, folder, clusterId));
        Map<String, Long> listed =
                archive instanceof BucketDisk bucket && !log.starts().isEmpty() ? bucket.sizes(folder) : Map.of();
        NavigableMap<Long, Long> sizes = new TreeMap<>();
        for (long start : log.starts().headSet(limit(folder))) {
            Long size = listed.get(log.path(start).substring(folder.length() + 1));
            sizes.put(start, size != null ? size : Segments.HEADER_BYTES + log.fileEnd(start) - start);
        }
        return sizes;
    }

    public long limit(String folder) {
        return limits.getOrDefault(folder, 0L);
    }

    private <T> T orElse(Supplier<T> read, T whileAway) {
        try {
            return read.get();
        } catch (UncheckedIOException e) {
            if (!mayBeAway) {
                throw e;
            }
            return whileAway;
        }
    }

    private static long size(Disk disk, String path) {
        try (DiskFile file = disk.open(path)) {
            return file.size();
        }
    }

    private static long number(String name) {
        return Long.parseLong(name, 0, DIGITS, 10);
    }
}
