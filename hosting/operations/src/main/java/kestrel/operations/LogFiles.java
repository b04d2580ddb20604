package kestrel.operations;

import java.nio.file.Path;
import kestrel.cluster.CommandException;
import kestrel.cluster.DurableFiles;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Log;
import kestrel.log.LogOptions;
import kestrel.log.Segments;
import kestrel.pipeline.Store;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.protocol.Decoder;
import kestrel.runtime.FolderDisk;

/** A log that a tool writes, in the same files as a process would. */
public final class LogFiles implements AutoCloseable {
    private static final int CACHE_BYTES = 4 << 20;

    public final Log log;
    private final ToolWorker worker = new ToolWorker();

    /** Opens a log that reaches {@code from}, or starts one there. */
    public LogFiles(Folder folder, Cursor from, Tuning tuning, boolean funds) {
        if (new Segments(folder).starts().isEmpty()) {
            Log.beginAt(folder, from);
        }
        LogOptions options = new LogOptions(
                (int) tuning.get(funds ? Setting.FUNDS_SEGMENT_BYTES : Setting.SEGMENT_BYTES), CACHE_BYTES, 0);
        log = Log.open(new Segments(folder), from, options, worker, worker);
    }

    /** Copies a service's first snapshot, and its log from a segment on, from a backup or a data folder to another. */
    static void copyService(Path from, String service, Path to, long firstSegment, long clusterId) {
        Folder source = new Folder(new FolderDisk(from), "", clusterId);
        Segments segments = new Segments(Manifest.in(source, Store.logPath(service)));
        segments.starts()
                .tailSet(firstSegment, true)
                .forEach(start ->
                        DurableFiles.copy(from.resolve(segments.path(start)), to.resolve(segments.path(start))));
        String snapshot = Manifest.snapshotPath(source, service);
        if (source.disk().exists(snapshot)) {
            DurableFiles.copy(from.resolve(snapshot), to.resolve(snapshot));
        }
    }

    Cursor end() {
        return new Cursor(log.end(), log.endChain());
    }

    /** {@code after} is where the original had got to, which proves the copy. */
    public void copy(long stamp, Decoder payload, Cursor after) {
        log.append(stamp, payload);
        if (log.end() != after.position() || log.endChain() != after.chain()) {
            throw new CommandException("a log changed on the way, before position " + after.position());
        }
        if (log.end() - log.stored() > CACHE_BYTES / 4) {
            log.spill();
            worker.finish();
        }
    }

    public void sync() {
        log.flush();
        worker.finish();
    }

    @Override
    public void close() {
        sync();
        log.close();
    }
}
