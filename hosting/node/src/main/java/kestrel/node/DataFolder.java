package kestrel.node;

import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.HistoryTags;
import kestrel.log.Proof;
import kestrel.log.RecordFile;
import kestrel.log.Segments;
import kestrel.log.Snapshots;
import kestrel.log.TailCopy;
import kestrel.pipeline.Store;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.platform.Disk;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.History;
import kestrel.protocol.Key;

/**
 * Reads and sets the history tags on a process's files, by which {@link Provenance} tells this venue's data from data
 * of before a restore. The right tag comes from the history that the cluster file names. Restores before 0.5.0 named
 * none, but each made a new secret, so otherwise it comes from that. Every call blocks.
 */
final class DataFolder {
    private static final String MARK = "admitted";
    private static final int READ_BYTES = 1 << 20;

    /** What the cluster file says, or {@link History#UNKNOWN}. */
    final long filedHistory;

    final Folder top;

    DataFolder(ClusterSpec spec, long filedHistory, Disk disk) {
        this.filedHistory = filedHistory;
        long era = filedHistory != History.UNKNOWN
                ? filedHistory
                : HexFormat.fromHexDigitsToLong(
                        Key.hash(MARK + " " + spec.secret().get().origin()), 0, 2 * Long.BYTES);
        top = new Folder(disk, "", spec.id(), HistoryTags.of(era));
    }

    /** Of every file that holds entries or state. This stops the process if one is another cluster's. */
    HistoryTags readTags() {
        HistoryTags tags = new HistoryTags(top);
        services("log").forEach(service -> tags.readLog(Store.logPath(service)));
        services("snapshots").forEach(service -> tags.readSnapshots(Store.snapshotPath(service)));
        services("marks")
                .forEach(service ->
                        tags.readRecordFile(top.in(Store.marksPath(service)).file(TailCopy.NAME)));
        tags.readRecordFile(Twins.VENUE_FILE);
        return tags;
    }

    boolean holdsServices() {
        return !services("log").isEmpty() || !services("snapshots").isEmpty();
    }

    /** Whether all its files have once had the tag, so that any without it has been put there since. */
    boolean wasAdopted() {
        Decoder mark = RecordFile.read(top, MARK);
        return mark != null && mark.i32() == top.historyTag();
    }

    /** A log that has entries, but not the one at which its newest snapshot ends. The two may then be of different histories. */
    Optional<String> logApartFromItsSnapshot(Consumer<String> onDamage) {
        return services("log").stream()
                .filter(service -> !leadsToItsSnapshot(service, onDamage))
                .map(Store::logPath)
                .findFirst();
    }

    private boolean leadsToItsSnapshot(String service, Consumer<String> onDamage) {
        Segments log = new Segments(top.in(Store.logPath(service)));
        List<Snapshots.Kept> kept = new Snapshots(top.in(Store.snapshotPath(service)), onDamage).kept();
        if (kept.isEmpty() || log.starts().isEmpty()) {
            return true;
        }
        Cursor end = kept.getLast().header().output();
        return end.equals(log.startCursor(end.position()))
                || log.prove(end, Long.MAX_VALUE, READ_BYTES, new Block(0)) == Proof.GENUINE;
    }

    /** A twin's files do not say which history they are of, and its copy of the venue can be moved without them. */
    void doubtTwins() {
        Stream.concat(services("log").stream(), services("snapshots").stream())
                .distinct()
                .forEach(service -> Store.doubt(top, service));
    }

    void adopt(HistoryTags tags) {
        tags.adopt();
        RecordFile.replace(top, MARK, new Encoder().i32(top.historyTag()));
    }

    private List<String> services(String folder) {
        return top.disk().list(folder).stream().filter(ServiceNames::isService).toList();
    }
}
