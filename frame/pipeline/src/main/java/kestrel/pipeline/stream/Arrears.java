package kestrel.pipeline.stream;

/**
 * How far a consumer that is behind must get in this turn, before the process takes more input. A busy process's turns grow with its
 * load, so any fixed amount for each turn would starve the consumer just when the log grows fastest. This grows with the log, so
 * it ends every lag, and costs a few times what the consumer does when it is not behind. See journal/bugs/busy-shards-starve-their-consumers.md.
 */
final class Arrears {
    /** Less is not worth a message, unless it is all that the consumer lacks. */
    private static final int LEAST_BYTES = 8 * 1024;

    /** For each byte that the log gains. */
    private static final int GAIN = 4;

    /** A search decodes every entry, and no client waits for it. */
    private static final int SEARCH_GAIN = 2;

    /** Gateways and funds take whole logs, and their clients also wait for one that has ceased to grow. */
    private static final long NANOS_PER_BYTE = 1000;

    private static final long NEVER = Long.MIN_VALUE;

    private final int lane;
    private long seenEnd;
    private long goal;
    private long behindAtNanos = NEVER;

    Arrears(int lane, long end) {
        this.lane = lane;
        seenEnd = end;
    }

    /** Call it once in each turn in which the consumer is behind and can be sent more, with its position before that turn. */
    void onBehind(long position, long end, long nowNanos) {
        long grown = Math.max(0, end - seenEnd) * (lane == StreamSpec.TRADES ? SEARCH_GAIN : GAIN);
        long waited =
                lane != StreamSpec.WHOLE || behindAtNanos == NEVER ? 0 : (nowNanos - behindAtNanos) / NANOS_PER_BYTE;
        // What earlier turns left owing is not saved up, or it would come in a burst.
        goal = Math.min(end, Math.clamp(goal, position, position + LEAST_BYTES) + grown + waited);
        seenEnd = end;
        behindAtNanos = nowNanos;
    }

    /** Call it in every other turn. */
    void onNothingToSend(long end) {
        seenEnd = end;
        behindAtNanos = NEVER;
    }

    /** The position to reach in this turn, which is the given one if too little is owed. */
    long goal(long position) {
        return goal == seenEnd || goal - position >= LEAST_BYTES ? goal : position;
    }
}
