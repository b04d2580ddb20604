package kestrel.gateway;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * A token bucket that limits one key's fan-out: the work of writing each event to many connections that follow the same
 * account. It keeps that key from slowing the gateway for others. The first few copies of each event are free. When a
 * key runs out, its further subscriptions are set aside, and catch up in turn. Their connections stay, since those
 * carry requests and the renewals of timers.
 *
 * <p>To wake a connection costs far more than to write a copy, above all in an API. So further copies wait in their connections,
 * which are sent all that they hold in turn.
 */
final class FanOut {
    static final int FREE_COPIES = 16;
    /** In copies of an event. */
    static final long MOST_CREDIT = 500_000;

    /** For warm code on a core of its own. */
    private static final long NANOS_PER_COPY = 30;
    /** A longer time was a pause of the whole process, and no fault of the key. */
    private static final int MOST_TIMES_THE_PRICE = 16;

    private static final int FRAME_COST = 30;
    /** About a quarter of the gateway's time. */
    private static final long NANOS_PER_CREDIT = 125;
    /** Those that were set aside come back this far apart at first, since each has the same events to catch up on. */
    private static final long TURN_GAP_NANOS = 100_000_000;

    private static final long GAP_HALF_LIFE_NANOS = 5_000_000_000L;

    /** A sending takes about 30 µs, in the threads of the sockets and of an API. */
    private static final long NANOS_PER_SENDING = 125_000;

    private static final long SENDINGS_AT_ONCE = 32;

    // Both in the order of their turns.
    final SequencedSet<Subscription> setAside = new LinkedHashSet<>();
    final SequencedSet<Subscription> holding = new LinkedHashSet<>();

    private long credit = MOST_CREDIT;
    private long earnedNanos = Long.MIN_VALUE / 2;
    private long spentNanos = Long.MIN_VALUE / 2;
    private long nextTurnNanos = Long.MIN_VALUE;
    private long sentUntilNanos = Long.MIN_VALUE / 2;
    private long event;
    private int copies;
    private long untimedPrice;

    /** Whether the key may have one more copy of the event. Events are numbered. */
    boolean affords(long eventNumber, boolean startsFrame, int cost, long nowNanos) {
        copies = eventNumber == event ? copies + 1 : 1;
        event = eventNumber;
        if (copies <= FREE_COPIES) {
            return true;
        }
        if (nowNanos - earnedNanos >= NANOS_PER_CREDIT) {
            credit = Math.min(MOST_CREDIT, credit + (nowNanos - earnedNanos) / NANOS_PER_CREDIT);
            earnedNanos = nowNanos;
        }
        if (credit <= 0) {
            spentNanos = nowNanos;
            nextTurnNanos = nowNanos + TURN_GAP_NANOS;
            return false;
        }
        int price = cost + (startsFrame ? FRAME_COST : 0);
        credit -= price;
        untimedPrice += price;
        return true;
    }

    /**
     * Charges what the copies since the last call took beyond their price. Thousands of connections do not fit the processor's cache,
     * and at the price alone their key would earn credit faster than the loop could spend it.
     */
    void chargeTime(long nanos) {
        credit -= Math.clamp(nanos / NANOS_PER_COPY, untimedPrice, MOST_TIMES_THE_PRICE * untimedPrice) - untimedPrice;
        untimedPrice = 0;
    }

    /** Of the copy that it has just afforded. */
    boolean wasFree() {
        return copies <= FREE_COPIES;
    }

    boolean affordsSending(long nowNanos) {
        if (sentUntilNanos > nowNanos) {
            return false;
        }
        sentUntilNanos = Math.max(sentUntilNanos, nowNanos - SENDINGS_AT_ONCE * NANOS_PER_SENDING) + NANOS_PER_SENDING;
        return true;
    }

    /** Whether the next of those that are set aside may come back now. */
    boolean givesTurn(long nowNanos) {
        if (nowNanos < nextTurnNanos) {
            return false;
        }
        nextTurnNanos =
                nowNanos + (TURN_GAP_NANOS >> Math.min(Long.SIZE - 1, (nowNanos - spentNanos) / GAP_HALF_LIFE_NANOS));
        return true;
    }
}
