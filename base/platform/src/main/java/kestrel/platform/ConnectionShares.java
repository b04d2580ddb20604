package kestrel.platform;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** Keeps one key from taking all of a port's connections, or of the files that the process may open. Safe from any thread. */
public final class ConnectionShares {
    /** So one key can have seven eighths, and the next seven eighths of the rest. */
    private static final int HELD_PER_FREE = 7;

    private final Map<String, Integer> held = new HashMap<>();
    private final LongSupplier freeFiles;
    private int free;

    /** Release 0.7.0 calls this, when the simulator runs it on this release's platform. */
    public ConnectionShares(int connections) {
        this(connections, () -> Integer.MAX_VALUE);
    }

    /** See {@link MemoryBudget#filesForKeys}. */
    public ConnectionShares(int connections, LongSupplier freeFiles) {
        this.freeFiles = freeFiles;
        free = connections;
    }

    public synchronized boolean isFull() {
        return free == 0;
    }

    public synchronized boolean tryTake(String keyId) {
        if (held.getOrDefault(keyId, 0) >= HELD_PER_FREE * Math.min(free, freeFiles.getAsLong())) {
            return false;
        }
        held.merge(keyId, 1, Integer::sum);
        free--;
        return true;
    }

    public synchronized void release(String keyId) {
        held.computeIfPresent(keyId, (_, count) -> count == 1 ? null : count - 1);
        free++;
    }
}
