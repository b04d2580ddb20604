package kestrel.simulator;

import java.util.Optional;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Log;
import kestrel.log.SnapshotFile;
import kestrel.pipeline.Store;
import kestrel.pipeline.health.ServiceStatus;
import kestrel.pipeline.stream.Source;
import kestrel.protocol.MalformedException;

/** One machine's copy of one service. */
record Copy(String service, Machine machine) {
    /** Whether the copy is live, has synced its log this far, and has no damage on disk, noticed or not. */
    boolean isSound(long position, long clusterId) {
        for (Source source : machine.sources()) {
            Log log = source.store().log();
            if (log != null && source.store().service().equals(service)) {
                ServiceStatus status = source.store().status(source);
                return status.live()
                        && status.whole()
                        && !machine.host.disk().isFailingReads()
                        && status.settled() >= position
                        && isIntact(log, status.settled())
                        && hasIntactSnapshots(
                                status, new Folder(machine.host.disk(), Store.snapshotPath(service), clusterId));
            }
        }
        return false;
    }

    /** What the copy says of itself, if its process runs it. */
    Optional<ServiceStatus> status() {
        return machine.sources().stream()
                .filter(source -> source.store().service().equals(service))
                .map(source -> source.store().status(source))
                .findFirst();
    }

    boolean claimsWhole() {
        return status().filter(status -> status.live() && status.whole()).isPresent();
    }

    /** Zero while its process is down. */
    long logEnd() {
        return machine.sources().stream()
                .filter(source -> source.store().service().equals(service))
                .map(source -> source.store().log())
                .mapToLong(log -> log == null ? 0 : log.end())
                .sum();
    }

    @Override
    public String toString() {
        return service + " on " + machine;
    }

    private static boolean isIntact(Log log, long end) {
        Cursor first = log.segments().startCursor(log.start());
        return first != null
                && log.segments()
                                .scan(first, end, new Block(log.options().blockBytes()))
                                .position()
                        >= end;
    }

    private static boolean hasIntactSnapshots(ServiceStatus status, Folder folder) {
        try {
            for (long number : folder.numbers(".snapshot")) {
                SnapshotFile.verify(folder, folder.numbered(number, ".snapshot"));
            }
            // A process does not know at once that its snapshots have been deleted, and upstream has trimmed up to
            // them.
            return status.snapshots().isEmpty()
                    ? status.start() == 0
                    : !folder.numbers(".snapshot").isEmpty();
        } catch (MalformedException _) {
            return false;
        }
    }
}
