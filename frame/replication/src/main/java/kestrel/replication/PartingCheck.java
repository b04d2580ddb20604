package kestrel.replication;

import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.OptionalInt;
import kestrel.log.ArchiveTail;
import kestrel.log.Block;
import kestrel.log.Segments;
import kestrel.pipeline.Host;

/**
 * A stopping member's last look at the archived funds log, since the routine check may be minutes away and the operator may
 * now give up the disks. It mends what the member's own log has. Every call blocks.
 */
final class PartingCheck {
    private static final int READ_BYTES = 256 * 1024;

    /** Members that stop together mend the same files, and can hide each other's entries for a moment. */
    private static final int TRIES = 5;

    private final Host host;
    private final ArchiveTail archive;
    private final Segments log;
    private final Block block = new Block(0);

    PartingCheck(Host host, ArchiveTail archive, Segments log) {
        this.host = host;
        this.archive = archive;
        this.log = log;
    }

    /** Returns false if it meets a gap that it cannot fill. It looks for none after the deadline. */
    boolean passes(long from, long end, long deadlineNanos) {
        try {
            // Sizes come first, since they show a missing file long before reading would.
            Segments files = archive.list();
            // This member has missed entries, and perhaps later backups, for which the others have dropped the first
            // files.
            if (files.starts().floor(from) == null && files.fileEnd(Long.MAX_VALUE) > end) {
                return true;
            }
            for (long at = from; at < end && host.platform().nanos() < deadlineNanos; ) {
                long next =
                        Math.min(end, Objects.requireNonNullElse(files.starts().higher(at), end));
                if (files.fileEnd(at) < next && !readOrMend(at, next, Long.MAX_VALUE)) {
                    return false;
                }
                at = next;
            }
            return readOrMend(from, end, deadlineNanos);
        } catch (UncheckedIOException e) {
            host.platform().note("cannot check the archived funds log: " + e.getMessage());
            return false;
        }
    }

    private boolean readOrMend(long from, long end, long deadlineNanos) {
        OptionalInt chain = OptionalInt.empty();
        for (long at = from; at < end && host.platform().nanos() < deadlineNanos; at = block.end()) {
            for (int tries = 0; !archive.read(at, end, READ_BYTES, block) || !follows(chain); tries++) {
                if (tries == TRIES || !mend(at, end, chain)) {
                    host.platform()
                            .note("the archived funds log is damaged or missing at position " + at
                                    + ", so a restore would stop short");
                    return false;
                }
            }
            chain = OptionalInt.of(block.chainAt(block.end()));
        }
        return true;
    }

    private boolean mend(long at, long end, OptionalInt chain) {
        if (!log.read(at, end, READ_BYTES, block)
                || block.isEmpty()
                || !follows(chain)
                || !host.archiveVisits.isThere()) {
            return false;
        }
        archive.mend(block);
        return true;
    }

    private boolean follows(OptionalInt chain) {
        return chain.isEmpty() || block.chainAt(block.start()) == chain.getAsInt();
    }
}
