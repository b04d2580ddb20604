package kestrel.replication;

import kestrel.protocol.Stamp;

/**
 * Paces work that no request waits for: a follower's applying, and a leader's feedback. It shares a thread with the
 * requests, so it goes in small pieces that a burst can overtake, and in large ones only once it has fallen behind.
 */
final class Backlog {
    static final int SMALL_BYTES = 1024;
    private static final int LARGE_BYTES = 32 * 1024;
    private static final long PATIENCE_MICROS = 4000;

    private Backlog() {}

    static boolean isOverdue(long nextStamp, long latestStamp) {
        return Stamp.micros(latestStamp) - Stamp.micros(nextStamp) > PATIENCE_MICROS;
    }

    static int bytesThisTurn(long nextStamp, long latestStamp) {
        return isOverdue(nextStamp, latestStamp) ? LARGE_BYTES : SMALL_BYTES;
    }
}
