package kestrel.operations;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.SegmentCopies;
import kestrel.log.Segments;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.platform.Disk;
import kestrel.protocol.Rulebook;

/** The archive that a backup is written into, and what the backup therefore need not copy. */
final class TargetArchive {
    private final Disk disk;
    private final ClusterSpec spec;
    private final Rulebook rulebook;

    /** What the backup may still copy only to keep the record of orders whole. */
    private long recordBytesLeft;

    TargetArchive(Disk disk, ClusterSpec spec, Rulebook rulebook) {
        this.disk = disk;
        this.spec = spec;
        this.rulebook = rulebook;
        recordBytesLeft = mostShardBytes(spec.tuning());
    }

    /** What a backup copies of the shards' logs for each of two reasons: settlement's lag, and the archive's. */
    static long mostShardBytes(Tuning tuning) {
        return tuning.get(Setting.DISK_BUDGET_BYTES) / 16;
    }

    Segments log(String folder) {
        return new Segments(new Folder(disk, folder, spec.id()));
    }

    /**
     * Reads what the backup can leave here of a funds log, and returns where its own files must begin. The archive's last file is
     * still being written, and may not have been synced. The release before 0.8.0 could not read such a backup.
     */
    Cursor leave(String service, Cursor from, long end, long stamp, Backup.Sink sink) {
        Segments files = log(service);
        if (!rulebook.includes(Rulebook.V0_8) || files.starts().isEmpty() || !keeps(service, from)) {
            return from;
        }
        return BackedUpFunds.read(
                new SegmentCopies(List.of(files)),
                from,
                Math.min(end, files.starts().last()),
                stamp,
                sink);
    }

    /**
     * Where a backup's part of a shard's log starts, so that the record of orders gets no hole. If that costs too much, the archive
     * must fill the hole in its own time. Nothing but the record depends on it.
     *
     * @param logStart the twin's archive, on whichever host, has all before this
     */
    Cursor joining(String shard, Cursor logStart, Cursor needed) {
        Segments files = log(shard);
        Long last = files.starts().floor(needed.position());
        Cursor from = last == null || last <= logStart.position()
                ? logStart
                : Objects.requireNonNullElse(files.startCursor(last), logStart);
        long bytes = needed.position() - from.position();
        if (bytes > recordBytesLeft) {
            return needed;
        }
        recordBytesLeft -= bytes;
        return from;
    }

    /** Whether the log from a cursor on is sure to stay until the backup has been pinned, and for as long as it is. */
    private boolean keeps(String service, Cursor from) {
        Tuning tuning = spec.tuning();
        if (!disk.canChangeFiles() || (tuning.recordMicros() > 0 && tuning.get(Setting.ARCHIVE_FUNDS_BYTES) == 0)) {
            return true;
        }
        // Only pins hold it then, and the latest of those count.
        Optional<BackupShelf.Item> latest =
                new BackupShelf(disk).finished().stream().findFirst();
        return latest.stream()
                .flatMap(item -> item.manifest().fundsParts().stream())
                .anyMatch(part ->
                        part.service().equals(service) && part.archivedFrom().position() <= from.position());
    }
}
