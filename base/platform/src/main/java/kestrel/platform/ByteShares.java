package kestrel.platform;

import java.util.HashMap;
import java.util.Map;

/**
 * A memory budget shared among API keys, which reserve bytes before they use them. No key can take all of it, and a
 * quarter is kept for keys that hold little. Safe from any thread.
 */
public final class ByteShares {
    /** So one key can have seven eighths of the common part, and the next seven eighths of the rest. */
    private static final int HELD_PER_FREE = 7;

    private final Map<String, Long> held = new HashMap<>();
    private final long capacity;
    /** The rest is for keys that hold little, so that a few keys together cannot shut them out. */
    private final long commonBytes;

    private final long littleBytes;
    private long usedBytes;

    ByteShares(long capacity) {
        this.capacity = capacity;
        commonBytes = capacity - capacity / 4;
        littleBytes = capacity / 64;
    }

    public synchronized boolean tryTake(String keyId, long bytes) {
        long wanted = held.getOrDefault(keyId, 0L) + bytes;
        boolean fits = wanted <= littleBytes
                ? usedBytes + bytes <= capacity
                : wanted <= HELD_PER_FREE * (commonBytes - usedBytes - bytes);
        if (fits) {
            held.put(keyId, wanted);
            usedBytes += bytes;
        }
        return fits;
    }

    public synchronized void release(String keyId, long bytes) {
        held.computeIfPresent(keyId, (_, before) -> before == bytes ? null : before - bytes);
        usedBytes -= bytes;
    }
}
