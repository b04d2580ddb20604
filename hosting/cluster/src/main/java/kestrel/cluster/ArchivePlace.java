package kestrel.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import kestrel.bucket.BucketDisk;
import kestrel.bucket.BucketSpec;
import kestrel.history.Checkpoints;
import kestrel.log.Archive;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.HistoryTags;
import kestrel.log.Segments;
import kestrel.pipeline.ArchiveVisits;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.platform.Disk;
import kestrel.platform.DiskFile;
import kestrel.protocol.History;
import kestrel.runtime.FolderDisk;

/** Where a cluster's archive is: in the bucket that {@code credentials/archive.toml} names, or else in a folder. */
public final class ArchivePlace {
    public static final String LEDGER = "ledger";
    static final String STAGING = "staging";
    private static final String NOTED_FOLDER = "archive-folder";
    private static final String PROBE = "probe";

    private static final int READ_BYTES = 1 << 20;

    private final long clusterId;
    private final long history;
    private final Path folder;
    private final Path file;
    private final ClusterFolder cluster;

    public ArchivePlace(ClusterFolder cluster) {
        clusterId = cluster.file().id();
        history = cluster.file().history();
        folder = cluster.archiveDir();
        this.cluster = cluster;
        file = fileIn(cluster.path());
    }

    public Path file() {
        return file;
    }

    public Optional<BucketSpec> bucket() {
        return Files.notExists(file) ? Optional.empty() : Optional.of(TomlFile.read(file, this::readOwn));
    }

    /** Records in a backup where the archive is. A bucket's file is among the credentials that it holds. */
    void noteIn(Path backup) throws IOException {
        DurableFiles.write(backup.resolve(NOTED_FOLDER), folder.toAbsolutePath() + "\n", DurableFiles.READABLE);
    }

    /** The same for a backup in the archive's {@code backups/}, which moves with it. */
    static void noteAround(Path backup) throws IOException {
        DurableFiles.write(backup.resolve(NOTED_FOLDER), "../..\n", DurableFiles.READABLE);
    }

    /** The archives of the cluster that a backup was taken of, as far as this machine can reach them, by their names. */
    public static Map<String, Disk> notedIn(ClusterFolder backup) {
        Map<String, Disk> found = new LinkedHashMap<>();
        folderNotedIn(backup).ifPresent(folder -> found.put(folder.toString(), FolderDisk.readOnlyCopies(folder)));
        ArchivePlace place = new ArchivePlace(backup);
        place.bucket().ifPresent(spec -> found.put(spec.toString(), place.disk(spec)));
        return found;
    }

    static Optional<Path> folderNotedIn(ClusterFolder backup) {
        Path note = backup.path().resolve(NOTED_FOLDER);
        try {
            return Files.exists(note)
                    ? Optional.of(backup.path()
                                    .resolve(Files.readString(note).stripTrailing())
                                    .normalize())
                            .filter(Files::isDirectory)
                    : Optional.empty();
        } catch (IOException e) {
            throw CommandException.cannot("read", note, e);
        }
    }

    /**
     * An archive's folder, or a file like {@code credentials/archive.toml} that names a bucket, with its name. For reading
     * what follows a backup.
     */
    public static Map.Entry<String, Disk> named(Path path, ClusterFolder backup) {
        return named(path, backup.file().history());
    }

    /** The same, where a folder with several histories stands for this one. */
    public static Map.Entry<String, Disk> named(Path path, long history) {
        if (Files.isDirectory(path)) {
            Path meant = HistoryFolders.meant(path, history);
            return Map.entry(meant.toString(), FolderDisk.readOnlyCopies(meant));
        }
        return Map.entry(
                path.toString(),
                new BucketDisk(
                        TomlFile.read(path, ArchivePlace::read), FolderDisk.readOnly(path.resolveSibling(STAGING))));
    }

    public Disk open() {
        Optional<BucketSpec> bucket = bucket();
        return new InheritanceFile(cluster)
                .over(
                        bucket.isPresent()
                                ? disk(bucket.get())
                                : FolderDisk.ofCopies(folder, HistoryFolders.storageOf(folder)));
    }

