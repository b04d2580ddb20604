package kestrel.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import kestrel.bucket.BucketDisk;
import kestrel.bucket.BucketSpec;
import kestrel.log.EndNotices;
import kestrel.log.Folder;
import kestrel.log.Segments;
import kestrel.pipeline.ArchiveVisits;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.platform.Disk;
import kestrel.protocol.History;
import kestrel.replication.watch.ArchiveMark;
import kestrel.runtime.FolderDisk;

/** Where a cluster's archive is: in the bucket that {@code credentials/archive.toml} names, or else in a folder. */
public final class ArchivePlace {
    public static final String LEDGER = "ledger";
    static final String STAGING = "staging";
    private static final String NOTED_FOLDER = "archive-folder";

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

    /**
     * Those to replay: the named ones, or else the noted ones. While processes move from a folder to a bucket, either may go further, so
     * neither is left out in silence.
     */
    public static Map<String, Disk> toReplayAfter(ClusterFolder backup, List<Path> named) {
        Optional<Path> left =
                folderNotedIn(backup).filter(folder -> WatchedArchive.wasLeft(FolderDisk.readOnly(folder)));
        if (named.isEmpty()) {
            if (left.isPresent() && new ArchivePlace(backup).bucket().isEmpty()) {
                throw new CommandException("the archive has moved from " + left.get()
                        + " to a bucket; name that one's archive.toml with --archive. If it is lost, name the folder");
            }
            return notedIn(backup);
        }
        Map<String, Disk> found = new LinkedHashMap<>();
        Stream.concat(named.stream(), left.stream())
                .map(path -> named(path, backup))
                .forEach(archive -> found.put(archive.getKey(), archive.getValue()));
        return found;
    }

    static Optional<Path> folderNotedIn(ClusterFolder backup) {
        return pathNotedIn(backup).filter(Files::isDirectory);
    }

    /** The same, whether or not anything is there. */
    static Optional<Path> pathNotedIn(ClusterFolder backup) {
        Path note = backup.path().resolve(NOTED_FOLDER);
        try {
            return Files.exists(note)
                    ? Optional.of(backup.path()
                            .resolve(Files.readString(note).stripTrailing())
                            .normalize())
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
        return new InheritanceFile(cluster).over(own());
    }

    /** For the site's own processes and backups. Its calls fail while the archive is another site's. */
    public Disk openAsOwner() {
        Disk own = own();
        return new InheritanceFile(cluster).over(new OwnedDisk(own, new ArchiveOwner(cluster, own)));
    }

    /** The same for a process. */
    Disk openFor(ProcessSpec process) {
        if (process.role() != Role.GATEWAY) {
            HostFolder.requireArchiveKeys(cluster, process.name());
            if (bucket().isPresent()) {
                // The folder's storage may hang, and is no longer needed.
                Thread.ofPlatform().name("leave-folder").daemon().start(this::leaveFolder);
            }
        }
        return openAsOwner();
    }

    /** A drill makes none, since its successor would end only the drill, and open beside the real venue. */
    ArchiveMark markOf(ProcessSpec process) {
        return process.role() != Role.FUNDS || DrillMark.isSet(cluster)
                ? ArchiveMark.NONE
                : new MarkKeeper(
                        cluster,
                        process,
                        own() instanceof BucketDisk bucket ? WatchedArchive.in(bucket) : WatchedArchive.in(folder));
    }

    /** For a host that has been given a bucket. Storage that is away is marked at a later start. */
    public void leaveFolder() {
        try {
            WatchedArchive.in(folder).markAsLeft();
        } catch (UncheckedIOException e) {
            Progress.say(
                    "cannot mark " + folder + " as left for the bucket, so restore nothing from it: " + e.getMessage());
        }
    }

    /** Says so if the archive is a folder that can be read, and is another site's. */
    Optional<String> foreignFolder() {
        try {
            return bucket().isPresent()
                    ? Optional.empty()
                    : new ArchiveOwner(cluster, own()).objection().map(why -> folder + ": " + why);
        } catch (UncheckedIOException | CommandException _) {
            // Whoever needs the archive says so.
            return Optional.empty();
        }
    }

    private Disk own() {
        return bucket().<Disk>map(this::disk)
                .orElseGet(() -> FolderDisk.ofCopies(folder, HistoryFolders.storageOf(folder)));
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

    static Path fileIn(Path cluster) {
        return cluster.resolve(ClusterFolder.CREDENTIALS).resolve("archive.toml");
    }

    /** Where a file of the archive is while it is being written. */
    public Path staged(String path) {
        return (bucket().isPresent() ? folder.resolve(STAGING) : folder).resolve(path);
    }

    /** Makes a bucket the archive of processes that start later. */
    void use(BucketSpec spec) {
        bucket().filter(former -> !ArchiveSpot.of(spec).continues(ArchiveSpot.of(former)))
                .ifPresent(former -> leave(former, spec));
        WatchedArchive.in(folder).markAsLeft();
        try {
            String restored = history == History.UNKNOWN ? "" : "history = " + history + "\n";
            DurableFiles.replace(file, toml(spec) + restored, DurableFiles.PRIVATE);
        } catch (IOException e) {
            throw CommandException.cannot("write", file, e);
        }
    }

    /** Another endpoint may serve a copy of the bucket, and a notice in the original would then stop nothing. */
    private void leave(BucketSpec former, BucketSpec next) {
        ArchiveSpot spot = ArchiveSpot.of(former);
        WatchedArchive present = WatchedArchive.in(disk(next));
        if (present.isGivenUp()) {
            // Its old marks cannot be told from new ones, and must not hold again while the members look elsewhere.
            throw new CommandException(next + " was left before, so a restore from it could not end this cluster."
                    + " Delete the objects in " + next + "/" + WatchedArchive.FOLDER + "/, and run this again");
        }
        try {
            WatchedArchive original = WatchedArchive.in(disk(former));
            original.giveUp(spot);
            new EndNotices(original.disk).afreshAfter(history).ifPresent(new EndNotices(present.disk)::post);
        } catch (UncheckedIOException e) {
            if (present.marks(clusterId, Watcher.of(cluster.file())).stream()
                    .anyMatch(mark -> spot.continues(mark.spot()))) {
                throw new CommandException(
                        former
                                + " cannot be marked as left, so a venue that is restored from there would open beside this one: "
                                + e.getMessage() + ". If that endpoint is gone for good, delete the objects in " + next
                                + "/" + WatchedArchive.FOLDER + "/, and run this again",
                        e);
            }
        }
        present.giveUp(spot);
    }

    public boolean hasSegmentsInFolder() {
        Disk local = new FolderDisk(folder);
        return logsIn(local).stream()
                .anyMatch(log -> !new Segments(new Folder(local, log, clusterId))
                        .starts()
                        .isEmpty());
    }

    static List<String> logsIn(Disk archive) {
        return archive.list("").stream().filter(ArchivePlace::isLog).toList();
    }

    static boolean isLog(String folder) {
        return folder.equals(LEDGER) || ServiceNames.isService(folder);
    }

    public BucketDisk disk(BucketSpec spec) {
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
        toml.only(
                "version",
                "history",
                "endpoint",
                "region",
                "bucket",
                "prefix",
                "access_key",
                "secret_key",
                InheritanceFile.LEFT_OUT);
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
