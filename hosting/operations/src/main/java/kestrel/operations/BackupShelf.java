package kestrel.operations;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import kestrel.bucket.BucketDisk;
import kestrel.cluster.CommandException;
import kestrel.log.Archive;
import kestrel.log.DiskCopy;
import kestrel.log.Folder;
import kestrel.log.RecordFile;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.platform.Disk;
import kestrel.platform.DiskFile;
import kestrel.replication.watch.BackupPins;
import kestrel.runtime.FolderDisk;

/**
 * An archive's {@code backups/}, and the one place that says which of them count. Each is named by the clock of the host that began
 * it, which may be wrong, so they are ordered by how far they reach in the log.
 */
final class BackupShelf {
    private static final DateTimeFormatter NAME =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSS'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);
    private static final int DAYS_KEPT = 7;
    private static final String CONTENTS = "contents";
    private static final int CONTENTS_BYTES = 1 << 20;

    /** A finished backup. */
    record Item(String path, Manifest manifest) {}

    private final Disk archive;

    BackupShelf(Disk archive) {
        this.archive = archive;
    }

    static String name(Instant begun) {
        return NAME.format(begun);
    }

    static boolean isName(String name) {
        return name.matches("[0-9]{8}T[0-9]{6}\\.[0-9]{3}Z");
    }

    static String path(String name) {
        return Archive.BACKUPS + "/" + name;
    }

    /** Those whose manifests can be read, the latest first. A bucket may have thousands, so several are read at once. */
    List<Item> finished() {
        return names().parallelStream()
                .flatMap(name -> read(path(name)).stream())
                .sorted(Comparator.comparingLong((Item item) -> item.manifest.stamp())
                        .thenComparing(Item::path)
                        .reversed())
                .toList();
    }

    /** The folders of those whose manifests are there, and are not among the finished. */
    List<String> unreadable(List<Item> finished) {
        Set<String> read = finished.stream().map(Item::path).collect(Collectors.toSet());
        return names().stream()
                .map(BackupShelf::path)
                .filter(path ->
                        !read.contains(path) && hasManifest(path) && read(path).isEmpty() && hasManifest(path))
                .toList();
    }

    /** When the last finished one before a time was begun, by its host's clock. Only the schedule goes by that. */
    Optional<Instant> lastBegun(Instant before) {
        return names().reversed().stream()
                .map(name -> NAME.parse(name, Instant::from))
                .filter(begun -> begun.isBefore(before) && hasManifest(path(name(begun))))
                .findFirst();
    }

    /** All but the latest, and the first of each day of the last week, as far as the archived funds log is sure to reach back. */
    static List<Item> expired(List<Item> finished, Instant now, Tuning tuning) {
        if (finished.isEmpty()) {
            return finished;
        }
        long days = tuning.get(Setting.ARCHIVE_FUNDS_BYTES) > 0
                ? 0
                : Math.min(DAYS_KEPT, tuning.get(Setting.ARCHIVE_FUNDS_DAYS));
        // One clock that is wrong must not expire anything.
        Instant since = Collections.min(
                        List.of(now, finished.getFirst().manifest.time()))
                .minus(Duration.ofDays(days));
        Map<Instant, Item> firstByDay = new HashMap<>();
        finished.stream()
                .filter(item -> days > 0 && item.manifest.time().isAfter(since))
                .forEach(item -> firstByDay.put(item.manifest.time().truncatedTo(ChronoUnit.DAYS), item));
        return finished.stream()
                .skip(BackupPins.KEPT)
                .filter(item -> !firstByDay.containsValue(item))
                .toList();
    }

    /** The manifest goes last. Before it goes a list of the files, since a bucket has no folders to walk. */
    static void upload(Path backup, BucketDisk bucket, String path) {
        try (Stream<Path> tree = Files.walk(backup)) {
            Stream<String> files = tree.filter(Files::isRegularFile)
                    .map(file -> backup.relativize(file).toString())
                    .filter(name -> !name.equals(Manifest.FILE));
            List<String> names = Stream.concat(files, Stream.of(Manifest.FILE)).toList();
            byte[] contents = String.join("\n", names).getBytes(UTF_8);
            String draft = UUID.randomUUID().toString();
            try (DiskFile file = bucket.create(draft)) {
                file.write(0, contents, 0, contents.length);
                var _ = bucket.putIfAbsent(path + "/" + CONTENTS, file);
            } finally {
                bucket.delete(draft);
            }
            for (String name : names) {
                try (DiskFile file = FolderDisk.readOnly(backup).open(name)) {
                    var _ = bucket.putIfAbsent(path + "/" + name, file);
                }
            }
        } catch (IOException e) {
            throw CommandException.cannot("upload", backup, e);
        }
    }

    /** Fetches the files that are there. What is missing shows when the backup is checked. */
    void download(Item backup, Disk to) {
        String list = backup.path + "/" + CONTENTS;
        if (!archive.exists(list)) {
            return;
        }
        byte[] contents = new byte[CONTENTS_BYTES];
        int length;
        try (DiskFile file = archive.open(list)) {
            length = file.read(0, contents, 0, contents.length);
        }
        new String(contents, 0, length, UTF_8)
                .lines()
                .filter(name -> archive.exists(backup.path + "/" + name))
                .forEach(name -> DiskCopy.copy(archive, backup.path + "/" + name, to, name));
    }

    private List<String> names() {
        // A bucket's plain listing names every file of every backup that it has ever been given.
        List<String> names =
                archive.canChangeFiles() ? archive.list(Archive.BACKUPS) : archive.listFoldersAfresh(Archive.BACKUPS);
        return names.stream().filter(BackupShelf::isName).toList();
    }

    boolean hasManifest(String path) {
        return archive.exists(path + "/" + Manifest.FILE);
    }

    /** Empty if it is damaged. Throws if it cannot be fetched, which says nothing of it. */
    Optional<Manifest> manifest(String path) {
        return Manifest.find(new Folder(archive, path, RecordFile.clusterId(archive, path + "/" + Manifest.FILE)));
    }

    private Optional<Item> read(String path) {
        if (!hasManifest(path)) {
            return Optional.empty();
        }
        try {
            return manifest(path).map(manifest -> new Item(path, manifest));
        } catch (UncheckedIOException e) {
            if (archive.canChangeFiles() && hasManifest(path)) {
                throw e;
            }
            // Another process has dropped it meanwhile, or a bucket has moved it to cold storage.
            return Optional.empty();
        }
    }
}
