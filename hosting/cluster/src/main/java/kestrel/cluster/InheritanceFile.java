package kestrel.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import kestrel.bucket.BucketDisk;
import kestrel.bucket.BucketSpec;
import kestrel.platform.Disk;
import kestrel.runtime.FolderDisk;

/**
 * Reads and writes {@code credentials/inherited.toml}. A restore does not wait to copy the whole old archive. It lists
 * there the old archives, and the folders in them, that the restored venue is to copy in the background. See
 * {@link RestoredArchiveDisk}.
 */
public final class InheritanceFile {
    static final String NAME = "inherited";
    static final String LEFT_OUT = "left_out";
    private static final String OWNER = "owner";

    private final ClusterFolder cluster;
    private final Path file;

    public InheritanceFile(ClusterFolder cluster) {
        this.cluster = cluster;
        file = cluster.credentialFile(NAME);
    }

    /** The archive, with what it inherits. */
    Disk over(Disk own) {
        return Files.exists(file) ? TomlFile.read(file, toml -> read(toml, own)) : own;
    }

    /** For a backup: its venue's archives, by name, each with what that had yet to copy into it. */
    public Map<String, Disk> overEach(Map<String, Disk> archives) {
        Map<String, Disk> whole = new LinkedHashMap<>(archives);
        whole.replaceAll((_, own) -> {
            try {
                return over(own) instanceof RestoredArchiveDisk restored
                                && !restored.pendingFolders().isEmpty()
                        ? restored
                        : own;
            } catch (UncheckedIOException _) {
                // Its reader says so.
                return own;
            }
        });
        return whole;
    }

    /** Leaves out the buckets, whose keys may not go into an archive. */
    void copyWithoutKeysTo(Path backup) throws IOException {
        if (Files.exists(file)) {
            String folders = Stream.of(Files.readString(file).split("(?m)^(?=\\s*\\[)", -1))
                    .filter(table -> !table.contains("secret_key"))
                    .collect(Collectors.joining());
            DurableFiles.write(backup.resolve(cluster.path().relativize(file)), folders, DurableFiles.PRIVATE);
        }
    }

    public void write(RestoredArchiveDisk restored) {
        StringBuilder toml = new StringBuilder("version = %d\nhistory = %d\n"
                .formatted(TomlFile.VERSION, cluster.file().history()));
        for (InheritedFiles.Source archive : restored.inherited.archives) {
            toml.append(
                    archive.disk() instanceof BucketDisk bucket
                            ? "\n[[bucket]]\n" + ArchivePlace.toml(bucket.spec())
                            : "\n[[folder]]\npath = "
                                    + quoted(Path.of(archive.name())
                                            .toAbsolutePath()
                                            .normalize()
                                            .toString()) + "\n");
            toml.append(line(LEFT_OUT, archive.leftOut()));
            if (archive.disk().canChangeFiles()) {
                toml.append(line(OWNER, ArchiveOwner.marksIn(archive.disk())));
            }
        }
        toml.append("\n[limits]\n");
        restored.unsettledFolders()
                .forEach(folder -> toml.append(quoted(folder) + " = " + restored.inherited.limits.get(folder) + "\n"));
        toml.append("\n[segments]\n");
        restored.unsettledFolders()
                .forEach(folder -> toml.append(quoted(folder) + " = "
                        + quoted(restored.inherited.stretches(folder).toString()) + "\n"));
        try {
            DurableFiles.replace(file, toml.toString(), DurableFiles.PRIVATE);
        } catch (IOException e) {
            throw CommandException.cannot("write", file, e);
        }
    }

    private Disk read(TomlFile toml, Disk own) {
        // A restored folder that is copied over an old one keeps that one's file.
        if (toml.only("version", "history", "bucket", "folder", "limits", "segments")
                        .number("history")
                != cluster.file().history()) {
            return own;
        }
        List<InheritedFiles.Source> archives = new ArrayList<>();
        Path storage = HistoryFolders.storageOf(cluster.archiveDir());
        for (TomlFile folder : toml.has("folder") ? toml.tables("folder") : List.<TomlFile>of()) {
            Path noted = Path.of(folder.only("path", LEFT_OUT, OWNER).text("path"));
            if (!noted.equals(cluster.archiveDir())) {
                archives.add(source(noted.toString(), FolderDisk.readOnlyCopies(noted), folder, List.of()));
            }
            // The old storage may be this venue's now. So may the other old site's, which has other entries.
            Path guessed = HistoryFolders.of(storage, HistoryFolders.historyOf(noted));
            if (!guessed.equals(cluster.archiveDir()) && !guessed.equals(noted)) {
                archives.add(
                        source(guessed.toString(), FolderDisk.readOnlyCopies(guessed), folder, words(folder, OWNER)));
            }
        }
        for (TomlFile bucket : toml.has("bucket") ? toml.tables("bucket") : List.<TomlFile>of()) {
            BucketSpec spec = ArchivePlace.read(bucket);
            archives.add(source(
                    spec.toString(),
                    new BucketDisk(spec, FolderDisk.readOnly(file.resolveSibling(ArchivePlace.STAGING))),
                    bucket,
                    List.of()));
        }
        return new RestoredArchiveDisk(
                own,
                cluster.file(),
                new InheritedFiles(
                        archives,
                        byFolder(toml.table("limits"), TomlFile::number),
                        cluster.file().id(),
                        true),
                toml.has("segments")
                        ? byFolder(toml.table("segments"), (table, log) -> PositionRanges.parse(table.text(log)))
                        : Map.of(),
                toml.has("segments"));
    }

    private static <T> Map<String, T> byFolder(TomlFile table, BiFunction<TomlFile, String, T> value) {
        Map<String, T> byFolder = new LinkedHashMap<>();
        table.keys().forEach(folder -> byFolder.put(folder, value.apply(table, folder)));
        return byFolder;
    }

    private static InheritedFiles.Source source(String name, Disk disk, TomlFile toml, List<String> owners) {
        return new InheritedFiles.Source(name, disk, Set.copyOf(words(toml, LEFT_OUT)), owners);
    }

    private static List<String> words(TomlFile toml, String key) {
        return toml.has(key) ? List.of(toml.text(key).split(" ")) : List.of();
    }

    private static String line(String key, Collection<String> words) {
        return words.isEmpty() ? "" : key + " = " + quoted(String.join(" ", words)) + "\n";
    }

    private static String quoted(String text) {
        return text.codePoints()
                .mapToObj(c -> c == '"' || c == '\\' || Character.isISOControl(c)
                        ? "\\U%08X".formatted(c)
                        : Character.toString(c))
                .collect(Collectors.joining("", "\"", "\""));
    }
}
