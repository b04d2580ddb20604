package kestrel.operations;

import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import kestrel.cluster.ArchiveOwner;
import kestrel.cluster.ArchivePlace;
import kestrel.cluster.ClusterFile;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.HistoryFolders;
import kestrel.cluster.InheritanceFile;
import kestrel.cluster.InheritedFiles;
import kestrel.cluster.Progress;
import kestrel.cluster.RestoredArchiveDisk;
import kestrel.history.Checkpoints;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.HistoryTags;
import kestrel.log.Proof;
import kestrel.log.SegmentCopies;
import kestrel.log.Segments;
import kestrel.pipeline.Store;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.platform.Disk;
import kestrel.protocol.Origin;
import kestrel.protocol.Stamp;
import kestrel.runtime.FolderDisk;

/**
 * Hands the old archives' records to a restored venue or a new standby: the ledger, and the record of orders with its
 * checkpoints, from before the backup's own logs. It checks that each belongs to the backup's history, and reports what
 * is missing.
 */
final class EarlierRecord {
    private static final int READ_BYTES = 1 << 20;

    private final Manifest manifest;
    private final ClusterFile saved;
    private final List<InheritedFiles.Source> archives = new ArrayList<>();
    /** By service, those of which {@link #handTo} has given the new archive any. */
    private final Map<String, OwedRecord> handed = new LinkedHashMap<>();

    /** What a log in an archive shows of its history. */
    private enum Kinship {
        /** The chain at the start of the backup's log covers all before it. */
        PROVEN,
        /** It ends before the backup, and is filed under its history. */
        FILED,
        EMPTY,
        UNPROVEN,
        DISPROVEN
    }

    /** Leaves out the logs of other histories. */
    EarlierRecord(Manifest manifest, ClusterFile saved, Map<String, Disk> candidates) {
        this.manifest = manifest;
        this.saved = saved;
        candidates.forEach((name, archive) -> {
            try {
                Set<String> leftOut = foreignFolders(name, archive, candidates.values());
                if (!leftOut.containsAll(logs().keySet())) {
                    archives.add(new InheritedFiles.Source(name, archive, leftOut, List.of()));
                }
            } catch (UncheckedIOException e) {
                Progress.say("what came before the backup cannot be taken from " + name + ": " + e.getMessage());
            }
        });
    }

    /** Copies the latest so many bytes, and leaves the rest to the venue. Returns its archive. */
    Disk handTo(ClusterFolder folder, long bytes) {
        RestoredArchiveDisk restored =
                new RestoredArchiveDisk(new ArchivePlace(folder).open(), folder.file(), inherited());
        try {
            List<RestoredArchiveDisk> unfinished = archives.stream()
                    .map(InheritedFiles.Source::disk)
                    .filter(RestoredArchiveDisk.class::isInstance)
                    .map(RestoredArchiveDisk.class::cast)
                    .toList();
            // The venue is told only of these archives, and not of those that they in turn were copying.
            restored.copyLatest(unfinished.isEmpty() ? bytes : Long.MAX_VALUE);
            for (OwedRecord owed : nameShortfalls()) {
                // A log of which no archive was given begins anew, as it does after a backup that stands alone.
                if (!files(restored, owed.service()).starts().isEmpty()) {
                    handed.put(owed.service(), owed);
                }
            }
            List<String> absent = unfinished.stream()
                    .flatMap(old -> old.absentFolders().stream())
                    .distinct()
                    .toList();
            if (!absent.isEmpty()) {
                Progress.say(
                        "the old venue was still copying " + String.join(", ", absent)
                                + " from an earlier archive, which its backup does not lead to here; unless you named that with --archive, this folder lacks those older records, so keep it");
            }
        } catch (UncheckedIOException e) {
            throw new CommandException("what came before the backup cannot be copied: " + e.getMessage(), e);
        }
        restored.damagedFiles()
                .forEach(file -> Progress.say("no archive that was found has all of " + file
                        + "; keep every other copy, and put a sound one in " + folder.archiveDir()));
        if (!restored.unsettledFolders().isEmpty()) {
            new InheritanceFile(folder).write(restored);
        }
        if (!restored.pendingFolders().isEmpty()) {
            Progress.say("the venue will copy its older records from "
                    + archives.stream().map(InheritedFiles.Source::name).collect(Collectors.joining(" and "))
                    + " while it runs; keep that until kestrel archive no longer names it");
        }
        return restored;
    }

