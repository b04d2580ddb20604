package kestrel.operations;

import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import kestrel.audit.ClusterSurvey;
import kestrel.audit.RemoteCluster;
import kestrel.bucket.BucketDisk;
import kestrel.bucket.BucketSpec;
import kestrel.cluster.ArchivePlace;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.DurableFiles;
import kestrel.cluster.HistoryFolders;
import kestrel.cluster.Progress;
import kestrel.cluster.RestoredArchiveDisk;
import kestrel.log.Archive;
import kestrel.log.Cursor;
import kestrel.operations.BackupShelf.Item;
import kestrel.pipeline.mesh.MessageType;
import kestrel.platform.Disk;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.History;
import kestrel.protocol.operate.NoteBackup;
import kestrel.replication.watch.BackupPins;
import kestrel.runtime.FolderDisk;

/**
 * Takes backups into an archive, and out of it again. They hold snapshots, and of the logs between those only short stretches that
 * the archive lacks. So their size depends neither on the venue's age nor on any lag.
 */
public final class ArchivedBackups {
    /** Not the folder that they are stored in, or one whose upload was cut short would look finished on its host. */
    private static final String UPLOADS = "uploads";

    private static final String BAD_MANIFEST = "its manifest cannot be read";

    private ArchivedBackups() {}

    /** Takes one into this host's archive, and drops those that are no longer kept. */
    public static Manifest take(Site site) {
        ArchivePlace place = new ArchivePlace(site.folder);
        Disk archive = place.openAsOwner();
        // The backup is not written through it, so it is asked first whose it is.
        var _ = archive.list(UPLOADS);
        List<String> twins = site.survey().wiring().venue().placement().settlement().stream()
                .filter(twin -> place.bucket().isPresent() || place.isUsedBy(twin))
                .toList();
        // One at a time, since a twin's own archive may hang.
        if (place.bucket().isEmpty()
                && twins.stream()
                        .noneMatch(twin ->
                                new ArchiveUsers(site.remote, site.folder, List.of(twin)).usesThisHosts(twin))) {
            throw new CommandException(site.folder.archiveDir() + " is not where a settlement twin archives;"
                    + " mount that storage, run this on a twin's host, or take a backup that stands alone with --to");
        }
        if (archive instanceof RestoredArchiveDisk restored
                && restored.pendingFolders().contains(ArchivePlace.LEDGER)) {
            throw new CommandException("the archive has yet to copy the ledger from before the restore");
        }
        Instant now = Instant.now();
        String name = BackupShelf.name(now);
        String folder = archive.canChangeFiles() ? Archive.BACKUPS : UPLOADS;
        Path written = place.staged(folder + "/" + name);
        Item taken;
        try {
            taken = new Item(BackupShelf.path(name), copy(site, written, archive));
        } catch (RuntimeException e) {
            // What a killed process left may be what keeps this one from fitting.
            BackupPruning.dropAbandoned(place.staged(folder), pathsOf(finishedInFolder(archive), place));
            throw e;
        }
        BackupShelf shelf = new BackupShelf(archive);
        place.bucket().ifPresent(bucket -> {
            try {
                BackupShelf.upload(written, place.disk(bucket), taken.path());
            } finally {
                DurableFiles.discard(written);
            }
        });
        // Nothing is deleted from a bucket, so its others need not be read.
        List<Item> finished = archive.canChangeFiles() ? shelf.finished() : List.of(taken);
        pinStart(site, twins, taken.manifest());
        pin(site, twins, finished.stream().map(Item::manifest).toList());
        announce(site, taken.manifest().note());
        BackupShelf.expired(finished, now, site.folder.spec().tuning()).stream()
                .filter(old -> !old.equals(taken))
                .forEach(old -> BackupPruning.drop(place.staged(old.path())));
        BackupPruning.dropAbandoned(place.staged(folder), pathsOf(finished, place));
        return taken.manifest();
    }

    private static List<Item> finishedInFolder(Disk archive) {
        return archive.canChangeFiles() ? new BackupShelf(archive).finished() : List.of();
    }

    private static List<Path> pathsOf(List<Item> backups, ArchivePlace place) {
        return backups.stream().map(kept -> place.staged(kept.path())).toList();
    }

    /** The logs are held for as long as a site is open. Without a record of requests, only that keeps them until they are pinned. */
    private static Manifest copy(Site site, Path path, Disk archive) {
        if (site.folder.spec().tuning().recordMicros() == 0) {
            return Backup.copy(site, path, null, archive);
        }
        try (Site reader = new Site(site.cluster, site.timeout())) {
            return Backup.copy(reader, path, null, archive);
        }
    }

