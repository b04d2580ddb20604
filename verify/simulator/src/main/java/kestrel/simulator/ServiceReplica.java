package kestrel.simulator;

import java.util.Optional;
import kestrel.log.Folder;
import kestrel.log.SnapshotFile;
import kestrel.pipeline.Store;
import kestrel.pipeline.health.ServiceStatus;
import kestrel.protocol.MalformedException;

/** One machine's copy of one service. */
record ServiceReplica(String service, Machine machine) {
    /** Whether the copy is live, has synced its log this far, and has no damage on disk, noticed or not. */
    boolean isSound(long position, long clusterId) {
        for (Program.HeldLog log : machine.logs()) {
            if (log.isOpen() && log.service().equals(service)) {
                ServiceStatus status = log.status();
                return status.live()
                        && status.whole()
                        && !machine.host.disk().isFailingReads()
                        && status.settled() >= position
                        && log.isIntactTo(status.settled())
                        && hasIntactSnapshots(
                                status, new Folder(machine.host.disk(), Store.snapshotPath(service), clusterId));
            }
        }
        return false;
    }

    /** What the copy says of itself, if its process runs it. */
    Optional<ServiceStatus> status() {
        return log().map(Program.HeldLog::status);
    }

    boolean claimsVerified() {
        return status().filter(status -> status.live() && status.whole()).isPresent();
    }

    /** Zero while its process is down. */
    long logEnd() {
        return log().map(Program.HeldLog::end).orElse(0L);
    }

    @Override
    public String toString() {
        return service + " on " + machine;
    }

    private Optional<Program.HeldLog> log() {
        return machine.logs().stream()
                .filter(log -> log.service().equals(service))
                .findFirst();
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
