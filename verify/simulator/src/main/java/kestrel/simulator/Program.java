package kestrel.simulator;

import java.util.List;
import kestrel.pipeline.health.ProcessStatus;
import kestrel.pipeline.health.ServiceStatus;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.platform.Agent;
import kestrel.platform.Disk;
import kestrel.platform.Platform;

/**
 * What the simulator sees of a running node. The next release's simulator uses this release's nodes through it (see
 * {@link PreviousRelease}), so it passes only values and interfaces.
 */
public interface Program extends Agent {
    /** One release's way to start a node. */
    interface Installation {
        Program start(Launch launch, Platform platform);
    }

    record Launch(ClusterSpec spec, String name, Disk disk, Disk archive, int tradesPerEntry, boolean hastyHelper) {}

    /** The node's copy of one service's log. */
    interface HeldLog {
        String service();

        ServiceStatus status();

        boolean isOpen();

        /** Zero unless it is open. */
        long end();

        long visible();

        long watermark();

        /** Whether the files have no damage up to a position. */
        boolean isIntactTo(long position);

        /** The visible entries that no earlier call has returned. */
        List<Seen> readOn();
    }

    /** An entry, and the process that held it. */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    record Seen(long start, long end, int chain, String process, long micros, long stamp, byte[] payload) {
        /** For the jars of release 0.6.0, which tell only the time. */
        public Seen(long start, long end, int chain, String process, long micros, byte[] payload) {
            this(start, end, chain, process, micros, 0, payload);
        }
    }

    ProcessStatus status();

    long vital(Vital vital);

    List<HeldLog> logs();

    void leave(Runnable done);
}
