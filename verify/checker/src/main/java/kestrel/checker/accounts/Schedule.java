package kestrel.checker.accounts;

import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The effects that wait for the sweep, by tick and phase: a timing wheel, since most ticks have none. The wheel covers the next few
 * spans of ticks. Effects that are further off wait in one list for each span.
 */
final class Schedule {
    // The order within a tick is the one most favourable to the venue.
    static final int POSSIBLE = 0;
    static final int CERTAIN = 1;
    static final int TOLD = 2;
    static final int PHASES = 3;

    private static final int SPANS = 16;

    private final int spanBits;
    private final int tickMask;
    private final @Nullable Effect[] wheel;
    private final Long2ObjectHashMap<Effect> further = new Long2ObjectHashMap<>();
    private long firstFurtherSpan = SPANS;

    Schedule(int spanTicks) {
        spanBits = Integer.numberOfTrailingZeros(spanTicks);
        tickMask = SPANS * spanTicks - 1;
        wheel = new Effect[SPANS * spanTicks * PHASES];
    }

    /** The sweep must not have passed the effect's tick for that phase. */
    void add(Effect effect, int phase) {
        long tick = switch (phase) {
            case POSSIBLE -> effect.possibleTick;
            case CERTAIN -> effect.certainTick;
            default -> effect.toldTick;
        };
        effect.awaitedPhase = phase;
        if (tick >> spanBits < firstFurtherSpan) {
            effect.nextInTick = wheel[slot(tick, phase)];
            wheel[slot(tick, phase)] = effect;
        } else {
            effect.nextInTick = further.put(tick >> spanBits, effect);
        }
    }

    /** Call it as the sweep comes to each tick. */
    void turnTo(long tick) {
        if ((tick >> spanBits) + SPANS > firstFurtherSpan) {
            for (Effect effect = further.remove(firstFurtherSpan++); effect != null; ) {
                Effect next = effect.nextInTick;
                add(effect, effect.awaitedPhase);
                effect = next;
            }
        }
    }

    /** The first of a list. The tick must be within a span of the sweep. */
    @Nullable
    Effect peek(long tick, int phase) {
        return wheel[slot(tick, phase)];
    }

    @Nullable
    Effect take(long tick, int phase) {
        Effect first = wheel[slot(tick, phase)];
        if (first != null) {
            wheel[slot(tick, phase)] = null;
        }
        return first;
    }

    private int slot(long tick, int phase) {
        return ((int) tick & tickMask) * PHASES + phase;
    }
}
