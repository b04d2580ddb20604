package kestrel.web;

import kestrel.platform.ByteShares;

/** What one call has taken of its key's memory for answers. It belongs to one thread. */
final class AnswerShare {
    private final ByteShares answers;
    private final String keyId;
    private long takenBytes;

    AnswerShare(ByteShares answers, String keyId) {
        this.answers = answers;
        this.keyId = keyId;
    }

    boolean tryAdd(long bytes) {
        boolean taken = answers.tryTake(keyId, bytes);
        takenBytes += taken ? bytes : 0;
        return taken;
    }

    /** Returns whether it had any. */
    boolean release() {
        long bytes = takenBytes;
        takenBytes = 0;
        if (bytes > 0) {
            answers.release(keyId, bytes);
        }
        return bytes > 0;
    }
}
