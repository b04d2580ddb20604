package kestrel.operations;

import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.Map;
import kestrel.cluster.ArchivePlace;
import kestrel.cluster.ClusterFile;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.HeirDisk;
import kestrel.cluster.InheritanceFile;
import kestrel.cluster.InheritedFiles;
import kestrel.cluster.Progress;
import kestrel.history.Checkpoints;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.HistoryTags;
import kestrel.log.Segments;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.platform.Disk;
import kestrel.protocol.Origin;
import kestrel.protocol.Stamp;

/** What the old archives hold from before a backup's logs: the ledger, and the record of orders with its checkpoints. */
final class EarlierRecord {
    private static final int READ_BYTES = 1 << 20;

    private final Manifest manifest;
    private final ClusterFile saved;
    private final Map<String, Disk> archives = new LinkedHashMap<>();

    /** Leaves out the archives of other histories. */
    EarlierRecord(Manifest manifest, ClusterFile saved, Map<String, Disk> candidates) {
        this.manifest = manifest;
        this.saved = saved;
        candidates.forEach((name, archive) -> {
            try {
                if (logs().entrySet().stream()
                        .noneMatch(log -> isOfAnotherHistory(files(archive, log.getKey()), log.getValue()))) {
                    archives.put(name, archive);
                }
            } catch (UncheckedIOException e) {
                Progress.say("what came before the backup cannot be taken from " + name + ": " + e.getMessage());
            }
        });
    }

    /** Copies the latest so many bytes, and leaves the rest to the venue. Returns its archive. */
    Disk handTo(ClusterFolder folder, long bytes) {
        HeirDisk heir = over(new ArchivePlace(folder).open());
        try {
            heir.copyLatest(bytes);
        } catch (UncheckedIOException e) {
            throw new CommandException("what came before the backup cannot be copied: " + e.getMessage(), e);
        }
        if (!heir.pendingFolders().isEmpty()) {
            new InheritanceFile(folder).write(heir);
            Progress.say("the venue will copy its older records from " + String.join(" and ", archives.keySet())
                    + " while it runs; keep that until kestrel archive no longer names it");
        }
        return heir;
    }

    /** Fails unless the ledger leads up to the backup's part. Only a thorough check reads more than its first and last files. */
    void requireLedger(Disk backup, boolean isThorough) {
        Cursor end = manifest.parts().getLast().start();
        Segments ledger = files(over(backup), ArchivePlace.LEDGER);
        Progress progress = new Progress("checking the archived ledger", end.position());
        Block block = new Block(READ_BYTES);
        Cursor at = Cursor.START;
        while (at.position() < end.position() && ledger.readAfter(at, end.position(), READ_BYTES, block)) {
            Cursor last = isThorough || block.end() >= ledger.starts().last()
                    ? null
                    : ledger.startCursor(ledger.starts().last());
            at = last != null ? last : block.endCursor();
            progress.update(at.position());
        }
        if (!at.equals(end)) {
            throw new CommandException(
                    "the backup leaves the older part of the ledger to its archive, where that is damaged or missing at position "
                            + at.position() + "; name the archive of a settlement host with --archive");
        }
    }

    private HeirDisk over(Disk own) {
        Map<String, Long> limits = new LinkedHashMap<>();
        logs().forEach((folder, start) -> limits.put(folder, start.position()));
        // The index of a segment that is cut also covers what was undone.
        long segmentBytes = saved.tuning().get(Setting.SEGMENT_BYTES);
        logs().forEach((folder, start) ->
                limits.put(folder + "-index", start.position() / segmentBytes * segmentBytes));
        for (int shard = 0; shard < saved.shards(); shard++) {
            limits.put(Checkpoints.FOLDER + "/" + ServiceNames.shard(shard), Stamp.micros(manifest.wholeStamp()));
        }
        return new HeirDisk(own, new InheritedFiles(archives, limits));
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

    /** Moves a log's origin back to the first file that it has inherited, so that its members check, mend and hand on those too. */
    Origin earliest(Origin origin, Disk heir) {
        Segments files = files(heir, ServiceNames.funds(origin.partition()));
        Cursor first = files.starts().isEmpty()
                ? null
                : files.startCursor(files.starts().first());
        return first == null ? origin : new Origin(origin.partition(), first.position(), first.chain());
    }

    /** The chain at the start of the backup's log covers all before it. Only an archive that ends earlier is judged by its tag. */
    private boolean isOfAnotherHistory(Segments files, Cursor start) {
        return !files.starts().isEmpty()
                && switch (files.prove(start, Long.MAX_VALUE, READ_BYTES, new Block(0))) {
                    case GENUINE -> false;
                    case FALSE -> true;
                    case UNREADABLE -> HistoryTags.ofArchive(files) != HistoryTags.ofFiled(saved.history());
                };
    }
}
