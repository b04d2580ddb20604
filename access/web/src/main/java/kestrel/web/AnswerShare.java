package kestrel.web;

import kestrel.platform.MemoryBudget;
import org.jspecify.annotations.Nullable;

/**
 * The memory that one HTTP or WebSocket call has reserved for its answer, out of its key's budget, and its place among
 * the key's concurrent lists. Releasing it gives both back. It belongs to one thread.
 */
final class AnswerShare {
    private final MemoryBudget memory;
    private final String keyId;
    private long takenBytes;
    private boolean isLongList;
    private @Nullable Runnable freePlace;

    AnswerShare(MemoryBudget memory, String keyId) {
        this.memory = memory;
        this.keyId = keyId;
    }

    boolean tryAdd(long bytes) {
        boolean taken = memory.answers().tryTake(keyId, bytes);
        takenBytes += taken ? bytes : 0;
        return taken;
    }

    boolean tryAddToList(long bytes) {
        if (isLongList || tryAdd(bytes)) {
            return true;
        }
        isLongList = memory.tryTakeLongList();
        return isLongList;
    }

    void holdPlace(Runnable free) {
        freePlace = free;
    }

    /** A list that waits for a shard costs nothing meanwhile, and must hold up no other. */
    void onPutOff() {
        Runnable free = freePlace;
        freePlace = null;
        if (free != null) {
            free.run();
        }
    }

    /** Returns whether it had any memory. */
    boolean release() {
        onPutOff();
        if (isLongList) {
            isLongList = false;
            memory.releaseLongList();
        }
        long bytes = takenBytes;
        takenBytes = 0;
        if (bytes > 0) {
            memory.answers().release(keyId, bytes);
        }
        return bytes > 0;
    }
}
