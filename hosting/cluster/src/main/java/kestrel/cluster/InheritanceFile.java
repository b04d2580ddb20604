package kestrel.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import kestrel.bucket.BucketDisk;
import kestrel.bucket.BucketSpec;
import kestrel.platform.Disk;
import kestrel.runtime.FolderDisk;

/** {@code credentials/inherited.toml}: the old archives, and the folders in them, that a restore left for its venue to copy. */
public final class InheritanceFile {
    static final String NAME = "inherited";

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

    public void write(HeirDisk heir) {
        StringBuilder toml = new StringBuilder("version = %d\nhistory = %d\n"
                .formatted(TomlFile.VERSION, cluster.file().history()));
        heir.inherited.archives.forEach((name, archive) -> toml.append(
                archive instanceof BucketDisk bucket
                        ? "\n[[bucket]]\n" + ArchivePlace.toml(bucket.spec())
                        : "\n[[folder]]\npath = "
                                + quoted(Path.of(name)
                                        .toAbsolutePath()
                                        .normalize()
                                        .toString()) + "\n"));
        toml.append("\n[limits]\n");
        heir.pendingFolders()
                .forEach(folder -> toml.append(quoted(folder) + " = " + heir.inherited.limits.get(folder) + "\n"));
        try {
            DurableFiles.replace(file, toml.toString(), DurableFiles.PRIVATE);
        } catch (IOException e) {
            throw CommandException.cannot("write", file, e);
        }
    }

    private Disk read(TomlFile toml, Disk own) {
        // A restored folder that is copied over an old one keeps that one's file.
        if (toml.only("version", "history", "bucket", "folder", "limits").number("history")
                != cluster.file().history()) {
            return own;
        }
        Map<String, Disk> archives = new LinkedHashMap<>();
        Path storage = HistoryFolders.storageOf(cluster.archiveDir());
        for (TomlFile folder : toml.has("folder") ? toml.tables("folder") : List.<TomlFile>of()) {
            Path noted = Path.of(folder.only("path").text("path"));
            // The old storage may be this venue's now.
            Stream.of(noted, HistoryFolders.of(storage, HistoryFolders.historyOf(noted)))
                    .filter(path -> !path.equals(cluster.archiveDir()))
                    .forEach(path -> archives.put(path.toString(), FolderDisk.readOnlyCopies(path)));
        }
        for (TomlFile bucket : toml.has("bucket") ? toml.tables("bucket") : List.<TomlFile>of()) {
            BucketSpec spec = ArchivePlace.read(bucket);
            archives.put(
                    spec.toString(),
                    new BucketDisk(spec, FolderDisk.readOnly(file.resolveSibling(ArchivePlace.STAGING))));
        }
        Map<String, Long> limits = new LinkedHashMap<>();
        TomlFile listed = toml.table("limits");
        listed.keys().forEach(folder -> limits.put(folder, listed.number(folder)));
        return new HeirDisk(own, new InheritedFiles(archives, limits));
    }

    private static String quoted(String text) {
        return text.codePoints()
                .mapToObj(c -> c == '"' || c == '\\' || Character.isISOControl(c)
                        ? "\\U%08X".formatted(c)
                        : Character.toString(c))
                .collect(Collectors.joining("", "\"", "\""));
    }
}
