package kestrel.funds.shares;

import java.util.Arrays;
import kestrel.funds.Waiters;
import kestrel.funds.orders.RequestQueues;
import kestrel.protocol.Request;
import org.jspecify.annotations.Nullable;

/**
 * One key's rate limit in this partition and term. Orders, cancels and calls are counted apart, so that a flood of one
 * never keeps out another. Each may run a second ahead of its rate.
 */
public final class Throttle {
    public enum Kind {
        ORDER(1),
        /** Every order may need a cancel, and some come too late. */
        CANCEL(2),
        /** Of a mass cancel beyond the rate of cancels, which turned out to take no order. */
        SEARCH_IN_VAIN(1),
        CALL(1),
        /** Of a request that was lost. It never acts, but its rejection is remembered, which takes room. */
        RETRY(3),
        /** Of a read that was put off, whose first copy has counted as a call. */
        READ_AGAIN(1),
        /** Gateways ask these for each new stream and each listing, which must not use up the key's own calls. */
        PAUSES(16);

        private final int multiple;

        Kind(int multiple) {
            this.multiple = multiple;
        }
    }

    private static final Kind[] KINDS = Kind.values();
    private static final double SECOND_NANOS = 1e9;

    /** Work on this many rows counts as one more request. */
    private static final int ROWS_PER_REQUEST = 64;

    /** All that a stream can have had unanswered. */
    private static final int SAVED_RETRIES = 1 << 16;

    private static final int TRICKLE_PER_SECOND = 20;

    /** The key's requests that {@link RequestQueues} holds. */
    public int waitingRequests;

    public final long keyTag;
    /** Its requests of late, as {@link Throttles} counts them. */
    long recentRequests;

    /** Its receipts that the log has yet to count. */
    public int uncountedReceipts;

    private final Waiters clock;
    private final Stalls stalls;

    /** For each kind, how many requests the key is ahead of its rate. */
    private final double[] ahead = new double[Kind.values().length];

    /** For each kind, how many requests have been let in on account of the stall with this number. */
    private final long[] excused = new long[Kind.values().length];

    private long excusedStall;
    private long countedNanos;
    private int perSecond;
    private @Nullable Throttle trickle;

    Throttle(long keyTag, Waiters clock, Stalls stalls) {
        this.stalls = stalls;
        this.keyTag = keyTag;
        this.clock = clock;
    }

    /** Zero is no limit. */
    void setRate(int requestsPerSecond) {
        perSecond = requestsPerSecond;
    }

    public boolean hasLimit() {
        return perSecond != 0;
    }

    /** Counts the request if it is within the limit. */
    public boolean admits(Request request) {
        return perSecond == 0 || admits(request.isRetry() ? Kind.RETRY : request.cancels() ? Kind.CANCEL : Kind.ORDER);
    }

    public boolean admits(Kind kind) {
        if (perSecond == 0) {
            return true;
        }
        earn();
        boolean within = ahead[kind.ordinal()] + 1
                <= (double) perSecond * kind.multiple + (kind == Kind.RETRY ? SAVED_RETRIES : 0);
        ahead[kind.ordinal()] += within ? 1 : 0;
        return within || isExcused(kind);
    }

    private boolean isExcused(Kind kind) {
        if (excusedStall != stalls.number()) {
            excusedStall = stalls.number();
            Arrays.fill(excused, 0);
        }
        boolean isOwed = excused[kind.ordinal()] + 1 <= stalls.seconds() * perSecond * kind.multiple;
        excused[kind.ordinal()] += isOwed ? 1 : 0;
        return isOwed;
    }

    /** For what has just been admitted, and is put off for its client to send again. */
    public void refund(Kind kind) {
        ahead[kind.ordinal()] = Math.max(0, ahead[kind.ordinal()] - 1);
    }

    /** Counts a request for room that is nearly gone, which has a low rate whatever the key's limits. */
    public boolean admitsTrickle() {
        if (trickle == null) {
            trickle = new Throttle(keyTag, clock, stalls);
            trickle.setRate(TRICKLE_PER_SECOND);
        }
        return trickle.admits(Kind.ORDER);
    }

    /** Whether rows that were charged have taken the key past its limit. */
    public boolean isInDebt(Kind kind) {
        earn();
        return perSecond != 0 && ahead[kind.ordinal()] > (double) perSecond * kind.multiple;
    }

    /** For what has been done although it was not admitted. */
    public void charge(Kind kind, int rows) {
        chargeRows(kind, ROWS_PER_REQUEST + rows);
    }

    public void chargeRows(Kind kind, int rows) {
        ahead[kind.ordinal()] += perSecond == 0 ? 0 : (double) rows / ROWS_PER_REQUEST;
    }

    private void earn() {
        if (clock.now() > countedNanos) {
            double earned = (clock.now() - countedNanos) / SECOND_NANOS * perSecond;
            countedNanos = clock.now();
            for (Kind each : KINDS) {
                ahead[each.ordinal()] = Math.max(0, ahead[each.ordinal()] - earned * each.multiple);
            }
        }
    }
}