    /** Copies those in this host's folder to a bucket that lacks them. */
    public static void copyTo(BucketSpec spec, ClusterFolder cluster) {
        BucketDisk bucket = new ArchivePlace(cluster).disk(spec);
        BackupShelf local = new BackupShelf(FolderDisk.readOnly(cluster.archiveDir()));
        for (Item item : local.finished()) {
            try {
                if (!new BackupShelf(bucket).hasManifest(item.path())) {
                    BackupShelf.upload(cluster.archiveDir().resolve(item.path()), bucket, item.path());
                }
            } catch (CommandException | UncheckedIOException e) {
                // The venue may still be dropping them from the folder.
                if (local.hasManifest(item.path())) {
                    throw e;
                }
            }
        }
    }

    /**
     * Gives the work a backup's folder: the one that is named, or the latest sound one before a stamp in the archive that is named.
     *
     * @param others further archives, which may have what a backup leaves to its own
     */
    public static void open(Path named, List<Path> others, long beforeStamp, Consumer<Path> work) {
        if (Files.notExists(named)
                || Files.exists(named.resolve(Manifest.FILE))
                || Files.exists(named.resolve("log"))) {
            work.accept(named);
            return;
        }
        Map.Entry<String, Disk> archive = ArchivePlace.named(named, History.UNKNOWN);
        BackupShelf shelf = new BackupShelf(archive.getValue());
        List<Item> finished = shelf.finished();
        shelf.unreadable(finished).forEach(path -> Progress.say("passing over " + path + ": " + BAD_MANIFEST));
        List<Item> early = finished.stream()
                .filter(item -> item.manifest().stamp() < beforeStamp)
                .toList();
        if (early.isEmpty()) {
            throw new CommandException(named + " is neither a backup nor an archive that has one"
                    + (beforeStamp == Long.MAX_VALUE ? "" : " from before that time"));
        }
        Path place = Path.of(archive.getKey());
        List<Path> later = Files.isDirectory(place) ? HistoryFolders.after(place) : List.of();
        if (!later.isEmpty()) {
            throw new CommandException(later.getLast()
                    + " is the archive of a venue that was restored since; name that, or for the earlier venue "
                    + place.resolve(early.getFirst().path()));
        }
        for (Item item : early) {
            boolean isDone = inFolder(place, shelf, item, backup -> {
                Optional<String> damage = BackupCheck.damage(backup, others);
                damage.ifPresentOrElse(
                        why -> Progress.say("passing over " + item.path() + ": " + why), () -> work.accept(backup));
                return damage.isEmpty();
            });
            if (isDone) {
                return;
            }
        }
        throw new CommandException("every backup in " + named + " that could be used is damaged");
    }

    /** A sentence for each of the latest backups that is damaged, in the archive as this host sees it. */
    public static List<String> damaged(ClusterFolder cluster) {
        Path place = ownPlace(cluster);
        BackupShelf shelf = ownShelf(cluster);
        List<Item> finished = shelf.finished();
        List<Item> latest = finished.stream().limit(BackupPins.KEPT).toList();
        Map<String, String> damage = new TreeMap<>();
        shelf.unreadable(finished).stream()
                .filter(path -> latest.size() < BackupPins.KEPT
                        || path.compareTo(latest.getLast().path()) > 0)
                .filter(path -> shelf.manifest(path).isEmpty())
                .forEach(path -> damage.put(path, BAD_MANIFEST));
        latest.forEach(item ->
                inFolder(place, shelf, item, BackupCheck::damage).ifPresent(why -> damage.put(item.path(), why)));
        // One that is dropped meanwhile loses its manifest first.
        return damage.entrySet().stream()
                .filter(found -> shelf.hasManifest(found.getKey()))
                .map(found -> "the archive's " + found.getKey() + " cannot be restored, so take two new backups: "
                        + found.getValue())
                .toList();
    }

    /** Gives the work the folder of the latest sound backup in this host's archive. Empty if that has none. */
    static <T> Optional<T> withLatest(ClusterFolder cluster, Function<Path, T> work) {
        BackupShelf shelf = ownShelf(cluster);
        for (Item item : shelf.finished()) {
            Optional<T> done = inFolder(
                    ownPlace(cluster),
                    shelf,
                    item,
                    backup -> BackupCheck.damage(backup).isPresent()
                            ? Optional.empty()
                            : Optional.of(work.apply(backup)));
            if (done.isPresent()) {
                return done;
            }
        }
        return Optional.empty();
    }

