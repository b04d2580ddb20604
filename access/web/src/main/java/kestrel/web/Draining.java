package kestrel.web;

/** Follows a connection's output as it leaves, so that a peer that reads slowly is not taken for an idle one. */
final class Draining {
    private static final long NEVER = Long.MIN_VALUE;

    private long unsentBytes;
    private long movedNanos = NEVER;

    /**
     * Whether the connection has done nothing for too long. One that is closing lingers only briefly, unless its output has
     * had to wait. The system's buffers may then hold much more, which a reset would drop.
     *
     * @param activeNanos when it last did anything else
     */
    boolean isOver(long nowNanos, long nowUnsentBytes, long activeNanos, boolean closing, long patienceNanos) {
        if (nowUnsentBytes != unsentBytes) {
            unsentBytes = nowUnsentBytes;
            movedNanos = nowNanos;
        }
        return nowNanos - Math.max(activeNanos, movedNanos)
                > (closing && movedNanos == NEVER ? Limits.LINGER_NANOS : patienceNanos);
    }
}
