package kestrel.replication.watch;

import java.util.Collection;
import java.util.function.ToLongFunction;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;

/**
 * The one rule for degradation: others wait for a process more than twice as long as for its peer, and a margin on top.
 * Being a comparison, it finds nothing in a load or a fault that slows both alike.
 */
record DegradationRule(long marginNanos) {
    /** The wait for what never comes. */
    static final long FOR_EVER = 3_600_000_000_000L;

    /** A round trip waits for a turn or two at each end, and a timer for half of one. */
    private static final int LATE_TIMES = 3;

    static DegradationRule of(Tuning tuning) {
        return new DegradationRule(tuning.nanos(Setting.SLOW_MARGIN_MS));
    }

    /** Of an even number, the lower one. */
    static <T> long median(Collection<T> peers, ToLongFunction<T> wait) {
        long[] sorted = peers.stream().mapToLong(wait).sorted().toArray();
        return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
    }

    /** Long turns come from the load, which would follow the work to a peer. */
    DegradationRule excusing(long lateNanos) {
        return new DegradationRule(Math.min(marginNanos + LATE_TIMES * lateNanos, FOR_EVER / 2));
    }

    boolean isWorse(long waitNanos, long peerNanos) {
        return waitNanos > 2 * peerNanos + marginNanos;
    }
}
