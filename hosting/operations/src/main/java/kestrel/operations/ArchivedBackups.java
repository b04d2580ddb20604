package kestrel.operations;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import kestrel.audit.RemoteCluster;
import kestrel.audit.Survey;
import kestrel.cluster.ArchivePlace;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.DurableFiles;
import kestrel.cluster.FolderEdits;
import kestrel.cluster.HeirDisk;
import kestrel.cluster.HistoryFolders;
import kestrel.log.DiskCopy;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.platform.Disk;
import kestrel.platform.DiskFile;
import kestrel.protocol.Encoder;
import kestrel.protocol.History;
import kestrel.protocol.operate.NoteBackup;
import kestrel.runtime.FolderDisk;

/**
 * The backups in an archive's {@code backups/}, each named by the time at which it was begun. They hold snapshots and the short
 * stretches of log between them, and leave the rest to the archive, so their size does not depend on the venue's age.
 */
public final class ArchivedBackups {
    private static final String FOLDER = "backups";
    private static final DateTimeFormatter NAME =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSS'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);
    /** As many as funds keeps its archived log for, whatever its settings. */
    private static final int LATEST_KEPT = 2;

    private static final int DAYS_KEPT = 7;
    private static final String CONTENTS = "contents";
    private static final int PIECE_BYTES = 1 << 20;

    private final Disk archive;

    ArchivedBackups(Disk archive) {
        this.archive = archive;
    }

    /** Takes one into this host's archive, and drops those that are no longer kept. */
    public static Manifest take(Site site) {
        ArchivePlace place = new ArchivePlace(site.folder);
        Disk archive = place.open();
        if (site.survey().wiring().venue().placement().settlement().stream()
                .noneMatch(twin -> place.bucket().isPresent() || place.isUsedBy(twin))) {
            throw new CommandException(site.folder.archiveDir() + " is not where a settlement twin archives;"
                    + " mount that storage, run this on a twin's host, or take a backup that stands alone with --to");
        }
        if (archive instanceof HeirDisk heir && heir.pendingFolders().contains(ArchivePlace.LEDGER)) {
            throw new CommandException("the archive has yet to copy the ledger from before the restore");
        }
        Instant now = Instant.now();
        Manifest manifest = Backup.copy(site, place.staged(path(now)), null, archive);
        ArchivedBackups backups = new ArchivedBackups(archive);
        if (!archive.canChangeFiles()) {
            backups.upload(place.staged(path(now)), path(now));
        }
        announce(site, manifest.note());
        if (archive.canChangeFiles()) {
            backups.expired(now, site.folder.spec().tuning()).forEach(old -> {
                archive.delete(path(old) + "/" + Manifest.FILE);
                DurableFiles.discard(place.staged(path(old)));
            });
        }
        return manifest;
    }

    /** Gives the work a backup's folder: the one that is named, or the latest before a stamp in the archive that is named. */
    public static void open(Path named, long beforeStamp, Consumer<Path> work) {
        if (Files.notExists(named)
                || Files.exists(named.resolve(Manifest.FILE))
                || Files.exists(named.resolve("log"))) {
            work.accept(named);
            return;
        }
        Map.Entry<String, Disk> archive = ArchivePlace.named(named, History.UNKNOWN);
        ArchivedBackups backups = new ArchivedBackups(archive.getValue());
        String path = backups.latest(Manifest.timeOf(beforeStamp))
                .map(ArchivedBackups::path)
                .orElseThrow(() -> new CommandException(named + " is neither a backup nor an archive that has one"
                        + (beforeStamp == Long.MAX_VALUE ? "" : " from before that time")));
        if (Files.isDirectory(named)) {
            Path folder = Path.of(archive.getKey());
            List<Path> later = HistoryFolders.after(folder);
            if (!later.isEmpty()) {
                throw new CommandException(later.getLast()
                        + " is the archive of a venue that was restored since; name that, or for the earlier venue "
                        + folder.resolve(path));
            }
            work.accept(folder.resolve(path));
            return;
        }
        Path scratch = RemoteCluster.newScratchFolder();
        try {
            backups.download(path, new FolderDisk(scratch));
            new ArchivePlace(FolderEdits.saved(scratch)).noteBucket(named);
            work.accept(scratch);
        } finally {
            ClusterFolder.deleteTree(scratch);
        }
    }

    /** The folders of those that are finished. */
    List<String> paths() {
        return all().stream()
                .filter(this::isFinished)
                .map(ArchivedBackups::path)
                .toList();
    }

    /** When the last finished one before a time was begun. */
    Optional<Instant> latest(Instant before) {
        return all().reversed().stream()
                .filter(before::isAfter)
                .filter(this::isFinished)
                .findFirst();
    }

    /** All but the latest, and the first of each day of the last week, as far as the archived funds log is sure to reach back. */
    List<Instant> expired(Instant now, Tuning tuning) {
        List<Instant> finished = all().stream().filter(this::isFinished).toList();
        Instant keptFrom = finished.size() < LATEST_KEPT ? Instant.MIN : finished.get(finished.size() - LATEST_KEPT);
        long days = tuning.get(Setting.ARCHIVE_FUNDS_BYTES) > 0
                ? 0
                : Math.min(DAYS_KEPT, tuning.get(Setting.ARCHIVE_FUNDS_DAYS));
        Map<Instant, Instant> firstByDay = new HashMap<>();
        finished.stream()
                .filter(now.minus(Duration.ofDays(days))::isBefore)
                .forEach(time -> firstByDay.putIfAbsent(time.truncatedTo(ChronoUnit.DAYS), time));
        return all().stream()
                .filter(time -> time.isBefore(keptFrom) && !firstByDay.containsValue(time))
                .toList();
    }

    private List<Instant> all() {
        archive.forgetListing(FOLDER);
        return archive.list(FOLDER).stream()
                .filter(name -> name.matches("[0-9]{8}T[0-9]{6}\\.[0-9]{3}Z"))
                .map(name -> NAME.parse(name, Instant::from))
                .toList();
    }

    private boolean isFinished(Instant time) {
        return archive.exists(path(time) + "/" + Manifest.FILE);
    }

    /** A server has no operator's key, so it asks the leader as a peer. */
    private static void announce(Site site, NoteBackup note) {
        site.await("funds to keep what follows the backup", () -> {
            Survey survey = site.survey();
            boolean isNoted = survey.isOfStandby()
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

    /** The manifest goes last. Before it goes a list of the files, since a bucket has no folders to walk. */
    private void upload(Path staged, String path) {
        try (Stream<Path> tree = Files.walk(staged)) {
            List<String> names = tree.filter(Files::isRegularFile)
                    .map(file -> staged.relativize(file).toString())
                    .sorted(Comparator.comparing(Manifest.FILE::equals))
                    .toList();
            Files.write(staged.resolve(CONTENTS), names);
            Stream.concat(Stream.of(CONTENTS), names.stream())
                    .forEach(name -> archive.rename(path + "/" + name, path + "/" + name));
        } catch (IOException e) {
            throw CommandException.cannot("upload", staged, e);
        } finally {
            DurableFiles.discard(staged);
        }
    }

    private void download(String path, Disk to) {
        byte[] piece = new byte[PIECE_BYTES];
        String contents;
        try (DiskFile file = archive.open(path + "/" + CONTENTS)) {
            contents = new String(piece, 0, file.read(0, piece, 0, piece.length), UTF_8);
        }
        contents.lines().forEach(name -> DiskCopy.copy(archive, path + "/" + name, to, name));
    }

    private static String path(Instant time) {
        return FOLDER + "/" + NAME.format(time);
    }
}
