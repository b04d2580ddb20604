package kestrel.operations;

import java.nio.file.Path;
import java.util.List;
import kestrel.cluster.CommandException;
import kestrel.cluster.DurableFiles;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Entry;
import kestrel.log.Folder;
import kestrel.log.Segments;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.stream.StreamSpec;
import kestrel.protocol.Decoder;
import kestrel.replication.BatchCopies;
import kestrel.runtime.FolderDisk;

/**
 * Stands in for the funds partitions that are away while a backup is taken. An earlier backup has their snapshots, and the order log
 * has every batch since that any other service has seen.
 */
final class AbsentPartitions {
    private static final int READ_BYTES = 1 << 20;

    private final Site site;
    private final List<String> services;
    private final Path earlier;
    private final Folder root;
    private final Manifest manifest;

    AbsentPartitions(Site site, List<Integer> partitions, Path earlier) {
        this.site = site;
        this.earlier = earlier;
        services = partitions.stream().map(ServiceNames::funds).toList();
        root = new Folder(FolderDisk.readOnly(earlier), "", site.folder.file().id());
        manifest = Manifest.read(earlier, root);
        services.forEach(this::part);
    }

    boolean includes(String service) {
        return services.contains(service);
    }

    /** Returns false if the partition has none, and starts from nothing. */
    boolean copySnapshot(String service, Path backup) {
        String snapshot = Manifest.snapshotPath(root, service);
        if (part(service).hasSnapshot()) {
            DurableFiles.copy(earlier.resolve(snapshot), backup.resolve(snapshot));
        }
        return part(service).hasSnapshot();
    }

    /** Gives a partition's entries after a cursor, as far as the order log has them up to a position and a stamp. Returns the last one's stamp, or zero. */
    long read(int partition, Cursor from, long orderEnd, long stamp, Backup.Sink sink) {
        long[] last = {0};
        readAll(partition, from, orderEnd, stamp, (entryStamp, payload, after) -> {
            last[0] = entryStamp;
            sink.take(entryStamp, payload, after);
        });
        return last[0];
    }

    private void readAll(int partition, Cursor from, long orderEnd, long stamp, Backup.Sink sink) {
        Manifest.Part part = part(ServiceNames.funds(partition));
        Segments files = BackupCheck.segments(root, part);
        Block block = new Block(0);
        Entry entry = new Entry();
        for (Cursor at = from; at.position() < part.end().position(); ) {
            if (!block.holds(at.position()) && !files.readAfter(at, Long.MAX_VALUE, READ_BYTES, block)) {
                throw new CommandException(earlier + " lacks " + part.service() + " at position " + at.position());
            }
            entry.read(block, at.position());
            at = new Cursor(entry.end(), entry.chain());
            sink.take(entry.stamp(), entry.payload(), at);
        }
        Cursor ordered = manifest.orderPart().map(Manifest.Part::end).orElse(Cursor.START);
        Backup.read(
                site,
                ServiceNames.ORDER,
                StreamSpec.WHOLE_WITH_ARCHIVE,
                ordered,
                orderEnd,
                stamp,
                (_, payload, _) -> BatchCopies.in(payload).stream()
                        .filter(copy -> copy.partition() == partition
                                && copy.start() >= part.end().position())
                        .forEach(copy -> sink.take(copy.stamp(), new Decoder().wrap(copy.payload()), copy.end())));
    }

    private Manifest.Part part(String service) {
        return manifest.parts().stream()
                .filter(part -> part.service().equals(service))
                .findFirst()
                .orElseThrow(() -> new CommandException(
                        service + " is away, and was added after the archive's last backup; see kestrel status"));
    }
}
