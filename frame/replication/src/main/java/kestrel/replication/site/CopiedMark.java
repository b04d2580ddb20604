package kestrel.replication.site;

import java.io.UncheckedIOException;
import kestrel.log.Mark;
import kestrel.pipeline.Host;
import kestrel.pipeline.Store;
import kestrel.platform.Agent;
import kestrel.platform.Worker;
import org.jspecify.annotations.Nullable;

/**
 * Stores on the live site's disk how far the standby site has copied the log. Readers of the ledger wait for the
 * standby to have a transfer, so without this a restart would block them on old transfers while the standby is down. A
 * standby that is attached later has all that too. A mark that lags, or is lost, only makes readers wait.
 */
final class CopiedMark {
    private static final long WRITE_GAP_NANOS = 2_000_000_000L;

    private final Host host;
    private final Mark mark;
    private @Nullable Worker worker;
    private long stamp;
    private long writeAt;

    CopiedMark(Host host) {
        this.host = host;
        mark = new Mark(host.folder(Store.marksPath("standby")), ".copied");
        stamp = mark.get().orElse(0);
    }

    long stamp() {
        return stamp;
    }

    void step(long copiedStamp, long nowNanos) {
        if (copiedStamp > stamp && nowNanos >= writeAt) {
            stamp = copiedStamp;
            writeAt = Agent.IDLE;
            worker = worker == null ? host.platform().newWorker("standby-mark") : worker;
            worker.submit(
                    () -> write(copiedStamp), _ -> writeAt = host.platform().nanos() + WRITE_GAP_NANOS);
        }
    }

    private boolean write(long copiedStamp) {
        try {
            mark.set(copiedStamp);
            return true;
        } catch (UncheckedIOException _) {
            return false;
        }
    }
}
