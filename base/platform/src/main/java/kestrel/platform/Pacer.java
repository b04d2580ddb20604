package kestrel.platform;

import java.util.function.LongSupplier;

/**
 * Spaces one process's writes. On small virtual machines a packet costs far more than its bytes, and a long round trip
 * to a near peer is the sign of that. So a busy link is written at most a few times in its round trip, and less often
 * still while many links are busy. A link that was idle is written at once, and so is one with a short round trip.
 */
public final class Pacer {
    private static final int WRITES_PER_ROUND_TRIP = 4;
    /** Timers are no finer than this, and such a network's packets are cheap. */
    private static final long LEAST_GAP_NANOS = 50_000;
    /** A longer round trip is distance, not cost. */
    private static final long LONGEST_GAP_NANOS = 400_000;
    /** The links that a process can afford to write at their full pace. */
    private static final double FULL_PACE_LINKS = 3;

    /** With several partitions, for a process that has time to spare. See journal/partitions.md. */
    private static final double LIGHT_PACE_LINKS = 2.25;
    /** With ten or more, for one that has none. */
    private static final double LEAST_FULL_PACE_LINKS = 0.75;

    private static final double MAX_STRETCH = 25;
    private static final long REVIEW_NANOS = 20_000_000;

    // The shares of its time between which a thread goes from the light pace to the slowest.
    private static final double LIGHT_LOAD = 0.6;
    private static final double HEAVY_LOAD = 0.85;
    /** Of each review in the average load, so that one burst changes little. */
    private static final double REVIEW_WEIGHT = 0.1;

    private final LongSupplier workedNanos;
    private double slowestPaceLinks = FULL_PACE_LINKS;
    private double threadLoad;
    private long workedAtReview;
    private double stretch = 1;
    private long reviewedAtNanos;
    private long spentNanos;

    /** @param workedNanos the processor time of the thread that writes */
    public Pacer(LongSupplier workedNanos) {
        this.workedNanos = workedNanos;
    }

    /** The gap for a link that is alone in being busy, or zero for one that is never held back. */
    public static long leastGapNanos(long roundTripNanos) {
        long gapNanos = Math.min(roundTripNanos / WRITES_PER_ROUND_TRIP, LONGEST_GAP_NANOS);
        return gapNanos < LEAST_GAP_NANOS ? 0 : gapNanos;
    }

    /**
     * The least gap of a link to a peer that so many keep busy, or zero if they are few. Their packets would otherwise take its time. It
     * is at most three gaps, since a leader appends that often.
     */
    public static long sharedGapNanos(long leastGapNanos, int senders) {
        return senders <= FULL_PACE_LINKS ? 0 : (long) (leastGapNanos * Math.min(senders / FULL_PACE_LINKS, 3));
    }

    /**
     * With several partitions every process hears from many more peers, each of which writes as often as it can afford to.
     * So one that is short of time writes less often, or reading would take the time that the requests need.
     */
    public void paceFor(int partitions) {
        slowestPaceLinks = Math.max(LEAST_FULL_PACE_LINKS, FULL_PACE_LINKS * 3 / (partitions + 2));
    }

    /**
     * Counts a write, and returns when the link may have its next. A link may make up for one gap that it left unused, so
     * that writes which are few enough on average are not held back for coming unevenly.
     *
     * @param dueNanos what this returned for the link's last write
     */
    public long onWrite(long nowNanos, long leastGapNanos, long dueNanos) {
        spentNanos += leastGapNanos;
        if (nowNanos - reviewedAtNanos >= REVIEW_NANOS) {
            double load = spentNanos / (affordedLinks(nowNanos - reviewedAtNanos) * (nowNanos - reviewedAtNanos));
            // The root damps it.
            stretch = Math.clamp(stretch * Math.sqrt(load), 1, MAX_STRETCH);
            reviewedAtNanos = nowNanos;
            spentNanos = 0;
        }
        long gapNanos = gapNanos(leastGapNanos);
        return Math.clamp(dueNanos, nowNanos - gapNanos, nowNanos) + gapNanos;
    }

    /** The present gap of a busy link. */
    public long gapNanos(long leastGapNanos) {
        return (long) (leastGapNanos * stretch);
    }

    private double affordedLinks(long sinceReviewNanos) {
        if (slowestPaceLinks >= FULL_PACE_LINKS) {
            return FULL_PACE_LINKS;
        }
        long worked = workedNanos.getAsLong();
        threadLoad += REVIEW_WEIGHT * (Math.min(1, (double) (worked - workedAtReview) / sinceReviewNanos) - threadLoad);
        workedAtReview = worked;
        double strain = Math.clamp((threadLoad - LIGHT_LOAD) / (HEAVY_LOAD - LIGHT_LOAD), 0, 1);
        return LIGHT_PACE_LINKS + strain * (slowestPaceLinks - LIGHT_PACE_LINKS);
    }
}
