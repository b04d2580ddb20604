package kestrel.operations;

import java.nio.file.Path;
import java.util.List;
import kestrel.cluster.ArchivePlace;
import kestrel.cluster.CommandException;
import kestrel.log.Cursor;
import kestrel.log.DiskCopy;
import kestrel.log.Folder;
import kestrel.log.SegmentCopies;
import kestrel.log.Segments;
import kestrel.log.SnapshotFile;
import kestrel.log.SnapshotHeader;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.stream.StreamSpec;
import kestrel.protocol.Decoder;
import kestrel.replication.BatchCopies;
import kestrel.replication.BatchReader;
import kestrel.replication.FeedbackCursors;
import kestrel.runtime.FolderDisk;
import org.jspecify.annotations.Nullable;

/**
 * Lets a backup be taken while some funds partitions are down, by rebuilding their part of it. An earlier backup has
 * their snapshots, and the order log has a copy of every batch since that any other service has seen. With no earlier
 * backup they start from their first entries, which the archive has.
 */
final class AbsentPartitions {
    private final Site site;
    private final List<String> services;
    private final @Nullable Earlier earlier;

    private record Earlier(Path path, Folder root, Manifest manifest) {
        Manifest.Part part(String service) {
            return manifest.parts().stream()
                    .filter(part -> part.service().equals(service))
                    .findFirst()
                    .orElseThrow(() -> new CommandException(
                            service + " is away, and was added after the archive's last backup; see kestrel status"));
        }
    }

    AbsentPartitions(Site site, List<Integer> partitions, @Nullable Path backup) {
        this.site = site;
        services = partitions.stream().map(ServiceNames::funds).toList();
        if (backup == null) {
            earlier = null;
        } else {
            Folder root = new Folder(
                    FolderDisk.readOnly(backup), "", site.folder.file().id());
            earlier = new Earlier(backup, root, Manifest.read(backup, root));
            services.forEach(earlier::part);
        }
    }

    boolean includes(String service) {
        return services.contains(service);
    }

    /** Returns false if the partition has none, and starts from nothing. */
    boolean copySnapshot(String service, Folder backup) {
        if (earlier == null || !earlier.part(service).hasSnapshot()) {
            return false;
        }
        String snapshot = Manifest.snapshotPath(earlier.root, service);
        DiskCopy.copy(earlier.root.disk(), snapshot, backup.disk(), snapshot);
        return true;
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

    /** How far a partition had taken each lane's results by its last batch that the order log has. It will ask for none before. */
    FeedbackCursors feedback(int partition, long orderEnd) {
        String service = ServiceNames.funds(partition);
        SnapshotHeader start = earlier != null && earlier.part(service).hasSnapshot()
                ? SnapshotFile.header(earlier.root, Manifest.snapshotPath(earlier.root, service))
                : SnapshotHeader.empty(0);
        FeedbackCursors feedback = new FeedbackCursors(start.inputs());
        BatchReader batch = new BatchReader();
        readAll(partition, start.output(), orderEnd, Long.MAX_VALUE, (_, payload, _) -> batch.read(payload, feedback));
        return feedback;
    }

    private void readAll(int partition, Cursor from, long orderEnd, long stamp, Backup.Sink sink) {
        String service = ServiceNames.funds(partition);
        Cursor[] next = {from};
        Cursor ordered = Cursor.START;
        if (earlier != null) {
            Manifest.Part part = earlier.part(service);
            new BackedUpFunds(earlier.path, earlier.root, List.of(new ArchivePlace(site.folder).open()))
                    .read(part, from, sink);
            next[0] = part.end();
            ordered = earlier.manifest.orderPart().map(Manifest.Part::end).orElse(Cursor.START);
        }
        Backup.read(
                site,
                ServiceNames.ORDER,
                StreamSpec.WHOLE_WITH_ARCHIVE,
                ordered,
                orderEnd,
                stamp,
                (_, payload, _) -> BatchCopies.in(payload).stream()
                        .filter(copy -> copy.partition() == partition && copy.start() >= next[0].position())
                        .forEach(copy -> {
                            // The order log has nothing from before the partition's handover to it.
                            if (copy.start() > next[0].position()) {
                                readFiles(archived(service), next[0], copy.start(), service, sink);
                            }
                            next[0] = copy.end();
                            sink.take(copy.stamp(), new Decoder().wrap(copy.payload()), copy.end());
                        }));
        if (next[0].position() == 0) {
            throw lacking(service, 0);
        }
    }

    private Segments archived(String service) {
        return new Segments(new Folder(
                new ArchivePlace(site.folder).open(),
                service,
                site.folder.file().id()));
    }

    private static void readFiles(Segments files, Cursor from, long end, String service, Backup.Sink sink) {
        Cursor reached = BackedUpFunds.read(new SegmentCopies(List.of(files)), from, end, Long.MAX_VALUE, sink);
        if (reached.position() < end) {
            throw lacking(service, reached.position());
        }
    }

    private static CommandException lacking(String service, long position) {
        return new CommandException("the members of " + service + " are away, and this host's archive lacks its log at"
                + " position " + position + "; see kestrel status");
    }
}