    /** Says what the archives lack of the record of orders, and returns all that they should have. */
    List<OwedRecord> nameShortfalls() {
        InheritedFiles old = inherited();
        List<OwedRecord> all = new ArrayList<>();
        if (!archives.isEmpty()) {
            manifest.inventories()
                    .forEach((service, inventory) -> OwedRecord.of(service, inventory, old, saved.tuning())
                            .ifPresent(all::add));
        }
        all.forEach(owed -> owed.shortfall().ifPresent(Progress::say));
        return all;
    }

    /** After {@link #handTo}, and once the data folders have their logs. Those then miss what is lost, or never gets copied. */
    void handInventoryTo(ClusterFolder folder) {
        for (String process : folder.names()) {
            Path data = folder.dataDir(process);
            handed.forEach((service, owed) -> {
                if (Files.exists(data.resolve(Store.logPath(service)))) {
                    owed.inventory().saveIn(new Folder(new FolderDisk(data), Store.marksPath(service), saved.id()));
                }
            });
        }
    }

    /**
     * For a standby, which is given only one host's archive. A log that ends there before the backup was left behind by a copy that has
     * moved. What it lacks is not lost, so the standby answers for it no more than if the host had none.
     */
    void excuseStaleLogs() {
        InheritedFiles old = inherited();
        handed.keySet()
                .removeIf(service -> old.folders(service).stream()
                        .allMatch(log -> new Segments(log).fileEnd(Long.MAX_VALUE) < old.limit(service)));
    }

    /** Fails if none of the archives is one that the ledger was kept in. */
    void requireLedger() {
        if (manifest.isInArchive()
                && manifest.parts().getLast().start().position() > 0
                && archives.stream()
                        .filter(archive -> !archive.leftOut().contains(ArchivePlace.LEDGER))
                        .map(InheritedFiles.Source::disk)
                        .allMatch(disk -> !disk.exists(ArchivePlace.LEDGER)
                                && disk.list(ArchivePlace.LEDGER).isEmpty())) {
            throw new CommandException(
                    "the backup leaves the older part of the ledger to its archive, which has none; name the archive"
                            + " of a settlement host with --archive. If it is lost for good, make an empty ledger/ in the archive");
        }
    }

    /** Says where the ledger first fails to lead up to the backup's part. Unless it is thorough, it judges all but the first and last files by their sizes. */
    Optional<String> ledgerGap(boolean isThorough) {
        Cursor end = manifest.parts().getLast().start();
        if (!manifest.isInArchive()) {
            return Site.unless(
                    end.position() == 0,
                    "when the backup was taken, the ledger had a gap that ends at position " + end.position()
                            + ". A restore has every balance, and a ledger with that gap");
        }
        SegmentCopies ledger = inherited().log(ArchivePlace.LEDGER);
        long unbrokenEnd = inherited().stretches(ArchivePlace.LEDGER).endFrom(0);
        long lastFile = Objects.requireNonNullElse(ledger.starts().lower(unbrokenEnd), 0L);
        Progress progress = new Progress("checking the archived ledger", end.position());
        Block block = new Block(0);
        Cursor at = Cursor.START;
        while (at.position() < end.position() && ledger.readAfter(at, end.position(), block)) {
            Cursor last = isThorough || block.end() >= lastFile ? null : ledger.startCursor(lastFile);
            at = last != null ? last : block.endCursor();
            progress.update(at.position());
        }
        long next = Math.min(
                end.position(), Objects.requireNonNullElse(ledger.starts().higher(at.position()), Long.MAX_VALUE));
        return Site.unless(
                at.equals(end),
                "the backup leaves the older part of the ledger to its archive, where that is damaged or missing at position "
                        + at.position() + ", up to " + next
                        + ". A restore has every balance, and a ledger with that gap;"
                        + " if another settlement host has an archive, name it with --archive");
    }

    private InheritedFiles inherited() {
        return new InheritedFiles(archives, limits(), saved.id(), false);
    }

    private Map<String, Long> limits() {
        Map<String, Long> limits = new LinkedHashMap<>();
        logs().forEach((folder, start) -> limits.put(folder, start.position()));
        // The index of a segment that is cut also covers what was undone.
        long segmentBytes = saved.tuning().get(Setting.SEGMENT_BYTES);
        logs().forEach((folder, start) ->
                limits.put(folder + "-index", start.position() / segmentBytes * segmentBytes));
        for (int lane = 0; lane <= saved.shards(); lane++) {
            limits.put(
                    Checkpoints.FOLDER + "/" + ServiceNames.derived(lane, saved.shards()),
                    Stamp.micros(manifest.wholeStamp()));
        }
        return limits;
    }

