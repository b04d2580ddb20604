package kestrel.cluster;

import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import kestrel.log.Segments;
import kestrel.platform.Disk;
import kestrel.platform.DiskFile;

/**
 * The files of earlier archives that a new history shares with them: in each folder, those that are numbered below a limit. A
 * segment ends at that limit, since what follows may have been undone. Calls block, and throw {@link UncheckedIOException}.
 *
 * @param archives of the same history up to the limits, such as those of several hosts, by name
 * @param limits by folder
 */
public record InheritedFiles(Map<String, Disk> archives, Map<String, Long> limits) {
    private static final Pattern NUMBERED = Pattern.compile("00[0-9]{18}\\.(segment|snapshot)");
    private static final int DIGITS = 20;
    private static final int PIECE_BYTES = 1 << 20;

    /** Copies them all, the latest first. */
    public void copyTo(Disk heir) {
        Progress progress = new Progress("copying the earlier record, in files", 0);
        long copied = 0;
        for (String folder : limits.keySet()) {
            for (String name : names(folder).reversed()) {
                copy(folder, name, heir);
                progress.update(++copied);
            }
        }
    }

    private NavigableSet<String> names(String folder) {
        return archives.values().stream()
                .flatMap(archive -> archive.list(folder).stream())
                .filter(name -> NUMBERED.matcher(name).matches() && number(name) < limit(folder))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private void copy(String folder, String name, Disk heir) {
        String path = folder + "/" + name;
        String partial = folder + "/inherited.partial";
        byte[] piece = new byte[PIECE_BYTES];
        try (DiskFile from = longest(path).open(path);
                DiskFile to = heir.create(partial)) {
            long size = name.endsWith(".segment")
                    ? Math.min(from.size(), Segments.HEADER_BYTES + limit(folder) - number(name))
                    : from.size();
            for (long at = 0; at < size; at += piece.length) {
                to.write(at, piece, 0, from.read(at, piece, 0, (int) Math.min(piece.length, size - at)));
            }
            to.sync();
        }
        heir.rename(partial, path);
    }

    /** A host that was lost earlier than the others has only the start of a file. */
    private Disk longest(String path) {
        return archives.values().stream()
                .filter(archive -> archive.exists(path))
                .max(Comparator.comparingLong(archive -> size(archive, path)))
                .orElseThrow(() -> new UncheckedIOException(path + " has gone", new NoSuchFileException(path)));
    }

    private long limit(String folder) {
        return limits.getOrDefault(folder, 0L);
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
