package kestrel.cluster;

import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import kestrel.log.DiskCopy;
import kestrel.log.Segments;
import kestrel.platform.Disk;
import kestrel.platform.DiskFile;

/**
 * The files of earlier archives that a new history shares with them: in each folder, those that are numbered below a limit. A
 * segment ends at that limit, since what follows may have been undone. An archive that cannot be reached counts as empty, since the
 * new venue must outlive it. Calls block, and may come from any thread.
 */
public final class InheritedFiles {
    private static final Pattern NUMBERED = Pattern.compile("00[0-9]{18}\\.(segment|snapshot|index)");
    private static final int DIGITS = 20;

    private static final long RELIST_NANOS = 60_000_000_000L;

    private record Listed(NavigableSet<String> names, long atNanos) {}

    final Map<String, Disk> archives;
    final Map<String, Long> limits;
    private final Map<String, Listed> listings = new ConcurrentHashMap<>();

    /**
     * @param archives of the same history up to the limits, such as those of several hosts. A folder is named by its path
     * @param limits by folder
     */
    public InheritedFiles(Map<String, Disk> archives, Map<String, Long> limits) {
        this.archives = archives;
        this.limits = limits;
    }

    NavigableSet<String> names(String folder) {
        Listed listed = listings.get(folder);
        if (listed == null || System.nanoTime() - listed.atNanos > RELIST_NANOS) {
            NavigableSet<String> names = archives.values().stream()
                    .flatMap(archive -> orElse(() -> archive.list(folder), List.<String>of()).stream())
                    .filter(name -> NUMBERED.matcher(name).matches() && number(name) < limit(folder))
                    .collect(Collectors.toCollection(TreeSet::new));
            listed = new Listed(names, System.nanoTime());
            listings.put(folder, listed);
        }
        return listed.names;
    }

    /** The archive that has the most of a file, since a host that was lost before the others has only its start. */
    Optional<Disk> holder(String folder, String name) {
        String path = folder + "/" + name;
        return archives.values().stream()
                .filter(archive -> names(folder).contains(name) && orElse(() -> archive.exists(path), false))
                .max(Comparator.comparingLong(archive -> size(archive, path)));
    }

    DiskFile open(String folder, String name) {
        String path = folder + "/" + name;
        return holder(folder, name)
                .orElseThrow(() -> new UncheckedIOException(
                        "the old archive no longer has " + path, new NoSuchFileException(path)))
                .open(path);
    }

    long mostBytes(String folder, String name) {
        return name.endsWith(".segment") ? Segments.HEADER_BYTES + limit(folder) - number(name) : Long.MAX_VALUE;
    }

    /** Copies a file unless the heir has it, and returns the bytes written. The caller syncs the folder. */
    long copy(String folder, String name, Disk heir, String copier) {
        String path = folder + "/" + name;
        String partial = folder + "/" + copier + ".inherited";
        if (heir.exists(path)) {
            return 0;
        }
        long size;
        // A file left under this name may also be linked into the archive, so it must not be emptied.
        heir.delete(partial);
        try (DiskFile from = open(folder, name)) {
            size = Math.min(from.size(), mostBytes(folder, name));
            DiskCopy.copy(from, size, heir, partial);
        }
        if (!heir.renameIfAbsent(partial, path)) {
            heir.delete(partial);
        }
        return size;
    }

    private long limit(String folder) {
        return limits.getOrDefault(folder, 0L);
    }

    private static <T> T orElse(Supplier<T> read, T whileAway) {
        try {
            return read.get();
        } catch (UncheckedIOException _) {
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
