package kestrel.client;

/**
 * How long a client puts up with a gateway in trouble before it looks for another. A move makes the next gateway catch up on
 * what the client has missed. So where all are overloaded, clients that kept moving would keep them so (journal/where-the-time-goes.md).
 */
final class MoveBackoff {
    /** One fault can take two moves, if the first is to a gateway that has yet to notice it. */
    private static final int FREE_MOVES = 2;

    private static final long FIRST_WAIT_NANOS = 250_000_000;
    private static final int MOST_DOUBLINGS = 5;
    /** Moves that lie further apart than this and the wait are for different faults. */
    private static final long CALM_NANOS = 5_000_000_000L;

    private int moves;
    private long movedNanos;

    void onMove(long nowNanos) {
        moves = isSettled(nowNanos) ? 1 : moves + 1;
        movedNanos = nowNanos;
    }

    long waitNanos(long nowNanos) {
        return isSettled(nowNanos) ? 0 : waitNanos();
    }

    private boolean isSettled(long nowNanos) {
        return moves == 0 || nowNanos - movedNanos > CALM_NANOS + waitNanos();
    }

    private long waitNanos() {
        return moves < FREE_MOVES ? 0 : FIRST_WAIT_NANOS << Math.min(moves - FREE_MOVES, MOST_DOUBLINGS);
    }
}
