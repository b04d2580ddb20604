package kestrel.pipeline;

import java.io.UncheckedIOException;
import kestrel.log.Log;

/** Archives the rest of a funds log whose process is stopping. It blocks, and gives up on an archive that fails now or is far behind. */
record ArchiveFinisher(Host host, Store<?> store, ArchiveCopier copier, ArchiveScrubber scrubber) {
    /** Less than {@code down} waits before it kills. */
    private static final long STOP_NANOS = 15_000_000_000L;

    /** A long archive cannot be read whole at a stop, since the group is a member short meanwhile. */
    static final long STOP_CHECK_NANOS = 2_000_000_000L;

    /** Members that stop together write the same files, and can hide each other's entries for a moment. */
    private static final int STOP_TRIES = 5;

    /** Returns whether a restore from the last backup would lack nothing that this member could have added. */
    boolean finish(ArchivePolicy policy, Log log, long committed, long checkNanos) {
        host.archiveWorker().drain();
        UnreadStretch.clear(host.folder(""));
        long deadline = host.platform().nanos() + STOP_NANOS;
        long gap = ArchiveReader.NO_GAP;
        for (int tries = 1; tries <= STOP_TRIES && gap >= log.start(); tries++) {
            ArchiveCopier.Result result = copier.copyAll(log, committed, deadline);
            if (result == null && policy.hasBackup()) {
                // The routine check may be minutes away, and the operator may now give up the disks.
                long checkUntil = Math.min(deadline, host.platform().nanos() + checkNanos);
                try {
                    gap = scrubber.gapAfterBackup(policy, copier.handedOver(log), checkUntil);
                    if (host.platform().nanos() >= checkUntil) {
                        new UnreadStretch(store.service(), policy.restoredFrom(), copier.handedOver(log))
                                .leaveIn(host.folder(""));
                    }
                } catch (UncheckedIOException e) {
                    host.platform().note("cannot check the archive: " + e.getMessage());
                    return false;
                }
                if (gap == ArchiveReader.NO_GAP) {
                    return true;
                }
                copier.doubt();
            } else if (!(result instanceof ArchiveCopier.Result.Unreadable)) {
                return false;
            }
        }

        if (gap != ArchiveReader.NO_GAP) {
            host.platform()
                    .note("the archive is damaged or missing at position " + gap + ", so a restore would stop short");
        }
        // Another member archives what a new one has yet to fill in.
        return gap == ArchiveReader.NO_GAP && !store.hasVerifiedLog();
    }
}
