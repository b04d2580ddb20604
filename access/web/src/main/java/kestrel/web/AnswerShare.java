package kestrel.web;

import kestrel.platform.MemoryBudget;

/** What one call has taken of its key's memory for answers. It belongs to one thread. */
final class AnswerShare {
    private final MemoryBudget memory;
    private final String keyId;
    private long takenBytes;
    private boolean isLongList;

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

    /** Returns whether it had any. */
    boolean release() {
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
