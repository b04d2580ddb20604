package kestrel.platform;

/**
 * A failure detector for one peer, which may be paused, cut off or lost. It suspects the peer after twice the longest silence that
 * the peer has lately come back from. So a steady peer is suspected soon, and one on a noisy machine is given time.
 *
 * <p>Silence counts only while the observer itself runs, since a stall of its own machine or host would silence every peer. The
 * observer proves that it runs by calling {@link #isSuspect} no later than {@link #nextLookNanos}. See journal/failure-detector.md.
 */
public final class SilenceDetector {
    /** A longer silence was a fault, and says nothing of the peer's usual noise. */
    static final long FAULT_NANOS = 1_000_000_000;

    /** A silence holds the threshold up for once or twice this long, so a busy spell is soon forgotten. */
    static final long SHORT_MEMORY_NANOS = 2_000_000_000;

    /** After a false alarm, and while such noise keeps coming, it does so for this long, but at no more than the usual timeout. */
    static final long LONG_MEMORY_NANOS = 15_000_000_000L;

    private static final int MOST_TIMES_USUAL = 4;
    private static final int MARGIN_TIMES = 2;
    private static final int LOOKS_PER_THRESHOLD = 4;

    /** A peer is given less than the least threshold only if that is this many times every silence in the long memory's span. */
    private static final int STEADY_MARGIN_TIMES = 3;

    private final long steadyNanos;
    private final long leastNanos;
    private final long usualNanos;
    private final RecentPeak longMemory = new RecentPeak(LONG_MEMORY_NANOS);
    private final RecentPeak shortMemory = new RecentPeak(SHORT_MEMORY_NANOS);
    private final RecentPeak everySilence = new RecentPeak(LONG_MEMORY_NANOS);
    private boolean isNew = true;

    // The silence under way.
    private boolean isOwed;
    private boolean isSuspect;
    private boolean hasStalled;
    private long owedSince;
    private long silentNanos;
    private long thresholdNanos;
    private long lookedAt;
    private long lookAt = Agent.IDLE;

    public SilenceDetector(long leastNanos, long usualNanos) {
        this(leastNanos, leastNanos, usualNanos);
    }

    /**
     * @param steadyNanos the threshold for a peer that has long been far from it
     * @param leastNanos the threshold for one that has had no long silence in the last seconds
     * @param usualNanos the threshold for a peer that is new or noisy
     */
    public SilenceDetector(long steadyNanos, long leastNanos, long usualNanos) {
        if (steadyNanos < LOOKS_PER_THRESHOLD || steadyNanos > leastNanos || leastNanos > usualNanos) {
            throw new IllegalArgumentException(
                    "thresholds of " + steadyNanos + ", " + leastNanos + " and " + usualNanos + " ns");
        }
        this.steadyNanos = steadyNanos;
        this.leastNanos = leastNanos;
        this.usualNanos = usualNanos;
    }

    /** The peer owes a message from now on, unless it already does. */
    public void expect(long nowNanos) {
        if (isOwed) {
            return;
        }
        if (isNew) {
            isNew = false;
            allowForNoise(nowNanos);
        }
        isOwed = true;
        hasStalled = false;
        owedSince = nowNanos;
        silentNanos = 0;
        thresholdNanos = thresholdNanos(nowNanos);
        planLook(nowNanos);
    }

    /** Ends the silence, and learns from it. The peer then owes nothing until the next {@link #expect}. */
    public void onHeard(long nowNanos) {
        if (isOwed && !isFault(nowNanos)) {
            count(nowNanos);
            shortMemory.add(silentNanos, nowNanos);
            everySilence.add(silentNanos, nowNanos);
            if (isSuspect || (MARGIN_TIMES * silentNanos > leastNanos && longMemory.get(nowNanos) > 0)) {
                longMemory.add(silentNanos, nowNanos);
            }
        }
        forget();
    }

    /** Ends the silence and learns nothing, as when the connection has closed. */
    public void forget() {
        isOwed = false;
        isSuspect = false;
        lookAt = Agent.IDLE;
    }

    /** Gives the peer the usual timeout for some seconds, as when it has taken on work that it has not been seen at. */
    public void allowForNoise(long nowNanos) {
        shortMemory.add(usualNanos / MARGIN_TIMES, nowNanos);
    }

    /** Takes a false alarm about another peer, which may share this one's noise. It gets this threshold for some seconds. */
    public void shareFalseAlarm(long nanos, long nowNanos) {
        shortMemory.add(nanos / MARGIN_TIMES, nowNanos);
        longMemory.add(leastNanos / MARGIN_TIMES, nowNanos);
    }

    /** Once true, it stays so until the silence ends. */
    public boolean isSuspect(long nowNanos) {
        if (isOwed && !isSuspect) {
            count(nowNanos);
            isSuspect = silentNanos >= thresholdNanos;
            planLook(nowNanos);
        }
        return isSuspect;
    }

    /** The same for a share of the threshold, for an observer that only seconds another's suspicion. */
    public boolean isSilentFor(double share, long nowNanos) {
        return isSuspect(nowNanos) || (isOwed && silentNanos >= share * thresholdNanos);
    }

    /** Whether the silence under way has lasted too long to pass for noise. */
    public boolean isFault(long nowNanos) {
        return isOwed && nowNanos - owedSince >= Math.max(FAULT_NANOS, usualNanos);
    }

    /** When {@link #isSuspect} must next be called, or {@link Agent#IDLE}. */
    public long nextLookNanos() {
        return lookAt;
    }

    /** For a silence that begins now. */
    public long thresholdNanos(long nowNanos) {
        long floor = Math.clamp(STEADY_MARGIN_TIMES * everySilence.get(nowNanos), steadyNanos, leastNanos);
        long lasting = Math.clamp(MARGIN_TIMES * longMemory.get(nowNanos), floor, usualNanos);
        return Math.clamp(MARGIN_TIMES * shortMemory.get(nowNanos), lasting, MOST_TIMES_USUAL * usualNanos);
    }

    private void count(long nowNanos) {
        long stepNanos = thresholdNanos / LOOKS_PER_THRESHOLD;
        boolean stalled = !isSuspect && nowNanos - lookAt > stepNanos;
        silentNanos += Math.max(0, (stalled ? lookAt : nowNanos) - lookedAt);
        lookedAt = Math.max(lookedAt, nowNanos);
        // Only once, or an observer that is always late would never suspect anyone.
        if (stalled && !hasStalled) {
            hasStalled = true;
            silentNanos = Math.min(silentNanos, thresholdNanos / 2);
        }
    }

    /** An idle peer's heartbeats come before the first look, which therefore costs no waking. */
    private void planLook(long nowNanos) {
        long stepNanos = Math.max(thresholdNanos / LOOKS_PER_THRESHOLD, thresholdNanos / 2 - silentNanos);
        lookedAt = Math.max(lookedAt, nowNanos);
        lookAt = isSuspect ? Agent.IDLE : lookedAt + Math.min(stepNanos, thresholdNanos - silentNanos);
    }
}
