package kestrel.operations;

import java.io.UncheckedIOException;
import java.util.List;
import kestrel.cluster.CommandException;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Entry;
import kestrel.log.Folder;
import kestrel.log.Segments;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.platform.Disk;
import kestrel.protocol.Decoder;
import kestrel.protocol.LaneRecord;
import kestrel.protocol.SliceReader;
import kestrel.protocol.operate.SplitPartition;
import kestrel.replication.BatchReader;

/**
 * The funds logs in one or more archives, such as those of several hosts. Only entries whose checksums follow on from a
 * cursor are read, so an archive of another history gives nothing.
 */
final class ArchivedLogs {
    /**
     * How far the archives carry a backup.
     *
     * @param stamp every partition is whole up to this
     * @param stoppedShort whether the archives hold later entries that cannot be used
     */
    record Reach(long stamp, boolean stoppedShort) {}

    private static final int READ_BYTES = 1 << 20;

    private final List<Disk> archives;
    private final long clusterId;
    private final Block block = new Block(READ_BYTES);
    private final Entry entry = new Entry();

    ArchivedLogs(List<Disk> archives, long clusterId) {
        this.archives = archives;
        this.clusterId = clusterId;
    }

    /** @param ends where a backup leaves each partition's log, having all entries up to {@code stamp} */
    Reach reach(List<Cursor> ends, long stamp, int transferLane) {
        long reached = Long.MAX_VALUE;
        boolean stoppedShort = false;
        for (int partition = 0; partition < ends.size(); partition++) {
            long[] last = {stamp};
            boolean[] split = {false};
            Cursor end = read(partition, ends.get(partition), Long.MAX_VALUE, (entryStamp, payload, _) -> {
                // A partition was added here, and the backup has nothing to start that one from.
                split[0] |= splits(payload, transferLane);
                last[0] = split[0] ? last[0] : Math.max(last[0], entryStamp);
            });
            reached = Math.min(reached, last[0]);
            stoppedShort |= split[0]
                    || copies(partition).stream()
                            .anyMatch(copy -> copy.starts().higher(end.position()) != null
                                    || copy.fileEnd(end.position()) > end.position());
        }
        return new Reach(reached, stoppedShort);
    }

    /** Hands over the entries after a cursor, up to a stamp, and returns where they end. */
    Cursor read(int partition, Cursor from, long stamp, Backup.Sink sink) {
        List<Segments> copies = copies(partition);
        Cursor at = from;
        while (fill(copies, at)) {
            while (at.position() < block.end()) {
                if (entry.read(block, at.position()).stamp() > stamp) {
                    return at;
                }
                at = new Cursor(entry.end(), entry.chain());
                sink.take(entry.stamp(), entry.payload(), at);
            }
        }
        return at;
    }

    private boolean fill(List<Segments> copies, Cursor at) {
        try {
            return copies.stream().anyMatch(copy -> copy.readAfter(at, Long.MAX_VALUE, READ_BYTES, block));
        } catch (UncheckedIOException e) {
            throw unreadable(e);
        }
    }

    private List<Segments> copies(int partition) {
        try {
            return archives.stream()
                    .map(disk -> new Segments(new Folder(disk, ServiceNames.funds(partition), clusterId)))
                    .toList();
        } catch (UncheckedIOException e) {
            throw unreadable(e);
        }
    }

    private static CommandException unreadable(UncheckedIOException cause) {
        return new CommandException(
                "the archive cannot be read: " + cause.getMessage() + "; --no-archive does without it", cause);
    }

    private static boolean splits(Decoder batch, int transferLane) {
        if (!BatchReader.narrow(batch, transferLane)) {
            return false;
        }
        if (SliceReader.forkedPartition(batch) != SliceReader.NO_FORK) {
            return true;
        }
        for (SliceReader slice = new SliceReader().wrap(batch); slice.hasNext(); ) {
            if (slice.next() == LaneRecord.OPERATION && slice.operated().operation() instanceof SplitPartition) {
                return true;
            }
        }
        return false;
    }
}