    /** Whether this host sees the archive that a process uses, and not the mount point of storage that is away. */
    public boolean isUsedBy(String process) {
        Folder data = new Folder(new FolderDisk(cluster.dataDir(process)), "", clusterId);
        return ArchiveVisits.isUsedBy(process, data, new Folder(open(), LEDGER, clusterId));
    }

    /** For a backup that has been fetched from the bucket that a file names. */
    public static void noteBucket(Path named, Path backup) {
        new FolderDisk(backup).delete(NOTED_FOLDER);
        DurableFiles.copy(named, fileIn(backup));
    }

    private static Path fileIn(Path cluster) {
        return cluster.resolve(ClusterFolder.CREDENTIALS).resolve("archive.toml");
    }

    /** Where a file of the archive is while it is being written. */
    public Path staged(String path) {
        return (bucket().isPresent() ? folder.resolve(STAGING) : folder).resolve(path);
    }

    /** Checks that the bucket behaves as an archive needs, and makes it the archive of processes that start later. */
    public void use(BucketSpec spec) {
        bucket().filter(old ->
                        !old.bucket().equals(spec.bucket()) || !old.prefix().equals(spec.prefix()))
                .ifPresent(old -> {
                    throw new CommandException(
                            "the archive is already in " + old + "; to move it, copy its objects and edit " + file);
                });
        BucketDisk disk = disk(spec);
        boolean holdsArchive = !(disk.list(LEDGER).isEmpty()
                && disk.list(ServiceNames.funds(0)).isEmpty());
        // The same bucket, or a copy of it, has at least what its first check stored.
        if (bucket().isPresent() && !holdsArchive && disk.list(PROBE).isEmpty()) {
            throw new CommandException(
                    spec + " is empty, so it is not this cluster's archive; copy the objects there first");
        }
        probe(disk);
        // A restored cluster has its original's id, and would take that one's later segments for damage and replace
        // them.
        if (bucket().isEmpty() && holdsArchive) {
            throw new CommandException(spec + " already holds an archive; choose another prefix or, if it is this"
                    + " cluster's, copy credentials/archive.toml from the host that has it");
        }
        try {
            String restored = history == History.UNKNOWN ? "" : "history = " + history + "\n";
            DurableFiles.replace(file, toml(spec) + restored, DurableFiles.PRIVATE);
        } catch (IOException e) {
            throw CommandException.cannot("write", file, e);
        }
    }

    /** Copies all that the folder has and the bucket lacks, and returns from how many segments. The folder keeps them. */
    public int upload(BucketSpec spec) {
        Disk local = new FolderDisk(folder);
        BucketDisk bucket = disk(spec);
        int copied = 0;
        for (String log : logsIn(local)) {
            Segments from = new Segments(new Folder(local, log, clusterId));
            Archive to = new Archive(
                    new Folder(bucket, log, clusterId, HistoryTags.ofFiled(history)), "upload-" + UUID.randomUUID());
            for (long start : from.starts()) {
                copied += upload(from, start, to, !log.equals(LEDGER)) ? 1 : 0;
            }
        }
        uploadCheckpoints(local, bucket);
        return copied;
    }

    private static void uploadCheckpoints(Disk local, BucketDisk bucket) {
        for (String shard : local.list(Checkpoints.FOLDER)) {
            String inner = Checkpoints.FOLDER + "/" + shard;
            for (String name : local.list(inner)) {
                if (name.endsWith(".snapshot") && !bucket.exists(inner + "/" + name)) {
                    try (DiskFile checkpoint = local.open(inner + "/" + name)) {
                        var _ = bucket.putIfAbsent(inner + "/" + name, checkpoint);
                    }
                }
            }
        }
    }

    /** Fails unless the bucket has the ledger just before a position. A folder that is not mounted has nothing to upload. */
    public void requireLedger(BucketSpec spec, long end) {
        if (end > 0 && new Segments(new Folder(disk(spec), LEDGER, clusterId)).fileEnd(end - 1) < end) {
            throw new CommandException(
                    "neither the bucket nor " + folder + " has the ledger before position " + end
                            + ", so keep every folder; mount this one's storage, or run this on the other twin's host, and run it again");
        }
    }

