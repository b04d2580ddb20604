package kestrel.operations;

import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import kestrel.cluster.CommandException;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Entry;
import kestrel.log.Folder;
import kestrel.log.SegmentCopies;
import kestrel.log.Segments;
import kestrel.pipeline.Store;
import kestrel.pipeline.spec.Tuning;
import kestrel.platform.Disk;
import kestrel.runtime.FolderDisk;

/**
 * The funds logs of a backup, which may leave the start of each to an archive. Only entries whose checksums follow on are read, so any
 * archive may be tried.
 *
 * @param root the same folder as {@code backup}
 */
record BackedUpFunds(Path backup, Folder root, Collection<Disk> archives) {
    /** Gives the entries after a cursor, up to a position and a stamp, as far as the files have them. Returns where that is. */
    static Cursor read(SegmentCopies files, Cursor from, long end, long stamp, Backup.Sink sink) {
        Block block = new Block(0);
        Entry entry = new Entry();
        Cursor at = from;
        while (at.position() < end
                && (block.holds(at.position()) || files.readAfter(at, Long.MAX_VALUE, block))
                && entry.read(block, at.position()).stamp() <= stamp) {
            at = new Cursor(entry.end(), entry.chain());
            sink.take(entry.stamp(), entry.payload(), at);
        }
        return at;
    }

    /** Gives a part's entries from a cursor in it to its end. */
    void read(Manifest.Part part, Cursor from, Backup.Sink sink) {
        read(part, from, part.end(), sink);
    }

    /** Reads all that the backup leaves to the archives. */
    void requireArchived(Manifest manifest) {
        for (Manifest.Part part : manifest.fundsParts()) {
            Cursor snapshot = BackupCheck.header(root, part).output();
            boolean[] fits = {snapshot.equals(part.start()) || !part.leavesToArchive(snapshot)};
            read(part, part.start(), part.filesStart(), (_, _, after) -> fits[0] |= after.equals(snapshot));
            if (!fits[0]) {
                throw BackupCheck.misfit(part);
            }
        }
    }

    /** Gives a data folder the part's snapshot and all of its log. */
    void copy(Manifest.Part part, Path data, Tuning tuning) {
        if (!part.leavesToArchive(part.start())) {
            LogFiles.copyService(backup, part.service(), data, 0, root.clusterId());
            return;
        }
        LogFiles.copyService(backup, part.service(), data, Long.MAX_VALUE, root.clusterId());
        Folder log = new Folder(new FolderDisk(data), Store.logPath(part.service()), root.clusterId());
        try (LogFiles files = new LogFiles(log, part.start(), tuning, true)) {
            read(part, part.start(), files::copy);
        }
    }

    private void read(Manifest.Part part, Cursor from, Cursor end, Backup.Sink sink) {
        if (from.position() >= end.position()) {
            return;
        }
        Stream<Segments> archived = part.leavesToArchive(from)
                ? archives.stream().map(archive -> new Segments(new Folder(archive, part.service(), root.clusterId())))
                : Stream.empty();
        List<Segments> copies = Stream.concat(Stream.of(BackupCheck.segments(root, part)), archived)
                .toList();
        Cursor reached = read(new SegmentCopies(copies), from, end.position(), Long.MAX_VALUE, sink);
        if (!reached.equals(end)) {
            throw new CommandException("the backup leaves part of the log of " + part.service()
                    + " to its archive, where that is damaged or missing at position " + reached.position()
                    + "; name an archive that has it with --archive, or use another backup");
        }
    }
}
