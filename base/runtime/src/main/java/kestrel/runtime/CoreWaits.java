package kestrel.runtime;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** How long one thread waits for a core. Off Linux, that is never. Any one thread may ask. */
public final class CoreWaits {
    private final @Nullable PinnableThread thread;

    private CoreWaits(@Nullable PinnableThread thread) {
        this.thread = thread;
    }

    public static CoreWaits ofThisThread() {
        try {
            return new CoreWaits(new PinnableThread(PinnableThread.Kind.LOOP, Linux.threadId(), null));
        } catch (IOException _) {
            return new CoreWaits(null);
        }
    }

    /** The share of the time that has passed since the last call. */
    public double share(long passedNanos) {
        return thread != null && thread.measure((double) passedNanos) ? thread.waitingShare : 0;
    }
}