    public boolean hasSegmentsInFolder() {
        Disk local = new FolderDisk(folder);
        return logsIn(local).stream()
                .anyMatch(log -> !new Segments(new Folder(local, log, clusterId))
                        .starts()
                        .isEmpty());
    }

    private static List<String> logsIn(Disk archive) {
        return archive.list("").stream()
                .filter(name -> name.equals(LEDGER) || ServiceNames.isService(name))
                .toList();
    }

    /** Entries are compared, and not names, since the funds log's last file grows after it has been copied. */
    private boolean upload(Segments from, long start, Archive to, boolean grows) {
        Block scratch = new Block(READ_BYTES);
        Long next = from.starts().higher(start);
        long due = Math.min(from.fileEnd(start), next == null ? Long.MAX_VALUE : next);
        Cursor first = from.startCursor(start);
        long end = first == null ? start : from.scan(first, due, scratch).position();
        if (first == null || (end < due && !(grows && next == null))) {
            throw new CommandException(folder.resolve(from.path(start)) + " is damaged at position " + end
                    + ", so keep the folder; mend or remove that file, and run this again");
        }
        long had = to.segments().scan(first, end, scratch).position();
        if (had < end && !to.store(from, start, end, scratch)) {
            throw new CommandException("the bucket does not give back " + from.path(start) + ", so keep the folder");
        }
        return had < end;
    }

    /** Twins race to store a segment, and the loser must not replace what the winner has already relied on. */
    private static void probe(BucketDisk bucket) {
        bucket.list(PROBE);
        String local = PROBE + "/" + UUID.randomUUID();
        String stored = local + ".txt";
        byte[] text = "Kestrel checked this bucket. This object may be deleted.\n".getBytes(UTF_8);
        try (DiskFile probe = bucket.create(local)) {
            probe.write(0, text, 0, text.length);
            // The first may be repeated after an error, and then meets its own object.
            var _ = bucket.putIfAbsent(stored, probe);
            if (bucket.putIfAbsent(stored, probe)) {
                throw new CommandException("the server ignores If-None-Match, so twins could overwrite each other");
            }
        } finally {
            bucket.delete(local);
        }
        byte[] readBack = new byte[text.length];
        try (DiskFile probe = bucket.open(stored)) {
            probe.read(0, readBack, 0, readBack.length);
        }
        if (!Arrays.equals(text, readBack) || !bucket.list(PROBE).contains(stored.substring(PROBE.length() + 1))) {
            throw new CommandException("the server does not give back what was just stored");
        }
    }

    private BucketDisk disk(BucketSpec spec) {
        return new BucketDisk(spec, new FolderDisk(folder.resolve(STAGING)));
    }

    /** A restored folder that is copied over an old one keeps that one's file. */
    private BucketSpec readOwn(TomlFile toml) {
        if (history != History.UNKNOWN && !(toml.has("history") && toml.number("history") == history)) {
            throw new CommandException(file + " names the archive of the venue before its restore; move it away."
                    + " kestrel archive gives this history a prefix of its own");
        }
        return read(toml);
    }

    static BucketSpec read(TomlFile toml) {
        toml.only("version", "history", "endpoint", "region", "bucket", "prefix", "access_key", "secret_key");
        return new BucketSpec(
                toml.text("endpoint"),
                toml.text("region"),
                toml.text("bucket"),
                toml.text("prefix"),
                toml.text("access_key"),
                toml.text("secret_key"));
    }

    /** Every value has been checked to need no escaping. */
    static String toml(BucketSpec spec) {
        return """
                version = %s
                endpoint = "%s"
                region = "%s"
                bucket = "%s"
                prefix = "%s"
                access_key = "%s"
                secret_key = "%s"
                """.formatted(
                        TomlFile.VERSION,
                        spec.endpoint(),
                        spec.region(),
                        spec.bucket(),
                        spec.prefix(),
                        spec.accessKey(),
                        spec.secretKey());
    }
}
