package kestrel.pipeline;

import java.util.List;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Entry;
import kestrel.log.Segments;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.protocol.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * What an archive keeps, as of one moment. The ledger is kept for good. The funds log is kept from the latest backups on, for a
 * restore, and for some days as the record of requests. Every replica comes to the same answer, so none takes what another has
 * dropped for lost.
 *
 * @param expiredMicros the record before this time may go
 * @param sinceMicros from when this replica has recorded the log, or has been given all of it. What it has from before may have holes, as after an upgrade
 */
record ArchivePolicy(boolean forGood, Tuning tuning, ArchiveScope scope, long expiredMicros, long sinceMicros) {
    private static final long NOTHING = Long.MAX_VALUE;

    /** The policy that keeps only what this replica answers for. */
    ArchivePolicy owed() {
        return new ArchivePolicy(forGood, tuning, scope, Math.max(expiredMicros, sinceMicros), sinceMicros);
    }

    boolean hasBackup() {
        return !scope.backups().isEmpty();
    }

    /** Entries from here on are sent to it. */
    long sentFrom() {
        return keepsRecord() ? scope.from() : olderBackup();
    }

    /** Entries from here on stay in the log until they are in it, however full the log's disk. */
    long heldFrom() {
        return keepsRecord() ? scope.from() : lastBackup();
    }

    /** What follows must be in it. The record before that may begin anywhere, as after an upgrade. */
    long requiredFrom() {
        return forGood ? scope.from() : restoredFrom();
    }

    /** The start of the first file that is checked, if nothing before it is wanted, or else null. It blocks. */
    @Nullable
    Cursor checkedFrom(Segments files) {
        return lastExpiry(files, restoredFrom(), true);
    }

    /** The same, or else the end of the expired entries with which the log begins. */
    @Nullable
    Cursor checkedFrom(Segments files, Segments log) {
        Cursor found = checkedFrom(files);
        if (found != null || forGood) {
            return found;
        }
        Block block = new Block(0);
        Entry entry = new Entry();
        Cursor at = log.startCursor(log.starts().first());
        while (at != null
                && (block.holds(at.position()) || log.readAfter(at, restoredFrom(), ArchiveReader.READ_BYTES, block))
                && Stamp.micros(entry.read(block, at.position()).stamp()) < expiredMicros) {
            at = new Cursor(entry.end(), entry.chain());
            found = at;
        }
        return found;
    }

    /** The same for keeping. What follows the older backup is kept too, in case the newer is lost, unless space is short. */
    @Nullable
    Cursor keptFrom(Segments files, boolean roomy) {
        return lastExpiry(files, roomy ? olderBackup() : restoredFrom(), roomy);
    }

    private @Nullable Cursor lastExpiry(Segments files, long backup, boolean roomy) {
        if (forGood) {
            return null;
        }
        long bySize = keepsRecord() ? endOfExcess(files, roomy) : Long.MAX_VALUE;
        List<Long> starts = List.copyOf(files.starts().headSet(backup, true));
        Cursor found = null;
        for (int low = 0, high = starts.size() - 1; low <= high; ) {
            int middle = (low + high) >>> 1;
            Cursor start = files.startCursor(starts.get(middle));
            if (start != null && (start.position() <= bySize || Landmark.microsAt(files, start) < expiredMicros)) {
                found = start;
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return found;
    }

    /** A record that has a size gives up its older half to a device that is nearly full. */
    private long endOfExcess(Segments files, boolean roomy) {
        long mostBytes = tuning.get(Setting.ARCHIVE_FUNDS_BYTES);
        if (mostBytes == 0 || files.starts().isEmpty()) {
            return -1;
        }
        long end = files.fileEnd(Long.MAX_VALUE);
        return end
                - (roomy ? mostBytes : Math.min(mostBytes, (end - files.starts().first()) / 2));
    }

    /** Whether it keeps a record whose start is not the log's origin for ever. */
    boolean expires() {
        return !forGood && keepsRecord();
    }

    private boolean keepsRecord() {
        return forGood || tuning.recordMicros() > 0;
    }

    private long olderBackup() {
        return hasBackup() ? scope.backups().getFirst() : NOTHING;
    }

    /** A later backup that is kept elsewhere does not free the archive from going on from its own. */
    long restoredFrom() {
        return Math.min(lastBackup(), scope.archivedBackup());
    }

    private long lastBackup() {
        return hasBackup() ? scope.backups().getLast() : NOTHING;
    }
}
