package kestrel.operations;

import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.Map;
import kestrel.cluster.ClusterFile;
import kestrel.cluster.InheritedFiles;
import kestrel.cluster.Progress;
import kestrel.history.Checkpoints;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.HistoryTags;
import kestrel.log.Segments;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.platform.Disk;
import kestrel.protocol.Origin;
import kestrel.protocol.Stamp;

/** What the old archives hold from before a backup's logs: the requests, and the checkpoints from which their results are made. */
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
                if (manifest.fundsParts().stream().noneMatch(part -> isOfAnotherHistory(archive, part))) {
                    archives.put(name, archive);
                }
            } catch (UncheckedIOException e) {
                Progress.say(
                        "the requests from before the backup cannot be taken from " + name + ": " + e.getMessage());
            }
        });
    }

    void copyTo(Disk heir) {
        Map<String, Long> limits = new LinkedHashMap<>();
        manifest.fundsParts()
                .forEach(part -> limits.put(part.service(), part.start().position()));
        for (int shard = 0; shard < saved.shards(); shard++) {
            limits.put(Checkpoints.FOLDER + "/" + ServiceNames.shard(shard), Stamp.micros(manifest.wholeStamp()));
        }
        new InheritedFiles(archives, limits).copyTo(heir);
    }

    /** Moves a log's origin back to the first file that it has inherited, so that its members check, mend and hand on those too. */
    Origin earliest(Origin origin, Disk heir) {
        Segments files = new Segments(new Folder(heir, ServiceNames.funds(origin.partition()), saved.id()));
        Cursor first = files.starts().isEmpty()
                ? null
                : files.startCursor(files.starts().first());
        return first == null ? origin : new Origin(origin.partition(), first.position(), first.chain());
    }

    /** The chain at the start of the backup's log covers all before it. Only an archive that ends earlier is judged by its tag. */
    private boolean isOfAnotherHistory(Disk archive, Manifest.Part part) {
        Segments files = new Segments(new Folder(archive, part.service(), saved.id()));
        return !files.starts().isEmpty()
                && switch (files.prove(part.start(), Long.MAX_VALUE, READ_BYTES, new Block(0))) {
                    case GENUINE -> false;
                    case FALSE -> true;
                    case UNREADABLE -> HistoryTags.ofArchive(files) != HistoryTags.ofFiled(saved.history());
                };
    }
}
