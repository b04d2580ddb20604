package kestrel.web;

/** Follows a connection's output as it leaves, so that a peer that reads slowly is not taken for an idle one. */
final class Draining {
    private long unsentBytes;
    private long movedNanos = Long.MIN_VALUE;

    /**
     * Whether the connection has done nothing for too long. One that is closing lingers only once all has left.
     *
     * @param activeNanos when it last did anything else
     */
    boolean isOver(long nowNanos, long nowUnsentBytes, long activeNanos, boolean closing, long patienceNanos) {
        if (nowUnsentBytes != unsentBytes) {
            unsentBytes = nowUnsentBytes;
            movedNanos = nowNanos;
        }
        return nowNanos - Math.max(activeNanos, movedNanos)
                > (closing && unsentBytes == 0 ? Limits.LINGER_NANOS : patienceNanos);
    }
}