    private static Path ownPlace(ClusterFolder cluster) {
        ArchivePlace own = new ArchivePlace(cluster);
        return own.bucket().isPresent() ? own.file() : cluster.archiveDir();
    }

    private static BackupShelf ownShelf(ClusterFolder cluster) {
        ArchivePlace own = new ArchivePlace(cluster);
        return new BackupShelf(
                own.bucket().<Disk>map(own::disk).orElseGet(() -> FolderDisk.readOnlyCopies(cluster.archiveDir())));
    }

    /** @param place the archive's folder, or the file that names its bucket */
    private static <T> T inFolder(Path place, BackupShelf shelf, Item item, Function<Path, T> work) {
        if (Files.isDirectory(place)) {
            return work.apply(place.resolve(item.path()));
        }
        Path scratch = RemoteCluster.newScratchFolder();
        try {
            shelf.download(item, new FolderDisk(scratch));
            ArchivePlace.noteBucket(place, scratch);
            return work.apply(scratch);
        } finally {
            ClusterFolder.deleteTree(scratch);
        }
    }

    /** Has funds keep the log that they leave to the archive, and that follows them. Members that do not answer hear of it from the others. */
    static void pin(Site site, List<String> twins, List<Manifest> finished) {
        boolean hasOrderLog = site.survey().wiring().hasOrderLog();
        BackupPins pins = new BackupPins(finished.stream()
                .flatMap(backup ->
                        twins.stream().flatMap(twin -> pins(twin, backup, Manifest.Part::archivedFrom, hasOrderLog)))
                .toList());
        site.await("funds to keep what follows the backup", () -> {
            ClusterSurvey survey = site.survey();
            Predicate<String> saves = member -> survey.processes().containsKey(member)
                    && site.remote
                            .call(member, MessageType.PIN_BACKUPS, pins.write(), Decoder::flag)
                            .orElse(false);
            return Site.unless(
                    survey.presentGroups().stream()
                            .map(survey.wiring().spec()::members)
                            .allMatch(members -> members.stream().filter(saves).count() > members.size() / 2),
                    "too few members have noted it");
        });
    }

    /**
     * Without a record of requests, the archive would begin at the backup's end, after its lanes' snapshots. No restore needs what lies
     * between, so this waits for nobody.
     */
    static void pinStart(Site site, List<String> twins, Manifest backup) {
        if (site.folder.spec().tuning().recordMicros() == 0) {
            BackupPins pin = new BackupPins(twins.stream()
                    .flatMap(twin -> pins(
                            BackupPins.STARTS + twin,
                            backup,
                            Manifest.Part::start,
                            backup.orderPart().isPresent()))
                    .toList());
            ClusterSurvey survey = site.survey();
            backup.fundsParts().stream()
                    .flatMap(part -> survey.copies(part.service()).stream())
                    .forEach(member ->
                            site.remote.call(member.process(), MessageType.PIN_BACKUPS, pin.write(), Decoder::flag));
        }
    }

    /** A backup from before the order log needs all of that. */
    private static Stream<BackupPins.Pin> pins(
            String name, Manifest backup, Function<Manifest.Part, Cursor> place, boolean hasOrderLog) {
        BackupPins.Pin partitions = new BackupPins.Pin(
                name,
                backup.partitionParts().stream()
                        .map(place)
                        .map(Cursor::position)
                        .toList());
        long inOrderLog = backup.orderPart().map(place).orElse(Cursor.START).position();
        return hasOrderLog
                ? Stream.of(partitions, new BackupPins.Pin(BackupPins.ORDER + name, List.of(inOrderLog)))
                : Stream.of(partitions);
    }

    /** A server has no operator's key, so it asks the leader as a peer. */
    private static void announce(Site site, NoteBackup note) {
        site.await("funds to log the backup", () -> {
            ClusterSurvey survey = site.survey();
            boolean isNoted = survey.isOfStandby()
                    || survey.isAway(0)
                    || survey.wiring().venue().placement().backups().contains(note.ends());
            if (!isNoted) {
                Encoder ends = new Encoder();
                note.writeFields(ends);
                Site.leader(survey, 0)
                        .ifPresent(leader -> site.remote.call(leader, MessageType.NOTE_BACKUP, ends, _ -> true));
            }
            return Site.unless(isNoted, "it has yet to log that");
        });
    }
}
