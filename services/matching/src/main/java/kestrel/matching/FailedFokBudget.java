package kestrel.matching;

import kestrel.state.LongArray;
import kestrel.state.Memory;

/**
 * Bounds the part of a shard's time that goes to {@code fok} stops which fail. Each leaves the book as it was, so the next can cost as
 * much again. Funds paces other {@code fok} orders as they come, but cannot know when a stop will enter. The numbers are part of the rules.
 * It holds only for stops from before the rules of 0.8. Later ones have their key's {@link CascadeShares}.
 */
final class FailedFokBudget {
    /** A stop may always look at so many orders, which costs about as much as entering it. */
    static final int ALWAYS_ALLOWED = 256;

    /** As many as ten of the longest searches look at. */
    static final int AT_ONCE = 10 * WorkBudget.MAX_TRADES;

    /** At 70 ns each, about a seventh of the time. */
    static final int PER_MICRO = 2;

    /** The logged time, counted in visits, by which all so far will have been earned. */
    private final LongArray earnedBy;

    FailedFokBudget(Memory memory) {
        earnedBy = memory.newArray();
    }

    /** How many orders the next stop may look at. */
    int allowed(long nowMicros) {
        return earnedBy.get(0) - nowMicros * PER_MICRO < AT_ONCE ? Integer.MAX_VALUE : ALWAYS_ALLOWED;
    }

    void count(int visits, long nowMicros) {
        if (visits > ALWAYS_ALLOWED) {
            earnedBy.set(0, Math.max(earnedBy.get(0), nowMicros * PER_MICRO) + visits);
        }
    }
}
