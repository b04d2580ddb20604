package kestrel.pipeline;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Log;
import kestrel.log.LogEnd;
import kestrel.log.LogOptions;
import kestrel.log.Mark;
import kestrel.log.Proof;
import kestrel.log.Restored;
import kestrel.log.Segments;
import kestrel.log.SnapshotHeader;
import kestrel.log.Snapshots;
import kestrel.log.TailCopy;
import kestrel.state.Memory;
import kestrel.state.StateMachine;
import org.jspecify.annotations.Nullable;

/** The blocking work of a {@link Store} on its log's and snapshots' files. Workers run it, and it changes nothing of the store itself. */
final class StoreFiles<M extends StateMachine> {
    private static final String FETCHING = "fetching.partial";

    /** @param log null if it does not reach back to the state */
    record Opened<M extends StateMachine>(
            Snapshots snapshots, @Nullable Log log, long trimmedTo, Restored<M> state) {}

    final Folder logFolder;
    final Folder snapshotFolder;
    /** What was found wrong with snapshots, for the process's thread to report. */
    final Queue<String> notes = new ConcurrentLinkedQueue<>();

    private final Host host;
    private final StoreOwner<M> owner;
    private final LogOptions options;
    private final Mark startMark;
    /** Loads run on several workers, one after another. */
    private volatile boolean hasLoaded;

    StoreFiles(Host host, String service, LogOptions options, StoreOwner<M> owner) {
        this.host = host;
        this.options = options;
        this.owner = owner;
        logFolder = host.folder(Store.logPath(service));
        snapshotFolder = host.folder(Store.snapshotPath(service));
        startMark = new Mark(host.folder(Store.marksPath(service)), ".start");
    }

    boolean isEmpty() {
        return new Segments(logFolder).starts().isEmpty() && !Snapshots.anyIn(snapshotFolder);
    }

    /** Where another replica's snapshot waits to be {@link #install}ed. */
    String fetchedPath() {
        return snapshotFolder.file(FETCHING);
    }

    StartupFiles find(@Nullable Archiver archiver) {
        Snapshots snapshots = new Snapshots(snapshotFolder, notes::add);
        snapshots.finishReplacing(replacedLog());
        if (archiver != null) {
            archiver.readMarks();
        }
        Segments segments = new Segments(logFolder);
        segments.forgetCached();
        // This stops the process if the files are another cluster's.
        segments.starts().forEach(segments::startCursor);
        return new StartupFiles(snapshots, segments, options);
    }

    void readLog(StartupFiles found) {
        found.readLog();
        LogEnd end = owner.opensLogFirst() ? found.logAfterNewest() : null;
        found.openedFirst = end == null ? null : openLog(end);
    }

    Opened<M> open(StartupFiles found, Restored<M> state) {
        LogEnd end = found.logAfter(state.header().output());
        return new Opened<>(found.snapshots, end == null ? null : openLog(end), found.trimmedTo(), state);
    }

    /** From the newest intact snapshot that ends at or before a position, or else the empty state. */
    Restored<M> loadState(Snapshots snapshots, long position) {
        if (hasLoaded) {
            host.garbage.onStateDropped();
        }
        hasLoaded = true;
        Restored<M> loaded = snapshots.loadNewestUpTo(position, owner::newMachine, this::expectState);
        if (loaded != null) {
            return loaded;
        }
        Memory memory = new Memory();
        return new Restored<>(owner.newMachine(memory), memory, SnapshotHeader.empty(owner.inputCount()));
    }

    /** Commits may rest on this copy of what follows a snapshot. A log that ends just there has lost nothing either. */
    boolean logGoesOnFrom(Cursor snapshot) {
        Segments segments = new Segments(logFolder);
        Block scratch = new Block(0);
        return segments.readAfter(snapshot, Long.MAX_VALUE, options.blockBytes(), scratch)
                || segments.prove(snapshot, Long.MAX_VALUE, options.blockBytes(), scratch) == Proof.GENUINE;
    }

    void install(Snapshots snapshots, boolean keepsLog) {
        if (keepsLog) {
            snapshots.add(fetchedPath());
        } else {
            snapshots.replaceAll(fetchedPath(), replacedLog());
        }
    }

    /** Reads the snapshots, and the log up to a position. An empty text means that they have no damage. */
    static String findDamage(Snapshots snapshots, Log log, long end) {
        if (!snapshots.verify()) {
            return "a snapshot was damaged";
        }
        Block scratch = new Block(log.options().blockBytes());
        long start;
        long reached;
        do {
            start = log.segments().starts().first();
            Cursor first = log.segments().startCursor(start);
            reached = first == null
                    ? start
                    : log.segments().scan(first, end, scratch).position();
            // Trimming may have overtaken the scan.
        } while (reached < end && reached < log.segments().starts().first());
        return reached >= end ? "" : "the log does not verify at position " + reached;
    }

    void delete(TailCopy tail) {
        snapshotFolder.deleteAll();
        logFolder.deleteAll();
        tail.delete();
        startMark.clear();
    }

    private Log openLog(LogEnd end) {
        return Log.open(end, startMark, host.writeWorker, host.upkeepWorker);
    }

    /** A derived log stays when another replica's snapshot is taken, since it may have entries that the other lacks. */
    private @Nullable Folder replacedLog() {
        return owner.holdsChoices() ? logFolder : null;
    }

    /** The end of the log is read into memory at the same time. */
    private void expectState(long bytes) {
        host.garbage.beforeLoad(bytes);
        host.platform().expectMemory(Math.min(options.cacheBytes(), bytes / 4));
    }
}
