package kestrel.checker;

/**
 * The checker's own count of the resting orders that one request meets, against the caps in the trading rules. It tells
 * where the venue must end a giant request with {@code work_limit}.
 */
final class Work {
    /** A request meets this many at one time, and any more in later pieces. */
    static final int PIECE = 4096;

    private int tradesLeft = 100_000;
    private int ownOrdersLeft = 1000;
    private int met;

    /** Before {@link #allows} has counted the next one. */
    int met() {
        return met;
    }

    boolean allows(boolean ownOrder) {
        met++;
        return (ownOrder ? ownOrdersLeft-- : tradesLeft--) > 0;
    }
}