    /** Where the backup's part of each archived log starts, by its folder. */
    private Map<String, Cursor> logs() {
        Map<String, Cursor> starts = new LinkedHashMap<>();
        if (manifest.isInArchive()) {
            starts.put(ArchivePlace.LEDGER, manifest.parts().getLast().start());
        }
        manifest.parts().stream()
                .filter(part -> ServiceNames.isFunds(part.service()) || ServiceNames.isShard(part.service()))
                .forEach(part -> starts.put(part.service(), part.start()));
        return starts;
    }

    private Segments files(Disk archive, String folder) {
        return new Segments(new Folder(archive, folder, saved.id()));
    }

    /** Moves a log's origin back to the first file that it has inherited, or should have, so that its members check, repair and hand on those too. */
    Origin earliest(Origin origin, Disk restored) {
        Segments files = files(restored, ServiceNames.funds(origin.partition()));
        Cursor first = files.starts().isEmpty()
                ? null
                : files.startCursor(files.starts().first());
        OwedRecord owed = handed.get(ServiceNames.funds(origin.partition()));
        if (owed != null
                && owed.missingAt().isPresent()
                && (first == null || owed.start().position() < first.position())) {
            first = owed.start();
        }
        return first == null ? origin : new Origin(origin.partition(), first.position(), first.chain());
    }

    /** Each log is judged by itself. Beside one that may be another history's, only those count that show their own. */
    private Set<String> foreignFolders(String name, Disk archive, Collection<Disk> all) {
        Map<String, Kinship> logs = new LinkedHashMap<>();
        logs().forEach((folder, start) -> logs.put(folder, kinship(name, files(archive, folder), start)));
        logs().forEach((folder, start) -> {
            if (logs.get(folder) == Kinship.FILED && isContradicted(archive, all, folder, start)) {
                logs.put(folder, Kinship.DISPROVEN);
            }
        });
        // Both sites' files have the same tag, and after a forced promotion not the same entries.
        boolean isDisproven =
                logs.containsValue(Kinship.DISPROVEN) || ArchiveOwner.isOfAnotherSite(archive, saved.site());
        if (!isDisproven && !logs.containsValue(Kinship.UNPROVEN)) {
            return Set.of();
        }
        // No chain vouches for checkpoints, so they stay out.
        Set<String> foreign = new TreeSet<>(limits().keySet());
        List<String> passedOver = new ArrayList<>();
        logs.forEach((folder, kinship) -> {
            if (kinship == Kinship.PROVEN || (kinship == Kinship.FILED && !isDisproven)) {
                foreign.removeAll(List.of(folder, folder + "-index"));
            } else if (kinship != Kinship.EMPTY) {
                passedOver.add(folder);
            }
        });
        if (!passedOver.isEmpty()) {
            Progress.say("what " + name + " has of " + String.join(", ", passedOver)
                    + " from before the backup may be of another history, and is not taken");
        }
        return foreign;
    }

    /** Whether a log's last entry is not in a copy that leads to the backup. */
    private boolean isContradicted(Disk archive, Collection<Disk> all, String folder, Cursor start) {
        Segments own = files(archive, folder);
        Cursor last = own.startCursor(own.starts().last());
        if (last == null) {
            return false;
        }
        Block block = new Block(READ_BYTES);
        Cursor end = own.scan(last, start.position(), block);
        return end.position() < start.position()
                && all.stream().anyMatch(other -> {
                    try {
                        Segments theirs = files(other, folder);
                        return theirs.prove(end, Long.MAX_VALUE, READ_BYTES, block) == Proof.FALSE
                                && theirs.prove(start, Long.MAX_VALUE, READ_BYTES, block) == Proof.GENUINE;
                    } catch (UncheckedIOException _) {
                        // That archive is left out, and named, in its own turn.
                        return false;
                    }
                });
    }

    private Kinship kinship(String archive, Segments files, Cursor start) {
        if (files.starts().isEmpty()) {
            return Kinship.EMPTY;
        }
        return switch (files.prove(start, Long.MAX_VALUE, READ_BYTES, new Block(0))) {
            case GENUINE -> Kinship.PROVEN;
            case FALSE -> Kinship.DISPROVEN;
            case UNREADABLE ->
                HistoryFolders.tagOf(archive, files) == HistoryTags.ofFiled(saved.history())
                        ? Kinship.FILED
                        : Kinship.UNPROVEN;
        };
    }
}
