package kestrel.checker;

import java.util.Comparator;
import java.util.List;

/**
 * What a quote asks for.
 *
 * @param levels bids best first, then asks best first
 * @param hasOrderOptions whether it has an expiry time or a self-trade choice, which no level can have
 */
record Quote(long number, List<Level> levels, long validUntil, boolean hasOrderOptions) {
    static final Comparator<Level> BEST_FIRST = Comparator.comparing(Level::side)
            .thenComparingLong(level -> level.side() == Side.BUY ? -level.price() : level.price());

    private static final int MAX_LEVELS = 32;

    Quote {
        levels = levels.stream().sorted(BEST_FIRST).toList();
    }

    boolean isPull() {
        return levels.isEmpty();
    }

    /** What all the levels of a side must hold, or {@link Money#OVERFLOW}. */
    long need(Pair pair, Side side) {
        long sum = 0;
        for (Level level : levels) {
            long lock = level.side() == side ? Money.lock(pair, side, level.price(), level.quantity()) : 0;
            sum += lock;
            if (lock < 0 || sum < 0) {
                return Money.OVERFLOW;
            }
        }
        return sum;
    }

    boolean isWellFormed(Pair pair) {
        int bids = 0;
        for (int i = 0; i < levels.size(); i++) {
            Level level = levels.get(i);
            if (level.price() <= 0
                    || level.quantity() <= 0
                    || (i > 0 && BEST_FIRST.compare(levels.get(i - 1), level) == 0)) {
                return false;
            }
            bids += level.side() == Side.BUY ? 1 : 0;
        }
        int asks = levels.size() - bids;
        return !hasOrderOptions
                && Math.max(bids, asks) <= MAX_LEVELS
                && (bids == 0
                        || asks == 0
                        || levels.getFirst().price() < levels.get(bids).price())
                && need(pair, Side.BUY) != Money.OVERFLOW
                && need(pair, Side.SELL) != Money.OVERFLOW;
    }

    boolean hasForbiddenSize(Pair pair) {
        return levels.stream()
                .anyMatch(level -> pair.guards().isTooLarge(level.quantity())
                        || pair.guards().isTooSmall(pair, level.price(), level.quantity()));
    }
}
