package kestrel.protocol;

/**
 * Whether a pair's book trades or collects orders. Its shard decides that, from the pair's {@link PairState} and its breaker.
 * Ordinals are stored codes.
 */
public enum Phase {
    CONTINUOUS,
    /** It collects until an operator opens the pair. */
    AUCTION,
    /** It collects until the breaker's pause is over. */
    BREAKER,
    /** The pair was stopped while it collected, so its book may be crossed. A breaker's pause runs on meanwhile. */
    SUSPENDED;

    public boolean collects() {
        return this != CONTINUOUS;
    }

    /** The pair's state as users see it. A pause does not change the one that an operator gave it. */
    public PairState shown(PairState given) {
        return !given.hasEnded() && next(given, false) == BREAKER ? PairState.AUCTION : given;
    }

    /** The same for one who knows only whether the pair is in a pause, or may be in one that a halt has suspended. */
    public static PairState shown(Pair pair, boolean isPaused) {
        return (isPaused ? BREAKER : CONTINUOUS).shown(pair.state());
    }

    /** Whether a pause would change the state that is shown. */
    public static boolean mayBePaused(Pair pair) {
        return pair.protection().breaker().isOn() && BREAKER.shown(pair.state()) != pair.state();
    }

    /** Where a book in this phase belongs. The way to {@link #CONTINUOUS} from any other is an uncross. */
    public Phase next(PairState state, boolean pauseIsOver) {
        return switch (state) {
            case AUCTION -> AUCTION;
            case DELISTED, RELISTED -> this;
            case HALTED, CANCEL_ONLY, OTHER -> collects() ? SUSPENDED : CONTINUOUS;
            case OPEN, POST_ONLY -> (this == BREAKER || this == SUSPENDED) && !pauseIsOver ? BREAKER : CONTINUOUS;
        };
    }
}
